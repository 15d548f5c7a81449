package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

var errElsewhere = errors.New("the device holds no replica of that history")

// progressOn asks a device how far it is on a history.
func (a *Arbiter) progressOn(ctx context.Context, d ids.Device, history uint64) (*wire.Reply, error) {
	reply, err := a.Call(ctx, d, &wire.Call{Request: &wire.Call_Progress{Progress: true}, History: history})
	if err == nil && (reply.GetHistory() != history || reply.GetIndex() == 0) {
		return nil, errElsewhere
	}
	return reply, err
}

// callRoll returns the progress of those voters that answer from their council's history.
// It is empty for one that has removed this device, and so says no more than that it runs.
func (a *Arbiter) callRoll(ctx context.Context, voters *wire.Council) []*wire.Reply {
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	replies := make([]*wire.Reply, len(voters.GetDevices()))
	var asking sync.WaitGroup
	for i, v := range council.Devices(voters) {
		asking.Go(func() {
			if reply, err := a.progressOn(ctx, v, council.History(voters)); err == nil {
				replies[i] = reply
			} else if errors.Is(err, failure.Removed) {
				replies[i] = new(wire.Reply)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(replies, func(r *wire.Reply) bool { return r == nil })
}

// isRunning reports whether most of a council answers, and can vote. A restored copy of an only voter answers, but never will.
func (a *Arbiter) isRunning(ctx context.Context, voters *wire.Council) bool {
	return len(slices.DeleteFunc(a.callRoll(ctx, voters), (*wire.Reply).GetInDoubt)) >= council.Majority(voters)
}

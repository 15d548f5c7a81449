package contact

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A voter that was long away votes again before it has fetched the kept history that it missed. If the others then lost
// their storage, that stretch would go with them. The leader can't see into archives, so whoever asks for the change looks first.

var errStillFetching = failure.New(failure.Overloaded, "no storage device that would stay has all the kept history yet, so a part of it would be lost. "+
	"Keep them running, remove any that are dead, and try again. If that can't wait, first erase the history with `strandline history NAME --keep off`")

// Submit is [txn.Submitter.Submit], but refuses to take storage from the last devices that have some of the kept history.
func (c *Contact) Submit(ctx context.Context, r txn.Request) (txn.Receipt, error) {
	if err := c.checkHandover(ctx, r.Op); err != nil {
		return txn.Receipt{}, err
	}
	return c.Submitter.Submit(ctx, r)
}

func (c *Contact) checkHandover(ctx context.Context, op []byte) error {
	if !roster.MayTakeStorage(op) {
		return nil
	}
	if known := c.KnownRoster(); known == nil || known.Changelog.Keep == 0 {
		return nil
	}
	r, _, err := c.Remote.AskOutline(ctx, true) // a replica may not show the last such change yet
	if err != nil || r.Changelog.Keep == 0 {
		return err
	}
	leaving, staying := r.StorageAfter(c.Device.Self, op)
	if len(leaving) == 0 || len(staying) == 0 {
		return nil
	}
	if !c.anyArchive(ctx, leaving, func(*changelogpb.Answer) bool { return true }) { // nothing can be had from the dead
		return context.Cause(ctx)
	}
	standing, err := c.Courier.ReadIndex(ctx)
	if err != nil {
		return err
	}
	hasAll := func(a *changelogpb.Answer) bool { // an earlier release says neither
		return !a.GetFetching() && (a.GetApplied() >= standing.GetIndex() || a.GetApplied() == 0)
	}
	if !c.anyArchive(ctx, staying, hasAll) {
		return errStillFetching
	}
	return nil
}

// anyArchive reports whether one of some devices soon gives an answer that will do. It asks again, since a follower is always a moment behind.
func (c *Contact) anyArchive(ctx context.Context, devices []ids.Device, willDo func(*changelogpb.Answer) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	query := wire.Marshal(&changelogpb.Query{Progress: true, Handover: true})
	var found atomic.Bool
	var asking task.Group
	for _, d := range devices {
		asking.Go(func() {
			for tries := 1; ctx.Err() == nil; tries++ {
				reply, err := c.Call(ctx, d, link.Urgent, &wire.Call{Request: &wire.Call_Changelog{Changelog: query}, History: c.History()})
				if answer := new(changelogpb.Answer); err == nil && wire.Unmarshal(reply.GetBody(), answer) == nil && willDo(answer) {
					found.Store(true)
					cancel()
				}
				task.Sleep(ctx, task.Backoff(tries, timing.FirstRetry, time.Second))
			}
		})
	}
	asking.Wait()
	return found.Load()
}

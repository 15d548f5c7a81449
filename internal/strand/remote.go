package strand

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// remoteTimeout covers a remote read's wait for a quorum and its run.
	remoteTimeout = courier.GiveUpAfter + sequencer.MaxTime
	// turnTimeout is how long a remote read waits to be run, so that its sender hears why in time.
	turnTimeout = 3 * time.Second
	// hedgeAfter is when a remote read also asks the next storage member.
	hedgeAfter = time.Second
	// slowLinkBytesPerS gives a large result time to arrive.
	slowLinkBytesPerS = 128 << 10
)

// Promise tells a caller to expect its reply, or another promise, within a time.
type Promise func(within time.Duration)

// Remote runs a read-only program, fresh, on a storage member.
func (s *Strand) Remote(ctx context.Context, program []byte) (Receipt, error) {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return Receipt{}, err
	}
	defer done()
	if s.Removed() {
		return Receipt{}, errRemoved
	}
	began := time.Now()
	if err := s.courier.Find(ctx); err != nil {
		return Receipt{}, err
	}
	// A read may rightly take longer than it takes to see that there is no quorum, so that is watched for beside it.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watch := time.AfterFunc(hedgeAfter/2-time.Since(began), func() {
		if _, err := s.courier.ReadIndex(ctx); err != nil {
			cancel(err)
		}
	})
	defer watch.Stop()
	reply, err := s.askStorage(ctx, &wire.Call{Request: &wire.Call_RemoteRead{RemoteRead: program}})
	return receiptOf(reply.GetPosition(), reply.GetIndex(), reply.GetBody(), err)
}

// askStorage calls the leader, and the other voters in turn if it fails or falls silent, until one gives a real answer.
func (s *Strand) askStorage(ctx context.Context, call *wire.Call) (*wire.Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		reply *wire.Reply
		err   error
	}
	// The leader is asked again last, in case only a message was lost.
	leader := s.courier.Leader()
	targets := slices.Concat([]ids.Device{leader}, slices.DeleteFunc(s.sources(false), func(d ids.Device) bool { return d == leader }), []ids.Device{leader})
	results, giveUp := make(chan result, len(targets)), time.Now().Add(remoteTimeout)
	silence := time.NewTimer(hedgeAfter)
	defer silence.Stop()
	promised := func(within time.Duration) { silence.Reset(max(within, hedgeAfter)) }
	var last result
	for waiting := 0; waiting > 0 || len(targets) > 0; {
		if len(targets) > 0 {
			silence.Reset(hedgeAfter)
			go func(to ids.Device) {
				reply, err := s.device.Call(ctx, to, link.Steady, s.id, &wire.Call{Request: call.GetRequest()}, promised)
				results <- result{reply, err}
			}(targets[0])
			targets, waiting = targets[1:], waiting+1
		}
		select {
		case last = <-results:
			waiting--
			if !passing(last.err) || ctx.Err() != nil {
				return last.reply, last.err
			}
		case <-silence.C:
			if time.Now().After(giveUp) {
				return nil, failure.New(failure.NoQuorum, "no storage member answered the read")
			}
			silence.Reset(hedgeAfter)
		}
	}
	return last.reply, last.err
}

// passing reports whether another storage member might do better.
func passing(err error) bool {
	return errors.Is(err, failure.NoQuorum) || errors.Is(err, failure.CatchingUp) ||
		errors.Is(err, failure.Overloaded) || errors.Is(err, failure.Internal)
}

// NewRemoteReads bounds the remote reads that a node runs at once. Each may take a core and hundreds of megabytes.
func NewRemoteReads() *task.Turns[ids.Device] {
	const inAll, perDevice = 8, 2
	return task.NewTurns[ids.Device](inAll, perDevice)
}

func (s *Strand) serveRemote(ctx context.Context, from ids.Device, program []byte, promise Promise) (reply *wire.Reply, err error) {
	if s.voter.Load() == nil {
		return nil, replica.ErrCopying
	}
	if _, err := s.catchUp(ctx); err != nil {
		return nil, failure.New(failure.NoQuorum, "the storage member could not confirm that it is current: %v", err)
	}
	waiting, cancel := context.WithTimeoutCause(ctx, turnTimeout, failure.New(failure.Overloaded, "the storage member has too many reads to run"))
	defer cancel()
	err = s.device.RemoteReads.Do(waiting, from, func() (err error) {
		reply, err = s.runRemote(ctx, from, program, promise)
		return err
	})
	if transfer := time.Duration(len(reply.GetBody())) * time.Second / slowLinkBytesPerS; transfer > hedgeAfter/2 {
		promise(hedgeAfter + transfer)
	}
	return reply, err
}

// keepPromising spares the other voters from being asked to run the same slow read. No promise follows stop.
func keepPromising(promise Promise) (stop func()) {
	stopped := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for tick := time.Tick(hedgeAfter / 4); ; {
			select {
			case <-tick:
				promise(hedgeAfter)
			case <-stopped:
				return
			}
		}
	})
	return func() { close(stopped); running.Wait() }
}

func (s *Strand) runRemote(ctx context.Context, from ids.Device, program []byte, promise Promise) (*wire.Reply, error) {
	snapshot, err := s.show(ctx, Fresh)
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	env, err := s.env(snapshot, from)
	if err != nil {
		return nil, err
	}
	defer keepPromising(promise)()
	outcome := s.device.Pool.Trial(ctx, snapshot.Base(), env, program, true, sequencer.Budget)
	return &wire.Reply{Body: outcome.Results, Position: snapshot.Position, Index: snapshot.Index}, outcome.Err
}

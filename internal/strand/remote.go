package strand

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/txn"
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

// Remote runs a read-only program, fresh, on a storage member.
func (s *Strand) Remote(ctx context.Context, program []byte) (Receipt, error) {
	call := func(ids.Device) *wire.Call { return &wire.Call{Request: &wire.Call_RemoteRead{RemoteRead: program}} }
	reply, _, err := remoteCaller{s, call}.askAny(ctx)
	return receiptOf(reply.GetPosition(), reply.GetIndex(), reply.GetBody(), err)
}

func (h txnHost) AskAny(ctx context.Context, step *wire.Step) (*wire.Reply, ids.Device, uint64, error) {
	reply, answered, err := h.stepCaller(step).askAny(ctx)
	return reply, answered.voter, answered.call.GetStep().GetSession(), err
}

func (h txnHost) AskVoter(ctx context.Context, voter ids.Device, step *wire.Step) (*wire.Reply, error) {
	ctx, done, err := h.s.bind(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	reply, _, err := h.stepCaller(step).ask(ctx, []ids.Device{voter}, 0)
	return reply, err
}

// stepCaller gives a read index only to the leader. An index alone doesn't prove that any other voter is current.
// Each call opens a session of its own: a voter that is asked twice pins two snapshots, and only one is the answer's.
func (h txnHost) stepCaller(step *wire.Step) remoteCaller {
	return remoteCaller{h.s, func(to ids.Device) *wire.Call {
		own := proto.CloneOf(step)
		if own.History = h.s.history(); to != h.s.courier.Leader() {
			own.Needs = 0
		}
		if own.GetOpen() {
			own.Session = ids.Nonce()
		}
		return &wire.Call{Request: &wire.Call_Step{Step: own}}
	}}
}

// remoteCaller has SQL run on a voter.
type remoteCaller struct {
	strand *Strand
	call   func(to ids.Device) *wire.Call
}

// attempt is one call to one voter.
type attempt struct {
	voter ids.Device
	call  *wire.Call
}

// askAny calls the leader, and the other voters in turn if it fails or falls silent, until one gives a real answer.
func (c remoteCaller) askAny(ctx context.Context) (_ *wire.Reply, answered attempt, _ error) {
	s := c.strand
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return nil, answered, err
	}
	defer done()
	if s.Removed() {
		return nil, answered, errRemoved
	}
	began := time.Now()
	if err := s.courier.Find(ctx); err != nil {
		return nil, answered, err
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
	// The leader is asked again last, in case only a message was lost.
	leader := s.courier.Leader()
	others := slices.DeleteFunc(s.sources(false), func(d ids.Device) bool { return d == leader })
	reply, answered, err := c.ask(ctx, slices.Concat([]ids.Device{leader}, others, []ids.Device{leader}), remoteTimeout)
	if errors.Is(err, failure.Removed) { // the voter has said so of a fresh state
		s.NoteRemoval()
	}
	return reply, answered, err
}

// ask calls each target when the one before has failed or fallen silent. It gives up at the first silence after patience.
func (c remoteCaller) ask(ctx context.Context, targets []ids.Device, patience time.Duration) (*wire.Reply, attempt, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		reply *wire.Reply
		to    attempt
		err   error
	}
	s := c.strand
	results, giveUp := make(chan result, len(targets)), time.Now().Add(patience)
	silence := time.NewTimer(hedgeAfter)
	defer silence.Stop()
	promised := func(within time.Duration) { silence.Reset(max(within, hedgeAfter)) }
	var last result
	for waiting := 0; waiting > 0 || len(targets) > 0; {
		if len(targets) > 0 {
			silence.Reset(hedgeAfter)
			go func(to ids.Device) {
				call := c.call(to)
				reply, err := s.device.Call(ctx, to, link.Steady, s.id, call, promised)
				results <- result{reply, attempt{to, call}, err}
			}(targets[0])
			targets, waiting = targets[1:], waiting+1
		}
		select {
		case last = <-results:
			waiting--
			if !txn.Passing(last.err) || ctx.Err() != nil {
				return last.reply, last.to, last.err
			}
		case <-silence.C:
			if time.Now().After(giveUp) {
				return nil, last.to, failure.New(failure.NoQuorum, "no storage member answered the read")
			}
			silence.Reset(hedgeAfter)
		}
	}
	return last.reply, last.to, last.err
}

// NewRemoteReads bounds the remote reads that a node runs at once. Each may take a core and hundreds of megabytes.
func NewRemoteReads() *task.Turns[ids.Device] {
	const inAll, perDevice = 8, 2
	return task.NewTurns[ids.Device](inAll, perDevice)
}

func (s *Strand) serveRemote(ctx context.Context, from ids.Device, program []byte, promise Promise) (*wire.Reply, error) {
	r, err := s.readFor(ctx, from, 0)
	if err != nil {
		return nil, err
	}
	defer r.Release()
	return s.inTurn(ctx, from, promise, func() (*wire.Reply, error) {
		outcome := s.device.Pool.Trial(ctx, r.Base, r.Env, program, true, sequencer.Budget)
		return &wire.Reply{Body: outcome.Results, Position: r.Env.Position, Index: r.Snapshot.Index}, outcome.Err
	})
}

func (s *Strand) serveStep(ctx context.Context, from ids.Device, step *wire.Step, promise Promise) (_ *wire.Reply, err error) {
	caller := txn.Caller{Strand: s.id, Device: from}
	if step.GetProgram() == nil {
		s.device.sessions.End(caller, step.GetSession())
		return new(wire.Reply), nil
	}
	var r *txn.Reading
	switch {
	case !step.GetOpen():
		err = s.checkMember(from)
	case step.GetHistory() != s.history():
		err = replica.ErrCopying
	default:
		if r, err = s.readFor(ctx, from, step.GetNeeds()); err == nil {
			defer r.Release()
		}
	}
	if err != nil {
		return nil, err
	}
	return s.inTurn(ctx, from, promise, func() (*wire.Reply, error) { return s.device.sessions.Serve(ctx, s.device.Pool, caller, step, r) })
}

// readFor returns a fresh snapshot for another device, which may have supplied the read index.
func (s *Strand) readFor(ctx context.Context, reader ids.Device, index uint64) (*txn.Reading, error) {
	if s.voter.Load() == nil {
		return nil, replica.ErrCopying
	}
	// The index is only waited for, so that a false one can't reach the feed.
	if index != 0 && !s.waitBriefly(ctx, hedgeAfter/4, index) {
		index = 0
	}
	r, err := s.readFresh(ctx, reader, time.Now(), index)
	if errors.Is(err, failure.Removed) && s.Removed() || txn.Passing(err) {
		err = failure.New(failure.NoQuorum, "the storage member could not confirm that it is current: %v", err)
	}
	return r, err
}

// inTurn runs SQL for another device when the node has room, and keeps that device patient.
func (s *Strand) inTurn(ctx context.Context, from ids.Device, promise Promise, run func() (*wire.Reply, error)) (reply *wire.Reply, err error) {
	waiting, cancel := context.WithTimeoutCause(ctx, turnTimeout, failure.New(failure.Overloaded, "the storage member has too many reads to run"))
	defer cancel()
	err = s.device.RemoteReads.Do(waiting, from, func() (err error) {
		defer keepPromising(promise)()
		reply, err = run()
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

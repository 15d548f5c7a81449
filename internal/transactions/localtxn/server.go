package localtxn

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// stepWait is how long a step of an open session waits for its turn. No other voter has its snapshot,
// so it outwaits the reads that are running.
const stepWait = protocol.MaxTime + timing.Answer

// Serving is what a node's servers share.
type Serving struct {
	turns    admission
	sessions sessions
	holds    holds
	recent   recentResults
}

// NewServing returns one with nothing to serve yet.
func NewServing() *Serving { return new(Serving) }

// Server runs other devices' SQL on a voter. It is safe for concurrent use.
type Server struct {
	*local.Strand
	reader *Reader
	shared *Serving
	votes  func() bool
	// looking has a token for each look for a change that is running, or in the queue for a turn.
	looking chan struct{}
}

// NewServer returns a Server that answers only while votes says that this device is a voter.
func NewServer(reader *Reader, shared *Serving, votes func() bool) *Server {
	return &Server{Strand: reader.Strand, reader: reader, shared: shared, votes: votes, looking: make(chan struct{}, maxLooking)}
}

// Close ends the strand's sessions, and forgets its results. No call may be running.
func (s *Server) Close() {
	s.shared.sessions.Close(s.ID)
	s.shared.recent.forget(s.ID)
}

// Run answers a remote read.
func (s *Server) Run(ctx context.Context, from ids.Device, program []byte, promise member.Promise) (*wire.Reply, error) {
	r, err := unlessClosed(s.readFor(ctx, from, 0))
	if err != nil {
		return nil, err
	}
	defer r.Release()
	return s.inTurn(ctx, from, promise, func(ctx context.Context) (*wire.Reply, error) {
		outcome := s.Device.Pool.Trial(ctx, r.Base, r.Env, program, true, sequencer.Budget)
		reply := r.reply()
		reply.Body, reply.UsedClock = outcome.Results, outcome.UsedClock
		return reply, outcome.Err
	})
}

// Step answers one step of a device's transaction.
func (s *Server) Step(ctx context.Context, from ids.Device, step *wire.Step, promise member.Promise) (_ *wire.Reply, err error) {
	owner := caller{Strand: s.ID, Device: from}
	if step.GetKeep() != 0 {
		s.shared.sessions.Renew(owner, step.GetKeep())
		return new(wire.Reply), nil
	}
	if step.GetProgram() == nil {
		s.shared.sessions.End(owner, step.GetSession())
		return new(wire.Reply), nil
	}
	var r *Reading
	switch {
	case !step.GetOpen():
		if err = s.CheckMember(from); err == nil && s.Replica.State().Roster.Confines {
			_, held, _ := s.Replica.State().Roster.Authority(from) // a removal since leaves it nothing
			s.shared.sessions.EndUnlessCovered(owner, held)
		}
	case step.GetHistory() != s.History():
		err = replica.ErrCopying
	default:
		if r, err = unlessClosed(s.readFor(ctx, from, step.GetNeeds())); err == nil {
			defer r.Release()
		}
	}
	if err != nil {
		return nil, err
	}
	defer func() {
		if errors.Is(err, errDisplaced) { // part of the step may have run
			s.shared.sessions.End(owner, step.GetSession())
		}
	}()
	serve := func(ctx context.Context) (*wire.Reply, error) {
		return s.shared.sessions.Serve(ctx, s.Device.Pool, owner, step, r)
	}
	if step.GetOpen() {
		return s.inTurn(ctx, from, promise, serve)
	}
	defer keepPromising(ctx, promise)()
	return s.awaitTurn(ctx, from, stepWait, serve)
}

// readFor returns a fresh snapshot for another device, which may have supplied the read index.
func (s *Server) readFor(ctx context.Context, reader ids.Device, index uint64) (*Reading, error) {
	if !s.votes() {
		return nil, replica.ErrCopying
	}
	// The index is only waited for, so that a false one can't reach the feed.
	if index != 0 && !s.WaitBriefly(ctx, txn.HedgeAfter/4, index) {
		index = 0
	}
	r, err := s.reader.readFresh(ctx, reader, time.Now(), index)
	if errors.Is(err, errDiskLags) { // a majority has answered
		err = failure.New(failure.Overloaded, "the storage member's disk is full or too slow to store the latest commits")
	} else if s.refusesServer(reader, err) || txn.Passing(err) {
		err = failure.New(failure.NoQuorum, "the storage member could not confirm that it is current: %v", err)
	}
	return r, err
}

// refusesServer reports whether an error about membership is not about the reader, whom the roster admits. It is then the
// voters' answer to this device's own request for a read index.
func (s *Server) refusesServer(reader ids.Device, err error) bool {
	ofMembership := errors.Is(err, failure.Removed) || errors.Is(err, failure.Forbidden)
	return ofMembership && !errors.Is(s.CheckMember(reader), failure.From(err).Code)
}

// read is work for another device. Its context also ends if it loses its turn.
type read func(context.Context) (*wire.Reply, error)

// inTurn runs SQL that any voter could, and keeps its device patient once it has begun.
func (s *Server) inTurn(ctx context.Context, from ids.Device, promise member.Promise, run read) (*wire.Reply, error) {
	// The sender must hear why it was not served before it gives up.
	return s.awaitTurn(ctx, from, timing.Answer, func(ctx context.Context) (*wire.Reply, error) {
		defer keepPromising(ctx, promise)()
		return run(ctx)
	})
}

// awaitTurn runs SQL for another device, if the node has room in time.
func (s *Server) awaitTurn(ctx context.Context, from ids.Device, wait time.Duration, run read) (reply *wire.Reply, err error) {
	waiting, cancel := context.WithTimeoutCause(ctx, wait, errNoTurn)
	defer cancel()
	err = s.shared.turns.do(ctx, waiting, caller{Strand: s.ID, Device: from}, false, func(ctx context.Context) (err error) {
		reply, err = run(ctx)
		return err
	})
	return reply, err
}

// inSpareTurn runs SQL that no device is waiting for, behind the reads that one is.
func (s *Server) inSpareTurn(ctx context.Context, from ids.Device, run func(context.Context) error) error {
	return s.shared.turns.do(ctx, ctx, caller{Strand: s.ID, Device: from}, true, func(ctx context.Context) error {
		return run(engine.InBackground(ctx))
	})
}

// keepPromising spares the other voters from being asked to run the same slow read. No promise follows stop.
func keepPromising(ctx context.Context, promise member.Promise) (stop func()) {
	stopped := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for tick := time.Tick(txn.HedgeAfter / 4); ; {
			select {
			case <-tick:
				promise(txn.HedgeAfter)
			case <-ctx.Done(): // though the run may be stuck at the disk
				return
			case <-stopped:
				return
			}
		}
	})
	return func() { close(stopped); running.Wait() }
}

// Outline answers a request for the roster.
func (s *Server) Outline(ctx context.Context, from ids.Device, call *wire.Call, promise member.Promise) (*wire.Reply, error) {
	if call.GetHistory() != s.History() {
		return nil, replica.ErrCopying
	}
	r, err := s.readFor(ctx, from, 0)
	if err != nil {
		return nil, err
	}
	defer r.Release()
	theirs := s.Device.Network.Level(from)
	if r.Snapshot.Roster.Confines && theirs < level.Ledger { // it couldn't parse the capabilities
		return nil, r.Snapshot.Roster.Readable(theirs)
	}
	return s.inTurn(ctx, from, promise, func(context.Context) (*wire.Reply, error) {
		body, err := r.Snapshot.Roster.Outline(from, call.GetOutline().GetWhole())
		if known := call.GetOutline().GetKnown(); bytes.Equal(roster.OutlineDigest(body), known) {
			body = known
		}
		reply := &wire.Reply{Body: body}
		if r.Snapshot.Roster.Forgettings.NeedsLeap(theirs) { // one that only queues writes asks for nothing else
			reply.Position = r.Env.Position
		}
		return reply, err
	})
}

// reply begins an answer to another device, with what that must know of the state.
func (r *Reading) reply() *wire.Reply {
	known := r.Snapshot.Roster
	return &wire.Reply{Position: r.Env.Position, Index: r.Snapshot.Index, RestoredAt: known.Restores.Latest(), Forgetting: known.Forgettings.Latest().Mark()}
}

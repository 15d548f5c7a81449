package strand

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/consensus"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/recovery"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/txn"
	"github.com/strandline/strandline/internal/wire"
)

// admit reports whether a message belongs to this device's history, and deals with one that doesn't.
func (s *Strand) admit(from ids.Device, e *wire.Envelope) bool {
	if e.GetHistory() == s.history() {
		s.checkHistory(from, e)
		return true
	}
	switch body := e.GetBody().(type) {
	case *wire.Envelope_Standing:
		s.arbiter.Shown(from, body.Standing.GetCouncils())
	case *wire.Envelope_Submit:
		if len(body.Submit.GetTransactions()) <= sequencer.MaxWindow {
			sequencer.Refuse(s.send, from, body.Submit, sequencer.ErrNotLeading)
		}
	case *wire.Envelope_Check:
		sequencer.NotLeading(s.send, from)
	case *wire.Envelope_Feed:
		s.feed.Refuse(from, body.Feed)
		s.probeSoon()
	case *wire.Envelope_Follow:
		s.source.Unsubscribe(from)
		if !body.Follow.GetStop() {
			s.send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Feed{Feed: &wire.Feed{Declined: true}}})
		}
	default:
		// A refusal is true on any history, and probes and summonses are how histories meet.
		return local.IndexNamedBy(e) == 0
	}
	return false
}

// checkHistory compares the replica with what a voter says of an index. It runs before anything acts on that index.
func (s *Strand) checkHistory(from ids.Device, e *wire.Envelope) {
	index := local.IndexNamedBy(e)
	if index == 0 || e.Checksum == nil || s.replica.State().History() != e.GetHistory() {
		return
	}
	if from != s.courier.Leader() && !s.feed.ComesFrom(from) && s.courier.Vouched()[from] == nil {
		return
	}
	if !s.replica.Expect(index, pages.Checksum(e.GetChecksum())) && e.GetVerdicts() != nil {
		// The replica is well past a new verdict's index. Either that was long on its way, or the voters have lost commits.
		s.once(&s.chores.recheck, func(ctx context.Context) { _, _ = s.reader.ReadIndex(ctx) })
	}
}

// whenNameable calls fn once the replica can give the checksum at a committed index, or at the later one that fn is given.
func (s *Strand) whenNameable(index uint64, fn func(index uint64)) {
	if _, known := s.replica.ChecksumAt(index); known {
		fn(index)
		return
	}
	s.spawn(func() {
		if s.waitBriefly(s.ctx, txn.LongestCatchUp, index) {
			fn(s.replica.State().Index)
		}
	})
}

func (s *Strand) newArbiter() *recovery.Arbiter {
	return recovery.NewArbiter(recovery.Options{
		Strand: s.id, Self: s.device.Self, Network: s.device.Network, Voters: s.courier, Now: s.device.Now,
		State: s.knownState, Membership: s.membership.Load, Remember: s.remember, Move: s.move, Go: s.once, Awake: s.device.Awake,
		CatchUp: func(ctx context.Context) error {
			_, err := s.reader.CatchUp(ctx)
			return err
		},
		Send: func(to ids.Device, e *wire.Envelope) { s.send(to, link.Urgent, e) },
		Call: func(ctx context.Context, to ids.Device, call *wire.Call) (*wire.Reply, error) {
			return s.device.Call(ctx, to, link.Urgent, s.id, call, nil)
		},
	})
}

var (
	errMovedMeanwhile   = errors.New("the device has already moved to another history")
	errRecoveredWithout = errors.New("the strand goes on from an earlier state")
)

// move puts the device on another history.
func (s *Strand) move(ctx context.Context, m recovery.Move) error {
	release, err := s.seize(ctx)
	if err != nil {
		return err
	}
	defer release()
	return s.moveExclusively(m)
}

// moveExclusively saves each step before the next, and tells the courier last, so that nothing is read from the old
// history or sent to the new one too early, after a crash either. The caller holds s.exclusive.
func (s *Strand) moveExclusively(m recovery.Move) error {
	if council.History(m.From) != s.history() {
		return errMovedMeanwhile
	}
	s.dropRole()
	if m.Abandons(s.replica.State()) {
		s.replica.Diverge(errRecoveredWithout)
	}
	if err := s.replica.SaveDivergence(); err != nil {
		return err
	}
	return s.enterHistory(m, s.knownState())
}

// enterHistory finishes a move, given the replica's last state on the old history.
func (s *Strand) enterHistory(m recovery.Move, state *replica.State) error {
	shared := state.Position
	if state.Diverged {
		shared = 0
	}
	resume, err := s.outbox.Recheck(shared)
	defer resume()
	if err != nil {
		return err
	}
	s.noting.Lock()
	defer s.noting.Unlock()
	if err := s.remember(func(to *wire.Membership) { m.Record(to, state, s.device.Self, s.device.Now()) }); err != nil {
		return err
	}
	s.local.ForgetIndexes()
	s.courier.Switch(m.To)
	s.log.Info("this device has moved to another history of the strand", "epoch", m.To.GetEpoch(), "going_back", len(m.Steps) == 0)
	s.courier.Probe(wire.Probe_EXPECTANT)
	s.arbiter.Moved()
	return nil
}

// leaveHistory prepares the replica for pages that don't follow from its own. The caller holds s.exclusive.
func (s *Strand) leaveHistory(ctx context.Context) error {
	state := s.replica.State()
	if state.Roster != nil && state.History() != s.history() {
		// The seat's log is about to go. It must not vote again if the device ever comes back.
		if err := s.remember(func(m *wire.Membership) { m.Seat = 0 }); err != nil {
			return err
		}
	}
	if !state.Diverged {
		return nil
	}
	// The seat may have acknowledged entries that are about to go. A later term makes its leader forget that.
	if log := s.replica.Log(); s.membership.Load().GetSeat() != 0 {
		if err := consensus.Abstain(log, log.State().GetTerm()+1); err != nil {
			return err
		}
	}
	return s.replica.Abandon(func(last replica.Snapshot) error {
		path, err := s.copies().Keep(ctx, last, last.Position, last.Checksum)
		if err != nil {
			s.log.Error("the commits that the strand lacks can't be saved, so the replica is not replaced yet", "error", err)
			return err
		}
		s.log.Warn("the commits that the strand lacks have been saved", "copy", path)
		resume, err := s.outbox.Recheck(0)
		defer resume()
		if err != nil {
			return err
		}
		s.local.ForgetIndexes()
		defer s.reportLosses()
		return s.remember(func(m *wire.Membership) {
			m.AbandonedCopy, m.Acknowledged, m.VerifiedDisk = path, 0, 0
			m.FloorTerm, m.FloorIndex = 0, 0 // the log that it stood for is one that the strand has gone on without
		})
	})
}

func (s *Strand) copies() recovery.Copies {
	return recovery.Copies{Dir: s.device.CopiesDir, Strand: s.id}
}

// reportLosses lists what an abandoned history held that the strand lacks, once the replica is current again.
// If that fails the copy is still there, and the next start tries again.
func (s *Strand) reportLosses() {
	if s.membership.Load().GetAbandonedCopy() == "" {
		return
	}
	s.once(&s.chores.report, func(ctx context.Context) {
		if s.replica.Advanced().Until(ctx, func() bool { return s.replica.State().Usable() && s.verified() }) != nil {
			return
		}
		// Queued writes that are being sent again are not lost.
		draining, cancel := context.WithTimeout(ctx, txn.LongestCatchUp)
		defer cancel()
		if s.outbox.Drain(draining) == nil {
			_ = s.WaitApplied(draining, s.local.Own.Acknowledged()) // at worst the report lists them
		}
		head, err := s.replica.Head()
		if err == nil {
			defer head.Release()
			err = s.copies().Report(ctx, head, head.Position)
		}
		if err != nil && ctx.Err() == nil {
			s.log.Warn("the rows that the strand lacks could not be listed", "error", err)
		}
	})
}

// historyWarnings tells the user what this device has had to abandon, and of a recovery that may yet prove false.
func (s *Strand) historyWarnings() (warnings []string) {
	if s.replica.State().Diverged {
		warnings = append(warnings, "this device holds commits that the strand lacks. It answers nothing until it has saved them and copied the strand afresh")
	}
	if s.membership.Load().GetAbandonedCopy() != "" {
		warnings = append(warnings, s.copies().Warnings()...)
	}
	return append(warnings, s.arbiter.Warnings()...)
}

// finishOldMove judges the replica of a data folder in which an earlier version had believed a recovery, but not copied it.
func (s *Strand) finishOldMove(m *wire.Membership) {
	state := s.replica.State()
	if m.GetAdopted() == 0 || state.History() == s.history() {
		return
	}
	if state.Index > m.GetAdopted() || m.GetAdoptedTerm() != 0 && state.Term > m.GetAdoptedTerm() {
		s.replica.Diverge(errRecoveredWithout)
	}
}

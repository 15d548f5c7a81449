package sequencer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A consumer of the feed stores a bare position, so a strand that keeps a changelog must never give one out twice. But a
// rollback can pass for a reboot. So a leader that may have had one first leaps over all that it could have forgotten.
// The leap is an entry of its own, with no commit, and the positions inside it belong to no state.

// leaderRow names the row of the table of sessions that has the incarnation of the last leader to make a record.
const leaderRow = "leader's incarnation"

// continuity says whether a head goes on from the last position that the strand has ever given out.
type continuity int

const (
	unexamined continuity = iota
	doubted
	// It does, and the pages don't name this leader yet, or do.
	unnamed
	named
)

func (h *head) incarnation() []byte { return binary.BigEndian.AppendUint64(nil, h.Incarnation) }

// examineContinuity does nothing unless the strand keeps a changelog.
func (h *head) examineContinuity() error {
	if h.continuity != unexamined || h.roster.Changelog.Keep == 0 {
		return nil
	}
	row, err := h.memory.row(selectRow, []byte(leaderRow))
	// An earlier run may have had the reboot. Among several voters, another leader's name is no sign of that.
	mayHaveRebooted := h.OldSeat && h.roster.Changelog.From <= h.openedAt && len(council.Devices(h.Replica.State().Council())) == 1
	switch {
	case err != nil:
	case bytes.Equal(column[[]byte](row, 0), h.incarnation()):
		h.continuity = named
	// With an older voter there are several, and so a rollback of one loses nothing.
	case (h.Unproven || mayHaveRebooted) && !h.mayBreakChangelog():
		h.continuity = doubted
	default:
		h.continuity = unnamed
	}
	return err
}

// mayBreakChangelog reports whether some voter would take a leap for a gap in its own.
func (h *head) mayBreakChangelog() bool {
	return h.roster.Changelog.Keep != 0 && h.LacksLeaps != nil && slices.ContainsFunc(council.Devices(h.Replica.State().Council()), h.LacksLeaps)
}

// mustLeap lets a history close without a leap, which would take it past the recovery that holds all its commits. The caller holds h.mu.
func (h *head) mustLeap() bool {
	if h.continuity != doubted || h.roster.Changelog.Keep == 0 || h.roster.Closed() != nil {
		return false
	}
	for _, j := range h.queue.queued {
		if !roster.IsClosing(j.tx.GetOp()) && !j.tx.RunsNothing() {
			return true
		}
	}
	return len(h.queue.queued) == 0 || !h.rounds.Empty() || h.round.left > 0
}

// leap precedes each job, and reports whether it has had to fill a batch.
func (h *head) leap() (bool, error) {
	if h.continuity > doubted || h.roster.Changelog.Keep == 0 {
		return false, nil
	}
	if err := h.openBatch(time.Now()); err != nil {
		return false, err
	}
	if err := h.examineContinuity(); err != nil || h.continuity != doubted {
		return false, err
	}
	var due bool
	if task.Locked(&h.mu, func() { due = h.mustLeap() }); !due {
		return false, nil
	}
	h.continuity = unnamed
	return true, h.leapPast(h.open.now, "a reboot may have hidden a rollback")
}

// leapPast fills the open batch with a leap over every position that any history can have given out by a time.
func (h *head) leapPast(at time.Time, reason string) error {
	b, from := h.open, h.position
	if b.commits != 0 || b.leap != 0 {
		panic("sequencer: a leap must have a record of its own")
	}
	h.position, h.signed = council.Beyond(from, at), true
	b.leap = h.position - from
	h.Logger.Info("the positions leap, since "+reason, "from", from, "to", h.position)
	return h.writer.System(func(s programs.System) error {
		return errors.Join(signLeap(s, h.nonce, from, h.position), h.noteLeap(s))
	})
}

// nameLeader precedes the cut of a batch.
func (h *head) nameLeader(b *batch) error {
	if b.commits == 0 && b.leap == 0 {
		return nil
	}
	if err := h.examineContinuity(); err != nil || h.continuity != unnamed {
		return err
	}
	h.continuity = named
	return h.writer.System(func(s programs.System) error { return s.Exec(upsertRow, []byte(leaderRow), h.incarnation()) })
}

package sequencer

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A leader holds a write's pages in memory, several times over. One that was killed for that would be killed again by
// each repeat of a queued write, so it refuses what it can't hold, and passes the lead on.

const (
	// baseMemory is for the rest of the node.
	baseMemory = 50 << 20
	// A page that is emptied is in memory once, as it was. One that is filled may be there filledCopies times, of which
	// the trial holds trialCopies.
	filledCopies, trialCopies = engine.FilledCopies, 2
	// leastMemory, in pages, is taken for granted. A limit that is set lower is more likely a wish than a cap.
	leastMemory = filledCopies * 64 << 20 / pages.Size
)

// ErrShortOfMemory refuses a write that a voter with more could lead.
var ErrShortOfMemory = failure.New(failure.Overloaded, "the leader lacks the memory for a write that changes so many pages: "+
	"split it into several, or give the storage devices more memory")

var errNobodyCanLead = failure.New(failure.TooLarge, "no storage device has the memory for a write that changes so many pages, and later writes were waiting behind it: "+
	"split it into several, or give the storage devices more memory and make it again")

// blocksForGood reports whether a queued write that met a shortage would hold up later ones until somebody added memory.
// One that has committed before is worth that wait, since a recovery may have left the strand on a small device for a while.
func (s *Sequencer) blocksForGood(j *job, shortage error) bool {
	if shortage != ErrShortOfMemory || !j.submit.GetOrdered() { //nolint:errorlint // any failure with its code would match
		return false
	}
	sent := j.submit.GetTransactions()
	isWrite := func(tx *wire.Transaction) bool { return !tx.GetCancel() }
	followed := j.submit.GetFollowed() || slices.ContainsFunc(sent[slices.Index(sent, j.tx)+1:], isWrite)
	return followed && j.tx.GetCommittedAt() == 0 && s.HasMostMemory()
}

// MemoryPages returns how many pages a leader with so many bytes can hold for a write, or 0 if that is no limit.
func MemoryPages(bytes int64) uint32 {
	room := max((bytes-baseMemory)/pages.Size, leastMemory)
	if bytes == 0 || room >= filledCopies*MaxDirtyPages {
		return 0
	}
	return uint32(room)
}

// preview runs a program's trial, within this machine's memory.
func (s *Sequencer) preview(ctx context.Context, base engine.Base, env programs.Env, j *job, mayOverhaul bool) (pages.Changes, engine.Outcome) {
	memory, budget := int(cmp.Or(MemoryPages(s.Memory), math.MaxInt32)), j.budget()
	budget.MaxDirtyPages, budget.Claim = min(budget.MaxDirtyPages, memory/trialCopies), j.tried.memory
	if mayOverhaul && budget.Indexes == nil { // a build of indexes lets their tables be written meanwhile, which an overhaul doesn't
		budget.MaxDirtyPages = min(budget.MaxDirtyPages, cmp.Or(s.OverhaulFrom, overhaulFrom))
	}
	changes, outcome := s.Pool.Preview(ctx, base, env, j.program(), budget)
	needed := len(changes.Pages) + (filledCopies-1)*filledPages(changes)
	j.tried.memoryPages, j.tried.slowErasures = uint32(needed), outcome.SlowErasures
	if outcome.OutOfDirtyPages && budget.MaxDirtyPages < MaxDirtyPages || needed > memory {
		return pages.Changes{}, engine.Outcome{Err: ErrShortOfMemory, OutOfDirtyPages: true}
	}
	changes.Pack() // as its batch will be
	return changes, outcome
}

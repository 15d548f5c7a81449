package strand

import (
	"github.com/strandline/strandline/internal/replication/feed"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/roles/voting"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// A host's idle strands would take most of its memory, and most of each collection. So it folds them: it closes each, and keeps
// only what a restart would lose, or would have to read. Other devices can't tell a dormant strand from an open one.

// Dormant is what is kept of a folded strand. The zero value is that of one which has not been open in this run.
type Dormant struct {
	replica   *replica.Dormant
	seat      *voting.Dormant
	presence  discovery.Dormant
	source    *feed.Dormant
	submitter txn.Dormant
}

// These are the values of [Strand.unused] that count no calls of Lapsed. Once it is folding it never changes.
const justUsed, folding = 0, -1

// Use says that the caller is about to use the strand. It reports false if that is being folded, and must be opened again.
func (s *Strand) Use() bool {
	for {
		if was := s.unused.Load(); was <= justUsed || s.unused.CompareAndSwap(was, justUsed) {
			return was != folding
		}
	}
}

// Lapsed is called at intervals. It reports true, and then the strand must be folded, if nobody has used the strand
// during the last few of them, and no work was under way at either end of the last.
func (s *Strand) Lapsed(intervals int32) bool {
	was, wasQuiet := s.unused.Load(), s.quiet
	s.quiet = was > justUsed && s.isQuiet()
	if was < intervals {
		s.unused.CompareAndSwap(was, was+1)
		return false
	}
	return wasQuiet && s.quiet && s.unused.CompareAndSwap(was, folding)
}

// isQuiet reports whether the device votes, and nothing runs, waits or holds a snapshot. Whatever may go on for long
// without calling Use must show here, as it does if it has bound the strand's scope.
func (s *Strand) isQuiet() bool {
	l := s.local
	awaited, hasWrites := l.Replica.Advanced().Awaited(), !s.submitter.Outbox.Idle()
	return !l.Ended() && !awaited && !hasWrites && l.Replica.Idle() && s.seat.Idle() && s.canVote() && !l.Working() && !l.Removed() && !l.Granting() && l.Courier.Idle() &&
		s.source.Idle() && s.transactions.Idle() && !s.circle.presence.IsLost() && s.Advice() == ""
}

// Fold closes a strand that has Lapsed. Until it is opened again, shed takes the place of [Strand.Shed], and must not block.
func (s *Strand) Fold(shed func(upTo uint64)) (d Dormant) {
	d.source = s.source.Fold()
	d.seat = s.seat.Fold(func() { _ = s.Close() }) // it has no checkpoint to make
	d.replica, d.presence, d.submitter = s.local.Replica.Fold(shed), s.circle.presence.Fold(), s.submitter.Fold()
	return d
}

// Shed is [replica.Replica.Shed].
func (s *Strand) Shed(upTo uint64) { s.local.Replica.Shed(upTo) }

// Settle is [replica.Replica.Settle].
func (s *Strand) Settle() { s.local.Replica.Settle() }

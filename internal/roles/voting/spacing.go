package voting

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// A node that follows many strands syncs about syncsPerTrip times in a round trip to its fellow voters, as a leader spaces
// one strand's batches. Entries then share a sync, and so their acknowledgements share a packet and a waking of the leader.
const (
	syncsPerTrip = 8
	maxSyncGap   = 5 * time.Millisecond
)

// spacing decides when the sync for a follower's write begins. A write that comes alone never waits. Nor does one in the same
// strand as the last, since its leader has spaced those already.
type spacing struct {
	// begins is when the sync for the last write did or will, and strand whose that write was.
	begins time.Time
	strand ids.Strand
}

// wait returns how long a write's sync is put off, which is never more than gap.
func (s *spacing) wait(now time.Time, strand ids.Strand, gap time.Duration) time.Duration {
	gap = min(gap, maxSyncGap)
	if strand == s.strand || gap < timing.Granularity {
		gap = 0
	}
	if s.begins.Before(now) {
		s.begins = task.Later(s.begins.Add(gap), now)
	}
	s.begins, s.strand = task.Earlier(s.begins, now.Add(gap)), strand
	return s.begins.Sub(now)
}

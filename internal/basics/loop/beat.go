package loop

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// A host that wakes for each packet spends much of its time waking, and finds its caches cold each time. So while
// many strands are committing over long links, it reads them on a beat, and each turn has more to share. See journal/beat.md.
const (
	beat = 2 * time.Millisecond
	// farTrip is the least round trip between voters beside which a beat is small.
	farTrip = 10 * beat
	// The beat lasts for beatLasts after two strands have written within that time of each other.
	beatLasts = 5 * beat
	// A strand whose voters are near keeps it off for nearLasts.
	nearLasts = time.Second
)

// beating decides when there is a beat.
type beating struct {
	until atomic.Int64

	mu sync.Mutex
	// strand made the last write, at wroteAt.
	strand           ids.Strand
	wroteAt, offTill time.Duration
}

// Wrote says that a strand has added to the log, and how long a round trip to its nearest voter takes.
// One strand alone starts no beat, since its leader has spaced its commits already.
func (l *Loop) Wrote(strand ids.Strand, trip time.Duration) {
	b, now := &l.beating, l.now()
	b.mu.Lock()
	defer b.mu.Unlock()
	if trip < farTrip {
		b.offTill = now + nearLasts
		b.until.Store(0)
	} else if strand != b.strand && now-b.wroteAt < beatLasts && now >= b.offTill {
		b.until.Store(int64(now + beatLasts))
	}
	b.strand, b.wroteAt = strand, now
}

// AwaitBeat returns a beat after packets were last read, or at once if there is no beat. No task may call it.
func (l *Loop) AwaitBeat(readAt time.Time) {
	if l.now() < time.Duration(l.beating.until.Load()) {
		time.Sleep(beat - time.Since(readAt))
	}
}

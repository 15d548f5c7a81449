package feed

import (
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/timing"
)

// Yield says that the device's writes are waiting in a queue. A busy strand's feed is several times their size, so if
// nobody is reading, it makes way for them: the strand dozes, and catches up afterwards.
func (f *Follower) Yield() {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if f.source.IsZero() || now.Sub(f.read) < timing.InUse || f.Replica.Watched() {
		return
	}
	f.Doze.begin(now)
	unsubscribe(f.Send, f.source)
	f.source, f.asked = ids.Device{}, time.Time{}
	f.worker.Kick()
}

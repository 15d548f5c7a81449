package witness

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
)

// A clone gives its original [rivalTime] to show itself. An original that was paused or asleep for that long may wake
// to find its seats taken. So after such a pause it reads its mark before it acknowledges anything.

const (
	longPause = rivalTime * 3 / 4
	tickEvery = rivalTime / 2
	// A pause of longSleep is no mere stall.
	longSleep = time.Minute
)

// pauses counts the times that the node has stood still.
type pauses struct {
	// ticked is nil unless they are being watched for.
	ticked atomic.Pointer[time.Time]
	// cleared is the count when the mark was last looked for. reading is held meanwhile.
	count, cleared atomic.Uint64
	reading        task.LongLock
	slept          atomic.Bool
}

// note counts a pause if the last tick is overdue. The monotonic clock stops while a machine sleeps, so both are asked.
func (p *pauses) note() (paused bool) {
	last, now := p.ticked.Load(), time.Now()
	if last == nil {
		return false
	}
	length := max(now.Sub(*last), now.Round(0).Sub(last.Round(0)))
	if paused = length > longPause; paused {
		p.slept.CompareAndSwap(false, length > longSleep)
		p.count.Add(1)
		p.ticked.Store(new(now))
	}
	return paused
}

// WatchForPauses runs until ctx ends. Each turn first waits for awake to return.
func (w *Witness) WatchForPauses(ctx context.Context, awake func(context.Context) error) {
	for ticking := true; ticking && awake(ctx) == nil; ticking = task.Sleep(ctx, tickEvery) {
		now := time.Now() // taken first, so that a pause between the two lines is not lost
		if !w.pauses.note() {
			w.pauses.ticked.Store(&now)
		}
	}
}

// Resumed says that the node has been out of its relays' reach.
func (w *Witness) Resumed() {
	w.pauses.count.Add(1)
	w.pauses.slept.Store(true)
}

// HasSlept reports whether the node has been suspended in this run, or its machine asleep.
func (w *Witness) HasSlept() bool { return w.pauses.slept.Load() }

// Alert reports whether the node has looked for a clone's mark since it last stood still.
func (w *Witness) Alert() bool {
	w.pauses.note()
	return w.pauses.count.Load() == w.pauses.cleared.Load()
}

// AwaitAlert looks if it hasn't, which may change [Witness.Disk]. It gives the relays [relayPatience].
func (w *Witness) AwaitAlert() {
	if w.Alert() {
		return
	}
	p := &w.pauses
	p.reading.Lock()
	defer p.reading.Unlock()
	if count := p.count.Load(); count != p.cleared.Load() {
		w.marks.reread()
		p.cleared.Store(count)
	}
}

// reread looks for a clone's mark, unless the node is suspended. It asks each relay apart: the clone may have reached
// only one, and a search ends at the first that has any mark.
func (m *marks) reread() {
	relays := m.answered()
	now, cancel := context.WithCancel(m.ctx)
	cancel()
	if relays == nil || m.awake(now) != nil {
		return
	}
	lineage := m.w.lineage().GetId()
	var asking sync.WaitGroup
	for _, address := range relays {
		asking.Go(func() {
			found, _ := m.lookUp(m.ctx, relayPatience, lineage, []string{address}) // a voter must work without its relays
			m.w.judgeNews(found, lineage)
		})
	}
	asking.Wait()
}

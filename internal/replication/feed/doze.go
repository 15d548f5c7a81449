package feed

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
)

// A doze lasts between dozeFor and twice that.
const dozeFor = 10 * time.Second

// Doze is a time, as after a device wakes, in which a strand that nobody reads fetches nothing. A device often wakes only
// to make a write, which needs no copy, and a busy strand's backlog can be far larger than that write.
// The zero Doze is over. It is safe for concurrent use.
type Doze struct {
	changed task.Signal

	mu     sync.Mutex
	asleep bool
	// until is when the doze ends. unreadUntil is the same, unless it was cut short.
	until, unreadUntil time.Time
}

// Sleep says whether the device is suspended. A doze begins when it no longer is.
func (d *Doze) Sleep(asleep bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.asleep && !asleep {
		d.until = time.Now().Add(dozeFor + rand.N(dozeFor))
		d.unreadUntil = d.until
	}
	d.asleep = asleep
	d.changed.Broadcast()
}

// End says that the strand is being read.
func (d *Doze) End() {
	task.Locked(&d.mu, func() { d.unreadUntil = time.Time{} })
	d.cutShort()
}

// cutShort says that the strand must fetch though it isn't read.
func (d *Doze) cutShort() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.until.IsZero() {
		d.until = time.Time{}
		d.changed.Broadcast()
	}
}

// JustWoken reports whether the device has only just woken, and nobody has read the strand since.
func (d *Doze) JustWoken() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Now().Before(d.unreadUntil)
}

// left is how much longer the doze lasts. It is 0 or less if it is over.
func (d *Doze) left(now time.Time) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.until.Sub(now)
}

// Await returns once the device is awake and the doze is over, or ctx has ended.
func (d *Doze) Await(ctx context.Context) {
	for ctx.Err() == nil {
		d.mu.Lock()
		changed, asleep, left := d.changed.Next(), d.asleep, time.Until(d.until)
		d.mu.Unlock()
		var over <-chan time.Time
		if !asleep && left <= 0 {
			return
		} else if !asleep {
			over = time.After(left)
		}
		select {
		case <-changed:
		case <-over:
		case <-ctx.Done():
		}
	}
}

package node

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/timing"
)

// A commit crosses the loops of its voters about eight times, and each time waits behind all that has come since. Devices
// whose verdicts are late probe again, and try again. So a host that took every probe in its turn would soon finish nothing,
// and stay that way. Nearly all new work begins with a probe, so while the loop is behind, those wait at the door.
// Any probe may be lost or late, so this bears on no promise. See journal/whole-network.md.
const (
	// The loop is behind once its first task has waited doorLag.
	doorLag = 10 * time.Millisecond
	// So many are let in at each of the door's turns: while the loop is behind, and otherwise.
	fewAtDoor, manyAtDoor = 4, 32
	doorRoom              = 8192
)

// door holds the probes that wait for the loop to catch up.
type door struct {
	loop   *loop.Loop
	opener *loop.Task
	// admit passes a probe on, and dropped counts one that was given up.
	admit   func(*slot, arrival)
	dropped func()

	mu      sync.Mutex
	waiting []caller // oldest first
}

type caller struct {
	slot *slot
	arrival
	at time.Time
}

func newDoor(l *loop.Loop, admit func(*slot, arrival), dropped func()) *door {
	d := &door{loop: l, admit: admit, dropped: dropped}
	d.opener = l.NewTask(d.open)
	return d
}

// knock lets a probe in at once, unless the loop is behind or others are waiting.
func (d *door) knock(s *slot, a arrival) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.waiting) == 0 && d.loop.Lag() < doorLag {
		d.admit(s, a)
		return
	}
	if len(d.waiting) == doorRoom {
		d.take(0)
		d.dropped()
	}
	d.waiting = append(d.waiting, caller{s, a, time.Now()})
	d.opener.Kick()
}

func (d *door) open() {
	count := manyAtDoor
	if d.loop.Lag() >= doorLag {
		count = fewAtDoor
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for count > 0 && len(d.waiting) > 0 {
		waited, next := time.Since(d.waiting[0].at), 0
		if waited > timing.Search {
			d.take(0)
			d.dropped()
			continue
		}
		// A line that stands can't all be served in time. The newest can, and are the ones that fellow voters pick too.
		if waited > timing.BurstWait {
			next = len(d.waiting) - 1
		}
		c := d.take(next)
		d.admit(c.slot, c.arrival)
		count--
	}
	if len(d.waiting) > 0 {
		d.opener.Kick()
	} else {
		d.waiting = nil
	}
}

// take removes the first caller or the last.
func (d *door) take(i int) caller {
	c := d.waiting[i]
	if d.waiting[i] = (caller{}); i == 0 {
		d.waiting = d.waiting[1:]
	} else {
		d.waiting = d.waiting[:i]
	}
	return c
}

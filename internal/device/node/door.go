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
	// So many of each line are let in at each of the door's turns: while the loop is behind, and otherwise.
	fewAtDoor, manyAtDoor = 4, 24
	doorRoom              = 8192
	// The line of readers stands once its first has waited so long. That must leave time for the answer to be of use.
	readersStand = timing.Search / 2
)

// door holds the probes that wait for the loop to catch up.
type door struct {
	loop   *loop.Loop
	opener *loop.Task
	// admit passes a probe on, and dropped counts one that was given up.
	admit   func(*slot, arrival)
	dropped func()

	mu sync.Mutex
	// Payers soon give up and try again, so of a standing line of them the newest go first. Readers mostly wait, and keep their order for longer.
	writers, readers line
}

// line has the oldest first.
type line []caller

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
	if d.isEmpty() && d.loop.Lag() < doorLag {
		d.admit(s, a)
		return
	}
	l := &d.readers
	if e, err := a.decode(); err == nil && e.GetProbe().GetWriting() {
		l = &d.writers
	}
	if len(*l) == doorRoom {
		l.takeOldest()
		d.dropped()
	}
	*l = append(*l, caller{s, a, time.Now()})
	d.opener.Kick()
}

func (d *door) isEmpty() bool { return len(d.writers)+len(d.readers) == 0 }

func (d *door) open() {
	count := manyAtDoor
	if d.loop.Lag() >= doorLag {
		count = fewAtDoor
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.serve(&d.writers, count, timing.BurstWait)
	d.serve(&d.readers, count, readersStand)
	if !d.isEmpty() {
		d.opener.Kick()
	}
}

// serve lets some of a line in: the oldest, unless that has waited so long that the line stands.
func (d *door) serve(l *line, count int, stands time.Duration) {
	for l.waited() > timing.Search {
		l.takeOldest()
		d.dropped()
	}
	for range min(count, len(*l)) {
		take := l.takeOldest
		if l.waited() > stands {
			take = l.takeNewest
		}
		c := take()
		d.admit(c.slot, c.arrival)
	}
	if len(*l) == 0 {
		*l = nil
	}
}

func (l *line) waited() time.Duration {
	if len(*l) == 0 {
		return 0
	}
	return time.Since((*l)[0].at)
}

func (l *line) takeOldest() (c caller) {
	c, *l = (*l)[0], (*l)[1:]
	return c
}

func (l *line) takeNewest() (c caller) {
	last := len(*l) - 1
	c, *l = (*l)[last], (*l)[:last]
	return c
}

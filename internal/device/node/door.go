package node

import (
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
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
	doorRoom              = 16384
	// A device that has had no answer for doorWait asks again, so to keep a probe for longer would be to answer it twice.
	doorWait = courier.AskAgain
	// Readers are ranked by the seconds for which they have been asking.
	readerRanks = int(timing.Pursuit / time.Second)
)

// door holds the probes that wait for the loop to catch up.
type door struct {
	loop   *loop.Loop
	opener *loop.Task
	// Each probe is passed to one of these.
	admit, turnAway func(*slot, arrival)

	mu sync.Mutex
	// Payers soon give up and try again, so all have one rank. Readers wait, and would starve unless that raised theirs.
	writers [1]line
	readers [readerRanks]line
	waiting int
}

// line has the oldest first.
type line []caller

type caller struct {
	slot *slot
	arrival
	at time.Time
}

func newDoor(l *loop.Loop, admit, turnAway func(*slot, arrival)) *door {
	d := &door{loop: l, admit: admit, turnAway: turnAway}
	d.opener = l.NewTask(d.open)
	return d
}

// sayBusy answers a probe without opening its strand. The device would take silence for absence.
func (n *Node) sayBusy(s *slot, a arrival) {
	if n.device.Metrics.Dropped(); s != nil {
		e := &wire.Envelope{Strand: s.id[:], Body: &wire.Envelope_Busy{Busy: new(wire.Busy)}}
		n.device.Network.Send(a.from, link.Message{Lane: link.Urgent, Data: wire.Marshal(e), Unhurried: true, Deadline: time.Now().Add(doorWait)})
	}
}

// knock lets a probe in at once, unless the loop is behind or others are waiting.
func (d *door) knock(s *slot, a arrival) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waiting == 0 && d.loop.Lag() < doorLag {
		d.admit(s, a)
		return
	}
	e, _ := a.decode() // a malformed message is dropped in its turn
	l := &d.writers[0]
	if p := e.GetProbe(); !p.GetWriting() || p.GetWaitedS() > 0 {
		l = &d.readers[min(p.GetWaitedS(), uint32(readerRanks-1))]
	}
	*l, d.waiting = append(*l, caller{s, a, time.Now()}), d.waiting+1
	d.shorten(l) // the door's own turn may be long in coming
	d.opener.Kick()
}

// shorten turns away those that have waited too long, or that there is no room for.
func (d *door) shorten(l *line) {
	for ; l.waited() > doorWait || d.waiting > doorRoom; d.waiting-- {
		c := l.takeOldest()
		d.turnAway(c.slot, c.arrival)
	}
}

func (d *door) open() {
	count := manyAtDoor
	if d.loop.Lag() >= doorLag {
		count = fewAtDoor
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.serve(d.writers[:], count)
	d.serve(d.readers[:], count)
	if d.waiting > 0 {
		d.opener.Kick()
	}
}

// serve lets some in, from the highest rank down. Of one rank the oldest go first, unless they have waited so long that the line stands.
func (d *door) serve(ranks []line, count int) {
	for i := range slices.Backward(ranks) {
		l := &ranks[i]
		for d.shorten(l); count > 0 && len(*l) > 0; count, d.waiting = count-1, d.waiting-1 {
			take := l.takeOldest
			if l.waited() > timing.BurstWait {
				take = l.takeNewest
			}
			c := take()
			d.admit(c.slot, c.arrival)
		}
		if len(*l) == 0 {
			*l = nil
		}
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

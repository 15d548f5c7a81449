package node

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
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
	// The loop is behind once work that has begun waits doorLag.
	doorLag = 2 * time.Millisecond
	// So many of each line are let in at each of the door's turns, which come when that work has run out.
	atOnce   = 4
	doorRoom = 8192
	// A device that has had no answer for doorWait asks again, so to keep a probe for longer would be to answer it twice.
	doorWait = courier.AskAgain
	// Readers are ranked by the seconds for which they have been asking.
	ranks = int(timing.Pursuit / time.Second)
	// That is only their word, so one turn in lowestEvery goes to the lowest rank, and the rest to the highest.
	lowestEvery = 4
	// repeats is the line of the claims that come too often. It moves only when no other is waiting.
	repeats = ranks
)

// door holds the probes that wait for the loop to catch up.
type door struct {
	loop   *loop.Loop
	opener *loop.Task
	// Each probe is passed to one of these.
	admit, turnAway func(*slot, arrival)

	mu sync.Mutex
	// Payers soon give up and try again, so all have the lowest rank. Readers wait, and would starve unless that raised theirs.
	writers, readers hall
	// ranked are the readers that have been given a rank since rankedSince.
	ranked      map[reader]bool
	rankedSince time.Time
}

type reader struct {
	slot   *slot
	device ids.Device
}

// hall has a line for each rank, and room for doorRoom in all.
type hall struct {
	lines           [ranks + 1]line
	waiting, served int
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
	d.opener = l.NewTask(d.open).In(loop.Arrivals)
	return d
}

// sayBusy answers a probe without opening its strand. The device would take silence for absence.
func (n *Node) sayBusy(s *slot, a arrival) {
	if n.device.Metrics.Dropped(); s != nil {
		e := &wire.Envelope{Strand: s.id[:], Body: &wire.Envelope_Busy{Busy: new(wire.Busy)}}
		n.device.Network.Send(a.from, link.Message{Lane: link.Urgent, Data: wire.Marshal(e), Unhurried: true, Letter: true, Deadline: time.Now().Add(doorWait)})
	}
}

// knock lets a probe in at once, unless the loop is behind or others are waiting.
func (d *door) knock(s *slot, a arrival) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.isEmpty() && !d.isBehind() {
		d.admit(s, a)
		return
	}
	e, _ := a.decode() // a malformed message is dropped in its turn
	h, rank := &d.readers, min(e.GetProbe().GetWaitedS(), uint32(ranks-1))
	if (e.GetProbe().GetWriting() || e.GetSubmit() != nil) && rank == 0 {
		h = &d.writers
	} else if rank > 0 && !d.mayRank(reader{s, a.from}) {
		rank = uint32(repeats)
	}
	h.lines[rank], h.waiting = append(h.lines[rank], caller{s, a, time.Now()}), h.waiting+1
	h.shorten(d.turnAway) // the door's own turn may be long in coming
	d.opener.Kick()
}

// mayRank takes a reader's word for its wait only about as often as one that is waiting asks again.
// So one that overstates it gets no more turns than the reader who has truly waited longest.
func (d *door) mayRank(r reader) bool {
	if time.Since(d.rankedSince) >= doorWait/2 || len(d.ranked) >= doorRoom {
		d.ranked, d.rankedSince = map[reader]bool{}, time.Now()
	}
	first := !d.ranked[r]
	d.ranked[r] = true
	return first
}

func (d *door) isBehind() bool { return d.loop.LagOf(loop.Consensus) >= doorLag }

func (d *door) isEmpty() bool { return d.writers.waiting+d.readers.waiting == 0 }

func (d *door) open() {
	d.mu.Lock()
	defer d.mu.Unlock()
	count := atOnce
	if d.isBehind() { // the turn is its class's floor, which is charged nothing for the work that it lets in
		count = 1
	}
	d.serve(&d.writers, count)
	d.serve(&d.readers, count)
	if !d.isEmpty() {
		d.opener.Kick()
	}
}

func (d *door) serve(h *hall, count int) {
	h.shorten(d.turnAway)
	for range min(count, h.waiting) {
		c := h.next()
		d.admit(c.slot, c.arrival)
	}
}

// shorten turns away those that have waited too long, or that there is no room for.
func (h *hall) shorten(turnAway func(*slot, arrival)) {
	dismiss := func(l *line) {
		c := l.takeOldest()
		h.waiting--
		turnAway(c.slot, c.arrival)
	}
	longest := &h.lines[0]
	for i := range h.lines {
		l := &h.lines[i]
		for l.waited() > doorWait {
			dismiss(l)
		}
		if len(*l) > len(*longest) {
			longest = l
		}
	}
	if h.waiting > doorRoom {
		dismiss(longest)
	}
}

// next takes a caller from a hall that isn't empty: the oldest of a line, unless that has waited so long that the line stands.
func (h *hall) next() (c caller) {
	rank, step := ranks-1, -1
	if h.waiting, h.served = h.waiting-1, h.served+1; h.served%lowestEvery == 0 {
		rank, step = 0, 1
	}
	if len(h.lines[repeats]) > h.waiting {
		rank = repeats
	}
	for len(h.lines[rank]) == 0 {
		rank += step
	}
	l := &h.lines[rank]
	take := l.takeOldest
	if l.waited() > timing.BurstWait {
		take = l.takeNewest
	}
	if c = take(); len(*l) == 0 {
		*l = nil
	}
	return c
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

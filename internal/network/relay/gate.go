package relay

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/fairshare"
	"github.com/strandline/strandline/internal/network/hop"
)

// The gate admits or refuses whole visits, by their hosts' credit. See docs/formats/visits.md.

const (
	// heldAsks is how many of a visit's asks can wait in line.
	heldAsks = 4
	// silentAsks is how many a host that sends nothing is given.
	silentAsks = 4
	// firstWindow is how many visits it is given once it speaks again.
	firstWindow = 2
	// nudgeAfter is how long it may leave one unanswered before it is told to speak.
	nudgeAfter = timing.LineWait / 3
	// visitsAtOnce is how many of a connection's visits are remembered. One that is forgotten only needs credit again.
	visitsAtOnce = 64
)

// gate's lock guards every visit, asker and host.
type gate struct {
	mu sync.Mutex
	// lined holds the hosts that have a line, and places counts the visits in all of those.
	lined  map[*guest]struct{}
	places int
	wake   chan struct{}
}

// visit is one connection's asks to one host, until it has had none for [timing.Visit]. So whatever follows up an ask goes on too.
type visit struct {
	from, to *guest
	source   fairshare.Source
	// at is when it joined the line or, once it is open, when an ask last went on.
	at   time.Time
	open bool
	// held is nil unless it is in line.
	held []hop.Frame
	// awayUntil is set once it has been refused.
	awayUntil time.Time
	// latest is a hash of the last ask, which came at latestAt. It was last told that the host is slow at slowedAt.
	latest             uint64
	latestAt, slowedAt time.Time
}

// asker is a connection's part as one that asks.
type asker struct {
	visits []*visit
	// passedAt is when an ask of its last went on. It was first refused since its last admission at refusedSince, and last at refusedAt.
	passedAt, refusedSince, refusedAt time.Time
	// seniorAt is when it was let in after having been refused for longer than a payer waits.
	seniorAt time.Time
}

// host is its part as one that is asked.
type host struct {
	// While the grant lasts that came at grantedAt, in Unix nanoseconds, count may rise as far as limit.
	count, limit hop.Mark
	grantedAt    atomic.Int64
	markedAt     time.Time
	// So many asks have come since it was last heard, the first at askedAt. It was first told to speak at
	// doubtedAt, and last at nudgedAt.
	unanswered                   int
	askedAt, doubtedAt, nudgedAt time.Time
	// wasSilent says that asks have been dropped for that. It last spoke again at presumedAt.
	wasSilent  bool
	presumedAt time.Time
	// silentAt, in Unix nanoseconds, is when it was last found silent. It needs no lock.
	silentAt atomic.Int64
	line     line
}

func (h *host) isPressed(now time.Time) bool {
	return time.Duration(now.UnixNano()-h.grantedAt.Load()).Abs() < timing.GrantLife
}

func (h *host) hasCredit(now time.Time) bool { return !h.isPressed(now) || int32(h.limit-h.count) > 0 }

// standsStill counts an ask, and reports whether the host has let many go by in silence. It may have stalled or died, so nothing
// can be said of it. But whatever piled up in its socket would be read too late, and ahead of fresh asks.
// Junk and lost asks go unanswered too, so only a host that has also ignored a nudge counts as silent.
func (t *turn) standsStill(g *guest) bool {
	if g.heard.Load() >= g.askedAt.UnixNano() || g.unanswered == 0 {
		g.unanswered, g.askedAt, g.doubtedAt, g.nudgedAt = 0, t.now, time.Time{}, time.Time{}
		if g.wasSilent {
			t.presumeGrant(g)
		}
		g.wasSilent = false
	}
	g.unanswered++
	g.wasSilent = t.isSilent(g) || g.wasSilent // though its grant has lapsed meanwhile
	if g.wasSilent {
		g.silentAt.Store(t.now.UnixNano())
	}
	return g.wasSilent
}

// presumeGrant keeps the crowd that has gathered in a host's silence from coming all at once, before the host has felt it.
func (t *turn) presumeGrant(g *guest) {
	g.limit, g.presumedAt = g.count+firstWindow, t.now
	g.grantedAt.Store(t.now.UnixNano())
	t.sendAtOnce(g, hop.CreditWanted)
}

// isSilent also nudges the host, if that is due.
func (t *turn) isSilent(g *guest) bool {
	silence := t.now.Sub(g.askedAt)
	if g.isPressed(t.now) { // its next grant will show that it reads, and nudges would only lengthen its line
		return g.unanswered > silentAsks && silence > timing.LineWait
	}
	if g.unanswered < silentAsks && silence < nudgeAfter {
		return false
	}
	if t.now.Sub(g.nudgedAt) >= min(max(silence, nudgeAfter), timing.GrantLife) { // these pile up as well
		g.doubtedAt, g.nudgedAt = cmp.Or(g.doubtedAt, t.now), t.now
		t.sendAtOnce(g, hop.Nudge)
	}
	return g.unanswered > silentAsks && t.now.Sub(g.doubtedAt) > nudgeAfter
}

func (v *visit) isOver(now time.Time) bool {
	return v.held == nil && !now.Before(v.awayUntil) && (!v.open || now.Sub(v.at) > timing.Visit)
}

func (g *guest) visitTo(to *guest, now time.Time) *visit {
	g.visits = slices.DeleteFunc(g.visits, func(v *visit) bool { return v.isOver(now) })
	if i := slices.IndexFunc(g.visits, func(v *visit) bool { return v.to == to }); i >= 0 {
		return g.visits[i]
	}
	v := &visit{from: g, to: to, at: now}
	g.visits = append(slices.Delete(g.visits, 0, max(len(g.visits)+1-visitsAtOnce, 0)), v)
	return v
}

// pass offers a frame, unless it is an ask that must wait for a host's credit, or has been refused.
func (t *turn) pass(from, to *guest, f *hop.Frame, asks bool, source fairshare.Source) {
	if f.Class == hop.Quorum && to.silentAt.Load() > to.heard.Load() {
		f.Class = hop.Bulk // if it has died, its fellows' resends would take the link from the living
	}
	if !to.storage.Load() || !to.salted.Load() || !asks && !to.isPressed(t.now) {
		t.offer(from, to, f)
		return
	}
	isVoter := t.favours.has(t.now, to.Device, from.Device)
	if !asks && !isVoter {
		t.offer(from, to, f)
		return
	}
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	v, pressed := from.visitTo(to, t.now), to.isPressed(t.now)
	switch {
	case isVoter: // it is only told why the host is late
		if v.held == nil {
			v.open, v.at = true, t.now
		}
		t.offer(from, to, f)
	case !t.now.Before(v.awayUntil) && t.standsStill(to):
		t.metrics.dropped[f.Class].Inc()
		// Most do without the host. One that it has had may be waiting for it, in the belief that it is only busy.
		if (f.Yields() || v.open) && from.salted.Load() {
			t.offer(to, from, &hop.Frame{Type: hop.TypeSilent, Class: hop.Live, Device: to.Device})
		}
		return
	case t.now.Before(v.awayUntil) || len(v.held) == heldAsks || pressed && t.isRepeat(v, f):
		t.metrics.dropped[f.Class].Inc()
		return
	case v.open:
		v.at, from.passedAt = t.now, t.now
		t.offer(from, to, f)
	case len(to.line.visits) == 0 && to.hasCredit(t.now):
		t.letIn(v, *f)
	default:
		if v.held == nil {
			v.source = source
			t.join(v)
		}
		held := *f
		held.Body = bytes.Clone(f.Body)
		v.held = append(v.held, held)
		t.serveLine(to)
	}
	isSlow := pressed || to.silentFor(t.now) < timing.GrantLife && t.shaper.isLate() // nobody speaks for a dead host
	if isSlow && t.now.Sub(v.slowedAt) > timing.RelayWord/2 && v.awayUntil.IsZero() {
		v.slowedAt = t.now
		t.tellToWait(v, 0)
	}
}

// isRepeat reports whether the host has just been given the same bytes, or is about to be.
func (t *turn) isRepeat(v *visit, f *hop.Frame) bool {
	sum := maphash.Bytes(t.favours.seed, f.Body)
	if sum == v.latest && t.now.Sub(v.latestAt) < timing.SlowResend {
		return true
	}
	v.latest, v.latestAt = sum, t.now
	return false
}

// letIn admits a visit with its first asks. Their mark follows the first wherever that waits.
func (t *turn) letIn(v *visit, asks ...hop.Frame) {
	invariant.Check(!v.open, "a visit spends its host's credit once")
	v.at, v.open, v.held = t.now, true, nil
	if since := v.from.refusedSince; !since.IsZero() && t.now.Sub(since) > timing.Search {
		v.from.seniorAt = t.now
	}
	v.from.passedAt, v.from.refusedSince = t.now, time.Time{}
	v.to.count++
	v.to.markedAt = t.now
	t.metrics.visits.Inc()
	for i := range asks {
		if asks[i].Yields() {
			asks[i].Class = hop.Live
		}
		if i == 0 {
			t.offerMarked(v.from, v.to, &asks[i], new(v.to.count))
		} else {
			t.offer(v.from, v.to, &asks[i])
		}
	}
}

func (t *turn) join(v *visit) {
	t.gate.places++
	if v.to.line.add(v); len(v.to.line.visits) == 1 {
		t.gate.lined[v.to] = struct{}{}
		task.Notify(t.gate.wake)
	}
}

// serveLine spends a host's credit, and refuses those who have waited too long or for whom there is no room.
func (t *turn) serveLine(to *guest) {
	l := &to.line
	for ; len(l.visits) > 0 && to.hasCredit(t.now); t.gate.places-- {
		v := l.takeBest(t.now)
		t.letIn(v, v.held...)
	}
	for ; len(l.visits) > 0 && t.now.Sub(l.visits[0].at) > timing.LineWait; t.gate.places-- {
		t.sendAway(l.take(0))
	}
	for ; len(l.visits) > linePlaces || len(l.visits) > 0 && t.gate.places > allPlaces; t.gate.places-- {
		t.sendAway(l.takeWorst())
	}
	invariant.Check(len(l.visits) <= min(t.gate.places, linePlaces), "every visit in a line has a place at the gate")
	if len(l.visits) == 0 {
		delete(t.gate.lined, to)
	} else if t.now.Sub(to.markedAt) > timing.LineWait/2 { // the last mark may have been lost, and the credit with it
		to.markedAt = t.now
		t.sendAtOnce(to, to.count.Frame())
	}
}

// sendAway keeps one that has been refused before away for longer, so that those who come back don't add up to a crowd.
func (t *turn) sendAway(v *visit) {
	from, wait := v.from, timing.StayAway+rand.N(2*timing.StayAway)
	if from.refusedSince.IsZero() || t.now.Sub(from.refusedAt) > timing.Search {
		from.refusedSince = t.now
	} else if t.now.Sub(from.refusedSince) > timing.StayAway {
		wait += timing.StayAway
	}
	v.held, v.awayUntil, from.refusedAt = nil, t.now.Add(wait), t.now
	t.metrics.sentAway.Inc()
	t.tellToWait(v, wait)
}

// tellToWait sends a device of the fifth release what it takes for word of a busy host: a call with no packet.
func (t *turn) tellToWait(v *visit, wait time.Duration) {
	f := hop.Frame{Type: hop.TypeWait, Class: hop.Live, Device: v.to.Device, Body: hop.WaitBody(wait)}
	if !v.from.salted.Load() {
		f.Type, f.Conn, f.Body = hop.TypeCalled, v.to.id, nil
	}
	if wait == 0 { // behind the queue that it warns of, it would come after the repeats
		t.sendAtOnce(v.from, f)
	} else {
		t.offer(v.to, v.from, &f)
	}
}

// sendAtOnce charges the cap for a frame that stands in no queue.
func (t *turn) sendAtOnce(to *guest, f hop.Frame) {
	t.shaper.charge(t.now, f.Size())
	t.send(to, &f)
}

// grant takes a host's credit. Only the newest packet from a proved address has any, so a replay closes no gate.
func (t *turn) grant(to *guest, body []byte, a arrival) {
	g, ok := hop.ParseGrant(body)
	if !ok && len(body) > 0 || !a.newest || a.doubted {
		return
	}
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	if !ok { // a [hop.Release]
		if t.now.Sub(to.presumedAt) >= timing.GrantLife { // or it may be from before the host knew of the crowd
			to.grantedAt.Store(0)
			t.serveLine(to)
		}
		return
	}
	if to.count-g.Read > 1<<16 { // it has read no mark of this count yet
		g.Read = to.count
	}
	to.limit = g.Read + hop.Mark(g.Visits)
	to.grantedAt.Store(t.now.UnixNano())
	t.serveLine(to)
}

// keepLines answers those in line in time, though no packet comes.
func (s *Server) keepLines() {
	s.whileBusy(s.gate.wake, timing.LineWait/16, func(t *turn) bool {
		s.gate.mu.Lock()
		defer s.gate.mu.Unlock()
		for to := range s.gate.lined {
			t.serveLine(to)
		}
		invariant.Check(len(s.gate.lined) > 0 || s.gate.places == 0, "a visit that leaves its line gives its place back")
		return len(s.gate.lined) > 0
	})
}

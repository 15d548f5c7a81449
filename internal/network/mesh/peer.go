package mesh

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// queueLimits bounds the bytes waiting for one peer in each lane.
var queueLimits = [...]int{link.Early: 1 << 20, link.Urgent: 16 << 20, link.Steady: 96 << 20, link.Bulk: 32 << 20, session.Forwarding: 256 << 10}

// What a device in no circle may cost. It is enough to redeem an invitation.
const (
	strangerQueue             = 1 << 20
	strangerMessagesPerSecond = 20
	strangerMessageBurst      = 100
)

var (
	strangerLimits = session.Limits{Message: 64 << 10, Window: 32}
	memberLimits   = session.Limits{Message: link.MaxMessage, Window: session.LaneWindow}
)

// maxCircuits allows for a renewal, for both sides calling at once, and for a second copy of the peer.
const maxCircuits = 4

// peer is this device's dealings with another.
type peer struct {
	mesh  *Mesh
	id    ids.Device
	queue session.Queue
	// counted is the part of its facts' unsent bytes that has left the mailbox.
	counted [link.Bulk + 1]int
	// current takes the messages from the queue. The other circuits only finish theirs, and receive.
	current  *circuit
	circuits []*circuit
	// visit is this device's to the peer, and reception the peer's to this device. mustCall says that a visit has failed.
	visit     *visit
	reception *reception
	mustCall  bool

	relation relation
	turn     turn
	search   search
	// retries counts those since the peer was last heard.
	retries   int
	restraint restraint
	// wanted says that this device has had a message of its own for the peer since it last gave up.
	wanted bool
	// rideBy, unless zero, is until when the queue's messages may all wait for one that can't.
	rideBy time.Time

	// flags is what the peer last said of itself, and stamp the highest in its handshakes.
	flags session.Flags
	stamp uint64
	delay time.Duration
	// stalls is for the round trips of visits.
	stalls link.StallFilter
	facts  facts
	// otherVersion is the version that the peer is said to speak, and otherVersionAt when that was last said.
	// It is forgotten once the peer is heard, is not at its relays, or leaves a call unanswered.
	otherVersion   uint8
	otherVersionAt time.Time

	heardAt, usedAt time.Time
	// returnedAt is when it was last heard after its messages had been given up.
	returnedAt time.Time
	renewAfter time.Time
	// bulkBytes counts those of the Bulk channel's packets that have come.
	bulkBytes int64
	// punches counts those that have failed in a row.
	punches    int
	punchAfter time.Time
	allowance  *rate.Limiter // of a stranger's messages and forwarded packets
	forwardCap *rate.Limiter // of the bytes that are forwarded for it
	rationed   int64         // packets that were forwarded for it as a stranger
	// held is what a stranger's unfinished messages count for in the table.
	held int
}

// is goes by the strands' rosters and councils, and not by what the peer says of itself.
func (p *peer) is() *relation {
	p.mesh.directory.refresh(&p.relation, p.id)
	return &p.relation
}

func (p *peer) known() bool { return p.is().known }

func (p *peer) limits() session.Limits {
	if p.known() {
		return memberLimits
	}
	return strangerLimits
}

func (p *peer) enqueue(now time.Time, m link.Message) bool {
	if p.byLetter(now, m) {
		return true
	}
	limit := queueLimits[m.Lane]
	if !p.known() {
		limit = min(limit, strangerQueue)
	} else if m.Lane == link.Bulk && len(m.Data) > limit/2 { // as a history's record may be, which would otherwise never pass
		limit = limit/2 + min(len(m.Data), link.MaxMessage)
	}
	p.usedAt, p.wanted = now, p.wanted || m.Lane != session.Forwarding
	if p.current != nil {
		p.current.punch.messages++
	}
	if !m.MayWait {
		p.rideBy = time.Time{}
	} else if p.queue.Len(now) == 0 {
		p.rideBy = now.Add(timing.RideWait)
	}
	p.mesh.schedule.now(p)
	defer p.recount()
	return p.queue.Push(now, m, limit)
}

// mayDeliver rations a stranger's messages.
func (p *peer) mayDeliver(now time.Time) bool {
	return p.known() || p.spendAllowance(now)
}

func (p *peer) spendAllowance(now time.Time) bool {
	if p.allowance == nil {
		p.allowance = rate.NewLimiter(strangerMessagesPerSecond, strangerMessageBurst)
	}
	return p.allowance.AllowN(now, 1)
}

// serve sends what is due, and says when to come back.
func (p *peer) serve(now time.Time) {
	at := p.releaseVisit(now)
	if p.dropUnawaited(now); p.queue.Len(now) > 0 {
		p.ensureSession(now)
	}
	if p.restrain(now) {
		return
	}
	draining := p.isDraining(now)
	awaitsRide := now.Before(p.rideBy)
	if awaitsRide {
		at = timing.Earlier(at, p.rideBy)
	}
	p.queue.HoldOrdered(draining || awaitsRide)
	var circuits [maxCircuits]*circuit // serving one may close it
	for _, c := range circuits[:copy(circuits[:], p.circuits)] {
		at = timing.Earlier(at, c.serve(now))
	}
	if p.search.retryAt.After(now) && p.hasWork(now) {
		at = timing.Earlier(at, p.search.retryAt)
	}
	if p.visit != nil && p.mayVisit() && p.queue.Len(now) > 0 {
		at = timing.Earlier(at, p.stayDue())
	}
	if draining && !p.isDraining(now) {
		p.mesh.schedule.now(p)
	}
	p.mesh.schedule.at(p, at)
	p.recount()
}

// isDraining reports whether an earlier session is still delivering messages that the current one must not overtake.
func (p *peer) isDraining(now time.Time) bool {
	return p.current != nil && slices.ContainsFunc(p.circuits, func(c *circuit) bool {
		return c != p.current && c.OwesOrdered() && c.Peer.Run == p.current.Peer.Run && c.Silence(now) < timing.TryElsewhere+2*p.delay
	})
}

func (p *peer) hasWork(now time.Time) bool {
	return p.queue.Len(now) > 0 || p.current != nil && p.current.Busy()
}

// ensureSession calls the peer if there is no session to use, or the one in use is due new keys.
func (p *peer) ensureSession(now time.Time) {
	// The peer forgets an unused session a little later than this side stops trusting it.
	if c := p.current; c != nil && (c.Spent() || c.idle(now) > timing.SessionIdle-timing.BriefIdle) {
		c.close()
	}
	switch c := p.current; {
	case c == nil && p.stay(now):
	case c == nil:
		if way, found := p.findRoute(now); found {
			p.current = p.call(now, way, &p.queue)
		}
	case c.needsRenewal(now) && now.After(p.renewAfter) && c.route.isSet() && c.Silence(now) < timing.TryElsewhere:
		p.renewAfter = now.Add(timing.BriefIdle)
		if relays, _ := p.candidates(); p.isForwarded() {
			p.call(now, c.route, nil)
		} else if len(relays) > 0 {
			p.call(now, route{relay: firstWorking(relays, c.route.relay)}, nil)
		}
	}
}

// add makes room for a circuit, by closing the one that has gone unused the longest. Those that replayed calls
// may have made go before any that is known to be real.
func (p *peer) add(c *circuit, now time.Time) {
	if len(p.circuits) == maxCircuits {
		others := slices.DeleteFunc(slices.Clone(p.circuits), func(other *circuit) bool { return other == p.current })
		if slices.ContainsFunc(others, (*circuit).mayBeReplay) {
			others = slices.DeleteFunc(others, func(other *circuit) bool { return !other.mayBeReplay() })
		}
		slices.MinFunc(others, func(a, b *circuit) int { return a.activeAt.Compare(b.activeAt) }).close()
	}
	p.mesh.reserve()
	c.peer, c.began, c.activeAt = p, now.Round(0), now.Round(0)
	p.circuits, p.mesh.peers.byIndex[c.Index] = append(p.circuits, c), c
	if p.stamp == 0 && len(p.circuits) == 1 {
		p.mesh.noteCaller(p)
	}
}

// giveUp drops every message for the peer. The session stays, so that the peer can use it when it comes back.
func (p *peer) giveUp(now time.Time) {
	p.mesh.counts.dropped += int64(p.queue.Len(now))
	p.facts.dropped.set(p.mesh.began, now)
	p.wanted = false
	p.dropQueue()
	if c := p.current; c != nil {
		// If its call was a replay, the peer can neither read this session nor say so, and only a new call will do.
		if c.abandon(); c.mayBeReplay() && p.search.problem == problemSilent {
			c.close()
		}
	}
}

// sleep acknowledges what has come, and forgets all that depends on being awake.
func (p *peer) sleep(now time.Time) {
	p.takeLeave(now)
	p.dropQueue()
	for _, c := range slices.Clone(p.circuits) {
		c.Abandon()
		if c.route.isSet() && c.Established() && c.route.forwarder == nil { // a forwarder may have been put to sleep already
			c.AckNow(now)
			c.transmit(now, nil)
		}
		c.abandon()
	}
	p.restraint = restraint{}
	p.turn, p.search, p.punchAfter = turn{}, search{}, timing.Earlier(p.punchAfter, now.Add(timing.RouteIdle))
}

// isExpectingAnswer reports whether messages are under way to a peer that seems to be there.
func (p *peer) isExpectingAnswer(now time.Time) bool {
	if p.search.problem != "" || p.otherVersion != 0 || p.restraint.held || !p.hasWork(now) {
		return false
	}
	return p.current == nil || p.current.Silence(now) < timing.Linger+p.delay
}

func (p *peer) path(now time.Time) link.Path {
	c := p.current
	switch {
	case p.otherVersion != 0:
		return pathToVersion(p.otherVersion)
	case p.search.problem != "":
		crowded := p.search.problem == problemCrowded
		return link.Path{Kind: link.NoPath, Problem: p.search.problem, Offline: p.search.problem == problemOffline || crowded, MayBeTurnedAway: crowded}
	case c == nil && p.visit != nil && p.visit.Answered() && p.visit.silences == 0:
		return link.Path{Kind: link.Relayed, Via: p.visit.at.Address().Public(), RoundTrip: p.delay}
	case c == nil || !c.Established() || !c.route.isProven():
		return link.Path{Kind: link.NoPath}
	case c.Silence(now) > timing.TryElsewhere+2*p.delay:
		return link.Path{Kind: link.NoPath, Problem: problemSilent}
	case c.route.isDirect():
		return link.Path{Kind: link.Direct, Via: c.route.direct.String(), RoundTrip: p.delay}
	case p.isForwarded():
		return link.Path{Kind: link.Forwarded, Via: c.route.forwarder.id.String(), RoundTrip: p.delay}
	default:
		return link.Path{Kind: link.Relayed, Via: c.route.relay.Address().Public(), RoundTrip: p.delay}
	}
}

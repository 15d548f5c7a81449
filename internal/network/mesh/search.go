package mesh

import (
	"cmp"
	"crypto/subtle"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/relayconn"
	"github.com/strandline/strandline/internal/network/session"
)

// likelyRelays is how many working relays of each pool a device is sought at.
const likelyRelays = 3

const (
	problemOffline  = "it is not at its relays, so it is offline or asleep"
	problemCrowded  = "it is not at its relays, so it is offline or asleep, or one that is full or closed to it has turned it away"
	problemNoRelays = "no relay is known through which to reach it"
	problemSilent   = "it doesn't answer"
)

// search is the hunt for a peer that has no route. Each round goes from relay to relay for as long as they say that
// the peer is absent. Hearing from the peer ends it.
type search struct {
	asked []*relayconn.Conn
	// denials leaves out the relays that have turned devices away, which may have sent this one further.
	denials int
	// crowded says that there has been such a relay in this round.
	crowded bool
	rounds  int
	// thorough says that this round may try every way to a fellow voter. The next that may begins after thoroughAt.
	thorough   bool
	thoroughAt time.Time
	// since is when a round first failed for the messages that are waiting, and retryAt when the next may begin.
	since, retryAt time.Time
	problem        string
}

// candidates returns the relays at which the peer may be, likeliest first, and how many denials settle that it is not.
func (p *peer) candidates() (relays []*relayconn.Conn, enough int) {
	m, order := p.mesh, p.id
	// A hub is at every relay. So a device calls it through its own home, and a pair of hubs has an order of its own.
	if p.flags&session.Hub != 0 || p.mayBeHub() {
		if order = m.key.Device; m.hub {
			subtle.XORBytes(order[:], order[:], p.id[:])
		}
	}
	pools := p.likelyPools()
	return m.relays.Conns(m.directory.whereabouts(pools, order)), len(pools) * likelyRelays
}

// mayBeHub is true of a voter until the first call to it has had any outcome. An app that has just been started can't know
// which voters are hubs, and one that isn't has a spare reservation wherever there is room. So it needs one relay, and not four.
func (p *peer) mayBeHub() bool {
	return p.heardAt.IsZero() && p.retries == 0 && len(p.search.asked) == 0 && p.search.problem == "" && p.is().voter && p.mesh.directory.storing == 0
}

func (p *peer) likelyPools() []*pool {
	return p.mesh.directory.likelyPools(p.id, func(a relayaddr.Address) bool { return !p.mesh.relays.IsDown(a) })
}

// isWorthEveryRelay reports whether a search that has failed should go on to the unlikely relays, where a device lives
// that can't reach its likely ones. A crowd must not do that for each voter that is merely off, so it takes a strand
// that has no majority, or a fellow voter.
func (p *peer) isWorthEveryRelay() bool {
	is := p.is()
	return p.search.rounds > 0 && (is.voter && is.served && p.search.thorough || p.mesh.directory.isSought(p.id))
}

// isSurelyAway reports whether every way to a fellow voter has just been tried. It is probably a laptop that is shut, and
// will call when it is back. Until then the likely relays are enough, unless a strand lacks its majority.
func (p *peer) isSurelyAway() bool {
	is := p.is()
	return p.search.rounds > 0 && is.voter && is.served && !p.isWorthEveryRelay()
}

// isSleeper reports whether the peer stores nothing. Such a device comes and goes all day, and calls when it is back.
func (p *peer) isSleeper() bool { return !p.heardAt.IsZero() && p.flags&session.Storage == 0 }

// firstWorking returns the usual relay if it works, or else the first that does, or else any.
func firstWorking(relays []*relayconn.Conn, usual *relayconn.Conn) *relayconn.Conn {
	if usual != nil && !usual.Down() {
		return usual
	}
	if i := slices.IndexFunc(relays, func(c *relayconn.Conn) bool { return !c.Down() }); i >= 0 {
		return relays[i]
	}
	if usual == nil {
		return relays[0]
	}
	return usual
}

// findRoute returns the next way to try. When there is none left it ends the round, and may give up.
func (p *peer) findRoute(now time.Time) (route, bool) {
	s := &p.search
	if now.Before(s.retryAt) {
		return route{}, false
	}
	relays, enough := p.candidates()
	if p.isWorthEveryRelay() {
		enough = len(relays)
	}
	var ailing, poor, down *relayconn.Conn // the first of each
	voter := p.is().voter                  // no other peer is sure to be at a second relay
	for _, c := range relays {
		switch {
		case s.denials >= enough || slices.Contains(s.asked, c):
		case c.Down():
			if needed := len(s.asked) > 0; c.Retry(now, needed) && needed {
				return route{relay: c}, true
			}
			if down == nil {
				down = c
			}
		case c.Suspect() || voter && c.Outdone(now):
			poor = cmp.Or(poor, c)
		case !voter || !c.Ails(now):
			return route{relay: c}, true
		case ailing != nil: // the fault is probably the device's own, or all the relays are full
			return route{relay: ailing}, true
		default:
			ailing = c
		}
	}
	if best := cmp.Or(ailing, poor); best != nil {
		return route{relay: best}, true
	}
	// If every relay is down, it may be this device that was cut off. One that is only leaving still forwards.
	if down != nil && (len(s.asked) == 0 || down.Leaving()) {
		return route{relay: down}, true
	}
	if p.current != nil && !p.isSurelyAway() {
		p.current.probeThroughVoter(now, s.rounds)
	}
	p.endRound(now, len(relays) > 0)
	return route{}, false
}

func (p *peer) endRound(now time.Time, hasRelays bool) {
	p.noteMissing(now)
	s := &p.search
	if s.rounds++; s.since.IsZero() {
		s.since = now
	}
	if s.thorough = !now.Before(s.thoroughAt); s.thorough {
		s.thoroughAt = now.Add(timing.Search)
	}
	s.asked, s.denials, s.problem = nil, 0, problemNoRelays
	if hasRelays {
		s.problem, p.otherVersion = problemOffline, 0
	}
	if s.crowded {
		s.problem, s.crowded = problemCrowded, false
	}
	s.retryAt = now.Add(task.Backoff(s.rounds, timing.FirstRetry, timing.MaxResendGap))
	if p.isSleeper() {
		s.retryAt = now.Add(task.Backoff(s.rounds, timing.MaxResendGap, timing.MaxSearchGap))
	}
	if p.isSleeper() || now.Sub(s.since) >= timing.AwaitPeer {
		s.since = time.Time{}
		p.giveUp(now)
	}
}

// absent takes a relay's word that a packet could not be passed on.
func (m *Mesh) absent(now time.Time, at *relayconn.Conn, f hop.Frame) {
	way := route{relay: at, conn: f.Conn}
	p := m.peers.byRoute[way]
	if f.Device != (ids.Device{}) {
		p = m.peers.byID[f.Device]
	}
	if p == nil {
		return
	}
	for _, c := range p.circuits {
		if c.route != way {
			continue
		}
		if c.leaveRoute(); c == p.current && f.Conn == 0 {
			if slices.Equal(f.Body, []byte{1}) {
				p.search.crowded = true
			} else if !p.mayBeHub() {
				p.search.denials++
			}
			p.search.asked = append(p.search.asked, at)
			p.noteAbsent(now, at)
			p.flags &^= session.Hub // if it still is one, its next packet will say so
		}
		m.schedule.now(p)
	}
}

// mayRetry reports whether the budget allows a resend to the peer, or a probe for it, and counts it if so.
// A peer that stays silent soon moves to a budget of its kind, and so leaves enough to find a way to the others.
func (p *peer) mayRetry(now time.Time) bool {
	budget := &p.mesh.relays.Retries
	if p.retries >= relayconn.PeersShare {
		budget = &p.mesh.relays.LateRetries
	}
	if !budget.Spend(now) {
		return false
	}
	p.retries++
	return true
}

// timedOut is called when the peer has missed an acknowledgement, and reports whether to go on.
//
// A slow peer must not send its callers to other relays, or slowness would breed work. So the relay is asked first,
// in the same packet as the resend. Another is tried only if it is late too, or after a long silence.
func (c *circuit) timedOut(now time.Time, pinged bool) (goOn bool) {
	p, at := c.peer, c.route.relay
	delay := p.delay
	if at != nil && !pinged && !p.trustsRelay(now) {
		at.Check(now)
		c.judgeAt = at.AnswerDue()
	}
	if at != nil {
		delay = max(delay, at.RoundTrip())
	}
	delay = max(delay, p.mesh.relays.Unread(now)) // the answer may be in this device's own socket
	silence := c.Silence(now)
	if silence > timing.LineWait+delay {
		p.noteMissing(now)
	}
	if silence > timing.GiveUp+4*delay {
		if c != p.current {
			c.abandon()
			return false
		}
		p.search = search{problem: problemSilent}
		if now.Sub(p.otherVersionAt) > timing.GiveUp {
			p.otherVersion = 0
		}
		p.giveUp(now)
		return false
	}
	if c.probedAt.Before(now.Add(-silence)) {
		c.probes = 0
	}
	// A direct path is left when it falls idle, and only a relay can arrange another. Without one, the old path may still work.
	// No relay carries this probe, so it takes nothing from the budget, which a dead relay soon uses up.
	if c == p.current && at != nil && at.Suspect() && c.punch.proven.isDirect() && c.mayGoDirect() {
		c.probe(now, c.punch.proven, untimed)
	}
	longSilence := timing.TryElsewhere + 2*delay
	if silence < longSilence {
		c.judgeAt = timing.Earlier(c.judgeAt, now.Add(longSilence-silence)) // the next timeout may be a second later
	} else if since := p.restraint.since; p.trustsRelay(now) && !since.IsZero() {
		c.judgeAt = timing.Earlier(c.judgeAt, since.Add(timing.RelayWord))
	}
	// A server leaves it to a phone to move first, or every stall would be probed from both ends.
	routeInDoubt := at == nil || at.Suspect() && (!p.isSleeper() || p.mesh.directory.storing == 0) || silence >= longSilence
	due := now.Sub(c.probedAt) >= task.Backoff(c.probes, timing.PingGap, 2*timing.MaxResendGap)
	if c == p.current && routeInDoubt && due && !p.trustsRelay(now) && p.mayRetry(now) {
		c.probeElsewhere(now)
	}
	return true
}

// probeElsewhere tests another relay, and unless that is likely to help, a forwarder too. The circuit moves only if the
// peer answers there first.
func (c *circuit) probeElsewhere(now time.Time) {
	p := c.peer
	relays, enough := p.candidates()
	likely := max(enough, likelyRelays)
	// A relay that is merely late keeps its place among the likely ones, or a slow link would lead to them all.
	others := slices.DeleteFunc(slices.Clone(relays), (*relayconn.Conn).Down)
	others = slices.DeleteFunc(others[:min(len(others), likely)], func(other *relayconn.Conn) bool {
		// The present one is worth a call in case it has forgotten the route, unless it is still speaking of the peer.
		return other.Suspect() || other == c.route.relay && (c.route.conn == 0 || p.isSlow(now))
	})
	if c.probes > 0 || len(others) == 0 || c.Silence(now) > timing.TryElsewhere {
		c.probeThroughVoter(now, c.probes)
	}
	if len(others) == 0 {
		others = relays[:min(len(relays), likely)]
	}
	if len(others) > 0 {
		c.probeOrCall(now, route{relay: others[c.probes%len(others)]})
	}
	if c.probes == 0 {
		p.mesh.counts.stalls++
	}
	c.probes, c.probedAt = c.probes+1, now
}

// probeOrCall tests a way, by the call itself if that has yet to be answered.
func (c *circuit) probeOrCall(now time.Time, way route) {
	if c.Established() {
		c.probe(now, way, untimed)
	} else if way != c.route {
		c.peer.mesh.send(now, c.peer, way, hop.Live, c.CallPacket())
	}
}

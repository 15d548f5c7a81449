// Package courier is a device's side of a commit: it finds the leader, sends transactions until they have verdicts,
// and knows whether one that has none can still commit.
package courier

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// GiveUpAfter is how long a device looks for a quorum before it says that there is none.
	GiveUpAfter = 4 * time.Second
	// A transaction is sent only to a leader heard from within freshFor. Otherwise the voters are probed first, which
	// costs a round trip but commits nothing, so that the answer can be a final no_quorum.
	freshFor = time.Second
	// A majority must have vouched for the leader within trustedFor, or an ex-voter could go on answering.
	trustedFor = time.Minute
	// A voter's answer counts towards a majority for answerLife.
	answerLife = 1500 * time.Millisecond
	// An answer that takes longer than promptAnswer has aged on the way.
	promptAnswer = 700 * time.Millisecond

	firstProbeGap, lastProbeGap = 150 * time.Millisecond, time.Second
	// lookUpAfter is how long a search runs before it also asks the relays where the voters are.
	lookUpAfter = time.Second
)

// Options configure a Courier. Its callbacks are called without its lock.
type Options struct {
	Strand ids.Strand
	Send   wire.Sender
	// Unsent returns how many bytes of large messages to a device have yet to leave.
	Unsent func(to ids.Device) int
	// Council is the newest set of voters known so far.
	Council *wire.Council
	// JoinedAt is the position at which this device joined.
	JoinedAt func() uint64
	// MayRecover says whose recovery to believe.
	MayRecover council.MayRecover
	// Learned is called with each newer council that voters prove, and the chain that proved it.
	Learned func(newest *wire.Council, chain []*wire.Council)
	// Heard is called with each answer from a voter.
	Heard func(from ids.Device, s *wire.Standing)
	// LookUp asks the relays for the strand's storage members, and passes them to Introduce. It must not block.
	LookUp func()
}

type answer struct {
	standing *wire.Standing
	at       time.Time
}

// route is a leader that a majority has vouched for.
type route struct {
	leader ids.Device
	term   uint64
}

// Courier serves one device in one strand. It is safe for concurrent use, and has no timer while nobody waits on it.
type Courier struct {
	Options
	// A probe carries mark plus the time since born. The mark is random, so an earlier run's answers look ancient.
	born    time.Time
	mark    uint64
	clock   atomic.Pointer[reading]
	fed     atomic.Pointer[time.Time]
	changed task.Signal // of the route

	mu          sync.Mutex
	answers     map[ids.Device]answer
	strangers   []ids.Device // found at relays; probed, but believed only for what they prove
	route       route
	heard       time.Time // from the leader
	vouched     time.Time
	busy        time.Time // when the leader last said that it was
	searching   time.Time // when the present search began
	probed      time.Time
	expecting   time.Time     // when new voters were last said to be on their way
	trip        time.Duration // of a request to the leader, smoothed
	lag         time.Duration // of the latest answer to a probe
	lagged      time.Time     // when that came
	appointment time.Time
	parcels     map[parcelID]*parcel
	reads       map[uint64]*indexRequest
}

// reading is the leader's clock at a moment of the local, monotonic one.
type reading struct{ leader, local time.Time }

// New returns a courier that knows no leader yet.
func New(o Options) *Courier {
	return &Courier{
		Options: o, born: time.Now(), mark: ids.Nonce(), answers: map[ids.Device]answer{},
		parcels: map[parcelID]*parcel{}, reads: map[uint64]*indexRequest{},
	}
}

// LeaderTime estimates the leader's clock, if it has been heard lately.
func (c *Courier) LeaderTime() (time.Time, bool) {
	r := c.clock.Load()
	if r == nil {
		return time.Time{}, false
	}
	elapsed := time.Since(r.local)
	return r.leader.Add(elapsed), elapsed < time.Hour
}

// Voters returns the newest council known.
func (c *Courier) Voters() *wire.Council {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.Council
}

// Adopt takes a council from the device's own replica, if it is news, and reports whether it was.
func (c *Courier) Adopt(next *wire.Council) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.adopt(next)
}

func (c *Courier) adopt(next *wire.Council) bool {
	if next == nil || c.Council != nil && council.Compare(next, c.Council) <= 0 {
		return false
	}
	if next.GetEpoch() != c.Council.GetEpoch() || !council.Has(next, c.route.leader) {
		c.setRoute(route{})
	}
	c.Council = next
	for d := range c.answers {
		if !council.Has(next, d) {
			delete(c.answers, d)
		}
	}
	return true
}

func (c *Courier) setRoute(r route) {
	c.route = r
	c.changed.Broadcast()
}

// Forget drops what is known of the leader, after the device has slept or changed networks.
func (c *Courier) Forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.answers)
	c.clock.Store(nil)
	c.heard, c.vouched, c.searching, c.probed = time.Time{}, time.Time{}, time.Time{}, time.Time{}
}

// Fed says that a commit has just come by the feed. That shows a quorum as well as the leader's own word does,
// so a member of a busy strand who pays only now and then needs no probe first. While probes find no majority,
// it is likelier a message that was long on its way.
func (c *Courier) Fed() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.searching.IsZero() || time.Since(c.searching) < promptAnswer {
		c.fed.Store(new(time.Now()))
	}
}

// Leader returns the device last known to lead, or zero.
func (c *Courier) Leader() ids.Device {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.route.leader
}

// Vouched returns the voters' recent answers, if a majority has confirmed that they are still the voters.
func (c *Courier) Vouched() map[ids.Device]*wire.Standing {
	c.mu.Lock()
	defer c.mu.Unlock()
	recent := map[ids.Device]*wire.Standing{}
	for device, a := range c.answers {
		if time.Since(a.at) < trustedFor {
			recent[device] = a.standing
		}
	}
	if len(recent) < council.Majority(c.Council) {
		return nil
	}
	return recent
}

// Introduce probes a device that may know of newer voters.
func (c *Courier) Introduce(d ids.Device) {
	c.mu.Lock()
	if len(c.strangers) >= council.MaxVoters {
		c.strangers = c.strangers[1:]
	}
	c.strangers = append(c.strangers, d)
	probe := c.probe(wire.Probe_INSISTENT)
	c.mu.Unlock()
	c.Send(d, link.Early, probe)
}

func (c *Courier) probe(need wire.Probe_Need) *wire.Envelope {
	return &wire.Envelope{Body: &wire.Envelope_Probe{Probe: &wire.Probe{
		Epoch: c.Council.GetEpoch(), Number: c.Council.GetNumber(), Need: need, Sent: c.mark + uint64(time.Since(c.born)),
	}}}
}

// Probe asks every voter who leads, unless that was just done.
func (c *Courier) Probe(need wire.Probe_Need) {
	c.mu.Lock()
	now := time.Now()
	began := cmp.Or(c.searching, now)
	searched := now.Sub(began)
	// Probing slows down with the strand, or waiting devices would deepen the overload that keeps them waiting.
	if now.Sub(c.probed) < max(min(max(firstProbeGap, c.trip)+searched/3, lastProbeGap), min(c.recentLag(), answerLife)) {
		c.mu.Unlock()
		return
	}
	if need == wire.Probe_EXPECTANT && c.leaderIsMissing() {
		need = wire.Probe_INSISTENT
	}
	if c.searching = began; need != wire.Probe_CURIOUS {
		c.probed = now
	}
	targets, probe := council.Devices(c.Council), c.probe(need)
	lost := searched > lookUpAfter && c.answering() < council.Majority(c.Council)
	if lost {
		targets, c.strangers = append(targets, c.strangers...), nil
	}
	c.mu.Unlock()
	for _, d := range targets {
		c.Send(d, link.Early, probe)
	}
	if lost {
		c.LookUp()
	}
}

// leaderIsMissing reports whether the last probe drew answers, but found no leader.
func (c *Courier) leaderIsMissing() bool {
	return c.answering() > 0 && (c.route.leader.IsZero() || c.heard.Before(c.probed))
}

// answering counts the voters whose answers are still fresh.
func (c *Courier) answering() (n int) {
	for _, a := range c.answers {
		if time.Since(a.at) < answerLife && a.standing.GetVoting() {
			n++
		}
	}
	return n
}

// Standing takes an answer to a probe.
func (c *Courier) Standing(from ids.Device, s *wire.Standing) {
	known := c.Voters()
	newest := council.Advance(c.Strand, known, s.GetCouncils(), c.MayRecover)
	c.mu.Lock()
	learned := c.adopt(newest)
	voter := council.Has(c.Council, from) && s.GetTerm()>>council.EpochShift == c.Council.GetEpoch()
	if voter {
		if at := c.dateOf(s); !at.Before(c.answers[from].at) {
			c.answers[from] = answer{s, at}
			c.noteLag(s)
			c.elect()
		}
	}
	if learned {
		c.probed = time.Time{}
	}
	c.mu.Unlock()
	if learned {
		c.Learned(newest, s.GetCouncils())
		c.Probe(wire.Probe_EXPECTANT)
		if !voter {
			c.Introduce(from) // it may know of later councils than fitted in its answer
		}
	}
	if voter {
		c.Heard(from, s)
	}
}

// noteLag lets probes and resends slow down with the path. If they didn't, they would keep a full queue full.
func (c *Courier) noteLag(s *wire.Standing) {
	if lag := time.Since(c.born) - time.Duration(s.GetProbeSent()-c.mark); lag >= 0 && lag < GiveUpAfter {
		c.lag, c.lagged = lag, time.Now()
	}
}

// recentLag forgets an old delay, such as that of the last election, which would slow down the next failover.
func (c *Courier) recentLag() time.Duration {
	if time.Since(c.lagged) > GiveUpAfter {
		return 0
	}
	return c.lag
}

// dateOf says when an answer counts as given. One that was long on its way says little of the present,
// unless it answers the search that is still going on, as every answer on a very slow link does.
func (c *Courier) dateOf(s *wire.Standing) time.Time {
	now, elapsed := time.Now(), s.GetProbeSent()-c.mark
	if elapsed > uint64(now.Sub(c.born)) {
		return time.Time{}
	}
	sent := c.born.Add(time.Duration(elapsed))
	if now.Sub(sent) < promptAnswer || !c.searching.IsZero() && !sent.Before(c.searching) && now.Sub(sent) < GiveUpAfter {
		return now
	}
	return sent.Add(promptAnswer)
}

// elect takes as leader the voter that claims to lead in the highest term that a majority reports.
func (c *Courier) elect() {
	if c.answering() < council.Majority(c.Council) {
		return
	}
	c.searching = time.Time{}
	best, claim := c.bestClaim()
	if !claim.standing.GetLeading() {
		if best.term > c.route.term || c.answers[c.route.leader].at.After(c.heard) {
			c.setRoute(route{})
		}
		return
	}
	c.vouched = time.Now()
	if claim.standing.GetBusy() {
		c.busy = claim.at
	}
	if claim.at.After(c.heard) || best != c.route {
		c.hear(claim.at, claim.standing.GetTimeMs())
	}
	c.setRoute(best)
}

// bestClaim returns the answer with the highest term, unless a majority has not gone past a leader's. A voter that is
// deaf or has a stuck disk can stay alone in a later term for as long as that lasts.
func (c *Courier) bestClaim() (best route, claim answer) {
	var terms []uint64
	var leader route
	for device, a := range c.answers {
		if time.Since(a.at) >= answerLife {
			continue
		}
		term := a.standing.GetTerm()
		if a.standing.GetVoting() {
			terms = append(terms, term)
		}
		if term > best.term {
			best = route{device, term}
		}
		if a.standing.GetLeading() && term > leader.term {
			leader = route{device, term}
		}
	}
	notPast := len(slices.DeleteFunc(terms, func(term uint64) bool { return term > leader.term }))
	if leader.term == best.term || notPast >= council.Majority(c.Council) {
		best = leader
	}
	return best, c.answers[best.leader]
}

func (c *Courier) hear(at time.Time, leaderTimeMs int64) {
	c.heard = at
	if leaderTimeMs != 0 {
		c.clock.Store(&reading{time.UnixMilli(leaderTimeMs), at})
	}
}

// usableRoute returns the route if its leader has been heard within d.
func (c *Courier) usableRoute(d time.Duration) (r route, usable bool) {
	c.mu.Lock()
	r, sinceVouched := c.route, time.Since(c.vouched)
	usable = !r.leader.IsZero() && time.Since(c.heard) < d && sinceVouched < trustedFor
	c.mu.Unlock()
	if !usable || sinceVouched > trustedFor/2 {
		c.Probe(wire.Probe_EXPECTANT)
	}
	return r, usable
}

// Warm starts looking for the leader while the application is still working on a transaction.
func (c *Courier) Warm() { c.usableRoute(freshFor) }

// findRoute waits for a leader that has been heard within d.
func (c *Courier) findRoute(ctx context.Context, d time.Duration, deadline time.Time) (route, error) {
	for {
		changed := c.changed.Next()
		if r, ok := c.usableRoute(d); ok {
			return r, nil
		}
		if time.Now().After(deadline) && !c.expects() {
			return route{}, c.noQuorum()
		}
		select {
		case <-changed:
		case <-time.After(firstProbeGap / 2):
		case <-ctx.Done():
			return route{}, context.Cause(ctx)
		}
	}
}

// ExpectVoters keeps searches from giving up for a while, because a recovery is about to be believed or disproved.
func (c *Courier) ExpectVoters() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expecting = time.Now()
}

func (c *Courier) expects() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.expecting) < answerLife
}

// MajorityAnswers reports whether most voters have just answered a probe.
func (c *Courier) MajorityAnswers() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.answering() >= council.Majority(c.Council)
}

// Poll waits until a majority answers, without waking the strand.
func (c *Courier) Poll(ctx context.Context) error {
	for began := time.Now(); time.Since(began) < GiveUpAfter; {
		c.Probe(wire.Probe_CURIOUS)
		wait, cancel := context.WithTimeout(ctx, lastProbeGap)
		err := c.changed.Until(wait, c.MajorityAnswers)
		if cancel(); err == nil || c.MajorityAnswers() {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return c.noQuorum()
}

// Find waits until a majority has vouched for a leader.
func (c *Courier) Find(ctx context.Context) error {
	_, err := c.findRoute(ctx, trustedFor, time.Now().Add(GiveUpAfter))
	return err
}

func (c *Courier) noQuorum() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	answering, voters := c.answering(), len(c.Council.GetDevices())
	if answering >= council.Majority(c.Council) {
		return failure.New(failure.NoQuorum, "%d of %d storage members answered, but none of them can lead", answering, voters)
	}
	return failure.New(failure.NoQuorum, "%d of %d storage members answered, which is no majority", answering, voters)
}

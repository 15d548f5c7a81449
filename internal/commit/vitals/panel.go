package vitals

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// A leader is outdone if, in the last shortSpan rounds or the last longSpan, it was clearly slower in toChallenge than its
// rival was in any but its worst few. That goes by ranks, so it assumes nothing about how waits are spread. Of two equal
// voters, one has 12 of the 15 worst rounds 2% of the time, and a fellow's own pings must then show much the same.
const (
	shortSpan, longSpan  = 16, 64
	toChallenge, toAgree = 12, 9
	forgiven             = 3
	// memory is how long a round counts.
	memory = 10 * time.Minute
)

// Rounds are paid for by work, so an idle strand has none, and a quiet one few.
const (
	entriesPerRound = 32
	// A round in which a leader looks slow is followed by followUps more, which come from a reserve.
	// Mild doubts leave a part of that, so that a link which is always a little uneven can't use up what a severe one needs.
	followUps, reserve, keptForSevere, refillEvery = 8, 2 * longSpan, 2 * shortSpan, 2 * time.Second
)

// A voter that was outdone counts as no better than it then was, for a probation that grows fourfold each time. Slowness that comes
// with the lead, as on links that are all too narrow, then can't chase it round.
const firstProbation, longestProbation = 10 * time.Second, time.Hour

// Panel compares one set of voters, for all the strands that have it.
type Panel struct {
	monitor *Monitor
	key     string
	voters  []voter
	self    int // in voters

	// The rest is guarded by the monitor's lock.
	strands int
	active  bool
	rounds  []*round // oldest first
	// entries have been seen since the last round, and moves begun. owed counts the rounds that are wanted beyond those that work pays for.
	entries, moves, owed int
	spare                *rate.Limiter
	// paid is when work last paid for a round. overdue, unless zero, is when steady work should have paid for the next.
	paid, overdue time.Time
	load          load
}

type voter struct {
	device ids.Device
	fellow *fellow // nil for this node
	// led is when it was last known to lead a strand that had work.
	led      time.Time
	delivery delivery
	// gain is the last answer of Gain for it, given at judged.
	gain   time.Duration
	judged time.Time
	// cleared is the time of the round, with all its answers in, as of which there was no gain.
	cleared time.Time
	// It has been outdone so often, lately, and last at ousted, when it added record to a payment's wait.
	oustings int
	ousted   time.Time
	record   time.Duration
}

// Join returns the panel of a strand's voters. It is nil, and compares nobody, unless they are this node and others.
func (m *Monitor) Join(voters []ids.Device) *Panel {
	voters = slices.SortedFunc(slices.Values(voters), ids.Device.Compare)
	self := slices.Index(voters, m.self)
	if self < 0 || len(voters) == 1 {
		return nil
	}
	var key []byte
	for _, d := range voters {
		key = append(key, d[:]...)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.panels[string(key)]
	if p == nil {
		p = &Panel{monitor: m, key: string(key), self: self, spare: rate.NewLimiter(rate.Every(refillEvery), reserve)}
		for _, d := range voters {
			p.voters = append(p.voters, voter{device: d, fellow: m.addFellow(d)})
		}
		m.panels[p.key] = p
	}
	p.strands++
	return p
}

func (m *Monitor) addFellow(d ids.Device) *fellow {
	if d == m.self {
		return nil
	}
	if m.fellows[d] == nil {
		m.fellows[d] = &fellow{device: d}
	}
	m.fellows[d].panels++
	return m.fellows[d]
}

// Leave undoes one Join.
func (p *Panel) Leave() {
	if p == nil {
		return
	}
	m := p.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	p.strands--
	if p.strands > 0 {
		return
	}
	delete(m.panels, p.key)
	for _, v := range p.voters {
		if v.fellow == nil {
			continue
		}
		v.fellow.panels--
		if v.fellow.panels == 0 {
			delete(m.fellows, v.device)
		}
	}
}

// about calls fn under the lock, with a device's place among the voters, if it has one.
func (p *Panel) about(d ids.Device, fn func(place int)) {
	if place := p.placeOf(d); place >= 0 {
		p.monitor.mu.Lock()
		defer p.monitor.mu.Unlock()
		fn(place)
	}
}

func (p *Panel) placeOf(d ids.Device) int {
	for i := 0; p != nil && i < len(p.voters); i++ {
		if p.voters[i].device == d {
			return i
		}
	}
	return -1
}

// Worked notes that a leader has added an entry of some size to a strand's log.
func (p *Panel) Worked(now time.Time, leader ids.Device, bytes int) {
	p.about(leader, func(place int) {
		p.voters[place].led = now
		p.voters[place].delivery.add(now, bytes)
		if f := p.voters[place].fellow; f != nil {
			f.work.Add(now, bytes)
		}
		p.load.add(now)
		p.entries++
		if p.entries >= entriesPerRound {
			p.activate(now)
		}
	})
}

// Awaited notes that a device has waited in vain for a leader, which calls for a round at once.
func (p *Panel) Awaited(now time.Time, leader ids.Device) {
	p.about(leader, func(place int) {
		p.voters[place].led = now
		p.askForRound(now)
	})
}

func (p *Panel) askForRound(now time.Time) {
	p.owed = max(p.owed, 1)
	p.activate(now)
}

func (p *Panel) activate(now time.Time) {
	if !p.active {
		p.active, p.monitor.active = true, append(p.monitor.active, p)
		p.monitor.schedule(now)
	}
}

// takeRound reports whether a round is due, and pays for it.
func (p *Panel) takeRound(now time.Time) bool {
	gain := p.newDoubt(now)
	if gain > 0 {
		p.load.doubt(now)
	}
	if gain > Severe || (gain > 0 && p.spare.TokensAt(now) > keptForSevere) {
		p.owed = followUps
	}
	p.watchWork(now)
	switch {
	case p.strands == 0:
		p.overdue = time.Time{} // nothing will spend its entries, so they would pass for steady work for ever
		return false
	case p.entries >= entriesPerRound || (p.owed > 0 && p.spare.AllowN(now, 1)):
		p.entries, p.moves, p.owed = 0, 0, max(p.owed-1, 0)
		return true
	default:
		p.owed = 0
		return false
	}
}

// watchWork asks for rounds when steady work dries up, since that is also how a very slow leader shows. The first may
// fall in a mere lull, just before the leader slows, so they go on at doubling gaps until one is a second into the silence.
func (p *Panel) watchWork(now time.Time) {
	switch gap := now.Sub(p.paid); {
	case p.entries >= entriesPerRound && gap < time.Second:
		p.paid, p.overdue = now, now.Add(gap+max(gap/2, roundGap))
	case p.entries >= entriesPerRound:
		p.paid, p.overdue = now, time.Time{}
	case !p.overdue.IsZero() && now.After(p.overdue):
		p.owed, p.overdue = max(p.owed, 1), time.Time{}
		if gap < time.Second && p.spare.TokensAt(now) > reserve/2 { // or work that comes in bursts would use it all up
			p.overdue = now.Add(gap)
		}
	}
}

// newDoubt returns the most by which a round has newly shown a leader to be slower than another voter, or 0.
// A leader that this node already outdoes is in no doubt.
func (p *Panel) newDoubt(now time.Time) (gain time.Duration) {
	for _, r := range p.rounds[max(len(p.rounds)-followUps, 0):] {
		for leader, v := range p.voters {
			if v.gain > 0 || now.Sub(v.led) > timing.Search {
				continue
			}
			for rival := range p.voters {
				leaders, rivals, known := r.waits(now, leader, rival)
				rivals = max(rivals, p.voters[rival].atLeast(now))
				if rival != leader && known && clearlySlower(leaders, rivals) && leaders-rivals > r.doubt {
					r.doubt = leaders - rivals
					gain = max(gain, r.doubt)
				}
			}
		}
	}
	return gain
}

// awaitsAnswers reports whether the last round may yet show something.
func (p *Panel) awaitsAnswers(now time.Time) bool {
	if len(p.rounds) == 0 {
		return false
	}
	r := p.rounds[len(p.rounds)-1]
	return now.Sub(r.at) < Life && slices.ContainsFunc(r.pings, func(p *ping) bool { return p != nil && p.answer == nil })
}

func (p *Panel) addRound(now time.Time, own *wire.Vitals, pingOnce func(*fellow) *ping) {
	p.load.noteRelay(now, duration(own.GetRelayUs()))
	r := &round{at: now, own: own, pings: make([]*ping, len(p.voters)), surged: p.load.excuses(now)}
	if r.surged || p.load.isSurging(now) && duration(own.GetLateUs()) > leastGain {
		p.monitor.burdened = now
	}
	for i, v := range p.voters {
		if v.fellow != nil {
			r.pings[i] = pingOnce(v.fellow)
		}
		if v.delivery.hasHalved(now) && !p.load.followsFarRelays(now) {
			r.halved |= 1 << i
		}
	}
	p.rounds = withLatest(p.rounds, r)
}

// waits returns those of two voters in the latest rounds that show both, longest first.
func (p *Panel) waits(now time.Time, leader, rival, span int) (leaders, rivals []time.Duration) {
	leaders, rivals = make([]time.Duration, 0, span), make([]time.Duration, 0, span)
	lossy := len(p.rounds) > 0 && !p.rounds[len(p.rounds)-1].surged && losesMore(p.rounds[max(len(p.rounds)-2*span, 0):], leader, rival)
	for _, r := range slices.Backward(p.rounds) {
		if len(leaders) == span || now.Sub(r.at) > memory {
			break
		}
		l, v, known := r.waits(now, leader, rival)
		if r.surged && !r.hasFarSlowerCore(leader, rival) && !r.hasFailedLink(now, leader) {
			l = min(l, v+r.apartFromLoad(now, leader))
		} else if lossy {
			l += l + timing.AckDelay // its slowest payments wait for a resend, though few pings do
		}
		if known {
			leaders, rivals = append(leaders, l), append(rivals, v)
		}
	}
	for _, list := range [][]time.Duration{leaders, rivals} {
		slices.Sort(list)
		slices.Reverse(list)
	}
	return leaders, rivals
}

// compare returns by how much a rival outdoes the leader, going by so many slow rounds, or 0.
func (p *Panel) compare(now time.Time, leader, rival, slowRounds int) (gain time.Duration) {
	if leader == rival || len(p.rounds) < slowRounds {
		return 0
	}
	for _, span := range []int{shortSpan, longSpan} {
		leaders, rivals := p.waits(now, leader, rival, span)
		if len(leaders) < slowRounds {
			continue
		}
		bound := max(rivals[forgiven], p.voters[rival].atLeast(now))
		if clearlySlower(leaders[slowRounds-1], bound) {
			gain = max(gain, leaders[forgiven]-bound)
		}
	}
	return gain
}

func (v *voter) probation() time.Duration {
	return task.Backoff(2*v.oustings-1, firstProbation, longestProbation)
}

// atLeast returns the record of a voter that is on probation, and otherwise 0.
func (v *voter) atLeast(now time.Time) time.Duration {
	if now.Sub(v.ousted) < v.probation() {
		return v.record
	}
	return 0
}

// Gain returns how much sooner slow payments would be answered if this node led in a leader's place. It is 0 unless that is clear.
func (p *Panel) Gain(now time.Time, leader ids.Device) (gain time.Duration) {
	p.about(leader, func(place int) {
		v := &p.voters[place]
		if len(p.rounds) == 0 {
			v.gain = 0
		} else if last := p.rounds[len(p.rounds)-1].at; now.Sub(v.judged) >= roundGap && !v.cleared.Equal(last) {
			// This walks every round, and each entry asks for it.
			if v.gain, v.judged = p.gainOver(now, place), now; v.gain == 0 && !p.awaitsAnswers(now) {
				v.cleared = last
			}
		}
		gain = v.gain
	})
	return gain
}

// HoldsUpWrites reports whether a leader often delays a verdict by more than [Severe]. Its disk and a metered link are
// reasons to leave it, but delay no verdict.
func (p *Panel) HoldsUpWrites(now time.Time, leader ids.Device) bool {
	slow := 0
	p.about(leader, func(place int) {
		for _, r := range p.rounds[max(len(p.rounds)-shortSpan, 0):] {
			trip, v, known := r.leadersReach(now, place)
			if known && trip+duration(v.GetLateUs())+duration(v.GetRelayUs())+duration(v.GetWorkUs()) > Severe {
				slow++
			}
		}
	})
	return slow > forgiven
}

// Prefers reports whether this node's own rounds bear out that a rival outdoes the leader. Either may be this node.
func (p *Panel) Prefers(now time.Time, rival, leader ids.Device) (prefers bool) {
	p.about(leader, func(place int) {
		other := p.placeOf(rival)
		prefers = other >= 0 && p.compare(now, place, other, toAgree) > 0
	})
	return prefers
}

// MayMove reports whether one more strand may be taken from its leader now, for a gain. The more is gained, the more may go
// before the voters are compared again. So a host that is only a little too busy loses a few strands, and not all.
func (p *Panel) MayMove(now time.Time, gain time.Duration) bool {
	p.monitor.mu.Lock()
	defer p.monitor.mu.Unlock()
	if p.moves >= int(gain/leastGain) || len(p.rounds) == 0 || now.Sub(p.rounds[len(p.rounds)-1].at) > Life {
		p.askForRound(now)
		return false
	}
	p.moves++
	// Where work pays for few rounds, a stall that is long over would otherwise go on costing the leader its strands.
	if p.spare.TokensAt(now) > keptForSevere {
		p.owed = followUps
		p.activate(now)
	}
	return true
}

// Moved notes that a rival has taken a strand from its leader. All that follow within a probation count as one move.
func (p *Panel) Moved(now time.Time, rival, leader ids.Device) {
	p.about(leader, func(place int) {
		v, other := &p.voters[place], p.placeOf(rival)
		if other < 0 || other == place {
			return
		}
		if since := now.Sub(v.ousted); since > 2*longestProbation {
			v.oustings, v.record = 1, 0
		} else if since > v.probation() {
			v.oustings, v.record = v.oustings+1, 0
		}
		v.ousted = now
		if leaders, _ := p.waits(now, place, other, longSpan); len(leaders) > 0 {
			v.record = max(v.record, leaders[0])
		}
	})
}

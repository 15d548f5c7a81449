package vitals

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

const ms = time.Millisecond

// world is some voters of one strand, on a clock of its own. The first leads until it is outdone.
type world struct {
	now    time.Time
	random *rand.Rand
	nodes  []*node
	events []event // by time
	leader int
	moves  int
	sent   int
	route  func(from, to int) link.Count
}

type event struct {
	at  time.Time
	run func()
}

type node struct {
	*world
	place   int
	monitor *Monitor
	panel   *Panel
	ailment
	// relayed counts its packets up to counted.
	relayed link.Count
	counted time.Time
	// busyUntil is when its core will have done all that waits for it.
	busyUntil time.Time
}

// ailment draws what a node adds to each message that it sends or gets, and to its figures.
type ailment struct {
	link       func(*node) time.Duration
	figures    func(*node, *wire.Vitals)
	loss       float64
	lateTimers time.Duration
}

func deviceAt(place int) ids.Device { return ids.Device{byte(place + 1)} }

func newWorld(voters int, seed uint64) *world {
	w := &world{now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(seed, 0))}
	var devices []ids.Device
	for i := range voters {
		w.nodes, devices = append(w.nodes, &node{world: w, place: i}), append(devices, deviceAt(i))
	}
	for i, n := range w.nodes {
		n.monitor = New(devices[i], n, w.upTo)
		n.panel = n.monitor.Join(devices)
	}
	return w
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

func (w *world) at(t time.Time, run func()) {
	i, _ := slices.BinarySearchFunc(w.events, t, func(e event, t time.Time) int { return e.at.Compare(t) })
	w.events = slices.Insert(w.events, i, event{t, run})
}

func (n *node) Vitals(withSpeed bool) *wire.Vitals {
	v := &wire.Vitals{SyncUs: Micros(ms + n.upTo(4*ms)), WorkUs: 200, JobNs: 100_000}
	if n.now.Sub(n.counted) >= time.Second {
		n.counted = n.now
		for range 500 {
			n.relayed.Packets++
			if n.random.Float64() < n.loss {
				n.relayed.Lost++
			}
		}
	}
	v.RelayPackets, v.RelayLost = n.relayed.Packets, n.relayed.Lost
	if n.figures != nil {
		n.figures(n, v)
	}
	if !withSpeed {
		v.JobNs = 0
	}
	return v
}

func (n *node) Lag() time.Duration { return max(n.busyUntil.Sub(n.now), 0) }

func (n *node) Route(to ids.Device) link.Count {
	if n.route == nil {
		return link.Count{}
	}
	return n.route(n.place, int(to[0]-1))
}

func (n *node) crossing() time.Duration {
	d := 10*ms + n.upTo(ms)
	if n.link != nil {
		d += n.link(n)
	}
	return d
}

func (n *node) Send(to ids.Device, m *wire.Vitals) {
	other := n.nodes[to[0]-1]
	n.sent++
	n.at(n.now.Add(n.crossing()+other.crossing()), func() { other.monitor.Receive(n.now, deviceAt(n.place), m) })
}

func (n *node) StepAt(t time.Time) { n.at(t.Add(n.lateTimers), func() { n.monitor.Step(n.now) }) }

func (w *world) sleep(d time.Duration) {
	end := w.now.Add(d)
	for len(w.events) > 0 && !w.events[0].at.After(end) {
		e := w.events[0]
		w.now, w.events = e.at, w.events[1:]
		e.run()
	}
	w.now = end
}

// commit adds entries at a rate, and moves the lead whenever a challenger would be backed by a majority.
func (w *world) commit(perSecond int, length time.Duration) {
	gap := time.Second / time.Duration(perSecond)
	for range length / gap {
		for _, n := range w.nodes {
			n.panel.Worked(w.now, deviceAt(w.leader), 300)
			w.challenge(n)
		}
		w.sleep(gap)
	}
}

func (w *world) challenge(n *node) {
	rival, leader := deviceAt(n.place), deviceAt(w.leader)
	if gain := n.panel.Gain(w.now, leader); gain == 0 || !n.panel.MayMove(w.now, gain) {
		return
	}
	votes := 0
	for _, other := range w.nodes {
		if other == n || other.panel.Prefers(w.now, rival, leader) {
			votes++
		}
	}
	if votes <= len(w.nodes)/2 {
		return
	}
	for _, other := range w.nodes {
		other.panel.Moved(w.now, rival, leader)
	}
	w.leader, w.moves = n.place, w.moves+1
}

func lossy(share float64) ailment {
	resends := func(n *node) (d time.Duration) {
		for n.random.Float64() < share {
			d += 100 * ms
		}
		return d
	}
	return ailment{link: resends, loss: share}
}

func delayed(d time.Duration) ailment {
	return ailment{link: func(n *node) time.Duration { return d/2 + n.upTo(d/2) }}
}

func syncing(d time.Duration) ailment {
	return ailment{figures: func(n *node, v *wire.Vitals) { v.SyncUs = Micros(d/2 + n.upTo(d)) }}
}

// rationed stops a node for the first part of each period.
func rationed(stopped, period time.Duration) ailment {
	return ailment{link: func(n *node) time.Duration {
		phase := (time.Duration(n.now.UnixNano()) + period*time.Duration(n.place)/7) % period
		return max(stopped-phase, 0)
	}}
}

var ailments = map[string]ailment{
	"a little loss": lossy(0.01), "some loss": lossy(0.2), "heavy loss": lossy(0.5),
	"a longer path": delayed(40 * ms), "a far longer path": delayed(time.Second), "no answer": delayed(time.Hour),
	"a slow disk": syncing(200 * ms), "a very slow disk": syncing(2 * time.Second),
	"a quota that keeps step with the rounds": rationed(80*ms, roundGap),
	"a slow processor with a queue": {figures: func(n *node, v *wire.Vitals) {
		if v.JobNs *= 5; n.place == n.leader {
			v.WorkUs = Micros(300 * ms)
		}
	}},
	"slow reads with a queue": {figures: func(n *node, v *wire.Vitals) {
		v.ReadUs = Micros(40*ms + n.upTo(40*ms))
		if n.place == n.leader {
			v.WorkUs = Micros(300 * ms)
		}
	}},
	"a metered link": {figures: func(_ *node, v *wire.Vitals) { v.Metered = true }},
	"a lid":          {figures: func(_ *node, v *wire.Vitals) { v.Sleeps = true }},
}

func TestASlowLeaderIsOutdoneOnceAndASlowFollowerChangesNothing(t *testing.T) {
	for name, a := range ailments {
		for voters := 3; voters <= 5; voters++ {
			for victim, want := range []int{1, 0} {
				w := newWorld(voters, uint64(voters))
				w.commit(400, 7*time.Second)
				w.nodes[victim].ailment = a
				if w.commit(400, 9*time.Second); w.moves != want {
					t.Errorf("%s, on voter %d of %d: %d moves", name, victim, voters, w.moves)
				}
			}
		}
	}
}

func TestTheLeadStaysWhenAllAreSlow(t *testing.T) {
	all := maps.Clone(ailments)
	for percent := 2; percent <= 10; percent += 2 { // where only some of the worst rounds are slow
		all[fmt.Sprint(percent, "% lost")] = lossy(float64(percent) / 200)
	}
	for name, a := range all {
		for seed := range uint64(8) {
			w := newWorld(2+int(seed%4), seed)
			w.commit(400, 3*time.Second)
			for _, n := range w.nodes {
				n.ailment = a
			}
			if w.commit(400, 30*time.Second); w.moves > 0 {
				t.Errorf("%s, seed %d: %d moves", name, seed, w.moves)
			}
		}
	}
}

func TestAQuietStrandIsJudgedSoonAfterADeviceHasWaited(t *testing.T) {
	w := newWorld(3, 1)
	w.nodes[0].ailment = delayed(time.Second)
	for _, n := range w.nodes[1:] {
		n.panel.Awaited(w.now, deviceAt(0))
	}
	w.sleep(1600 * ms)
	if w.challenge(w.nodes[1]); w.moves != 1 {
		t.Error("the lead has not moved")
	}
}

func TestLaptopsTakeTheLeadOnlyForMuch(t *testing.T) {
	for delay, want := range map[time.Duration]int{100 * ms: 0, time.Second: 1} {
		w := newWorld(3, 1)
		w.nodes[0].ailment, w.nodes[1].ailment, w.nodes[2].ailment = delayed(delay), ailments["a lid"], ailments["a lid"]
		if w.commit(400, 9*time.Second); w.moves != want {
			t.Errorf("%d moves from a leader that is late by %v", w.moves, delay)
		}
	}
}

func TestOneShortStallMovesNothing(t *testing.T) {
	w := newWorld(3, 1)
	w.commit(400, 7*time.Second)
	until := w.now.Add(800 * ms)
	w.nodes[0].link = func(*node) time.Duration { return max(until.Sub(w.now), 0) }
	if w.commit(400, 10*time.Second); w.moves > 0 {
		t.Error("the lead has moved")
	}
}

func TestSlownessThatComesWithTheLeadMovesItEverLessOften(t *testing.T) {
	w := newWorld(3, 1)
	for _, n := range w.nodes {
		n.link = func(n *node) time.Duration {
			if n.place != n.leader {
				return 0
			}
			return 100*ms + n.upTo(50*ms)
		}
	}
	w.commit(50, 20*time.Minute)
	early := w.moves
	if w.commit(50, 20*time.Minute); early > 15 || w.moves-early > 3 {
		t.Errorf("it moved %d times in 20 minutes, and then %d", early, w.moves-early)
	}
	// Nor does that tie the strand to a leader that is far worse than the others were.
	stricken := w.leader
	w.nodes[stricken].ailment = delayed(time.Second)
	if w.commit(50, 3*time.Second); w.leader == stricken {
		t.Error("it stays with a far slower leader")
	}
}

func TestRoundsCostLittleAndEndWithTheWork(t *testing.T) {
	for _, victim := range []ailment{{}, delayed(time.Hour)} {
		w := newWorld(3, 1)
		w.nodes[2].ailment = victim
		const entries = 20 * entriesPerRound
		if w.commit(1, entries*time.Second); w.sent > entries/2 {
			t.Errorf("%d entries took %d messages", entries, w.sent)
		}
		w.sleep(2 * Life)
		for _, n := range w.nodes {
			if n.panel.Leave(); !n.monitor.stepAt.IsZero() || len(n.monitor.panels)+len(n.monitor.fellows) > 0 {
				t.Errorf("an idle monitor is left as %+v", n.monitor)
			}
		}
	}
}

func TestFewStrandsMoveAtATimeForASmallGain(t *testing.T) {
	w := newWorld(3, 1)
	w.commit(400, time.Second)
	for gain, want := range map[time.Duration]int{60 * ms: 2, time.Second: 40} {
		w.commit(400, 2*roundGap)
		moved := 0
		for range 10_000 {
			if w.nodes[1].panel.MayMove(w.now, gain) {
				moved++
			}
		}
		if moved != want {
			t.Errorf("%d strands moved in one round for a gain of %v", moved, gain)
		}
	}
}

func TestAStrangersPingIsNotAnswered(t *testing.T) {
	w := newWorld(3, 1)
	if w.nodes[0].monitor.Receive(w.now, ids.Device{2, 2}, &wire.Vitals{Ping: 1}); w.sent > 0 {
		t.Error("it was")
	}
}

func TestLossesBetweenVotersCountAgainstALeaderOnlyOnADirectPath(t *testing.T) {
	for indirect, want := range map[bool]int{true: 0, false: 1} {
		w := newWorld(3, 1)
		began := w.now
		w.route = func(from, to int) link.Count {
			count := link.Count{Packets: uint32(w.now.Sub(began) / ms), Indirect: indirect}
			if from == 0 || to == 0 {
				count.Lost = count.Packets / 10
			}
			return count
		}
		if w.commit(400, 9*time.Second); w.moves != want {
			t.Errorf("indirect %v: %d moves", indirect, w.moves)
		}
	}
}

// The burst is a lossy relay's, before the routes have left it.
func TestAStrayLossDoesNotReviveABurstThatHasEnded(t *testing.T) {
	w := newWorld(3, 1)
	for _, lost := range []uint32{0, 36, 1} {
		w.nodes[0].relayed.Packets += lost
		w.nodes[0].relayed.Lost += lost
		w.commit(100, 5*time.Second)
	}
	if w.moves > 0 {
		t.Error("the lead has moved")
	}
}

func TestAStrayLossDoesNotMakeABurstLasting(t *testing.T) {
	for _, losses := range [][]uint32{{0, 1, 36}, {0, 36, 1}, {0, 1, 14, 1}} {
		w := newWorld(3, 1)
		for _, lost := range losses {
			w.nodes[0].relayed.Packets += lost
			w.nodes[0].relayed.Lost += lost
			w.commit(400, 1600*ms)
		}
		if w.moves > 0 {
			t.Errorf("losses of %v moved the lead", losses)
		}
	}
}

func TestALeaderThatIsSlowInShortSpellsIsOutdoneOnce(t *testing.T) {
	for _, name := range []string{"some loss", "a longer path", "a slow disk"} {
		w := newWorld(3, 1)
		for range 8 {
			w.nodes[0].ailment = ailment{}
			w.commit(400, 2*time.Second)
			w.nodes[0].ailment = ailments[name]
			w.commit(400, time.Second)
		}
		if w.moves != 1 {
			t.Errorf("%s: %d moves", name, w.moves)
		}
	}
}

// The leader is then part of every majority, so only what comes with the lead can be escaped.
func TestWhileAMinorityIsOffTheLeadMovesOnlyIfThatHelps(t *testing.T) {
	for name, want := range map[string]int{"a slow processor with a queue": 1, "a metered link": 1, "a very slow disk": 0, "a longer path": 0} {
		for _, voters := range []int{2, 3, 5} {
			w := newWorld(voters, 1)
			for _, n := range w.nodes[voters/2+1:] {
				n.ailment = delayed(time.Hour)
			}
			w.commit(400, 3*time.Second)
			w.nodes[0].ailment = ailments[name]
			if w.commit(400, 9*time.Second); w.moves != want {
				t.Errorf("%s, with %d voters: %d moves", name, voters, w.moves)
			}
		}
	}
}

func TestAStallThatIsOverCostsAQuietHostFewStrands(t *testing.T) {
	w := newWorld(3, 1)
	w.commit(400, 7*time.Second)
	until := w.now.Add(2 * time.Second)
	w.nodes[0].link = func(*node) time.Duration { return max(until.Sub(w.now), 0) }
	w.commit(400, 2*time.Second)
	for range 200 {
		w.leader = 0 // each payment is in another strand
		w.commit(1, time.Second)
	}
	if w.moves == 0 || w.moves > 12 {
		t.Errorf("it lost %d", w.moves)
	}
}

func TestALeaderWhoseEntriesDryUpIsJudgedAsSoon(t *testing.T) {
	w := newWorld(3, 1)
	w.commit(100, 5*time.Second)
	w.nodes[0].ailment = delayed(time.Second)
	if w.commit(4, 2500*ms); w.moves != 1 {
		t.Error("the lead has not moved")
	}
}

func TestAMonitorRestsThoughItsLastStrandLeftAmidWork(t *testing.T) {
	w := newWorld(3, 1)
	w.commit(500, time.Second)
	n := w.nodes[0]
	for range entriesPerRound {
		n.panel.Worked(w.now, deviceAt(w.leader), 300)
	}
	n.panel.Leave()
	w.sleep(time.Minute)
	if !n.monitor.stepAt.IsZero() {
		t.Error("it is still being stepped")
	}
}

func TestALeaderThatSlowsDuringALullIsFoundOut(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(3, seed)
		follower := w.nodes[1].panel
		w.commit(100, 5*time.Second)
		for follower.entries > 0 { // until work has just paid for a round
			w.commit(100, 10*ms)
		}
		for rounds := len(follower.rounds); len(follower.rounds) == rounds; {
			w.sleep(10 * ms)
		}
		w.sleep(30 * ms) // the lull's first round has been answered
		w.nodes[0].ailment = delayed(time.Second)
		if w.sleep(3 * time.Second); follower.Gain(w.now, deviceAt(0)) < Severe {
			t.Errorf("seed %d: it was not", seed)
		}
	}
}

func TestBurstsOfWorkLeaveRoundsForALeaderThatSlows(t *testing.T) {
	w := newWorld(3, 1)
	for range 150 {
		w.commit(400, 500*ms)
		w.sleep(1500 * ms)
	}
	w.nodes[0].ailment = delayed(400 * ms)
	for range 10 {
		for _, n := range w.nodes {
			n.panel.Awaited(w.now, deviceAt(0))
		}
		w.commit(2, 500*ms)
	}
	if w.moves == 0 {
		t.Error("it still leads after 5 s")
	}
}

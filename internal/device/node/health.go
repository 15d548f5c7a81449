package node

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/strands/strand"
)

// An idle strand sends nothing, so nobody notices that one of its voters has died. But a node's strands share few fellow
// voters, so it is enough to ask each of those. That is done only when someone wants to know.

const (
	// healthLife is how long an answer is used again, so that asking often costs the other voters nothing.
	healthLife = 10 * time.Second
	// The mainFellows that share most strands are listed, and asked each time. The rest are mostly founders' phones.
	// If there are over maxFellows in all, those take turns.
	mainFellows, maxFellows = 64, 512
	// pollLife is how long an answer stands for a fellow whose turn it is not.
	pollLife = 10 * time.Minute
	// A fellow is absent if it votes in none of so many strands. One strand alone may have a fault of its own there.
	strandsSampled = 3
	// Asking an absent fellow starts a search of every relay, and one that returns says so itself. So a report that is
	// asked for routinely seeks only so many of those that have stayed silent.
	soughtAgain = 16
)

// Health sums up the strands that a node stores.
type Health struct {
	// Degraded strands lack a voter. Fragile ones, which are among those, would stop without another, or have stopped.
	Strands, Degraded, Fragile int
	Fellows                    []Fellow
	Absences                   Absences
}

// Absences holds the other voters that each strand lacks.
type Absences map[ids.Strand][]ids.Device

// Fellow is another voter in some of a node's strands.
type Fellow struct {
	Device  ids.Device
	Strands int
	Absent  bool
}

type lastHealth struct {
	lock     task.LongLock
	last     atomic.Pointer[datedHealth]
	scraping atomic.Bool
	// polls holds what each fellow was last found to be. The lock guards it.
	polls map[ids.Device]*poll
	votes lastVotes
}

// poll is the result of asking one fellow.
type poll struct {
	at time.Time
	// absent says that it votes in no strand. Otherwise it votes in all but the lacking.
	absent  bool
	lacking map[ids.Strand]bool
}

type datedHealth struct {
	Health
	at time.Time
}

// Health takes a few seconds if a fellow is absent. It wakes no Raft group, and opens only the dormant strands that it asks in.
func (n *Node) Health(ctx context.Context) (Health, error) {
	return n.healthSince(ctx, time.Now().Add(-healthLife), soughtAgain)
}

// AbsentFellows asks them anew.
func (n *Node) AbsentFellows(ctx context.Context) Absences {
	health, _ := n.healthSince(ctx, time.Now(), math.MaxInt) // if ctx has ended, so will whatever the caller does next
	return health.Absences
}

// storedStrand is one of which this node is a voter.
type storedStrand struct {
	heldStrand
	voters []ids.Device
}

// storedStrands lists them.
func (n *Node) storedStrands() (stored []storedStrand) {
	inSpareTime(n, n.heldStrands(), func(s heldStrand) {
		voters := s.voters()
		if !s.membership.GetRemoved() && slices.Contains(voters, n.Device()) && n.failureToOpen(s.slot) == nil && !s.facts().Orphaned() {
			stored = append(stored, storedStrand{s, voters})
		}
	})
	return stored
}

// strandsPerTurn take about a millisecond to look at, since none is in the processor's caches.
const strandsPerTurn = 256

// inSpareTime visits some strands. Beside the loop, a walk of thousands would take half of a host's only core for as long
// as it lasted, and so have visitors turned away. The first few wait for no turn.
func inSpareTime[S any](n *Node, strands []S, visit func(S)) {
	endTurn := func() {}
	defer func() { endTurn() }()
	for i, s := range strands {
		if i > 0 && i%strandsPerTurn == 0 {
			endTurn()
			endTurn, _ = n.device.Network.Loop().Turn(n.ctx, loop.Queries) // a node that is closing need not wait
		}
		visit(s)
	}
}

func (n *Node) healthSince(ctx context.Context, since time.Time, sought int) (Health, error) {
	if err := n.health.lock.LockUnless(ctx); err != nil {
		return Health{}, err
	}
	defer n.health.lock.Unlock()
	if last := n.health.last.Load(); last != nil && !last.at.Before(since) {
		return last.Health, nil
	}
	stored := n.storedStrands()
	health, err := n.pollFellows(ctx, stored, sought)
	if err != nil {
		return Health{}, err
	}
	inSpareTime(n, stored, func(s storedStrand) {
		turnout := n.turnoutOf(s.heldStrand, health.Absences[s.id])
		if turnout.Degraded() {
			health.Degraded++
		}
		if turnout.Fragile() {
			health.Fragile++
		}
	})
	n.health.last.Store(&datedHealth{health, time.Now()})
	return health, nil
}

// turnoutOf opens no dormant strand. This device could vote in it, and still can unless the whole disk is in trouble.
func (n *Node) turnoutOf(s heldStrand, absent []ids.Device) strand.Turnout {
	if open := s.live(); open != nil {
		if turnout := open.Turnout(absent); s.live() == open { // or it may have seen it being folded
			return turnout
		}
	}
	disk := n.device.Disk
	turnout := strand.TurnoutOf(s.voters(), absent, n.Device(), !disk.Full() && !disk.Failing())
	turnout.Unseated = s.facts().LacksUnseated()
	return turnout
}

// pollFellows fills in all but the counts of strands in trouble. The caller holds the lock.
func (n *Node) pollFellows(ctx context.Context, stored []storedStrand, sought int) (Health, error) {
	shared := map[ids.Device][]heldStrand{}
	for _, s := range stored {
		for _, d := range s.voters {
			shared[d] = append(shared[d], s.heldStrand)
		}
	}
	delete(shared, n.Device())
	devices := slices.SortedFunc(maps.Keys(shared), func(a, b ids.Device) int { return cmp.Or(len(shared[b])-len(shared[a]), a.Compare(b)) })
	polls := map[ids.Device]*poll{}
	for _, d := range devices {
		polls[d] = new(*cmp.Or(n.health.polls[d], new(poll)))
	}
	slices.SortStableFunc(devices[min(len(devices), mainFellows):], func(a, b ids.Device) int { return polls[a].at.Compare(polls[b].at) })
	asked := spareTheSilent(devices, polls, sought, n.device.Network.Heard, func(d ids.Device) int { return len(shared[d]) })
	askInTurn(ctx, asked, polls, func(d ids.Device) poll { return n.pollFellow(ctx, d, shared[d]) })
	if ctx.Err() != nil { // those who had yet to answer would pass for absent
		return Health{}, ctx.Err()
	}
	n.health.polls = polls
	health := Health{Strands: len(stored), Absences: Absences{}}
	for i, d := range devices {
		if i < mainFellows {
			health.Fellows = append(health.Fellows, Fellow{Device: d, Strands: len(shared[d]), Absent: polls[d].absent})
		}
		for _, s := range shared[d] {
			if polls[d].absent || polls[d].lacking[s.id] {
				health.Absences[s.id] = append(health.Absences[s.id], d)
			}
		}
	}
	return health, nil
}

// spareTheSilent leaves out all but a few of the fellows that were lately absent, and have not been heard since.
// Those few have been left alone the longest for each strand that they share, so a dead host is always among them.
func spareTheSilent(devices []ids.Device, polls map[ids.Device]*poll, few int, heard func(ids.Device) time.Time, strands func(ids.Device) int) []ids.Device {
	now := time.Now()
	silent := slices.DeleteFunc(slices.Clone(devices), func(d ids.Device) bool {
		return !polls[d].absent || now.Sub(polls[d].at) >= pollLife || !heard(d).Before(polls[d].at)
	})
	neglect := func(d ids.Device) time.Duration { return now.Sub(polls[d].at) * time.Duration(strands(d)) }
	slices.SortStableFunc(silent, func(a, b ids.Device) int { return cmp.Compare(neglect(b), neglect(a)) })
	spared := map[ids.Device]bool{}
	for _, d := range silent[min(len(silent), few):] {
		spared[d] = true
	}
	return slices.DeleteFunc(slices.Clone(devices), func(d ids.Device) bool { return spared[d] })
}

// askInTurn asks the first maxFellows, and then any others of whom nothing recent is known. Those for whom there is
// no time count as absent, as most of the rest must have been.
func askInTurn(ctx context.Context, devices []ids.Device, polls map[ids.Device]*poll, ask func(ids.Device) poll) {
	var asking errgroup.Group
	asking.SetLimit(maxFellows)
	began := time.Now()
	for i, d := range devices {
		if i >= maxFellows && began.Sub(polls[d].at) < pollLife {
			continue
		}
		asking.Go(func() error {
			if time.Since(began) < healthLife && ctx.Err() == nil {
				*polls[d] = ask(d)
			} else {
				polls[d].absent = true
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
}

func (n *Node) pollFellow(ctx context.Context, fellow ids.Device, shared []heldStrand) poll {
	p := poll{at: time.Now(), lacking: map[ids.Strand]bool{}}
	voting, lacking := n.sample(ctx, fellow, shared)
	if p.absent = len(voting) == 0; !p.absent && len(shared) > strandsSampled {
		// An older program can't be asked. A strand whose voters are changing is disowned for a moment, until it is asked in.
		if disowned, err := n.disowned(ctx, fellow, voting[0].id, shared); err == nil {
			if len(lacking) == 0 {
				_, lacking = n.sample(ctx, fellow, disowned)
			}
			if len(lacking) > 0 {
				lacking = append(lacking, disowned...)
			}
		}
	}
	for _, s := range lacking {
		p.lacking[s.id] = true
	}
	return p
}

// sample probes a few of some strands, and sorts them by whether a fellow has answered as a voter with room.
func (n *Node) sample(ctx context.Context, fellow ids.Device, strands []heldStrand) (voting, lacking []heldStrand) {
	var asking sync.WaitGroup
	var sorting sync.Mutex
	samples := min(len(strands), strandsSampled)
	for i := range samples {
		s := strands[i*len(strands)/samples]
		asking.Go(func() {
			into := &lacking
			if open, err := n.open(s.slot); err == nil && !slices.Contains(open.Absent(ctx, time.Now()), fellow) && !open.SaidFull(fellow) {
				into = &voting
			}
			sorting.Lock()
			defer sorting.Unlock()
			*into = append(*into, s)
		})
	}
	asking.Wait()
	return voting, lacking
}

// scrapeWait is enough for fellows that are there to answer.
const scrapeWait = 250 * time.Millisecond

// lateHealth doesn't wait for an absent fellow, which shows in the next scrape. The other metrics matter most at just such a time.
func (n *Node) lateHealth() Health {
	if n.health.scraping.CompareAndSwap(false, true) {
		waiting, done := context.WithTimeout(n.ctx, scrapeWait)
		go func() {
			defer done()
			defer n.health.scraping.Store(false)
			_, _ = n.Health(n.ctx) // it fails only if the node has closed
		}()
		<-waiting.Done()
	}
	return cmp.Or(n.health.last.Load(), new(datedHealth)).Health
}

// healthCollector gives Prometheus a node's [Health].
type healthCollector struct{ *Node }

var (
	degradedMetric = prometheus.NewDesc("strandline_degraded_strands", "Strands that this device stores, and that lack one of their voters.", nil, nil)
	fragileMetric  = prometheus.NewDesc("strandline_fragile_strands", "Degraded strands that would stop without another voter, or have stopped.", nil, nil)
	unopenedMetric = prometheus.NewDesc("strandline_unopened_strands", "Strands that this device can't open.", nil, nil)
	peerUpMetric   = prometheus.NewDesc("strandline_peer_up", "Whether a fellow voter answers as one.", []string{"device"}, nil)
)

func (healthCollector) Describe(out chan<- *prometheus.Desc) {
	for _, metric := range []*prometheus.Desc{degradedMetric, fragileMetric, unopenedMetric, peerUpMetric} {
		out <- metric
	}
}

func (c healthCollector) Collect(out chan<- prometheus.Metric) {
	health := c.lateHealth()
	gauge := func(metric *prometheus.Desc, value int, labels ...string) {
		out <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, float64(value), labels...)
	}
	gauge(degradedMetric, health.Degraded)
	gauge(fragileMetric, health.Fragile)
	gauge(unopenedMetric, len(c.Unopened()))
	for _, f := range health.Fellows {
		gauge(peerUpMetric, map[bool]int{false: 1}[f.Absent], f.Device.Short())
	}
}

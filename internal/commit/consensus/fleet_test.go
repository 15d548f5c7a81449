package consensus

import (
	"crypto/ed25519"
	"encoding/binary"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/vitals"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// fleet is a few servers with many strands, each on three of them. A server handles one message at a time.
type fleet struct {
	servers []*server
	strands []*fleetStrand
	payers  sync.WaitGroup

	mu     sync.Mutex
	random *rand.Rand
	sent   map[string]int // by kind
	waits  map[*fleetStrand][]time.Duration
	// cut says which messages are lost.
	cut func(from, to *server) bool
}

const fleetOneWay = 20 * time.Millisecond

type server struct {
	device    ids.Device
	liveness  *Liveness
	loop      *loop.Loop
	elections Elections
	vitals    *vitals.Monitor
	// syncTime is what it tells its fellows of its disk, and lag what its link adds to each message.
	syncTime, lag atomic.Int64
	// line is the wait for its cores that it tells them of, and behind what is added to each append that it is sent.
	line, behind atomic.Int64
	// cost is how long it takes over a message.
	cost atomic.Int64
	dead atomic.Bool
	// overhauls says that it leads a large migration.
	overhauls atomic.Bool
	// stall is what an earlier stall has left in its estimate of every round trip.
	stall atomic.Int64

	mu     sync.Mutex
	heard  map[ids.Device]time.Time
	busyTo time.Time
	inbox  []delivery
}

type delivery struct {
	at   time.Time
	hand func()
}

func (s *server) Heard(d ids.Device) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heard[d]
}

// Delay never learns of the queue, which is the worst that a real estimate can do.
func (s *server) Delay(ids.Device) time.Duration {
	return 2*fleetOneWay + time.Duration(s.stall.Load())
}

// accept queues a message that has been sent just now.
func (s *server) accept(from *server, hand func()) {
	if lag := from.lag.Load() + s.lag.Load(); lag > 0 {
		time.AfterFunc(time.Duration(lag), func() { s.queue(from.device, hand) })
	} else {
		s.queue(from.device, hand)
	}
}

func (s *server) queue(from ids.Device, hand func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busyTo = slices.MaxFunc([]time.Time{s.busyTo, time.Now().Add(fleetOneWay)}, time.Time.Compare).Add(time.Duration(s.cost.Load()))
	s.inbox = append(s.inbox, delivery{s.busyTo, func() {
		s.mu.Lock()
		s.heard[from] = time.Now()
		s.mu.Unlock()
		hand()
	}})
	if len(s.inbox) == 1 {
		go s.serve()
	}
}

func (s *server) serve() {
	for more := true; more; {
		s.mu.Lock()
		next := s.inbox[0]
		s.mu.Unlock()
		if time.Sleep(time.Until(next.at)); !s.dead.Load() {
			next.hand()
		}
		s.mu.Lock()
		s.inbox = s.inbox[1:]
		more = len(s.inbox) > 0
		s.mu.Unlock()
	}
}

type fleetStrand struct {
	fleet  *fleet
	config *wire.Config
	voters []*fleetVoter
}

type fleetVoter struct {
	*fleetStrand
	server  *server
	group   *Group
	tenure  atomic.Pointer[Tenure]
	applied atomic.Uint64
}

func (v *fleetVoter) Post(out Message) {
	to, m := out.To, proto.CloneOf(out.Peer)
	m.LongWork = out.After.Term != 0 && v.server.overhauls.Load()
	m.Overhaul = m.GetLongWork()
	other := v.voters[slices.IndexFunc(v.voters, func(o *fleetVoter) bool { return o.server.device == to })]
	f := v.fleet
	f.mu.Lock()
	lost := v.server.dead.Load() || f.cut != nil && f.cut(v.server, other.server)
	if !v.server.dead.Load() {
		f.sent[Kind(m)]++
	}
	f.mu.Unlock()
	arrive := func() { other.server.accept(v.server, func() { other.group.Receive(v.server.device, m) }) }
	switch behind := time.Duration(other.server.behind.Load()); {
	case lost:
	case behind > 0 && Kind(m) == "append":
		time.AfterFunc(behind, arrive)
	default:
		arrive()
	}
}

func (v *fleetVoter) Apply(entries []*raftpb.Entry) (*wire.Config, error) {
	v.applied.Store(entries[len(entries)-1].GetIndex())
	return v.config, nil
}

func (v *fleetVoter) Lead(t Tenure)                    { v.tenure.Store(&t) }
func (v *fleetVoter) Yield()                           { v.tenure.Store(nil) }
func (*fleetVoter) Lonely()                            {}
func (*fleetVoter) Halt(_ Trouble, err error)          { panic(err) }
func (*fleetVoter) Takes([]*raftpb.Entry, uint64) bool { return true }
func (*fleetVoter) DiskFull() bool                     { return false }
func (*fleetVoter) Cramped(ids.Device) bool            { return false }
func (*fleetVoter) Fit() bool                          { return true }

// runFleet gives a test four servers, each of which leads a quarter of the strands, all idle.
func runFleet(t *testing.T, strands int, test func(t *testing.T, f *fleet)) {
	bubble.Test(t, func(t *testing.T) {
		f := &fleet{random: rand.New(rand.NewPCG(1, 2)), sent: map[string]int{}, waits: map[*fleetStrand][]time.Duration{}}
		for i := range byte(4) {
			s := &server{device: ids.Device{i + 1}, heard: map[ids.Device]time.Time{}}
			s.liveness, s.loop = NewLiveness(s), loop.New()
			defer s.loop.Close()
			f.monitor(s)
			f.servers = append(f.servers, s)
		}
		defer f.close()
		for i := range strands {
			f.addStrand(t, i)
		}
		time.Sleep(time.Minute)
		for i, s := range f.strands {
			if s.leader() != s.voters[0] {
				t.Fatalf("strand %d is not led by the only voter that woke", i)
			}
		}
		f.takeSent()
		test(t, f)
	})
}

func (f *fleet) addStrand(t *testing.T, n int) {
	s := &fleetStrand{fleet: f, config: new(wire.Config)}
	var devices []ids.Device
	for i := range 3 {
		v := &fleetVoter{fleetStrand: s, server: f.servers[(n+i)%len(f.servers)]}
		s.voters, devices = append(s.voters, v), append(devices, v.server.device)
		s.config.Seats = append(s.config.Seats, &wire.Seat{Id: uint64(i + 1), Device: v.server.device[:], Voting: true})
	}
	s.config.Councils = []*wire.Council{council.New(0, 0, devices...)}
	var id ids.Strand
	binary.BigEndian.PutUint64(id[:], uint64(n))
	for i, v := range s.voters {
		log := newMemoryLog()
		log.syncTime = 2 * time.Millisecond
		var err error
		v.group, err = Open(Options{
			Strand: id, Key: make(ed25519.PrivateKey, ed25519.PrivateKeySize), Seat: uint64(i + 1), Applied: 1, Config: s.config, Log: log, Host: v,
			Liveness: v.server.liveness, Vitals: v.server.vitals, Elections: &v.server.elections, NewTask: v.server.loop.NewTask, Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	f.strands = append(f.strands, s)
	s.voters[0].group.Wake()
	time.Sleep(2 * time.Millisecond)
}

func (f *fleet) close() {
	f.payers.Wait()
	for _, s := range f.strands {
		for _, v := range s.voters {
			v.group.Close()
		}
	}
	time.Sleep(time.Minute) // for what is still in the network
}

func (f *fleet) takeSent() map[string]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer clear(f.sent)
	return maps.Clone(f.sent)
}

func (s *fleetStrand) leader() (leader *fleetVoter) {
	for _, v := range s.voters {
		if v.tenure.Load() != nil && !v.server.dead.Load() {
			leader = v
		}
	}
	return leader
}

// pay commits one entry in the background. Like a device at its worst, it wakes every voter each half second of waiting.
func (s *fleetStrand) pay() {
	s.fleet.payers.Go(func() {
		const lookEvery, insistEvery = 20 * time.Millisecond, 25
		began := time.Now()
		s.tell((*Group).Warm)
		var via *fleetVoter
		var index uint64
		for looks := 1; time.Since(began) < time.Minute && (index == 0 || via.applied.Load() < index); looks++ {
			if leader := s.leader(); leader != nil && (leader != via || index == 0) {
				if tenure := leader.tenure.Load(); tenure != nil {
					via = leader
					index, _ = leader.group.Propose(*tenure, []byte("x")) // 0 if it failed
				}
			}
			if time.Sleep(lookEvery); looks%insistEvery == 0 {
				s.tell((*Group).Wake)
			}
		}
		s.fleet.mu.Lock()
		defer s.fleet.mu.Unlock()
		s.fleet.waits[s] = append(s.fleet.waits[s], time.Since(began))
	})
}

func (s *fleetStrand) tell(what func(*Group)) {
	for _, v := range s.voters {
		if !v.server.dead.Load() {
			what(v.group)
		}
	}
}

// load pays for a while into random strands, and 50 times a second into each of the busy ones. It returns how often.
func (f *fleet) load(d time.Duration, perSecond int, busy ...*fleetStrand) (payments int) {
	const step = 20 * time.Millisecond
	for range d / step {
		for range perSecond / int(time.Second/step) {
			f.strands[f.random.IntN(len(f.strands))].pay()
			payments++
		}
		for _, s := range busy {
			s.pay()
			payments++
		}
		time.Sleep(step)
	}
	return payments
}

func (f *fleet) longestWait(of func(*fleetStrand) bool) (longest time.Duration) {
	f.payers.Wait()
	for s, waits := range f.waits {
		if of(s) {
			longest = max(longest, slices.Max(waits))
		}
	}
	return longest
}

func anyStrand(*fleetStrand) bool { return true }

func TestSlowServersCauseNoElectionsAndFewExtraMessages(t *testing.T) {
	runFleet(t, 2000, func(t *testing.T, f *fleet) {
		payments := f.load(2*time.Second, 1000, f.strands[:4]...)
		calm := f.takeSent()
		if calm["append"] > 6*payments || calm["heartbeat"]+calm["ping"] > payments/50 {
			t.Errorf("%d calm payments took %v", payments, calm)
		}
		for _, s := range f.servers {
			s.cost.Store(int64(1100 * time.Microsecond)) // which is half of what the load needs
		}
		payments = f.load(3*time.Second, 1000, f.strands[:4]...)
		longest := f.longestWait(anyStrand)
		slow := f.takeSent()
		t.Logf("%d payments waited up to %v, and took %v", payments, longest, slow)
		if longest < 2*time.Second || slow["vote"] > 0 || slow["append"]+slow["heartbeat"]+slow["ping"] > 7*payments {
			t.Error("the queues were too short, or caused too much")
		}
		time.Sleep(time.Minute)
		f.takeSent()
		if time.Sleep(time.Hour); len(f.takeSent()) > 0 {
			t.Error("the strands never fell silent")
		}
	})
}

func TestADeadServersStrandsElectAtAPaceAndTheBusiestFirst(t *testing.T) {
	runFleet(t, 3333, func(t *testing.T, f *fleet) {
		victim, busy := f.servers[0], []*fleetStrand{f.strands[0], f.strands[1], f.strands[400], f.strands[3332]}
		for _, s := range f.servers {
			s.cost.Store(int64(50 * time.Microsecond))
		}
		f.load(2*time.Second, 500, busy...)
		victim.dead.Store(true)
		orphaned := func(s *fleetStrand) bool { return s.voters[0].server == victim }
		for _, s := range f.strands {
			if orphaned(s) {
				s.pay() // all at once, which is the worst case
			}
		}
		var most int
		for range 50 {
			f.takeSent()
			f.load(100*time.Millisecond, 500, busy...)
			most = max(most, f.takeSent()["vote"])
		}
		busiest := f.longestWait(func(s *fleetStrand) bool { return slices.Contains(busy, s) })
		others, all := f.longestWait(func(s *fleetStrand) bool { return !orphaned(s) }), f.longestWait(anyStrand)
		t.Logf("busy strands waited %v, other servers' %v, and the last %v; %d vote messages in the worst 100 ms", busiest, others, all, most)
		// A device needs 200 ms of its second to hear of the new leader and reach it.
		if busiest > 800*time.Millisecond || others > 100*time.Millisecond || all > 4*time.Second || most > 3*maxElections*10 {
			t.Error("that is too much")
		}
		for i, s := range f.strands {
			if term, want := s.leader().tenure.Load().Term, map[bool]uint64{false: 2, true: 3}[orphaned(s)]; term != want {
				t.Errorf("strand %d is in term %d", i, term)
			}
		}
	})
}

func TestAServerThatIsCutOffCallsNoElections(t *testing.T) {
	runFleet(t, 200, func(t *testing.T, f *fleet) {
		lonely := f.servers[0]
		f.mu.Lock()
		f.cut = func(from, to *server) bool { return from == lonely || to == lonely }
		f.mu.Unlock()
		for range 20 {
			for _, s := range f.strands {
				for _, v := range s.voters[1:] {
					if v.server == lonely {
						v.group.Wake()
					}
				}
			}
			time.Sleep(500 * time.Millisecond)
		}
		if sent := f.takeSent(); sent["vote"] > 0 || sent["ping"] > 100 {
			t.Error("in 10 s it sent", sent)
		}
	})
}

func TestLeadersThatReturnAfterABlackoutAreKept(t *testing.T) {
	runFleet(t, 400, func(t *testing.T, f *fleet) {
		setCut := func(cut func(_, _ *server) bool) {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.cut = cut
		}
		setCut(func(_, _ *server) bool { return true })
		for i := range 16 {
			if i == 8 {
				setCut(nil)
			}
			for _, s := range f.strands {
				s.tell((*Group).Wake)
			}
			time.Sleep(500 * time.Millisecond)
		}
		elections := 0
		for _, s := range f.strands {
			if s.leader() != s.voters[0] {
				elections++
			}
		}
		if sent := f.takeSent(); elections > 0 {
			t.Errorf("%d strands changed their leaders, with %v", elections, sent)
		}
	})
}

func TestAMemberThatIsAwayCostsLittleAndIsFoundWhenNeeded(t *testing.T) {
	runFleet(t, 1, func(t *testing.T, f *fleet) {
		const payments = 20
		s := f.strands[0]
		away, other := s.voters[1], s.voters[2]
		away.server.dead.Store(true)
		for i := range payments + 1 {
			s.pay()
			if time.Sleep(40 * time.Second); i == 0 {
				f.takeSent()
			}
		}
		sent := f.takeSent()
		// The other follower takes four appends and answers, and a heartbeat and its answer. The one that is away is called every 15 s.
		if sent["append"] > 4*payments || sent["heartbeat"]+sent["ping"] > 5*payments {
			t.Errorf("%d payments took %v", payments, sent)
		}
		away.server.dead.Store(false) // without a word
		other.server.dead.Store(true)
		s.pay()
		if wait := f.longestWait(anyStrand); wait > 500*time.Millisecond {
			t.Error("the payment that needed it waited", wait)
		}
	})
}

func TestALeaderThatIsHeardButDeafStepsDown(t *testing.T) {
	runFleet(t, 8, func(t *testing.T, f *fleet) {
		deaf, s := f.servers[0], f.strands[0]
		f.mu.Lock()
		f.cut = func(_, to *server) bool { return to == deaf }
		f.mu.Unlock()
		s.pay()
		if wait := f.longestWait(anyStrand); wait > 3*time.Second || s.leader().server == deaf {
			t.Error("the payment waited", wait)
		}
	})
}

func TestALeaderThatCannotWorkGivesUpTheLead(t *testing.T) {
	runFleet(t, 1, func(t *testing.T, f *fleet) {
		s := f.strands[0]
		for began := time.Now(); s.leader() == nil || s.leader() == s.voters[0]; time.Sleep(grid) {
			if tenure := s.voters[0].tenure.Load(); tenure != nil {
				s.voters[0].group.Warm()
				s.voters[0].group.Abandon(*tenure)
			}
			if time.Since(began) > time.Second {
				t.Fatal("it still leads")
			}
		}
	})
}

func TestHowTheDurationsRelate(t *testing.T) {
	const roundTrip, toDevice, failover = 40 * time.Millisecond, 60 * time.Millisecond, time.Second
	// Each of the four waits ends on the grid.
	detection := beat + missedPings*(beat+roundTrip/2) + (1+missedPings)*grid
	for claim, holds := range map[string]bool{
		"the grid is fine beside a beat":                         4*grid <= beat,
		"a death, an election and a payment fit in a second":     detection+4*roundTrip+2*toDevice <= failover,
		"a dead node is known before its strands are overdue":    detection < overdue,
		"a leader with a hung disk leaves before it is given up": hungAfter+overdue < (1+missedQuestions)*overdue,
		"a mute leader is given up while someone still cares":    2*(1+missedQuestions)*overdue <= timing.Pursuit,
		"a busy strand's pauses are mostly under two beats":      busyHeat*2*beat > time.Second,
	} {
		if !holds {
			t.Error("it is no longer true that", claim)
		}
	}
}

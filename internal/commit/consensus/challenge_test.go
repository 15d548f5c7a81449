package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/commit/vitals"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// monitored is a test's node as its monitor sees it.
type monitored struct {
	syncTime func() time.Duration
	send     func(to ids.Device, m *wire.Vitals)
	task     *loop.Task
	line     func() time.Duration
}

func (n *monitored) Vitals(bool) *wire.Vitals {
	return &wire.Vitals{SyncUs: vitals.Micros(n.syncTime())}
}
func (*monitored) Route(ids.Device) link.Count          { return link.Count{} }
func (n *monitored) Lag() time.Duration                 { return n.line() }
func (n *monitored) Send(to ids.Device, m *wire.Vitals) { n.send(to, m) }
func (n *monitored) StepAt(t time.Time)                 { n.task.KickAt(t) }

func (n *monitored) start(self ids.Device, turns *loop.Loop) *vitals.Monitor {
	m := vitals.New(self, n, rand.N)
	n.task = turns.NewTask(func() { m.Step(time.Now()) })
	return m
}

func (m *member) syncAge() time.Duration {
	if m.hung.Load() {
		return overdue
	}
	return 0
}

func (m *member) monitor(turns *loop.Loop) *vitals.Monitor {
	node := &monitored{syncTime: m.syncAge, send: func(to ids.Device, v *wire.Vitals) {
		other := m.members[slices.IndexFunc(m.members, func(o *member) bool { return o.device == to })]
		time.AfterFunc(time.Millisecond+time.Duration(m.queue.Load()), func() { other.vitals.Receive(time.Now(), m.device, v) })
	}}
	node.line = func() time.Duration { return 0 }
	m.vitals = node.start(m.device, turns)
	return m.vitals
}

func (f *fleet) monitor(s *server) {
	node := &monitored{syncTime: func() time.Duration { return time.Duration(s.syncTime.Load()) }, send: func(to ids.Device, v *wire.Vitals) {
		other := f.servers[to[0]-1]
		f.mu.Lock()
		lost := s.dead.Load() || (f.cut != nil && f.cut(s, other))
		f.sent["vitals"]++
		f.mu.Unlock()
		if !lost {
			other.accept(s, func() { other.vitals.Receive(time.Now(), s.device, v) })
		}
	}}
	node.line = func() time.Duration { return time.Duration(s.line.Load()) }
	s.vitals = node.start(s.device, s.loop)
}

func (f *fleet) ledBy(s *server) (n int) {
	for _, strand := range f.strands {
		if leader := strand.leader(); leader != nil && leader.server == s {
			n++
		}
	}
	return n
}

func TestASlowServerLosesTheStrandsThatAreInUseEachInOneTerm(t *testing.T) {
	for _, lag := range []time.Duration{30 * time.Millisecond, 150 * time.Millisecond, time.Second} {
		runFleet(t, 400, func(t *testing.T, f *fleet) {
			victim, all := f.servers[0], f.strands
			f.strands = all[:200] // the rest are idle
			defer func() { f.strands = all }()
			f.load(3*time.Second, 100, all[0])
			for creep := range int64(20) { // so that it is never silent
				victim.lag.Store(int64(lag) * (creep + 1) / 20)
				f.load(60*time.Millisecond, 100, all[0])
			}
			f.load(20*time.Second, 100, all[0])
			if f.payers.Wait(); f.ledBy(victim) > 0 {
				t.Errorf("with %v more, it still leads %d", lag, f.ledBy(victim))
			}
			for i, s := range all {
				want := uint64(2)
				if s.voters[0].server == victim && i < len(f.strands) {
					want++
				}
				if term := s.voters[1].group.Status().Term; term != want {
					t.Errorf("with %v more, strand %d is in term %d", lag, i, term)
				}
			}
			time.Sleep(time.Minute)
			f.takeSent()
			if time.Sleep(time.Hour); len(f.takeSent()) > 0 {
				t.Error("the strands never fell silent")
			}
		})
	}
}

func TestALeaderIsLeftAmidALargeMigrationOnlyIfPaymentsWouldFail(t *testing.T) {
	for slowDisk, stays := range map[time.Duration]bool{2 * time.Second: true, 6 * time.Second: false} {
		runFleet(t, 1, func(t *testing.T, f *fleet) {
			s := f.strands[0]
			leader := s.voters[0]
			leader.server.overhauls.Store(true)
			f.load(2*time.Second, 0, s)
			leader.server.syncTime.Store(int64(slowDisk))
			for range 5 {
				f.load(5*time.Second, 0, s)
				time.Sleep(5 * time.Second) // as when it waits for its disk
			}
			if (s.leader() == leader) != stays {
				t.Errorf("with syncs of %v, it still leads: %t", slowDisk, !stays)
			}
			leader.server.overhauls.Store(false)
			if f.load(20*time.Second, 0, s); s.leader() == leader {
				t.Error("it still leads afterwards")
			}
		})
	}
}

func TestAServerThatIsALittleSlowLosesItsStrandsAFewAtATime(t *testing.T) {
	runFleet(t, 2000, func(t *testing.T, f *fleet) {
		victim := f.servers[0]
		f.load(2*time.Second, 1000)
		victim.lag.Store(int64(20 * time.Millisecond))
		f.load(5*time.Second, 1000)
		if lost := len(f.strands)/4 - f.ledBy(victim); lost == 0 || lost > 100 {
			t.Errorf("it lost %d strands in 5 s", lost)
		}
	})
}

func TestOneFollowersSlowPathToItsLeaderMovesNothing(t *testing.T) {
	runFleet(t, 1, func(t *testing.T, f *fleet) {
		s := f.strands[0]
		leader, distant := s.voters[0].server, s.voters[1].server
		f.mu.Lock()
		f.cut = func(from, to *server) bool { return from == distant && to == leader } // it hears the leader, but no ping is answered
		f.mu.Unlock()
		f.load(30*time.Second, 0, s)
		if wait, sent := f.longestWait(anyStrand), f.takeSent(); s.leader() != s.voters[0] || wait > 100*time.Millisecond || sent["challenge"] > 20 {
			t.Error("a payment waited", wait, "and they took", sent)
		}
	})
}

// A verdict doesn't wait for the leader's disk, but would wait for the election.
func TestALeaderWithASlowDiskIsLeftOnlyAfterThePayment(t *testing.T) {
	runFleet(t, 40, func(t *testing.T, f *fleet) {
		busy := f.strands[0]
		victim := busy.voters[0].server
		victim.syncTime.Store(int64(800 * time.Millisecond))
		f.load(5*time.Second, 0, busy)
		led := f.ledBy(victim)
		for _, s := range f.strands {
			for _, v := range s.voters {
				v.group.Warm()
			}
		}
		if time.Sleep(3 * time.Second); busy.leader().server == victim || f.ledBy(victim) != led {
			t.Errorf("it led %d strands, and %d once payments were announced", led, f.ledBy(victim))
		}
		if f.load(10*time.Second, 100); f.ledBy(victim) > 0 {
			t.Error("after the payments it still leads", f.ledBy(victim))
		}
	})
}

// A voter that has just returned has time to spare, but its entries wait behind payments.
func TestOnlyAVoterThatIsLevelRelievesAShortServer(t *testing.T) {
	for _, behind := range []time.Duration{0, time.Second} {
		runFleet(t, 40, func(t *testing.T, f *fleet) {
			for _, s := range f.servers {
				s.line.Store(int64(20 * time.Millisecond))
			}
			spare := f.servers[1]
			spare.line.Store(0)
			spare.behind.Store(int64(behind))
			f.load(20*time.Second, 500)
			longest, taken := f.longestWait(func(s *fleetStrand) bool { return s.voters[0].server != spare }), f.ledBy(spare)-10
			if t.Log(behind, longest, taken); behind == 0 && taken == 0 || behind > 0 && longest > 100*time.Millisecond {
				t.Errorf("%v behind, it took %d strands, and a payment waited %v", behind, taken, longest)
			}
		})
	}
}

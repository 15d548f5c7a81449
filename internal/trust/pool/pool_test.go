package pool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// model is a pool whose hosts take every step at once.
type model struct {
	*Table
	random *rand.ChaCha8
	guests []*Guest
	now    time.Time
}

func newModel(hosts, sites, guests int) *model {
	m := &model{Table: &Table{ReplaceAfter: DefaultReplaceAfter}, random: rand.NewChaCha8([32]byte{}), now: time.Unix(1e9, 0)}
	for range hosts {
		m.addHost(sites)
	}
	for range guests {
		g := new(Guest)
		_, _ = m.random.Read(g.ID[:])
		m.guests = append(m.guests, g)
		m.move(g, ids.Device{})
	}
	return m
}

func (m *model) addHost(sites int) {
	h := Host{Device: ids.Device{1, byte(len(m.Hosts))}, Load: Load{Capacity: 10_000}}
	if sites > 0 {
		h.Site = fmt.Sprint(len(m.Hosts) % sites)
	}
	m.Hosts = append(m.Hosts, h)
}

func (m *model) move(g *Guest, shed ids.Device) (copies int) {
	for step := m.Next(*g, shed); !step.None(); step = m.Next(*g, shed) {
		if len(step.Appoint) > 0 {
			g.Voting, copies = append(g.Voting, step.Appoint[0]), copies+1
			m.Host(step.Appoint[0]).Strands++
		} else {
			g.Voting, shed = slices.DeleteFunc(g.Voting, func(d ids.Device) bool { return d == step.Dismiss }), ids.Device{}
			m.Host(step.Dismiss).Strands--
		}
	}
	return copies
}

// settle makes moves until there are none to make, and counts them.
func (m *model) settle() (copies int) {
	for before := -1; copies > before; {
		before = copies
		for _, g := range m.guests {
			for _, d := range slices.Clone(g.Voting) {
				copies += m.move(g, d)
			}
		}
	}
	return copies
}

// fatalPairs returns the share of all pairs of hosts whose deaths would together stop some guest.
func (m *model) fatalPairs() float64 {
	pairs := map[[2]ids.Device]bool{}
	for _, g := range m.guests {
		for i, a := range g.Voting {
			b := g.Voting[(i+1)%Replicas]
			pairs[[2]ids.Device{a, b}], pairs[[2]ids.Device{b, a}] = true, true
		}
	}
	n := m.count(func(h *Host) bool { return h.Strands > 0 })
	return float64(len(pairs)) / float64(n*(n-1))
}

func TestGuestsAreSpreadOverSitesAndFewTriosWithFewMoves(t *testing.T) {
	for _, c := range []struct{ hosts, sites int }{{12, 0}, {12, 3}, {12, 4}, {12, 12}, {24, 3}} {
		m := newModel(c.hosts, c.sites, 50*c.hosts)
		tidying, fatal := m.settle(), m.fatalPairs()
		lost := m.Hosts[0].Strands
		m.Hosts[0].Failed = true
		repairs := m.settle()
		m.addHost(c.sites)
		filling, added := m.settle(), m.Hosts[c.hosts].Strands
		t.Logf("%+v: %.0f%% of pairs are fatal after %d moves. %d moves replace a host of %d, and %d fill one with %d. Then %.0f%% are",
			c, 100*fatal, tidying, repairs, lost, filling, added, 100*m.fatalPairs())
		if fatal > 6/float64(c.hosts-1) || repairs > lost*3/2 || added < lost*3/4 || filling > added*3/2 {
			t.Error("that is too many, or too uneven")
		}
		for _, g := range m.guests {
			hosts := m.staying(*g, ids.Device{})
			if len(hosts) != Replicas || slices.ContainsFunc(hosts, func(h *Host) bool { return sharing(h, hosts) > 0 }) {
				t.Fatalf("a guest is on %v", g.Voting)
			}
		}
	}
}

func TestHostsAreFilledInProportionToTheirCapacity(t *testing.T) {
	m := newModel(8, 0, 600)
	m.Hosts[0].Capacity *= 2
	if m.settle(); m.Hosts[0].Strands < m.Hosts[4].Strands*17/10 {
		t.Errorf("the large host has %d guests, and another %d", m.Hosts[0].Strands, m.Hosts[4].Strands)
	}
}

// run has the hosts report for a while. lag is negative for one that is silent.
func (m *model) run(while time.Duration, lag func(host int) time.Duration) {
	for end := m.now.Add(while); m.now.Before(end); {
		for i := range m.Hosts {
			if m.now = m.now.Add(m.ReportEvery() / time.Duration(len(m.Hosts))); lag(i) >= 0 {
				m.Report(&m.Hosts[i], Load{Capacity: 1, Lag: lag(i)}, m.now)
			}
		}
	}
}

// first gives the first so many hosts a lag.
func first(hosts int, lag time.Duration) func(int) time.Duration {
	return func(host int) time.Duration { return time.Duration(one(host < hosts)) * lag }
}

func TestWhenAHostFails(t *testing.T) {
	const silent = -1
	for name, c := range map[string]struct {
		story func(m *model)
		want  State
	}{
		"silent for nine minutes": {func(m *model) { m.run(9*time.Minute, first(1, silent)) }, Silent},
		"silent for ten":          {func(m *model) { m.run(10*time.Minute, first(1, silent)) }, Failed},
		"three of twelve silent":  {func(m *model) { m.run(10*time.Minute, first(3, silent)) }, Failed},
		"four of twelve silent":   {func(m *model) { m.run(time.Hour, first(4, silent)) }, Silent},
		"slow":                    {func(m *model) { m.run(10*time.Minute, first(1, time.Second)) }, Failed},
		"all slow":                {func(m *model) { m.run(time.Hour, first(12, time.Second)) }, OK},
		"last back from a partition": {func(m *model) {
			m.run(time.Hour, first(5, silent))
			m.run(5*time.Minute, first(1, silent))
		}, Silent},
		"a day with no majority, or a clock that jumps": {func(m *model) {
			m.now = m.now.Add(24 * time.Hour)
			m.run(5*time.Minute, first(1, silent))
		}, Silent},
		"away for eight minutes in every nine": {func(m *model) {
			for range 2 {
				m.run(time.Minute, first(0, 0))
				m.run(8*time.Minute, first(1, silent))
			}
		}, Failed},
		"back after failing": {func(m *model) {
			m.run(time.Hour, first(1, silent))
			m.run(9*time.Minute, first(0, 0))
		}, Recovering},
	} {
		m := newModel(12, 0, 0)
		m.run(time.Minute, first(0, 0))
		if c.story(m); m.State(&m.Hosts[0]) != c.want {
			t.Errorf("%s: the host is %s", name, m.State(&m.Hosts[0]))
		}
	}
}

func FuzzDecode(f *testing.F) {
	seed, _ := proto.Marshal(newModel(5, 2, 3).Encode())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m := new(rosterpb.Pool)
		if proto.Unmarshal(encoded, m) != nil {
			return
		}
		table := Decode(m)
		if !proto.Equal(table.Encode(), Decode(table.Encode()).Encode()) {
			t.Fatal("the table changes each time that it is stored")
		}
		for _, d := range table.Next(Guest{}, ids.Device{}).Appoint {
			if table.Host(d) == nil {
				t.Fatal("a device outside the pool was chosen")
			}
		}
	})
}

func TestAHostThatHasLostItsStorageFinishesLeavingWithoutWaitingForATurn(t *testing.T) {
	m := newModel(4, 0, 1)
	g := *m.guests[0]
	g.Leaving = []ids.Device{m.where(func(h *Host) bool { return h.Strands == 0 })[0].Device}
	if own, other := m.Turn(g, g.Leaving[0]), m.Turn(g, g.Voting[0]); own != 0 || other == 0 {
		t.Errorf("it waits %d turns, and a fellow %d", own, other)
	}
}

// A keeper removes hosts that are dead, and the table then knows nothing of them.
func TestAHostThatHasLeftThePoolIsDismissedBeforeOneThatDrains(t *testing.T) {
	m := newModel(3, 0, 1)
	g, gone := *m.guests[0], ids.Device{0xff}
	m.Host(g.Voting[0]).Draining = true
	g.Voting = append(g.Voting, gone)
	if step := m.Next(g, ids.Device{}); step.Dismiss != gone {
		t.Errorf("the step is %+v", step)
	}
}

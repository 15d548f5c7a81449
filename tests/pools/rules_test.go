package pools_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/packetnet"
)

var ruleSeeds = flag.Int("seeds", 2, "how many runs of random faults to give a pool")

// troubled is a pool at three sites, whose hosts fail in random ways.
type troubled struct {
	*world
	*rand.Rand
	admin *machine
	sites map[*machine]string
	full  map[*machine]*atomic.Bool
}

// faults each begin on a host, and return what ends them.
var faults = []struct {
	name  string
	begin func(*troubled, *machine) (end func())
}{
	{"full", func(w *troubled, m *machine) func() {
		w.full[m].Store(true)
		return func() { w.full[m].Store(false) }
	}},
	{"slow", func(w *troubled, m *machine) func() {
		m.slowDown()
		return func() { w.packets.SetLink(m.ip.String(), packetnet.Link{Delay: 3 * time.Millisecond}) }
	}},
	{"refusing while another dies", func(w *troubled, m *machine) func() {
		creator, other := node.Unwrap(w.admin.Node).Device(), w.hosts[(slices.Index(w.hosts, m)+1)%len(w.hosts)]
		w.is(node.Unwrap(m.Node).Host().Bar(creator[:], true), nil)
		other.stop()
		return func() { other.start(); w.is(m.Unbar(w.admin.id), nil) }
	}},
	{"emptied", func(_ *troubled, m *machine) func() {
		m.stop()
		return m.empty
	}},
	{"restored", func(w *troubled, m *machine) func() {
		backup := m.backUp()
		time.Sleep(10 * time.Second)
		w.admin.pay()
		m.stop()
		return func() { m.config.FS = cramped{backup, w.full[m]}; m.restartWithout("seal") }
	}},
	{"its site fails", func(w *troubled, m *machine) func() {
		site := slices.DeleteFunc(slices.Clone(w.hosts), func(other *machine) bool { return w.sites[other] != w.sites[m] })
		for _, host := range site {
			host.stop()
		}
		return func() {
			for _, host := range site {
				host.start()
			}
		}
	}},
}

func TestAPoolKeepsItsRulesThroughRandomFaults(t *testing.T) {
	for seed := range uint64(*ruleSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sites := []string{"north", "south", "west", "north", "south", "west"}
			inPool(t, sites, func(pool *world) {
				w := &troubled{world: pool, Rand: rand.New(rand.NewPCG(seed, 0)), sites: map[*machine]string{}, full: map[*machine]*atomic.Bool{}}
				for i, m := range w.hosts {
					m.stop()
					w.sites[m], w.full[m] = sites[i], new(atomic.Bool)
					m.config.FS = cramped{m.config.FS, w.full[m]}
					m.start()
				}
				time.Sleep(time.Minute)
				w.admin = w.found(4)
				w.admin.start()
				for _, i := range w.Perm(len(faults))[:3] {
					w.settle()
					host, while := w.hosts[w.IntN(len(w.hosts))], time.Duration(w.Int64N(int64(3*replaceAfter)))
					w.Log(host.ip, "is", faults[i].name, "for", while)
					end := faults[i].begin(w, host)
					time.Sleep(while)
					end()
				}
				w.settle()
				w.checkRules()
			})
		})
	}
}

// settle demands that every strand comes to rest on three hosts, and that no other keeps it.
func (w *troubled) settle() {
	time.Sleep(time.Minute)
	w.within(15*replaceAfter, "the strands are whole", w.whole)
}

func (w *troubled) checkRules() {
	ctx := w.Context()
	w.admin.pay()
	w.within(15*replaceAfter, "the hosts are well", func() bool {
		time.Sleep(10 * time.Second)
		return w.whole() && !slices.ContainsFunc(w.status().Hosts, func(h strandline.PoolHost) bool { return h.State != "ok" })
	})
	for _, s := range w.admin.Strands() { // the pool has touched nothing but its hosts
		must(s.Invite(ctx, strandline.InviteOptions{Can: "admin"}))
	}
	for _, m := range w.hosts {
		guests := must(m.Guests(ctx)).Guests
		for _, g := range guests {
			if g.Creator != w.admin.id && g.Creator != "" || g.Removed { // a host that has lost its disk may not know
				w.Errorf("%v has %+v", m.ip, g)
			}
		}
		if _, usage := node.Unwrap(m.Node).Host().HostUsage(); usage.Strands != len(m.guests())+1 {
			w.Error(m.ip, "counts", usage.Strands, "strands, and has the pool's and", m.guests())
		}
	}
	w.settle()
	dead := w.holders("s0")[0] // all is called well only while it is
	if health := must(dead.Health(ctx)); health.Degraded > 0 {
		w.Errorf("%v has %+v", dead.ip, health)
	}
	dead.stop()
	time.Sleep(15 * time.Second)
	if health := must(w.holders("s0")[0].Health(ctx)); health.Degraded == 0 {
		w.Errorf("with a host dead, another has %+v", health)
	}
}

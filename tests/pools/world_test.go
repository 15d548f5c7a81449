package pools_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/trust/witness"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const replaceAfter = time.Minute

// world is a pool and a relay over the real transport, on UDP in memory and a virtual clock.
type world struct {
	*testing.T
	packets *packetnet.Net
	relay   string
	lastIP  netip.Addr
	// cut holds the addresses that are cut off.
	cut sync.Map

	keeper  *machine
	hosts   []*machine
	address string
	strands []string
}

type machine struct {
	*strandline.Node
	world  *world
	config node.Config
	ip     netip.Addr
	id     string
}

// inPool gives a test a pool with a host at each of the sites. Its keeper is off.
func inPool(t *testing.T, sites []string, test func(*world)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		w := &world{T: t, packets: packetnet.New(1), lastIP: netip.MustParseAddr("127.0.0.1")}
		w.packets.SetFilter(w.passes)
		server := must(relay.Start(relay.Config{Dir: t.TempDir(), Listen: w.newIP().String() + ":4710", Sockets: w.packets.Listen}))
		t.Cleanup(func() { server.Close() })
		w.relay = server.Address()
		w.keeper = w.newMachine(nil)
		w.address = must(must(w.keeper.CreatePool(t.Context(), "commons", strandline.PoolOptions{ReplaceAfter: replaceAfter})).Address())
		for _, site := range sites {
			w.addHost(site, node.HostQuota{})
		}
		w.keeper.stop()
		test(w)
	})
}

func (w *world) passes(from, to netip.AddrPort, _ []byte) bool {
	_, deaf := w.cut.Load(to.Addr())
	_, dumb := w.cut.Load(from.Addr())
	return !deaf && !dumb
}

func unnamed(sites int) []string { return make([]string, sites) }

func (w *world) newIP() netip.Addr {
	w.lastIP = w.lastIP.Next()
	w.packets.SetLink(w.lastIP.String(), packetnet.Link{Delay: 3 * time.Millisecond})
	return w.lastIP
}

func (w *world) newMachine(host *node.HostQuota) *machine {
	m, slate := &machine{world: w, ip: w.newIP()}, new(witness.HeapSlate)
	m.config = node.Config{
		Dir: "/data", CopiesDir: w.TempDir(), FS: vfs.NewMem(), Relays: []string{w.relay}, RelayedOnly: true, Host: host, FoldsAll: true,
		Logger: slog.New(slog.NewTextHandler(w.Output(), nil)).With("at", m.ip),
		Slate:  func(ed25519.PrivateKey, string) (witness.Slate, error) { return slate, nil },
		Connect: func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			return mesh.New(key, h, mesh.Options{Listen: m.ip.String() + ":0", Relays: m.config.Relays, RelayedOnly: true, Sockets: w.packets.Listen})
		},
	}
	m.start()
	w.Cleanup(m.stop)
	return m
}

func (m *machine) start() {
	if m.Node == nil {
		m.Node = testkit.Wrap(must(node.Open(m.config)))
		m.id = m.Device()
	}
}

// stop ends the node without a word to anyone.
func (m *machine) stop() {
	if m.Node != nil {
		defer m.cutOff()()
		m.Close()
		m.Node = nil
	}
}

func (m *machine) cutOff() (mend func()) {
	m.world.cut.Store(m.ip, true)
	return func() { m.world.cut.Delete(m.ip) }
}

func (m *machine) slowDown() {
	m.world.packets.SetLink(m.ip.String(), packetnet.Link{Delay: 700 * time.Millisecond})
}

// asKeeper switches the keeper on for as long as it is needed.
func (w *world) asKeeper(do func(*strandline.Pool)) {
	if w.keeper.Node == nil {
		w.keeper.start()
		defer w.keeper.stop()
	}
	do(must(w.keeper.Pool("commons")))
}

func (w *world) addHost(site string, quota node.HostQuota) *machine {
	m := w.newMachine(&quota)
	w.asKeeper(func(p *strandline.Pool) {
		must(m.JoinPool(w.Context(), must(p.Invite(w.Context())).Link, strandline.JoinPoolOptions{Site: site}))
	})
	w.hosts = append(w.hosts, m)
	return m
}

// found has one admin make strands in the pool, and go to sleep.
func (w *world) found(strands int) (admin *machine) {
	admin = w.newMachine(nil)
	defer admin.stop()
	for range strands {
		s := must(admin.Create(w.Context(), fmt.Sprint("s", len(w.strands)), strandline.CreateOptions{Pool: w.address}))
		must(s.Exec(w.Context(), "CREATE TABLE t AS SELECT 1 AS n"))
		w.strands = append(w.strands, s.Name())
	}
	return admin
}

func (w *world) running() []*machine {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(m *machine) bool {
		_, cut := w.cut.Load(m.ip)
		return cut || m.Node == nil
	})
}

func (w *world) status() strandline.PoolStatus {
	running := w.running()
	return must(must(running[len(running)-1].Pool("commons")).Status(w.Context()))
}

func (m *machine) row() strandline.PoolHost {
	hosts := m.world.status().Hosts
	return hosts[slices.IndexFunc(hosts, func(h strandline.PoolHost) bool { return h.Device == m.id })]
}

// guests lists the strands that a host holds, and wakes none.
func (m *machine) guests() []string {
	return slices.DeleteFunc(slices.Clone(m.world.strands), func(name string) bool { return errOf(m.Strand(name)) != nil })
}

// holders returns the running hosts that have a strand.
func (w *world) holders(name string) []*machine {
	return slices.DeleteFunc(w.running(), func(m *machine) bool { return errOf(m.Strand(name)) != nil })
}

// whole reports whether each strand is on three running hosts, which are all its voters and all its hosts. It wakes none.
func (w *world) whole() bool {
	for _, name := range w.strands {
		var want []string
		for _, m := range w.holders(name) {
			want = append(want, m.id)
		}
		slices.Sort(want)
		for _, m := range w.holders(name) {
			s, err := node.Unwrap(m.Node).Strand(name)
			if err != nil {
				return false
			}
			hosts, _ := must(m.Strand(name)).Hosts()
			if slices.Sort(hosts); !slices.Equal(hosts, want) || len(s.Voters()) != 3 {
				return false
			}
		}
		if len(want) != 3 {
			return false
		}
	}
	return true
}

// changes counts the changes of voters in all the strands, and fails if any has lowered a strand's voters below three.
func (w *world) changes() (count int) {
	for _, name := range w.strands {
		chain := must(node.Unwrap(w.holders(name)[0].Node).Strand(name)).Councils()
		for i, voters := range chain {
			if len(voters.GetDevices()) < min(i+1, 3) {
				w.Fatalf("%s has had %d voters", name, len(voters.GetDevices()))
			}
		}
		count += len(chain)
	}
	return count
}

func (w *world) within(limit time.Duration, what string, done func() bool) {
	w.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Second) {
		if time.Since(began) > limit {
			w.Fatalf("not within %v: %s. The pool is %+v", limit, what, w.status())
		}
	}
}

// pay has a device commit to each strand that it has, at the first try.
func (m *machine) pay() {
	m.world.Helper()
	for _, s := range m.Strands() {
		if r, err := s.Exec(m.world.Context(), "UPDATE t SET n = n + 1"); err != nil || r.RowsAffected() != 1 {
			m.world.Fatalf("paying in %s: %v", s.Name(), err)
		}
	}
}

func (w *world) is(err, want error) {
	w.Helper()
	if !errors.Is(err, want) {
		w.Fatalf("got %v, want %v", err, want)
	}
}

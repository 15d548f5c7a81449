package node_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// world is real nodes and relays over the real transport, on UDP in memory and a virtual clock.
type world struct {
	*cluster
	packets *packetnet.Net
	relays  []*worldRelay
	hosts   map[*device]netip.Addr
	lastIP  netip.Addr
	// tap, if set, wraps the network of each device that starts.
	tap func(link.Network) link.Network

	mu sync.Mutex
	// blocked holds the pairs of hosts between which nothing passes. A host paired with itself is cut off.
	blocked map[[2]netip.Addr]bool
}

type worldRelay struct {
	*world
	server  *relay.Server
	dir     string
	host    netip.Addr
	address string
	// successor, if set, retires the relay at its next start.
	successor string
}

// runWorld gives a test some relays and no device.
func runWorld(t *testing.T, relays int, test func(w *world)) {
	t.Helper()
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		w := &world{
			cluster: &cluster{T: t}, packets: packetnet.New(1), hosts: map[*device]netip.Addr{},
			lastIP: netip.MustParseAddr("127.0.0.1"), blocked: map[[2]netip.Addr]bool{},
		}
		w.packets.SetFilter(func(from, to netip.AddrPort, _ []byte) bool { return w.passes(from.Addr(), to.Addr()) })
		defer w.stop()
		defer func() {
			for _, d := range w.devices {
				d.stop()
			}
			for _, r := range w.relays {
				r.kill()
			}
		}()
		for range relays {
			w.newRelay(t.TempDir())
		}
		test(w)
	})
}

func (w *world) passes(a, b netip.Addr) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.blocked[[2]netip.Addr{a, b}] && !w.blocked[[2]netip.Addr{b, a}] && !w.blocked[[2]netip.Addr{a, a}] && !w.blocked[[2]netip.Addr{b, b}]
}

func (w *world) block(a, b netip.Addr, blocked bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blocked[[2]netip.Addr{a, b}] = blocked
}

func (w *world) newHost() netip.Addr {
	w.lastIP = w.lastIP.Next()
	w.packets.SetLink(w.lastIP.String(), packetnet.Link{Delay: oneWay / 4})
	return w.lastIP
}

func (w *world) newRelay(dir string) *worldRelay {
	r := &worldRelay{world: w, dir: dir, host: w.newHost()}
	w.relays = append(w.relays, r)
	r.start()
	return r
}

func (r *worldRelay) start() {
	r.Helper()
	var err error
	r.server, err = relay.Start(relay.Config{Dir: r.dir, Listen: r.host.String() + ":4710", Successor: r.successor, Sockets: r.packets.Listen})
	r.must(err)
	r.address = r.server.Address()
}

// kill stops the relay without a word to its devices.
func (r *worldRelay) kill() {
	if r.server != nil {
		r.block(r.host, r.host, true)
		r.must(r.server.Close())
		r.block(r.host, r.host, false)
		r.server = nil
	}
}

// copy starts a copy of the relay's folder at another address.
func (r *worldRelay) copy() *worldRelay {
	dir := r.TempDir()
	r.must(os.CopyFS(dir, os.DirFS(r.dir)))
	return r.newRelay(dir)
}

func addressesOf(relays ...*worldRelay) (addresses []string) {
	for _, r := range relays {
		addresses = append(addresses, r.address)
	}
	return addresses
}

// rankedFor returns the relays in a device's order.
func (w *world) rankedFor(d *device) (ranked []*worldRelay) {
	for _, address := range relayaddr.Hints(addressesOf(w.relays...), []ids.Device{d.id}, len(w.relays)) {
		ranked = append(ranked, w.relays[slices.Index(addressesOf(w.relays...), address)])
	}
	return ranked
}

// newNode starts a device that makes no direct paths, with some relays of its own.
func (w *world) newNode(own ...*worldRelay) *device {
	d := &device{cluster: w.cluster, name: fmt.Sprint("d", len(w.devices)), fs: vfs.NewCrashableMem()}
	w.devices, w.hosts[d] = append(w.devices, d), w.newHost()
	w.restartWith(d, own...)
	return d
}

func (w *world) restartWith(d *device, own ...*worldRelay) {
	d.stop()
	d.adapt = w.connecting(d, own...)
	d.start()
}

// connecting gives a device the real transport, and some relays of its own.
func (w *world) connecting(d *device, own ...*worldRelay) func(*node.Config) {
	relays, listen := addressesOf(own...), w.hosts[d].String()+":0"
	return func(c *node.Config) {
		c.Relays, c.RelayedOnly = relays, true
		c.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			network, err := mesh.New(key, h, mesh.Options{Listen: listen, Relays: relays, RelayedOnly: true, Sockets: w.packets.Listen, Logger: c.Logger})
			if err == nil && w.tap != nil {
				return w.tap(network), nil
			}
			return network, err
		}
	}
}

// kill stops a device without a word to anyone.
func (w *world) kill(d *device) {
	w.block(w.hosts[d], w.hosts[d], true)
	d.stop()
	w.block(w.hosts[d], w.hosts[d], false)
}

// powerOff is kill, and loses what was not synced.
func (w *world) powerOff(d *device) {
	w.block(w.hosts[d], w.hosts[d], true)
	survived := d.fs.CrashClone(vfs.CrashCloneCfg{})
	w.kill(d)
	d.fs = survived
}

// slowDown gives a device a link of 100 kB a second.
func (w *world) slowDown(d *device) {
	w.packets.SetLink(w.hosts[d].String(), packetnet.Link{Delay: oneWay, Down: 100_000})
}

func (w *world) found(founder *device) *device {
	w.Helper()
	_, err := founder.node.Create(w.Context(), "s", node.CreateOptions{})
	w.must(err)
	founder.mustExec("CREATE TABLE t(n INT, pad)", "INSERT INTO t VALUES(0, NULL)")
	return founder
}

func (w *world) link(by *device, can string) invite.Link {
	w.Helper()
	l := by.invite(can)
	l.Relays = by.strand().Membership().GetRelays()
	return l
}

func (w *world) admit(by, d *device, can string) *device {
	w.Helper()
	s, err := d.node.Join(w.Context(), w.link(by, can), d.name)
	w.must(err)
	w.must(s.WaitReady(w.Context()))
	return d
}

// handOver replaces a strand's only voter, which then goes away, with a new one.
func (w *world) handOver(from *device) (heir *device) {
	w.Helper()
	heir = w.admit(from, w.newNode(), "admin,storage")
	w.awaitVoters(2, heir)
	heir.remove(from)
	w.awaitVoters(1, heir)
	from.stop()
	return heir
}

func (w *world) list(admin *device, add, remove *worldRelay) {
	w.Helper()
	if add != nil {
		w.must(admin.op(roster.AddRelay(add.address)))
	}
	if remove != nil {
		w.must(admin.op(roster.RemoveRelay(remove.address)))
	}
}

// commitsWithin has a device try a write each second, as an application would.
func (d *device) commitsWithin(limit time.Duration) {
	d.Helper()
	ctx, cancel := context.WithTimeout(d.Context(), limit)
	defer cancel()
	for program := d.program(increment); ; time.Sleep(time.Second) {
		s, err := d.node.Strand("s")
		if err == nil {
			_, err = s.Submit(ctx, strand.Request{Program: program})
		}
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			d.Fatalf("%s has not committed within %v: %v; its relays are %+v", d.name, limit, err, d.node.Network().Relays(ids.Strand{}))
		}
	}
}

//go:build !race

package crowds_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/witness"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// payday is three hosts, thin relays, and phones that wake to pay, on UDP in memory and a virtual clock.
type payday struct {
	*testing.T
	packets *packetnet.Net
	lastIP  netip.Addr
	relays  []string
	asleep  chan light.Config
	random  *rand.Rand
	paying  sync.WaitGroup
	hostIPs [3]string
	restart [3]func(down time.Duration)
}

func (p *payday) newIP(l packetnet.Link) string {
	p.lastIP = p.lastIP.Next()
	p.packets.SetLink(p.lastIP.String(), l)
	return p.lastIP.String()
}

func (p *payday) connect(l packetnet.Link, relays []string) func(ed25519.PrivateKey, link.Handler) (link.Network, error) {
	o := mesh.Options{Listen: p.newIP(l) + ":0", Relays: relays, RelayedOnly: true, Sockets: p.packets.Listen}
	return func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) { return mesh.New(key, h, o) }
}

// capShare is the part of its uplink that a relay is told to use.
const capShare = 0.9

// newPaydayOf caps no relay if uplink is 0.
func newPaydayOf(t *testing.T, relays, uplink, members int) *payday {
	return newPaydayOn(t, slices.Repeat([]int{uplink}, relays), members)
}

// newPaydayOn has a relay for each uplink.
func newPaydayOn(t *testing.T, uplinks []int, members int) *payday {
	const strands = 48
	p := &payday{
		T: t, packets: packetnet.New(1), lastIP: netip.MustParseAddr("127.0.0.1"), asleep: make(chan light.Config, strands*members),
		random: rand.New(rand.NewPCG(1, 1)),
	}
	for _, uplink := range uplinks {
		ip := p.newIP(packetnet.Link{Delay: time.Millisecond, Up: uplink})
		server := must(relay.Start(relay.Config{Dir: t.TempDir(), Listen: ip + ":4710", Sockets: p.packets.Listen, Bandwidth: int64(float64(uplink) * capShare)}))
		t.Cleanup(func() { server.Close() })
		p.relays = append(p.relays, server.Address())
	}
	var hosts [3]*strandline.Node
	for i := range hosts {
		slate := new(witness.HeapSlate)
		config := node.Config{
			Slate: func(ed25519.PrivateKey, string) (witness.Slate, error) { return slate, nil },
			Dir:   "/data", CopiesDir: t.TempDir(), FS: vfs.NewMem(), Relays: p.relays, RelayedOnly: true, Host: new(node.HostQuota),
			Connect: p.connect(packetnet.Link{Delay: 5 * time.Millisecond}, p.relays),
		}
		hosts[i], p.hostIPs[i] = testkit.Wrap(must(node.Open(config))), p.lastIP.String()
		p.restart[i] = func(down time.Duration) {
			hosts[i].Close()
			time.Sleep(down)
			hosts[i] = testkit.Wrap(must(node.Open(config)))
		}
		t.Cleanup(func() { hosts[i].Close() })
	}
	var phones []light.Config
	for i, ctx := 0, t.Context(); i < strands; i++ {
		s := must(hosts[i%3].Create(ctx, fmt.Sprint("s", i), strandline.CreateOptions{Hosts: []string{hosts[(i+1)%3].HostAddress(), hosts[(i+2)%3].HostAddress()}}))
		must(s.Exec(ctx, "CREATE TABLE paid(id TEXT PRIMARY KEY, amount)"))
		must(s.Exec(ctx, "CREATE TABLE account AS SELECT 0 AS n"))
		for range members {
			c := light.Config{Records: new(kv.Memory), Connect: p.connect(packetnet.Link{Delay: 35 * time.Millisecond, Loss: 0.005}, nil)}
			phone := must(light.Join(ctx, c, must(s.Invite(ctx, strandline.InviteOptions{Can: "write"})).Link, ""))
			must(0, phone.Sync(ctx))
			must(0, phone.Close())
			phones = append(phones, c)
		}
	}
	for _, i := range p.random.Perm(len(phones)) {
		p.asleep <- phones[i]
	}
	time.Sleep(90 * time.Second)
	return p
}

// offer wakes phones for a while. Once they have all gone back to sleep, the result gives the share that paid within a second.
func (p *payday) offer(perSecond float64, while time.Duration) (quickShare func() float64) {
	var offered, quick atomic.Int64
	for began := time.Now(); time.Since(began) < while; time.Sleep(time.Duration(p.random.ExpFloat64() * float64(time.Second) / perSecond)) {
		c, key := <-p.asleep, fmt.Sprint(p.random.Uint64())
		offered.Add(1)
		p.paying.Go(func() {
			woke, phone := time.Now(), must(light.Open(p.Context(), c))
			ctx, cancel := context.WithTimeout(p.Context(), 6*time.Second)
			defer cancel()
			_, err := phone.Commit(ctx, key, programs.Statement{SQL: "INSERT INTO paid VALUES (?, 1)", Args: []any{key}}, programs.Statement{SQL: "UPDATE account SET n = n + 1"})
			if err == nil && time.Since(woke) < time.Second {
				quick.Add(1)
			}
			time.Sleep(3 * time.Second)
			must(0, phone.Close())
			p.asleep <- c
		})
	}
	return func() float64 { return float64(quick.Load()) / float64(offered.Load()) }
}

// sentByRelays is how many bytes they have sent in all.
func (p *payday) sentByRelays() (bytes int) {
	for _, address := range p.relays {
		ip, _, _ := strings.Cut(address, ":")
		bytes += p.packets.Traffic(ip).Bytes
	}
	return bytes
}

// Its handshakes would take many minutes under the race detector.
func TestThinRelaysRecoverOnceAPeakHasPassed(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		const usual, relays, uplink, peakSeconds = 60, 6, 110_000, 15
		p := newPaydayOf(t, relays, uplink, 25)
		before := p.offer(usual, 5*time.Second)
		sentBefore := p.sentByRelays()
		peak := p.offer(4*usual, peakSeconds*time.Second)
		filled := float64(p.sentByRelays()-sentBefore) / (relays * uplink * capShare * peakSeconds)
		p.offer(usual, 6*time.Second) // until the last of the peak's payments has run out of time
		soon := p.offer(usual, 3*time.Second)
		p.offer(usual, 16*time.Second)
		later := p.offer(usual, 5*time.Second)
		p.paying.Wait()
		t.Logf("%.2f paid within a second before the peak, %.2f during it, %.2f soon after, and %.2f later", before(), peak(), soon(), later())
		if t.Logf("the peak took %.2f of the caps", filled); filled < 0.8 || peak() > 0.7 {
			t.Error("the peak must fill the relays")
		}
		if peak() < 0.3 {
			t.Error("the peak has started a collapse")
		}
		if soon() <= 0.9*before() || later() < 0.9 {
			t.Error("the relays have stayed full, though the load would fit")
		}
	})
}

// The payments that gather meanwhile could overflow the hosts' sockets, and later ones' resends keep them full.
func TestBusyHostsRecoverSoonAfterOneOfThemHasRestarted(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		const usual, down = 100, 4 * time.Second
		p := newPaydayOf(t, 2, 0, 25)
		for _, ip := range p.hostIPs { // the load takes about three quarters of what they can read
			p.packets.SetLink(ip, packetnet.Link{Delay: 5 * time.Millisecond, PacketCost: 1800 * time.Microsecond})
		}
		before := p.offer(usual, 4*time.Second)
		p.offer(usual, 2*time.Second)
		p.paying.Go(func() { p.restart[0](down) })
		p.offer(usual, down+10*time.Second)
		after := p.offer(usual, 3*time.Second)
		p.paying.Wait()
		t.Logf("%.2f paid within a second before the restart, and %.2f afterwards", before(), after())
		if before() < 0.5 {
			t.Error("the hosts must carry the usual load")
		} else if after() <= 0.9*before() {
			t.Error("the hosts have not recovered")
		}
	})
}

package members_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/collector"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
)

// market is a strand on three voters, whose members have light devices.
type market struct {
	founder *strandline.Strand
	members []light.Config
}

func newMarket(b *testing.B, economy load.Economy) *market {
	ctx, m := b.Context(), new(market)
	relay := must(strandline.StartRelay(strandline.RelayConfig{Dir: b.TempDir(), Listen: "127.0.0.1:0"}))
	b.Cleanup(func() { relay.Close() })
	for range 3 {
		n := must(strandline.Open(strandline.Config{Dir: b.TempDir(), Listen: "127.0.0.1:0", RelayedOnly: true, Relays: []string{relay.Address()}}))
		b.Cleanup(func() { n.Close() })
		if m.founder == nil {
			m.founder = must(n.Create(ctx, "market", strandline.CreateOptions{}))
		} else {
			must(n.Join(ctx, must(m.founder.Invite(ctx, strandline.InviteOptions{Can: "storage"})).Link, strandline.JoinOptions{}))
		}
	}
	must(m.founder.Batch(ctx, economy.Schema()))
	m.members = make([]light.Config, economy.Members)
	must(0, rig.Each(ctx, economy.Members, func(ctx context.Context, i int) error {
		m.members[i] = m.join(ctx)
		return nil
	}))
	return m
}

func (m *market) join(ctx context.Context) light.Config {
	c := light.Config{Records: new(kv.Memory), Connect: func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
		return mesh.New(key, h, mesh.Options{Listen: "127.0.0.1:0", RelayedOnly: true})
	}}
	d := must(light.Join(ctx, c, must(m.founder.Invite(ctx, strandline.InviteOptions{})).Link, ""))
	defer d.Close()
	must(0, d.Sync(ctx))
	return c
}

// BenchmarkMarket gives the processor time of voters, relay and device together. Use -benchtime 100x, since joins add members.
func BenchmarkMarket(b *testing.B) {
	collector.TuneForNode()
	for _, members := range []int{20, 2000} {
		economy := load.Economy{Accounts: members, Members: members}
		m, payments, teller := newMarket(b, economy), economy.Payments(rig.Env{}.Random(0)), economy.Teller(load.OneShot)
		wake := func(use func(load.Light, load.Payment)) func() {
			return func() {
				p := payments.Next()
				d := must(light.Open(b.Context(), m.members[p.Payer-1]))
				defer d.Close()
				use(load.Light{Device: d}, p)
			}
		}
		measure := func(name string, once func()) {
			b.Run(fmt.Sprint(name, "/", members), func(b *testing.B) {
				b.ReportAllocs()
				before := rig.UsageOf(os.Getpid()).CPU
				for b.Loop() {
					once()
				}
				b.ReportMetric(float64(rig.UsageOf(os.Getpid()).CPU-before)/float64(time.Millisecond)/float64(b.N), "cpu-ms/op")
			})
		}
		measure("pay", wake(func(db load.Light, p load.Payment) {
			if r := teller.PayImpatiently(b.Context(), db, p, time.Now()); !r.Answered() {
				panic(r.Code)
			}
		}))
		measure("read", wake(func(db load.Light, p load.Payment) {
			must(db.Query(b.Context(), strandline.SQL("SELECT balance FROM account WHERE id = ?", p.Payer)))
		}))
		measure("join", func() { m.join(b.Context()) })
	}
}

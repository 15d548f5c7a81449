package pools_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func (w *world) startRelay() *relay.Server {
	server := must(relay.Start(relay.Config{Dir: w.TempDir(), Listen: w.newIP().String() + ":4710", Sockets: w.packets.Listen}))
	w.Cleanup(func() { server.Close() })
	return server
}

// changePool is for changes of relays, which the public API would first try on real sockets.
func (m *machine) changePool(op []byte) {
	must(must(node.Unwrap(m.Node).Strand("commons")).Submit(m.world.Context(), strand.Request{Op: op}))
}

// backUp returns a copy of a machine's folder.
func (m *machine) backUp() vfs.FS {
	if m.Node != nil {
		m.stop()
		defer m.start()
	}
	backup := vfs.NewMem()
	must(vfs.Clone(m.config.FS, backup, "/data", "/data"))
	return backup
}

// forkByFirstKeeper has the removed first keeper start a backup, and admit outsiders. It returns the true pool's address and hosts.
func (w *world) forkByFirstKeeper() (today string, hosts, outsiders []*machine) {
	ctx, first := w.Context(), w.keeper
	backup := first.backUp()
	for range 3 {
		hosts = append(hosts, w.addHost("", node.HostQuota{}))
	}
	first.start()
	link := must(must(first.Strand("commons")).Invite(ctx, strandline.InviteOptions{Can: "admin"})).Link
	must(must(w.newMachine(nil).Join(ctx, link, strandline.JoinOptions{})).Remove(ctx, "keeper"))
	first.stop()
	today = w.status().Address

	relayIP := first.ip.Prev()
	w.cut.Store(relayIP, true) // its mark would show that the backup is old
	w.relay = w.startRelay().Address()
	rival := w.newMachine(nil)
	rival.stop()
	rival.config.FS = backup
	rival.start()
	time.Sleep(time.Minute)
	rival.Vouch(ctx)
	rival.changePool(roster.AddRelay(w.relay))
	time.Sleep(time.Minute) // a link that it made before it had reached that relay would end at the next election
	w.keeper = rival
	outsiders = []*machine{w.addHost("", node.HostQuota{}), w.addHost("", node.HostQuota{}), w.addHost("", node.HostQuota{})}
	rival.stop()
	w.cut.Delete(relayIP)
	time.Sleep(2 * time.Minute)
	return today, hosts, outsiders
}

func TestAPoolsFirstAddressLeadsToNoRivalWhileItsHostsAreSilent(t *testing.T) {
	inPool(t, nil, func(w *world) {
		_, hosts, outsiders := w.forkByFirstKeeper()
		for _, host := range hosts {
			host.stop()
		}
		_, err := w.newMachine(nil).Create(w.Context(), "club", strandline.CreateOptions{Pool: w.address})
		if taken := must(outsiders[0].Guests(w.Context())).Guests; len(taken) > 0 {
			w.Fatal("an outsider stores", taken)
		}
		w.is(err, strandline.ErrForbidden)
	})
}

func TestARemovedKeeperGetsNoNewStrandForHostsOfItsOwn(t *testing.T) {
	inPool(t, nil, func(w *world) {
		ctx := w.Context()
		today, _, outsiders := w.forkByFirstKeeper()
		app := w.newMachine(nil)
		for i := range 5 {
			must(app.Create(ctx, fmt.Sprint("s", i), strandline.CreateOptions{Pool: today}))
			w.is(errOf(app.Create(ctx, "other", strandline.CreateOptions{Pool: w.address})), strandline.ErrForbidden)
		}
		if taken := must(outsiders[0].Guests(ctx)).Guests; len(taken) > 0 {
			w.Fatal("an outsider stores", taken)
		}
	})
}

func TestAPoolWhoseRelayHasGoneNeedsItsNewAddress(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		old := w.relay
		w.relay = w.startRelay().Address()
		w.keeper.start()
		w.keeper.changePool(roster.AddRelay(w.relay))
		time.Sleep(time.Minute)
		w.keeper.changePool(roster.RemoveRelay(old))
		time.Sleep(time.Minute)
		w.cut.Store(w.keeper.ip.Prev(), true)
		time.Sleep(time.Minute)
		w.storesNothingBy(w.address, strandline.ErrNoQuorum)
		w.address = w.status().Address
		admin := w.found(1)
		admin.start()
		admin.pay()
	})
}

func TestAPoolLeavesAloneAFormerHostThatAnAdminBringsBack(t *testing.T) {
	for name, bringBack := range map[string]func(*world, *strandline.Strand, *machine){
		"as an admin": func(w *world, s *strandline.Strand, m *machine) {
			must(m.Join(w.Context(), must(s.Invite(w.Context(), strandline.InviteOptions{Can: "admin"})).Link, strandline.JoinOptions{}))
		},
		"as a host": func(w *world, s *strandline.Strand, m *machine) { w.is(s.AddHost(w.Context(), m.HostAddress()), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			inPool(t, unnamed(4), func(w *world) {
				admin := w.found(1)
				former := w.holders("s0")[0]
				must(former.Drain(w.Context()))
				w.within(replaceAfter, "the strand is moved", func() bool { return w.whole() && len(former.guests()) == 0 })
				admin.start()
				bringBack(w, must(admin.Strand("s0")), former)
				time.Sleep(2 * replaceAfter)
				s, err := former.Strand("s0")
				w.is(err, nil)
				w.is(errOf(s.Query(w.Context(), strandline.SQL("SELECT n FROM t"))), nil)
			})
		})
	}
}

func TestAPoolLeavesAloneAHostThatHasBeenMadeAnAdmin(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		admin := w.found(1)
		promoted := w.holders("s0")[0]
		admin.start()
		must(must(admin.Strand("s0")).Grant(w.Context(), promoted.id, "admin,storage"))
		must(promoted.Drain(w.Context()))
		time.Sleep(2 * replaceAfter)
		s, err := promoted.Strand("s0")
		w.is(err, nil)
		w.is(errOf(s.Exec(w.Context(), "UPDATE t SET n = 2")), nil)
	})
}

func TestGuestsKeepTheirCreatorsWhenARetiredHostMovesThem(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		welcome, barred, old := w.found(1), w.found(1), slices.Clone(w.hosts)
		for range 3 {
			must(w.addHost("", node.HostQuota{}).Evict(w.Context(), barred.id))
		}
		w.asKeeper(func(p *strandline.Pool) {
			for _, m := range old {
				must(p.Remove(w.Context(), m.id))
			}
		})
		time.Sleep(2 * replaceAfter)
		for _, m := range w.hosts[3:] {
			if guests := must(m.Guests(w.Context())).Guests; len(guests) != 1 || guests[0].Creator != welcome.id {
				w.Errorf("a new host has %+v", guests)
			}
		}
	})
}

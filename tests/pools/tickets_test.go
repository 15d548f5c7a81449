package pools_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// The tickets pile up while the host waits for a dead relay.
func TestAnEmptiedHostGetsBackMoreIdleStrandsThanItHasTimeForAtOnce(t *testing.T) {
	inPool(t, nil, func(w *world) {
		fellow, shared, own := w.newMachine(nil), w.relay, w.startRelay()
		w.relay = own.Address()
		host := w.newMachine(new(node.HostQuota))
		for i := range 130 {
			w.strands = append(w.strands, fmt.Sprint("s", i))
			w.is(fellow.bring(w.strands[i], host.HostAddress()), nil)
		}
		host.stop()
		own.Close()
		host.config.Relays = []string{w.relay, shared}
		time.Sleep(time.Minute)
		host.empty()
		_, _ = must(fellow.Strand("s0")).Query(w.Context(), strandline.SQL("SELECT 1")) // which has no majority
		time.Sleep(2 * time.Minute)
		if got := len(host.guests()); got != len(w.strands) {
			w.Error("it has", got)
		}
	})
}

func TestARestoredHostDeletesTheStrandsThatHaveReplacedItMeanwhile(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(1)
		w.within(replaceAfter, "the hosts vote", w.whole)
		restored := w.holders("s0")[0]
		restored.stop()
		w.within(3*replaceAfter, "it is replaced", w.whole)
		restored.restartWithout("seal")
		w.within(5*replaceAfter, "only three hosts hold the strand", w.whole)
	})
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bugs/emptied-phone-without-relay-finds-nothing.md.
func TestAnEmptiedPhoneThatHadNoRelayOfItsOwnFindsItsStrand(t *testing.T) {
	inPool(t, nil, func(w *world) {
		ctx, server, phone := w.Context(), w.newMachine(nil), w.newMachine(nil)
		phone.config.Relays = nil
		phone.restartWithout()
		link := must(must(server.Create(ctx, "club", strandline.CreateOptions{})).Invite(ctx, strandline.InviteOptions{})).Link
		must(phone.Join(ctx, link, strandline.JoinOptions{}))
		time.Sleep(10 * time.Minute)
		phone.config.Relays = []string{w.relay}
		phone.empty()
		time.Sleep(10 * time.Minute)
		if len(phone.Strands()) > 0 {
			w.Error(testkit.FaultIsGone)
		}
	})
}

func TestHandingARecoveredStrandToAPoolWhoseHostsAllRefuseFails(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin := w.found(1)
		w.within(replaceAfter, "the hosts vote", w.whole)
		admin.start()
		time.Sleep(time.Minute)
		must(must(admin.Strand("s0")).Query(w.Context(), strandline.SQL("SELECT 1"))) // so that the recovery lacks nothing
		s, creator, mend := must(admin.Strand("s0")), node.Unwrap(admin.Node).Device(), admin.cutOff()
		must(s.Recover(w.Context(), w.hosts[0].id, w.hosts[1].id, w.hosts[2].id))
		for _, host := range w.hosts {
			w.is(node.Unwrap(host.Node).Host().Bar(creator[:], true), nil)
		}
		mend()
		time.Sleep(time.Minute)
		for range 2 {
			if err := s.SetPool(w.Context(), w.address); err == nil {
				w.Error("it succeeded, with the storage", must(s.Status(w.Context())).Storage)
			}
		}
		for _, host := range w.hosts {
			w.is(host.Unbar(admin.id), nil)
		}
		w.is(s.SetPool(w.Context(), w.address), nil)
		w.within(replaceAfter, "the strand has three hosts", w.whole)
	})
}

func TestARestoredHostGetsBackAnIdleStrandWhoseOtherVotersAreNoHosts(t *testing.T) {
	inPool(t, nil, func(w *world) {
		ctx, server, shared, own := w.Context(), w.newMachine(nil), w.relay, w.startRelay()
		w.relay = own.Address()
		host := w.newMachine(new(node.HostQuota))
		w.relay = shared
		backup := host.backUp()
		w.strands = []string{"club"}
		s := must(server.Create(ctx, "club", strandline.CreateOptions{Hosts: []string{host.HostAddress()}}))
		must(w.newMachine(nil).Join(ctx, must(s.Invite(ctx, strandline.InviteOptions{Can: "write,storage"})).Link, strandline.JoinOptions{}))
		time.Sleep(10 * time.Minute)
		host.stop()
		own.Close() // which alone had its ticket
		host.config.FS, host.config.Relays = backup, []string{w.relay}
		host.restartWithout("seal")
		if time.Sleep(2 * time.Hour); len(host.guests()) != 1 {
			w.Error("it still lacks the strand")
		}
	})
}

package pools_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/trust/invite"
)

func TestAPoolNeverBringsBackAHostThatTheAdminRemoved(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin, unwelcome := w.found(1), w.hosts[0]
		admin.start()
		must(must(admin.Strand("s0")).RemoveHost(w.Context(), unwelcome.id))
		if time.Sleep(2 * replaceAfter); len(unwelcome.guests()) > 0 {
			w.Fatal("the host is back")
		}
		w.addHost("", node.HostQuota{})
		w.within(replaceAfter, "another takes its place", w.whole)
	})
}

func TestAnAdminTakesAStrandBackAndHandsItOverAgain(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		admin := w.found(1)
		admin.start()
		s := must(admin.Strand("s0"))
		member := must(w.newMachine(nil).Join(w.Context(), must(s.Invite(w.Context(), strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
		w.is(errOf(member.LeavePool(w.Context())), strandline.ErrForbidden)
		w.is(member.SetPool(w.Context(), w.address), strandline.ErrForbidden)
		must(s.LeavePool(w.Context()))
		before := w.changes()
		w.holders("s0")[0].stop()
		if time.Sleep(2 * replaceAfter); w.changes() != before || s.PoolID() != "" {
			w.Fatal("the pool is still in charge")
		}
		w.is(s.DropCopy(w.Context()), nil)
		w.is(s.SetPool(w.Context(), w.address), nil)
		admin.stop()
		w.within(replaceAfter, "the dead host is replaced", w.whole)
	})
}

func TestARecoveredStrandCanBeHandedToItsPoolAgain(t *testing.T) {
	inPool(t, unnamed(5), func(w *world) {
		admin := w.found(1)
		lost := w.holders("s0")[:2]
		lost[0].stop()
		lost[1].stop()
		time.Sleep(2 * replaceAfter)
		admin.start()
		s := must(admin.Strand("s0"))
		must(s.Recover(w.Context(), lost[0].id, lost[1].id))
		w.is(s.SetPool(w.Context(), w.address), nil)
		w.within(replaceAfter, "the strand has three hosts", w.whole)
		admin.pay()
	})
}

func TestAKeeperCanBeAHostAndStopBeingOne(t *testing.T) {
	inPool(t, unnamed(2), func(w *world) {
		w.keeper.config.Host = new(node.HostQuota)
		w.keeper.start()
		p := must(w.keeper.Pool("commons"))
		must(w.keeper.JoinPool(w.Context(), must(p.Invite(w.Context())).Link, strandline.JoinPoolOptions{}))
		w.hosts = append(w.hosts, w.keeper)
		w.found(1)
		w.within(time.Second, "the strand is placed", w.whole)
		w.addHost("", node.HostQuota{})
		must(p.Remove(w.Context(), w.keeper.id))
		w.within(replaceAfter, "the strand is moved", func() bool { return w.whole() && len(w.keeper.guests()) == 0 })
		w.addHost("", node.HostQuota{})
	})
}

func TestWhatAPoolRefuses(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		app, ctx := w.newMachine(nil), w.Context()
		guessed := must(invite.ParsePoolAddress(w.address))
		guessed.Key = invite.NewKey()
		empty := must(w.newMachine(nil).CreatePool(ctx, "empty", strandline.PoolOptions{}))
		for address, want := range map[string]error{
			guessed.PoolAddress(): strandline.ErrNoQuorum, must(empty.Address()): strandline.ErrOverloaded,
			w.hosts[0].HostAddress(): strandline.ErrInvalid, w.address[:len(w.address)-9]: strandline.ErrInvalid,
		} {
			if w.is(errOf(app.Create(ctx, "s", strandline.CreateOptions{Pool: address})), want); len(app.Strands()) > 0 {
				w.Fatal("a strand was created")
			}
		}
		link := must(empty.Invite(ctx)).Link
		w.is(errOf(app.JoinPool(ctx, link, strandline.JoinPoolOptions{})), strandline.ErrInvalid)
		w.is(errOf(w.hosts[0].JoinPool(ctx, link, strandline.JoinPoolOptions{})), strandline.ErrInvalid)
		w.is(errOf(app.Join(ctx, w.address, strandline.JoinOptions{})), strandline.ErrInviteInvalid)
		w.is(errOf(app.Drain(ctx)), strandline.ErrInvalid)
		w.is(errOf(app.CreatePool(ctx, "hasty", strandline.PoolOptions{ReplaceAfter: time.Millisecond})), strandline.ErrInvalid)
		if migrated := must(w.hosts[0].MigrateAll(ctx, []strandline.Migration{{Name: "1_t.sql", SQL: "CREATE TABLE t(n)"}})); len(migrated) > 0 {
			w.Error("a pool was migrated:", migrated)
		}
		asHost := must(w.hosts[0].Pool("commons"))
		w.is(errOf(asHost.Invite(ctx)), strandline.ErrForbidden)
		w.is(errOf(asHost.Remove(ctx, w.hosts[1].id)), strandline.ErrForbidden)
	})
}

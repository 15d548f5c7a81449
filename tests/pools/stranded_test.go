package pools_test

import (
	"crypto/ed25519"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
)

func TestAHostThatIsEmptiedOrRestoredKeepsItsAddressAndBars(t *testing.T) {
	for name, lost := range map[string][]string{"emptied": {"kv", "log", "pages", "seal", "pulse"}, "restored": {"seal"}} {
		t.Run(name, func(t *testing.T) {
			inPool(t, nil, func(w *world) {
				host, pest, friend, backup := w.newMachine(new(node.HostQuota)), w.newMachine(nil), w.newMachine(nil), vfs.NewMem()
				leaked := must(host.RenewHostAddress())
				host.stop()
				must(vfs.Clone(host.config.FS, backup, "/data", "/data"))
				host.start()
				renewed := must(host.RenewHostAddress())
				must(host.Evict(w.Context(), pest.id))
				must(host.Evict(w.Context(), friend.id))
				time.Sleep(time.Minute)
				w.is(host.Unbar(friend.id), nil)
				time.Sleep(time.Minute)
				host.stop()
				for _, name := range lost {
					w.is(backup.RemoveAll("/data/"+name), nil)
				}
				host.config.FS = backup
				host.start()
				bring := func(by *machine, name, address string) error {
					return errOf(by.Create(w.Context(), name, strandline.CreateOptions{Hosts: []string{address}}))
				}
				if bring(friend, "leaked", leaked) == nil || bring(pest, "barred", renewed) == nil {
					w.Error("the host has taken a strand that it had shut out")
				}
				w.is(bring(friend, "welcome", renewed), nil)
			})
		})
	}
}

func TestThePoolsOwnSeatGoesToAHostThatIsNewEnough(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		time.Sleep(replaceAfter)
		old := w.hosts[3]
		old.stop()
		old.config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			return mesh.New(key, h, mesh.Options{
				Listen: old.ip.String() + ":0", Relays: old.config.Relays, RelayedOnly: true, Sockets: w.packets.Listen, Level: level.Strict - 1,
			})
		}
		old.start()
		time.Sleep(replaceAfter)
		w.hosts[0].stop()
		time.Sleep(2 * replaceAfter)
		fresh := w.addHost("", node.HostQuota{})
		w.within(2*replaceAfter, "the new host votes", func() bool { return fresh.row().Voter })
	})
}

func TestAPoolMovesAGuestThatOneHostCannotOpen(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		w.found(2)
		w.within(replaceAfter, "the hosts vote", w.whole)
		bad, id := w.hosts[0], must(w.hosts[0].Strand("s0")).ID()
		bad.stop()
		bad.config.FS = errorfs.Wrap(bad.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.Contains(op.Path, id) {
				return syscall.EACCES
			}
			return nil
		}))
		bad.start()
		w.addHost("", node.HostQuota{})
		hasLeft := func() bool {
			hosts, _ := must(w.holders("s0")[0].Strand("s0")).Hosts()
			return len(hosts) == 3 && !slices.Contains(hosts, bad.id)
		}
		w.within(5*replaceAfter, "the guest has three other hosts", hasLeft)
		if time.Sleep(5 * replaceAfter); !hasLeft() {
			w.Error("the guest has gone back")
		}
	})
}

func TestADrainNamesAGuestWithNoMajorityAndEndsAfterItsRecovery(t *testing.T) {
	inPool(t, unnamed(6), func(w *world) {
		admin := w.found(1)
		w.within(replaceAfter, "the hosts vote", w.whole)
		time.Sleep(replaceAfter)
		holders := w.holders("s0")
		holders[1].stop()
		holders[2].stop()
		time.Sleep(2 * replaceAfter)
		must(holders[0].Drain(w.Context()))
		w.within(3*replaceAfter, "the drain names it", func() bool { return slices.Equal(must(holders[0].Draining()).Stuck, []string{"s0"}) })
		admin.start()
		s := must(admin.Strand("s0"))
		must(s.Recover(w.Context(), holders[1].id, holders[2].id))
		w.is(s.SetPool(w.Context(), w.address), nil)
		w.within(5*replaceAfter, "the drain ends", func() bool { return must(holders[0].Draining()).Remaining == 0 })
	})
}

func TestAGuestWhoseHistoryWasGivenUpIsNoAlarmAndCanBeEvicted(t *testing.T) {
	inPool(t, unnamed(5), func(w *world) {
		s, lost, third, sides := w.recoverWithoutACommit()
		w.chooseOld(s, sides[0].Name, lost)
		time.Sleep(time.Minute)
		later := slices.DeleteFunc(w.running(), func(m *machine) bool { return m == third || slices.Contains(lost, m) })[0]
		if health := must(later.Health(w.Context())); health.Degraded > 0 {
			w.Errorf("%+v", health)
		}
		w.is(errOf(os.Stat(must(later.Evict(w.Context(), "s0"))[0].SavedCopy)), nil)
		w.is(errOf(later.Strand("s0")), strandline.ErrNotFound)
	})
}

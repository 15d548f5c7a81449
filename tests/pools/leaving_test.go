package pools_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/trust/witness"
)

// withHeirs adds as many hosts as the pool has, and returns those that it had.
func (w *world) withHeirs() (old []*machine) {
	old = slices.Clone(w.hosts)
	for range old {
		w.addHost("", node.HostQuota{})
	}
	return old
}

func areEmpty(hosts []*machine) bool {
	return !slices.ContainsFunc(hosts, func(m *machine) bool { return len(m.guests()) > 0 })
}

func TestAStrandIsMovedThoughAllItsHostsAreRemovedAtOnce(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin, old := w.found(2), w.withHeirs()
		w.asKeeper(func(p *strandline.Pool) {
			for _, m := range old {
				must(p.Remove(w.Context(), m.id))
			}
		})
		time.Sleep(time.Second)
		for _, m := range old {
			m.stop()
			m.start()
		}
		w.within(3*replaceAfter, "the strands are moved", func() bool { return areEmpty(old) && w.whole() })
		w.within(replaceAfter, "the hosts forget the pool", func() bool { return len(old[0].Strands())+len(old[1].Strands())+len(old[2].Strands()) == 0 })
		admin.start()
		admin.pay()
		w.changes()
	})
}

// The history takes far longer to copy than the strand does, and must not be lost.
func TestALongHistoryIsMovedWithItsStrand(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin := w.found(1)
		admin.start()
		s := must(admin.Strand("s0"))
		first := must(s.KeepHistory(w.Context(), 24*time.Hour))
		for range 50 {
			must(s.Exec(w.Context(), "UPDATE t SET n = randomblob(50000)"))
		}
		must(s.Exec(w.Context(), "UPDATE t SET n = 1"))
		admin.stop()
		old := w.withHeirs()
		for i, m := range old {
			w.packets.SetLink(w.hosts[3+i].ip.String(), packetnet.Link{Delay: 3 * time.Millisecond, Down: 32_000})
			must(m.Drain(w.Context()))
		}
		w.within(25*time.Minute, "the strand is moved", func() bool { return areEmpty(old) && w.whole() })
		for _, m := range w.hosts[3:] {
			w.packets.SetLink(m.ip.String(), packetnet.Link{Delay: 3 * time.Millisecond})
		}
		admin.start()
		reached := first
		for commit, err := range must(admin.Strand("s0")).Log(w.Context(), first) {
			w.is(err, nil)
			reached = commit.Position
		}
		if reached < first+51 {
			w.Fatalf("the history ends at position %d", reached)
		}
	})
}

func TestARestoredHostGetsBackTheIdleStrandsThatItsBackupLacks(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		m, backup := w.hosts[0], vfs.NewMem()
		m.stop()
		must(vfs.Clone(m.config.FS, backup, m.config.Dir, m.config.Dir))
		m.start()
		time.Sleep(10 * time.Second)
		w.found(3)
		time.Sleep(3 * time.Minute)
		m.stop()
		m.config.FS = backup
		m.start()
		time.Sleep(3 * replaceAfter) // looking would open the strands
		w.within(0, "it has them again", w.whole)
	})
}

func TestHostsThatHaveRestartedRepairTheirIdleStrands(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(4)
		for _, m := range w.hosts {
			time.Sleep(time.Minute)
			m.stop()
			m.start()
		}
		time.Sleep(time.Minute)
		w.hosts[0].stop()
		time.Sleep(2 * replaceAfter)
		w.within(0, "the host is replaced", w.whole)
	})
}

func TestAnAdminCanKeepOutAHostThatThePoolHasJustTakenAway(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		admin := w.found(1)
		unwelcome := w.holders("s0")[0]
		must(unwelcome.Drain(w.Context()))
		w.within(replaceAfter, "the strand is moved", func() bool { return len(unwelcome.guests()) == 0 && w.whole() })
		admin.start()
		must(must(admin.Strand("s0")).RemoveHost(w.Context(), unwelcome.id))
		must(unwelcome.CancelDrain(w.Context()))
		w.holders("s0")[0].stop()
		if time.Sleep(3 * replaceAfter); len(unwelcome.guests()) > 0 {
			w.Fatal("the host is back")
		}
	})
}

func TestARecoveredPoolLooksAfterItsGuestsAgain(t *testing.T) {
	inPool(t, unnamed(5), func(w *world) {
		admin := w.found(1)
		survivors := w.holders("s0")[1:]
		var lost []string
		for _, m := range w.hosts {
			if !slices.Contains(survivors, m) {
				m.stop()
				lost = append(lost, m.id)
			}
		}
		time.Sleep(replaceAfter)
		w.asKeeper(func(*strandline.Pool) {
			must(must(w.keeper.Strand("commons")).Recover(w.Context(), lost...))
			for _, m := range survivors {
				must(m.JoinPool(w.Context(), must(must(w.keeper.Pool("commons")).Invite(w.Context())).Link, strandline.JoinPoolOptions{}))
			}
			w.addHost("", node.HostQuota{})
			for _, id := range lost {
				must(must(w.keeper.Pool("commons")).Remove(w.Context(), id))
			}
		})
		w.within(3*replaceAfter, "the strand is repaired", w.whole)
		admin.start()
		admin.pay()
	})
}

// A reboot looks like a rollback, and only the dead host could tell them apart.
func TestAHostThatRebootsWhileAnotherIsDeadWaitsToBeVouchedFor(t *testing.T) {
	inPool(t, unnamed(6), func(w *world) {
		w.found(1)
		hosts, slate := w.holders("s0"), new(witness.HeapSlate)
		hosts[0].stop()
		hosts[1].stop()
		hosts[1].config.Slate = func(ed25519.PrivateKey, string) (witness.Slate, error) { return slate, nil }
		hosts[1].start()
		if time.Sleep(4 * replaceAfter); w.whole() {
			w.Fatal("a host voted with no proof that its disk is current")
		}
		hosts[1].Vouch(w.Context())
		w.within(3*replaceAfter, "the strand is repaired", w.whole)
	})
}

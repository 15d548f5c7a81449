package pools_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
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

func TestHistoryOutlastsADrainOfAllAStrandsHosts(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin := w.found(1)
		admin.start()
		s := must(admin.Strand("s0"))
		must(s.KeepHistory(w.Context(), 24*time.Hour))
		first := must(s.Exec(w.Context(), "UPDATE t SET n = 0")).Position
		for range 60 {
			must(s.Exec(w.Context(), "UPDATE t SET n = randomblob(100000)"))
		}
		must(s.Exec(w.Context(), "UPDATE t SET n = 1"))
		admin.stop()
		old := w.withHeirs()
		for _, m := range old {
			must(m.Drain(w.Context()))
		}
		w.within(3*replaceAfter, "the strand is moved", func() bool { return areEmpty(old) && w.whole() })
		admin.start()
		for _, err := range must(admin.Strand("s0")).Log(w.Context(), first) {
			w.is(err, nil)
			break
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

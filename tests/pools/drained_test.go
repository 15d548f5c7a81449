package pools_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
)

func (m *machine) drainAndWait() (d strandline.Drain) {
	must(m.Drain(m.world.Context()))
	m.world.within(replaceAfter, "the drain ends", func() bool { d = must(m.Draining()); return d.Remaining == 0 })
	return d
}

func TestADrainEndsOnlyOnceThePoolItselfCanSpareTheHost(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		time.Sleep(replaceAfter)
		voters := slices.DeleteFunc(w.running(), func(m *machine) bool { return !m.row().Voter })
		if voters[0].drainAndWait(); voters[0].row().Voter {
			w.Error("a drained host votes in the pool")
		}
		voters[0].stop()
		w.is(errOf(voters[1].Drain(w.Context())), strandline.ErrForbidden)
	})
}

func TestAPoolThatKeepsAHistoryReplacesItsOwnVotersAndKeepsAllOfIt(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		var first strandline.Position
		w.asKeeper(func(*strandline.Pool) {
			own := must(w.keeper.Strand("commons"))
			must(own.KeepHistory(w.Context(), 24*time.Hour))
			first = must(own.Exec(w.Context(), "CREATE TABLE notes(text)")).Position
		})
		for i, old := range w.running() {
			fresh := w.addHost("", node.HostQuota{})
			if i > 0 {
				old.drainAndWait()
			}
			old.stop()
			w.within(3*replaceAfter, "the new host takes its place", func() bool { return fresh.row().Voter && !old.row().Voter })
		}
		w.is(must(w.running()[0].Strand("commons")).ExportAt(w.Context(), filepath.Join(w.TempDir(), "then.db"), first), nil)
	})
}

func TestADrainNamesAGuestWhoseCreatorARestoredHostHasLost(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		host, admin := w.hosts[0], w.newMachine(nil)
		backup := host.backUp()
		s := must(admin.Create(w.Context(), "club", strandline.CreateOptions{Hosts: []string{host.HostAddress(), w.hosts[1].HostAddress()}}))
		time.Sleep(time.Minute)
		host.stop()
		host.config.FS = backup
		host.start()
		must(s.Exec(w.Context(), "CREATE TABLE t(n)"))
		time.Sleep(time.Minute)
		if d := host.drainAndWait(); !slices.Equal(d.Unpooled, []string{"club"}) {
			w.Errorf("the drain has ended with %+v", d)
		}
	})
}

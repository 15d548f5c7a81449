package pools_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
)

func TestAHostThatGoesBackKeepsNoGuestThatItHadEvicted(t *testing.T) {
	for name, lost := range map[string][]string{"restored": {"seal"}, "emptied": {"kv", "log", "pages", "seal", "pulse"}} {
		t.Run(name, func(t *testing.T) {
			inPool(t, nil, func(w *world) {
				admin, options := w.newMachine(nil), strandline.CreateOptions{}
				for range 3 {
					w.hosts = append(w.hosts, w.newMachine(new(node.HostQuota)))
					options.Hosts = append(options.Hosts, w.hosts[len(w.hosts)-1].HostAddress())
				}
				must(must(admin.Create(w.Context(), "club", options)).Exec(w.Context(), "CREATE TABLE t AS SELECT 1 AS n"))
				time.Sleep(time.Minute)
				host := w.hosts[0]
				backup := host.backUp()
				mends := []func(){w.hosts[1].cutOff(), w.hosts[2].cutOff()}
				must(host.Evict(w.Context(), "club", strandline.Force()))
				time.Sleep(time.Minute)
				host.stop()
				for _, mend := range mends {
					mend()
				}
				host.config.FS = backup
				host.restartWithout(lost...)
				for range 3 {
					time.Sleep(time.Minute)
					admin.pay()
				}
				if guests := must(host.Guests(w.Context())).Guests; len(guests) > 0 {
					w.Error("it stores", guests)
				}
			})
		})
	}
}

func TestAForcedEvictionDeletesAGuestWhoseAbandonedHistoryCannotBeSaved(t *testing.T) {
	inPool(t, unnamed(5), func(w *world) {
		s, lost, _, sides := w.recoverWithoutACommit()
		host := lost[0]
		w.is(errors.Join(os.RemoveAll(host.config.CopiesDir), os.WriteFile(host.config.CopiesDir, nil, 0o600)), nil)
		w.is(s.Choose(w.Context(), sides[1].Name), nil)
		if time.Sleep(time.Minute); errOf(host.Evict(w.Context(), "s0")) == nil || len(host.guests()) == 0 {
			w.Fatal("the guest has gone without force")
		}
		if _, err := host.Evict(w.Context(), "s0", strandline.Force()); len(host.guests()) > 0 {
			w.Fatal("the guest is still there:", err)
		}
	})
}

// asTheLastRelease changes a host's record as a program does that files nothing at its relays.
func (m *machine) asTheLastRelease(key, value []byte) {
	batch := node.Unwrap(m.Node).Disk().NewBatch()
	batch.Set(key, value)
	m.world.is(batch.Commit(true), nil)
	m.restartWithout()
	time.Sleep(time.Minute)
}

func TestAnAddressThatTheLastReleaseHasEndedStaysEnded(t *testing.T) {
	inPool(t, nil, func(w *world) {
		host, app := w.newMachine(new(node.HostQuota)), w.newMachine(nil)
		must(host.RenewHostAddress())
		for salt := range byte(2) {
			leaked := host.HostAddress()
			host.asTheLastRelease([]byte{'a'}, bytes.Repeat([]byte{salt}, 16))
			app.isRefused("leaked"+strings.Repeat("x", int(salt)), leaked)
		}
	})
}

func TestTheLastReleaseReadsAndMakesBarsAsThisOneDoes(t *testing.T) {
	inPool(t, nil, func(w *world) {
		host, pest := w.newMachine(new(node.HostQuota)), w.newMachine(nil)
		must(host.Evict(w.Context(), pest.id))
		w.is(host.Unbar(pest.id), nil)
		time.Sleep(time.Minute)
		id := must(ids.ParseDevice(pest.id))
		key := append([]byte{'b'}, id[:]...)
		if must(node.Unwrap(host.Node).Disk().Get(key)) != nil {
			w.Error("it would take the lifted bar for a bar")
		}
		host.asTheLastRelease(key, []byte{1})
		if barred := must(host.Guests(w.Context())).Barred; len(barred) != 1 {
			w.Error("it has barred", barred)
		}
	})
}

// A host that has left deletes the guest by itself, so the eviction must be on its disk before it asks to leave.
func TestAGuestIsBarredThoughItsHostCrashesAsItLeaves(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(1)
		host, fellow := w.holders("s0")[0], w.holders("s0")[1]
		w.within(replaceAfter, "the hosts vote", w.whole)
		ctx, cancel := context.WithCancel(w.Context())
		evicting := make(chan error)
		go func() { evicting <- errOf(host.Evict(ctx, "s0")) }()
		for s := must(node.Unwrap(fellow.Node).Strand("s0")); !must(s.Roster()).HasRemoved(must(ids.ParseDevice(host.id))); {
			time.Sleep(time.Millisecond)
		}
		synctest.Wait()
		atCrash := vfs.NewMem()
		must(vfs.Clone(host.config.FS, atCrash, "/data", "/data"))
		mend := host.cutOff() // nothing that it does after the crash may be seen
		cancel()
		w.Log("the eviction ended with", <-evicting)
		host.stop()
		mend()
		host.config.FS = atCrash
		host.start()
		w.within(10*replaceAfter, "the guest has gone", func() bool { return len(host.guests()) == 0 })
		if barred := must(host.Guests(w.Context())).Barred; len(barred) != 1 {
			w.Error("it has barred", barred)
		}
	})
}

func TestAnEvictionThatIsCutShortBarsTheGuestOnceItHasGone(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(1)
		w.within(replaceAfter, "the hosts vote", w.whole)
		host, fellows := w.holders("s0")[0], w.holders("s0")[1:]
		hasRemoved := func(m *machine) bool {
			return must(must(node.Unwrap(m.Node).Strand("s0")).Roster()).Devices.Get(must(ids.ParseDevice(host.id))).Removed
		}
		ctx, cancel := context.WithCancel(w.Context())
		evicting := make(chan error)
		go func() { evicting <- errOf(host.Evict(ctx, "s0")) }()
		for !slices.ContainsFunc(fellows, hasRemoved) {
			time.Sleep(time.Millisecond)
		}
		cancel()
		w.is(<-evicting, strandline.ErrUnknownOutcome)
		w.within(10*replaceAfter, "the guest has gone", func() bool { return len(host.guests()) == 0 })
		if barred := must(host.Guests(w.Context())).Barred; len(barred) != 1 {
			w.Error("it has barred", barred)
		}
	})
}

func TestACreatorsAbandonedFilesKeepItsNextStrandOut(t *testing.T) {
	inPool(t, nil, func(w *world) {
		const share = 1 << 20
		host, creator, other := w.newMachine(&node.HostQuota{BytesEach: share}), w.newMachine(nil), w.newMachine(nil)
		w.is(creator.bring("first", host.HostAddress()), nil)
		abandon := func(name string) {
			file := filepath.Join(host.config.CopiesDir, "abandoned-"+must(creator.Strand("first")).ID()+"-"+name+".sqlite")
			w.is(os.WriteFile(file, make([]byte, share*2/3), 0o600), nil)
		}
		abandon("1")
		w.is(creator.bring("second", host.HostAddress()), nil)
		abandon("2")
		if err := creator.bring("third", host.HostAddress()); err == nil || !strings.Contains(err.Error(), "abandoned") {
			w.Error("the third strand gave", err)
		}
		w.is(other.bring("welcome", host.HostAddress()), nil)
	})
}

func TestARestoredHostEvictsNoGuestOnTheWordOfARelayThatMissedItsReturn(t *testing.T) {
	inPool(t, nil, func(w *world) {
		ctx, admin, host := w.Context(), w.newMachine(nil), w.newMachine(new(node.HostQuota))
		relays := host.withRelays(2)
		w.strands = []string{"club"}
		hosts := []string{host.HostAddress(), w.newMachine(new(node.HostQuota)).HostAddress(), w.newMachine(new(node.HostQuota)).HostAddress()}
		s := must(admin.Create(ctx, "club", strandline.CreateOptions{Hosts: hosts}))
		time.Sleep(time.Minute)
		backup := host.backUp()
		must(host.Evict(ctx, "club"))
		time.Sleep(time.Minute)
		w.cut.Store(relays[1], true)
		w.is(host.Unbar(s.ID()), nil)
		w.is(s.AddHost(ctx, host.HostAddress()), nil)
		time.Sleep(time.Minute)
		host.stop()
		w.cut.Delete(relays[1])
		w.cut.Store(relays[2], true)
		host.config.FS, host.config.Relays = backup, host.config.Relays[1:]
		host.restartWithout("seal")
		time.Sleep(time.Hour)
		w.cut.Delete(relays[2])
		time.Sleep(time.Hour)
		if guests := must(host.Guests(ctx)); len(guests.Guests) != 1 || len(guests.Barred) > 0 {
			w.Errorf("it has %+v", guests)
		}
	})
}

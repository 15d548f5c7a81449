package pools_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

func TestRecoverWaitsForAHostThatCannotOpenTheStrand(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin := w.found(1)
		w.within(replaceAfter, "the hosts vote", w.whole)
		admin.start()
		club, last := must(admin.Strand("s0")), w.hosts[0]
		time.Sleep(time.Minute)
		must(club.Exec(w.Context(), "DELETE FROM t"))
		for _, host := range w.hosts {
			host.stop()
		}
		last.config.FS = errorfs.Wrap(last.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.Contains(op.Path, club.ID()) {
				return syscall.EACCES
			}
			return nil
		}))
		last.start()
		if _, err := club.Recover(w.Context(), w.hosts[1].id, w.hosts[2].id); err == nil || !strings.Contains(err.Error(), "--lost "+last.id) {
			w.Error("the recovery gave", err)
		}
	})
}

func TestHealthCountsFullFellowsOfAnIdleStrandAsDown(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		isFull := new(atomic.Bool)
		for _, host := range w.hosts[1:] {
			host.stop()
			host.config.FS = cramped{host.config.FS, isFull}
			host.start()
		}
		w.found(1)
		time.Sleep(time.Minute)
		isFull.Store(true)
		time.Sleep(time.Minute)
		if health := must(w.hosts[0].Health(w.Context())); health.Strands == 0 || health.Fragile != health.Strands {
			w.Errorf("%+v", health)
		}
	})
}

func TestAHostThatWasEmptiedDoesNotMoveGuestsAsItsOwn(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		emptied, blank := w.hosts[0], vfs.NewMem()
		emptied.stop()
		must(vfs.Clone(emptied.config.FS, blank, "/data", "/data"))
		emptied.start()
		time.Sleep(time.Minute)
		admin := w.found(9)
		time.Sleep(time.Minute)
		emptied.stop()
		emptied.config.FS = blank
		emptied.start()
		w.within(5*time.Minute, "it has its guests again", w.whole)
		spare := w.addHost("", node.HostQuota{})
		must(w.hosts[1].Drain(w.Context()))
		w.within(10*time.Minute, "the guests have moved", func() bool { return len(spare.guests()) == 9 })
		if evicted := must(spare.Evict(w.Context(), admin.id, strandline.Force())); len(evicted) != 9 {
			w.Error("evicting their creator took only", len(evicted))
		}
	})
}

func TestErasedHistoryDoesNotComeBackWithAHostThatWasOff(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, admin := w.Context(), w.found(1)
		admin.start()
		club := must(admin.Strand("s0"))
		must(club.KeepHistory(ctx, 24*time.Hour))
		w.within(replaceAfter, "the hosts vote", w.whole)
		time.Sleep(time.Minute)
		deletion := must(club.Exec(ctx, "DELETE FROM t")).Position
		time.Sleep(time.Minute)
		w.hosts[0].stop()
		must(club.KeepHistory(ctx, time.Second))
		time.Sleep(10 * time.Second)
		must(club.KeepHistory(ctx, 24*time.Hour))
		w.hosts[0].start()
		time.Sleep(time.Minute)
		for _, other := range w.hosts[1:] { // so that each host is asked
			must(club.Exec(ctx, "INSERT INTO t VALUES (2)"))
			other.stop()
			for _, reader := range []*strandline.Strand{club, must(w.hosts[0].Strand("s0"))} {
				for commit, err := range reader.Log(ctx, deletion-1) {
					if !errors.Is(err, strandline.ErrHistoryGone) {
						w.Fatal("the log gives", commit, err)
					}
				}
			}
			other.start()
			time.Sleep(time.Minute)
		}
	})
}

func TestAHostWhoseOwnRelayIsGoneTakesItsPoolsGuests(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		moved, folder := w.hosts[0], vfs.NewMem()
		moved.stop()
		must(vfs.Clone(moved.config.FS, folder, "/data", "/data"))
		moved.config.FS, moved.config.Relays = folder, []string{relayaddr.Address{HostPort: w.newIP().String() + ":1", Key: ids.Device{1}}.String()}
		moved.start()
		time.Sleep(time.Minute)
		w.found(1)
		w.within(replaceAfter, "all three hosts have it", w.whole)
	})
}

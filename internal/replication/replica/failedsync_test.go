package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/pagecache"
)

// Every sync fails from the pulse's on, through a restart and then a power cut. The killed run has no time to act on that.
func TestAPositionOutlastsAKillDuringAFailedSyncOfThePulse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHistory(t)
		h.pay(2)
		cache := pagecache.New(vfs.NewCrashableMem())
		var armed, failing atomic.Bool
		disk := openDisk(t, errorfs.Wrap(cache, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileWriteAt {
				return syscall.EIO
			}
			if armed.Load() && op.Kind == errorfs.OpFileSyncData && op.Path == "/data/pulse" {
				cache.FailSyncs(syscall.EIO)
				failing.Store(true)
			}
			return nil
		})))
		show := func(r *Replica) (index uint64, err error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			s, err := r.Show(ctx, r.State().Index)
			if err != nil {
				return 0, err
			}
			defer s.Release()
			return s.Index, nil
		}
		open := func(disk *store.Store, strand byte) *Replica {
			o := h.options(disk)
			o.Strand, o.Unpin = ids.Strand{strand}, func(uint64) {}
			r := check(Open(o))
			t.Cleanup(func() { disk.StopWaiting(); _ = r.Close() })
			return r
		}
		var busy *Replica
		for _, strand := range []byte{2, 1} {
			check(0, h.openVoter(t, disk, ids.Strand{strand}, 1).Close())
			busy = open(disk, strand)
			follow(busy, h.entries[:1])
			check(show(busy))
		}
		armed.Store(true)
		disk.StopWaiting()
		follow(busy, h.entries[1:])
		_, _ = show(busy) // which fails to sync
		_ = disk.Close()

		disk = openDisk(t, cache)
		shown := check(show(open(disk, 1)))
		if shown != h.entries[1].GetIndex() {
			t.Fatal("the first restart did not find the commit in the cache, but index", shown)
		}
		after := pagecache.New(cache.CrashClone(vfs.CrashCloneCfg{}))
		after.FailSyncs(syscall.EIO)
		disk = openDisk(t, after)
		r := open(disk, 1)
		if index, err := show(r); !errors.Is(err, errUnsynced) {
			t.Errorf("after the power cut it gave index %d and %v, having shown %d", index, err, shown)
		}
		if index, err := show(open(disk, 2)); index != h.entries[0].GetIndex() {
			t.Errorf("a strand that the write did not touch gave index %d and %v", index, err)
		}
		after.FailSyncs(nil)
		if index, err := show(r); index != shown {
			t.Errorf("once the disk worked it gave index %d and %v", index, err)
		}
	})
}

package store

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestAPatientSyncSharesAnothersOrMakesItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var syncs syncCount
		disk := vfs.NewCrashableMem()
		s := open(t, "data", Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			syncs.note(op)
			return nil
		}))})
		for key, shared := range map[string]bool{"shared": true, "alone": false} {
			l := logOf(t, s, 1)
			ok(t, s.nodeLog.await(flushed(s, addTo(l, 10)))) // which makes the file
			syncs.Store(0)
			syncs.ofPulse.Store(0)
			mark := addTo(l, 10)
			var other sync.WaitGroup
			began, want := time.Now(), time.Second
			if shared {
				want = time.Millisecond
				other.Go(func() { time.Sleep(want); flushed(s, addTo(logOf(t, s, 2), 10)) })
			}
			s.FlushLogWithin(time.Second)
			ok(t, s.nodeLog.await(mark))
			if other.Wait(); time.Since(began) != want || syncs.Load() != 1 {
				t.Errorf("%s: %d syncs in %v", key, syncs.Load(), time.Since(began))
			}
			syncs.wantOnePulseEach(t)
			sameLog(t, logOf(t, open(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}), 1), l)
		}
	})
}

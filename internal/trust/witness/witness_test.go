package witness

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, fs vfs.FS) *Witness {
	t.Helper()
	disk, err := store.Open("/data", store.Options{FS: fs})
	must(t, err)
	w, err := Open(Options{Disk: disk, Now: time.Now, Logger: slog.New(slog.DiscardHandler), Changed: func() {}})
	must(t, err)
	t.Cleanup(func() { w.Close(nil); must(t, disk.Close()) })
	return w
}

func TestRollbackIsToldFromARestartAndCanBeDisowned(t *testing.T) {
	ownFS, peerFS, peer := vfs.NewCrashableMem(), vfs.NewCrashableMem(), ids.Device{1}
	own, first := open(t, ownFS), open(t, peerFS)
	snapshot := peerFS.CrashClone(vfs.CrashCloneCfg{})
	must(t, first.raise())
	own.Check(peer, first.Stamp())
	must(t, own.raise())
	own = open(t, ownFS.CrashClone(vfs.CrashCloneCfg{}))

	restarted, rolledBack := open(t, peerFS.CrashClone(vfs.CrashCloneCfg{})), open(t, snapshot)
	for i, want := range []Finding{Restarted, Unchanged} {
		if got := own.Check(peer, restarted.Stamp()); got != want {
			t.Fatalf("stamp %d after a restart: %v", i, got)
		}
	}
	stamp := rolledBack.Stamp()
	if got := own.Check(peer, stamp); got != RolledBack {
		t.Fatal("a rollback passed as", got)
	}
	rolledBack.Accuse(peer, own.Accusation(peer, stamp))
	disowned := rolledBack.Disk()
	if rolledBack.Accuse(peer, own.Accusation(peer, stamp)); rolledBack.Disk() != disowned {
		t.Fatal("an accusation counted twice")
	}
	if rolledBack.Disk() == stamp.GetDisk() || own.Check(peer, rolledBack.Stamp()) == RolledBack {
		t.Fatal("a disowned disk kept its identity")
	}
}

func TestOneWrongClockNeverMovesTimeAhead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, others := open(t, vfs.NewMem()), []ids.Device{{1}, {2}}
		want := func(ahead time.Duration) {
			t.Helper()
			earliest, _ := w.Time(others)
			if got := time.Until(earliest); got != ahead {
				t.Fatalf("the time is %v ahead, want %v", got, ahead)
			}
		}
		w.Check(others[0], &wire.Stamp{TimeMs: time.Now().Add(time.Hour).UnixMilli()})
		want(0)
		w.Check(others[1], &wire.Stamp{TimeMs: time.Now().Add(time.Second).UnixMilli()})
		want(time.Second)
		time.Sleep(freshFor)
		want(0)
	})
}

func TestFullDiskDoesNotHoldUpMessages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		})}
		w := open(t, errorfs.Wrap(vfs.NewMem(), full))
		full.On()
		time.AfterFunc(time.Minute, full.Off)
		w.Worked()
		time.Sleep(time.Second)
		began := time.Now()
		if w.Check(ids.Device{1}, &wire.Stamp{Run: 1, Counter: 1}); time.Since(began) > 0 {
			t.Error("a stamp took", time.Since(began))
		}
		time.Sleep(2 * time.Minute)
	})
}

func TestACountThatMayOnlyBeCachedAccusesNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		peerFS, peer := vfs.NewCrashableMem(), ids.Device{1}
		own, first := open(t, vfs.NewMem()), open(t, peerFS)
		must(t, first.raise())
		own.Check(peer, first.Stamp())
		afterPowerCut := peerFS.CrashClone(vfs.CrashCloneCfg{})
		must(t, first.raise()) // as far as the cache, let us say

		var failing atomic.Bool
		disk, err := store.Open("/data", store.Options{FS: errorfs.Wrap(peerFS.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				return syscall.ENOSPC
			}
			return nil
		}))})
		must(t, err)
		failing.Store(true)
		troubled, err := Open(Options{Disk: disk, Now: time.Now, Logger: slog.New(slog.DiscardHandler), Changed: func() {}})
		must(t, err)
		own.Check(peer, troubled.Stamp())
		if got := own.Check(peer, open(t, afterPowerCut).Stamp()); got != Restarted {
			t.Error("a power cut passed as", got)
		}
		failing.Store(false)
		troubled.Close(nil)
		must(t, disk.Close())
	})
}

package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/lab/bubble"
)

// failNth fails one call of the file system, and describes it. Until then the result holds nil.
func (d *faultyDisk) failNth(n int32) *atomic.Pointer[string] {
	var calls atomic.Int32
	failed := new(atomic.Pointer[string])
	d.set(func(op errorfs.Op) error {
		if calls.Add(1) != n {
			return nil
		}
		failed.Store(new(fmt.Sprintf("call %d, of kind %d on %s", n, op.Kind, op.Path)))
		return syscall.EIO
	})
	return failed
}

// sweep runs a test once for each call that it makes of the file system, on a fresh copy of the disk. The test is
// given that disk, on which that call fails, and then check is given it with no fault.
func sweep(t *testing.T, from *vfs.MemFS, test func(t *testing.T, fs vfs.FS), check func(t *testing.T, s *Store)) {
	t.Helper()
	for n, more := int32(1), true; more && !t.Failed(); n++ {
		bubble.Test(t, func(t *testing.T) {
			disk := &faultyDisk{MemFS: from.CrashClone(vfs.CrashCloneCfg{})}
			failed := disk.failNth(n)
			defer func() {
				if more = failed.Load() != nil; more && t.Failed() {
					t.Log("the fault was in", *failed.Load())
				}
			}()
			test(t, disk.fs())
			check(t, open(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Salvage: everything}))
		})
	}
}

func everything([]byte) bool { return true }

// usedDisk returns a disk that has lost power with keys 0 to 3 in tables, and key 4 in the log.
func usedDisk(t *testing.T) (fs *vfs.MemFS, id uint64) {
	t.Helper()
	fs = vfs.NewCrashableMem()
	s := open(t, "data", Options{FS: fs})
	for i := range 5 {
		ok(t, put(s, fmt.Sprint(i), "kept"))
		if i < 4 {
			ok(t, s.db.Flush())
		}
	}
	return fs.CrashClone(vfs.CrashCloneCfg{}), s.DiskID()
}

func TestNoFailedCallOfAStartOrAStopLosesARecord(t *testing.T) {
	used, id := usedDisk(t)
	var added bool
	sweep(t, used, func(t *testing.T, fs vfs.FS) {
		added = false
		s, err := Open("data", Options{FS: fs})
		if err != nil {
			return
		}
		if s.Rebuilt() || s.DiskID() != id {
			t.Error("the error was taken for damage")
		}
		// Enough for several logs, of which the later ones are reused.
		for i := range 6 {
			ok(t, put(s, "large", strings.Repeat(fmt.Sprint(i), 10_000)))
			ok(t, s.db.Flush())
		}
		ok(t, put(s, "added", "kept"))
		added = true
		_ = s.Close()
	}, func(t *testing.T, s *Store) {
		if s.Rebuilt() || s.DiskID() != id {
			t.Error("the next start found damage")
		}
		for i := range 5 {
			expect(t, s, fmt.Sprint(i), "kept")
		}
		if added {
			expect(t, s, "added", "kept")
		}
	})
}

func TestNoFailedCallOfASalvageLosesARecord(t *testing.T) {
	used, _ := usedDisk(t)
	ok(t, folder{used, "data"}.write(damageFlag, nil))
	sweep(t, used, func(_ *testing.T, fs vfs.FS) {
		if s, err := Open("data", Options{FS: fs, Salvage: everything}); err == nil {
			_ = s.Close()
		}
	}, func(t *testing.T, s *Store) {
		for i := range 5 {
			expect(t, s, fmt.Sprint(i), "kept")
		}
	})
}

// blindFS gives files whose every other Stat and every Close fail, which errorfs can't do.
type blindFS struct {
	vfs.FS
	stats *atomic.Int32
}

func (b blindFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.ReuseForWrite(old, name, category)
	return blindFile{file, b.stats}, err
}

type blindFile struct {
	vfs.File
	stats *atomic.Int32
}

func (b blindFile) Stat() (vfs.FileInfo, error) {
	if b.stats.Add(1)%2 == 1 {
		return nil, syscall.EIO
	}
	return b.File.Stat()
}

func (b blindFile) Close() error {
	_ = b.File.Close()
	return syscall.EIO
}

func TestAFailedStatOrCloseOfALogIsSurvived(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fs := blindFS{vfs.NewMem(), new(atomic.Int32)}
		s := open(t, "data", Options{FS: fs})
		for i := range 10 {
			ok(t, put(s, "key", fmt.Sprint(i)))
			ok(t, s.db.Flush())
		}
		if expect(t, s, "key", "9"); fs.stats.Load() < 2 {
			t.Error("no log was reused")
		}
	})
}

// loggedDisk returns a disk that has lost power with 30 entries, in the archive and in several segments.
func loggedDisk(t *testing.T) (fs *vfs.MemFS, id uint64) {
	t.Helper()
	fs = vfs.NewCrashableMem()
	s := withLimits(open(t, "data", Options{FS: fs}), tinyLog)
	for range 30 {
		addTo(logOf(t, s, 1), 2000)
		ok(t, errors.Join(s.Sync(), s.nodeLog.retireWhile(s.nodeLog.isDue)))
	}
	return fs.CrashClone(vfs.CrashCloneCfg{}), s.DiskID()
}

func TestNoFailedCallOfAStartOrARetirementLosesAnEntry(t *testing.T) {
	used, id := loggedDisk(t)
	var synced uint64
	sweep(t, used, func(t *testing.T, fs vfs.FS) {
		synced = 30
		s, err := Open("data", Options{FS: fs})
		if err != nil {
			return
		}
		for withLimits(s, tinyLog); synced < 36; synced++ {
			addTo(logOf(t, s, 1), 3000)
			ok(t, s.Sync())
			synctest.Wait()
		}
		_ = s.Close()
	}, func(t *testing.T, s *Store) {
		l := logOf(t, s, 1)
		if text := described(t, l); s.DiskID() != id || l.State().GetLastIndex() != synced {
			t.Errorf("the change is %d, and the log %s", s.ChangeSince(id), text)
		}
	})
}

func TestABadSectorInTheLogIsDamageOnlyIfItLasts(t *testing.T) {
	used, id := loggedDisk(t)
	paths, _ := segmentFiles(t, used)
	for lasts, want := range map[time.Duration]Change{time.Second: Unchanged, time.Hour: Replaced} {
		bubble.Test(t, func(t *testing.T) {
			disk := &scratchedFS{FS: used.CrashClone(vfs.CrashCloneCfg{}), suffix: paths[len(paths)-1], to: 100}
			defer time.AfterFunc(lasts, func() { disk.healed.Store(true) }).Stop()
			s := open(t, "data", Options{FS: disk})
			l := logOf(t, s, 1)
			if text := described(t, l); s.ChangeSince(id) != want || l.State().GetLastIndex() < 25 {
				t.Errorf("after %v the change is %d, and the log %s", lasts, s.ChangeSince(id), text)
			}
		})
	}
}

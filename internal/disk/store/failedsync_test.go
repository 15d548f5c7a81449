package store

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/pagecache"
	"github.com/strandline/strandline/internal/network/wire"
)

// thinDisk takes writes into the kernel's cache, and fails its syncs once it has made a number of them.
type thinDisk struct {
	*pagecache.Cache
	syncsLeft atomic.Int32
	full      atomic.Bool
}

func newThinDisk() *thinDisk { return &thinDisk{Cache: pagecache.New(vfs.NewCrashableMem())} }

func (d *thinDisk) fs() vfs.FS {
	return errorfs.Wrap(d.Cache, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && d.syncsLeft.Add(-1) == 0 {
			d.FailSyncs(syscall.ENOSPC)
		}
		if d.full.Load() && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// writeEverywhere syncs a change to the log, the key-value space and the pages.
func writeEverywhere(t *testing.T, s *Store, p *Pages, round uint64) error {
	l := logOf(t, s, 1)
	addTo(l, 10_000)
	if err := l.Sync(); err != nil {
		return err
	}
	if err := put(s, "key", strings.Repeat(fmt.Sprint(round), 10_000)); err != nil {
		return err
	}
	model{}.advance(p, rand.New(rand.NewPCG(round, 0)), 20, 20)
	_, err := p.Checkpoint()
	return err
}

// holdings describes what writeEverywhere has left.
func holdings(t *testing.T, s *Store, p *Pages) string {
	value, err := s.Get([]byte("key"))
	head, page := p.Head(), new(pages.Page)
	defer head.Release()
	if ok(t, err); head.Count() > 0 {
		ok(t, head.Read(0, page))
	}
	return fmt.Sprintf("disk %d, value %.1s, page %x, log %s", s.DiskID(), value, pages.Hash(page), described(t, logOf(t, s, 1)))
}

func TestWhatARestartFindsAfterAFailedSyncIsDurable(t *testing.T) {
	for _, full := range []bool{false, true} {
		for failsAt, failed := int32(1), true; failed; failsAt++ {
			bubble.Test(t, func(t *testing.T) {
				disk := newThinDisk()
				s, p := openStrand(t, disk.fs())
				ok(t, writeEverywhere(t, s, p, 1))
				s.StopWaiting()
				disk.syncsLeft.Store(failsAt)
				failed = writeEverywhere(t, s, p, 2) != nil
				_ = s.Close() // it may fail too
				disk.syncsLeft.Store(0)
				disk.FailSyncs(nil)

				disk.full.Store(full)
				s, p = openStrand(t, disk.fs())
				if !full {
					l := logOf(t, s, 1)
					ok(t, s.nodeLog.await(flushed(s, addTo(l, 10))))
				}
				want := holdings(t, s, p)
				s, p = openStrand(t, disk.CrashClone(vfs.CrashCloneCfg{}))
				if got := holdings(t, s, p); got != want {
					t.Errorf("sync %d failed, and the disk is full: %t\n got %.200s\nwant %.200s", failsAt, full, got, want)
				}
			})
		}
	}
}

func TestNoPromiseRestsOnAWriteThatARestartCouldNotRepeat(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := newThinDisk()
		s := open(t, "data", Options{FS: disk.fs()})
		s.StopWaiting()
		disk.FailSyncs(syscall.ENOSPC)
		mark := addTo(logOf(t, s, 1), 10_000)
		_ = s.Close() // it may fail too

		disk.full.Store(true)
		s = open(t, "data", Options{FS: disk.fs()})
		if durable, _ := s.Durable(); durable >= mark || logOf(t, s, 1).Unsynced() != mark {
			t.Errorf("the log is called durable up to %d of %d", durable, mark)
		}
		disk.full.Store(false)
		disk.FailSyncs(nil)
		ok(t, put(s, "room", "again"))
		if durable, _ := s.Durable(); durable != mark {
			t.Errorf("with room, the log is durable up to %d of %d", durable, mark)
		}
		sameLog(t, logOf(t, open(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}), 1), logOf(t, s, 1))
	})
}

func TestACopyWhoseSyncFailedIsMadeDurableByTheNextStart(t *testing.T) {
	old, disk := vfs.NewMem(), newThinDisk()
	s, p := openStrand(t, old)
	want := model{}.advance(p, rand.New(rand.NewPCG(1, 0)), 20, 20)
	checkpoint(t, p)
	ok(t, s.Close())
	copyUnsynced(t, old, disk, "data")
	if disk.FailSyncs(syscall.EIO); settleFiles(folder{disk, "data"}) == nil {
		t.Fatal("the copy had been synced")
	}
	disk.FailSyncs(nil)

	open(t, "data", Options{FS: disk})
	_, p = openStrand(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	ok(t, want.compareHead(p))
}

func TestARootsCopyThatNeverReachedTheDiskIsNotReliedOn(t *testing.T) {
	for variant := range uint64(2 * rootSlots) {
		checkpoints, evicted := variant%rootSlots, variant >= rootSlots // so that either slot has the copy
		bubble.Test(t, func(t *testing.T) {
			disk := newThinDisk()
			s, p := openStrand(t, disk.fs())
			for round := range 2 + checkpoints {
				ok(t, writeEverywhere(t, s, p, round))
			}
			want := holdings(t, s, p)
			if disk.FailSyncs(syscall.EIO); p.file.sync() == nil {
				t.Fatal("the copy had been synced")
			}
			disk.FailSyncs(nil)
			ok(t, s.Close())

			if _, p = openStrand(t, disk.fs()); evicted {
				disk.Evict()
			}
			model{}.advance(p, rand.New(rand.NewPCG(9, 0)), 20, 20)
			checkpoint(t, p)
			torn := disk.CrashClone(vfs.CrashCloneCfg{})
			file, err := torn.OpenReadWrite(p.file.folder.path(p.file.name), vfs.WriteCategoryUnspecified)
			ok(t, err)
			_, err = file.WriteAt([]byte("torn"), offset(p.root.good))
			ok(t, errors.Join(err, file.Close()))
			if s, p = openStrand(t, torn); holdings(t, s, p) != want {
				t.Error("a torn root undid the checkpoint before it")
			}
		})
	}
}

func TestAStoreOpensForReadingWhileItsSyncsFail(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := newThinDisk()
		s := open(t, "data", Options{FS: disk.fs()})
		ok(t, errors.Join(put(s, "key", "value"), s.Close()))
		disk.FailSyncs(syscall.ENOSPC)
		began := time.Now()
		time.AfterFunc(time.Minute, func() { disk.FailSyncs(nil) })

		s = open(t, "data", Options{FS: disk.fs()})
		if expect(t, s, "key", "value"); time.Since(began) > time.Second || !s.Full() {
			t.Errorf("it opened after %v, and calls its disk full: %t", time.Since(began), s.Full())
		}
		ok(t, put(s, "key", "later"))
	})
}

func TestASyncWaitsForTheRecordsThatARestartCouldNotMakeDurable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := newThinDisk()
		s := open(t, "data", Options{FS: disk.fs()})
		s.StopWaiting()
		disk.FailSyncs(syscall.ENOSPC)
		_, _ = put(s, "key", "value"), s.Close() // which fail

		s = open(t, "data", Options{FS: disk.fs()})
		expect(t, s, "key", "value")
		mend := time.AfterFunc(time.Minute, func() { disk.FailSyncs(nil) })
		defer mend.Stop()
		ok(t, s.SyncRecords())
		expect(t, open(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}), "key", "value")
	})
}

func TestASyncedWriteIsShownThoughSyncsFailAfterAPowerCut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		l := logOf(t, open(t, "data", Options{FS: fs}), 1)
		addTo(l, 10)
		ok(t, l.Secure(1))
		disk := pagecache.New(fs.CrashClone(vfs.CrashCloneCfg{}))
		disk.FailSyncs(syscall.ENOSPC)
		defer disk.FailSyncs(nil)
		if logOf(t, open(t, "data", Options{FS: disk}), 1).Showable() < 1 {
			t.Error("a write that may have been shown is hidden")
		}
	})
}

func TestRecordsThatARestartCouldNotOverwriteAreNotCalledDurable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := newThinDisk()
		s := open(t, "data", Options{FS: disk.fs()})
		s.StopWaiting()
		disk.FailSyncs(syscall.ENOSPC)
		_, _ = put(s, "key", "value"), s.Close() // which fail
		disk.FailSyncs(nil)

		began := time.Now()
		s = open(t, "data", Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if time.Since(began) < time.Minute {
				return noSpace(op)
			}
			return nil
		}))})
		expect(t, s, "key", "value")
		ok(t, s.SyncRecords())
		if kept, _ := open(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}).Get([]byte("key")); kept == nil {
			t.Error("a record that was called durable is lost")
		}
	})
}

func TestAStartOutlastsOneFailureToRepeatTheLastWrite(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, "data", Options{FS: fs})
	addTo(logOf(t, s, 1), 100)
	before, err := s.folder.read(pulseFile)
	ok(t, errors.Join(err, s.Sync(), s.folder.overwrite(pulseFile, before, 0))) // as if the power had failed between the two syncs
	disk := &faultyDisk{MemFS: fs.CrashClone(vfs.CrashCloneCfg{})}
	var failed atomic.Bool
	disk.set(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".seg") && !failed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})
	if sameLog(t, logOf(t, open(t, "data", Options{FS: disk.fs()}), 1), logOf(t, s, 1)); !failed.Load() {
		t.Error("the write was not repeated")
	}
}

// Queued writes are sent only once a sync has succeeded.
func TestADiskThatRefusesToOverwriteHoldsUpASyncOnlyIfItsRecordsAreInDoubt(t *testing.T) {
	for _, inDoubt := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			disk := &faultyDisk{MemFS: vfs.NewMem()}
			s := open(t, "data", Options{FS: disk.fs()})
			if ok(t, put(s, "synced", "value")); inDoubt {
				b := s.NewBatch()
				b.Set([]byte("unsynced"), []byte("value"))
				ok(t, b.Commit(false))
			}
			ok(t, s.Close())
			disk.set(noSpace)
			s = open(t, "data", Options{FS: disk.fs()})
			if s.StopWaiting(); (s.Sync() != nil) != inDoubt {
				t.Errorf("in doubt: %t, but a sync gives %v", inDoubt, s.Sync())
			}
		})
	}
}

func TestAWriteThatARestartCouldNotOverwriteIsNotShown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := newThinDisk()
		s := open(t, "data", Options{FS: disk.fs()})
		s.StopWaiting()
		disk.FailSyncs(syscall.ENOSPC)
		addTo(logOf(t, s, 1), 10)
		_, _ = logOf(t, s, 1).Secure(1), s.Close() // which fail
		disk.FailSyncs(nil)
		s = open(t, "data", Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(noSpace))})
		if l := logOf(t, s, 1); l.State().GetCommit() != 1 || l.Showable() != 0 {
			t.Errorf("it may show %d of %v", l.Showable(), l.State())
		}
	})
}

func TestWhatARestartFoundOutlastsTheKernelsCache(t *testing.T) {
	for failsAt, failed := int32(1), true; failed; failsAt++ {
		bubble.Test(t, func(t *testing.T) {
			disk := newThinDisk()
			s, p := openStrand(t, disk.fs())
			ok(t, writeEverywhere(t, s, p, 1))
			s.StopWaiting()
			disk.syncsLeft.Store(failsAt)
			failed = writeEverywhere(t, s, p, 2) != nil || s.nodeLog.retireWhile(func() bool { return true }) != nil
			_ = s.Close() // it may fail too
			disk.syncsLeft.Store(0)
			disk.FailSyncs(syscall.ENOSPC)

			s, p = openStrand(t, disk.fs())
			want := holdings(t, s, p)
			disk.Evict()
			disk.FailSyncs(nil)
			ok(t, errors.Join(put(s, "room", "again"), p.ConfirmSaved()))
			if s, p = openStrand(t, disk.CrashClone(vfs.CrashCloneCfg{})); holdings(t, s, p) != want {
				t.Errorf("sync %d failed\n got %.200s\nwant %.200s", failsAt, holdings(t, s, p), want)
			}
		})
	}
}

func TestTheLastWriteOfAProgramThatDidNotSyncItsPulseIsShown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &faultyDisk{MemFS: vfs.NewMem()}
		s := open(t, "data", Options{FS: disk.fs()})
		ok(t, s.Close())
		old, state := segment{salt: 1}, &wire.LogState{Commit: 1, LastIndex: 1, LastTerm: 1}
		record := logRecord{strand: ids.Strand{1}, state: state, entry: entryAt(1, 1, 10)}
		ok(t, s.nodeLog.folder.write(old.name(), framed(old, 0, record.appendTo(nil))))
		disk.set(noSpace)
		if l := logOf(t, open(t, "data", Options{FS: disk.fs()}), 1); l.State().GetCommit() != 1 || l.Showable() < 1 {
			t.Errorf("it may show %d of %v", l.Showable(), l.State())
		}
	})
}

// hidesWhatItShowed fails every sync from the pulse's on, through a restart and then a power cut. It reports whether
// the first start shows a commit, and the second doesn't. A killed run has no time to act on the failure.
// If the machine remembers, the first of two such restarts is told what the run had said.
func hidesWhatItShowed(t *testing.T, killed, remembers bool) (falls bool) {
	bubble.Test(t, func(t *testing.T) {
		disk := newThinDisk()
		var armed, failing atomic.Bool
		s := open(t, "data", Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if killed && failing.Load() && op.Kind == errorfs.OpFileWriteAt {
				return syscall.EIO
			}
			if armed.Load() && op.Kind == errorfs.OpFileSyncData && op.Path == "data/"+pulseFile {
				disk.FailSyncs(syscall.EIO)
				failing.Store(true)
			}
			return nil
		}))})
		addTo(logOf(t, s, 2), 10)
		ok(t, logOf(t, s, 2).Secure(1))
		told := s.Synced().Log
		armed.Store(true)
		s.StopWaiting()
		addTo(logOf(t, s, 1), 10)
		_, _ = logOf(t, s, 1).Secure(1), s.Close() // which fail
		shows := func(o Options) bool {
			s := open(t, "data", o)
			defer s.Close()
			if s.StopWaiting(); logOf(t, s, 2).Showable() < 1 {
				t.Error("a commit that was told is hidden")
			}
			return logOf(t, s, 1).Showable() >= 1
		}
		shown := remembers && shows(Options{FS: disk, Told: func(ed25519.PrivateKey) LogMark { return told }})
		shown = shows(Options{FS: disk}) || shown
		after := pagecache.New(disk.CrashClone(vfs.CrashCloneCfg{}))
		after.FailSyncs(syscall.EIO)
		falls = !shows(Options{FS: after}) && shown
	})
	return falls
}

func TestAPositionOutlastsAFailedSyncOfThePulse(t *testing.T) {
	if hidesWhatItShowed(t, false, false) {
		t.Error("the position has fallen")
	}
}

func TestAPositionOutlastsAKillDuringAFailedSyncIfTheMachineRemembers(t *testing.T) {
	if hidesWhatItShowed(t, true, true) {
		t.Error("the position has fallen")
	}
}

package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
)

// shortDisk says that so many bytes are free.
type shortDisk struct {
	vfs.FS
	free uint64
}

func (d shortDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 2 * d.free, AvailBytes: d.free}, nil
}

func TestSpentLogsNeedNoRoomAtAStartAndALargeOneIsNotKept(t *testing.T) {
	const free = 4 << 20
	disk := &faultyDisk{MemFS: vfs.NewCrashableMem()}
	s := open(t, "data", Options{FS: disk.MemFS})
	spendLog := func(bytes int) { ok(t, errors.Join(put(s, "k", strings.Repeat("x", bytes)), s.db.Flush())) }
	spendLog(maxReusedWAL + 1)
	disk = &faultyDisk{MemFS: disk.CrashClone(vfs.CrashCloneCfg{})}
	disk.set(func(op errorfs.Op) error {
		if info, err := disk.Stat(op.Path); op.Kind == errorfs.OpFileWrite && err == nil && info.Size() > free {
			return syscall.ENOSPC
		}
		return nil
	})
	if err := open(t, "data", Options{FS: shortDisk{disk.fs(), free}}).Writable(); err != nil {
		t.Error("after a restart:", err)
	}

	for range 10 {
		spendLog(1)
	}
	for _, path := range s.logs() {
		if info, err := s.folder.fs.Stat(path); err == nil && info.Size() > maxReusedWAL {
			t.Error(path, "still takes", info.Size())
		}
	}
}

func TestAStartWaitsForRoomToFlushWhatItHasReplayed(t *testing.T) {
	s := open(t, "data", Options{FS: shortDisk{diskWithRecords(t, false), 200 << 10}})
	if err := s.Writable(); !errors.Is(err, ErrFull) || countKeys(t, s) != scratchedKeys {
		t.Error("it has", countKeys(t, s), "keys, and says", err)
	}
}

// savedStrand returns a strand that is at rest, and what it holds.
func savedStrand(t *testing.T, fs vfs.FS) (*Store, *Pages, model) {
	t.Helper()
	s, p := openStrand(t, fs)
	m := model{}.advance(p, rand.New(rand.NewPCG(1, 1)), 20, 40)
	checkpoint(t, p)
	p.Rest()
	return s, p, m
}

func (m model) edited(p *Pages) model { return m.advance(p, rand.New(rand.NewPCG(2, 2)), 20, 1) }

func TestPagesAreDroppedWhileTheirCheckpointWaitsForRoom(t *testing.T) {
	disk := &faultyDisk{MemFS: vfs.NewMem()}
	s, p, m := savedStrand(t, disk.fs())
	m.edited(p)
	disk.set(noSpace)
	addTo(logOf(t, s, 1), 100)
	saved, dropped := make(chan error, 1), make(chan error, 1)
	go func() { _, err := p.Checkpoint(); saved <- err }()
	for !s.Exhausted() {
		time.Sleep(time.Millisecond)
	}
	go func() { dropped <- s.MakeRoom(strand) }()
	select {
	case err := <-dropped:
		ok(t, err)
	case <-time.After(30 * time.Second):
		t.Error("making room waits for room")
	}
	disk.set(nil)
	if err := <-saved; !errors.Is(err, ErrClosed) || s.PageFileBytes(strand) > 0 {
		t.Error("the checkpoint gave", err, "and the file takes", s.PageFileBytes(strand))
	}
}

// protectedDisk opens no file for writing while it is read-only.
type protectedDisk struct {
	vfs.FS
	readOnly bool
}

func (d *protectedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if d.readOnly {
		return nil, syscall.EROFS
	}
	return d.FS.OpenReadWrite(name, category, options...)
}

func TestPagesAreReadFromAReadOnlyDiskAndSavedOnceItTakesWrites(t *testing.T) {
	disk := &protectedDisk{FS: vfs.NewMem()}
	_, p, m := savedStrand(t, disk)
	disk.readOnly = true
	ok(t, m.compareHead(p))
	m = m.edited(p)
	if _, err := p.Checkpoint(); !errors.Is(err, syscall.EROFS) {
		t.Error("a checkpoint gave", err)
	}
	disk.readOnly = false
	checkpoint(t, p)
	ok(t, m.compareHead(p))
}

func TestPagesWhoseFolderWasDeletedAreDamaged(t *testing.T) {
	fs := vfs.NewMem()
	_, p, m := savedStrand(t, fs)
	ok(t, fs.Rename("data", "away"))
	if err := m.compareHead(p); err == nil || errors.Is(err, ErrDamaged) {
		t.Error("with the whole data folder away:", err)
	}
	ok(t, fs.Rename("away", "data"))
	ok(t, m.compareHead(p))
	p.Rest()
	ok(t, fs.RemoveAll("data/"+pagesFolder))
	if err := m.compareHead(p); !errors.Is(err, ErrDamaged) {
		t.Error("a read gave", err)
	}
}

func TestALogWhoseFolderWasDeletedIsDamaged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fs, id := loggedDisk(t)
		s := open(t, "data", Options{FS: fs})
		ok(t, fs.RemoveAll("data/"+logFolder))
		addTo(logOf(t, s, 1), 100)
		s.FlushLog()
		select {
		case <-s.Damaged():
		case <-time.After(time.Minute):
			t.Fatal("the store waits for the folder")
		}
		_ = s.Close() // its last write has failed
		if s = open(t, "data", Options{FS: fs}); s.DiskID() == id {
			t.Error("the disk has kept its id")
		}
		addTo(logOf(t, s, 1), 100)
		ok(t, s.Sync())
	})
}

func TestAPageFileWhoseRootsCannotBeReadStartsEmptyInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &faultyDisk{MemFS: vfs.NewMem()}
		s, _, _ := savedStrand(t, disk.fs())
		ok(t, s.Close())
		disk.set(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, pagesFolder) && op.Offset < rootSlots*pages.Size {
				return syscall.EIO
			}
			return nil
		})
		s = open(t, "data", Options{FS: disk.fs()})
		for began := time.Now(); time.Since(began) < badSectorAfter; time.Sleep(time.Second) {
			if _, err := s.Pages(strand); !errors.Is(err, syscall.EIO) {
				t.Fatal("after", time.Since(began), "it gave", err)
			}
		}
		if p, err := s.Pages(strand); err != nil || p.Count() != 0 {
			t.Error("it gave", err)
		}
	})
}

func TestAShortTableThatCannotBeReadAtAllIsDamaged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := open(t, "data", Options{FS: fs})
		ok(t, errors.Join(put(s, "k", randomText(6000)), s.db.Flush(), s.Close()))
		if !open(t, "data", Options{FS: &scratchedFS{FS: fs, suffix: ".sst", to: 1 << 20}}).Rebuilt() {
			t.Error("it was not rebuilt")
		}
	})
}

func TestReplacedEntriesLeaveALogsSize(t *testing.T) {
	l := logOf(t, open(t, "data", Options{FS: vfs.NewMem()}), 1)
	kept, last := entryAt(1, 1, 10), entryAt(2, 2, 20)
	l.Add([]*raftpb.Entry{kept, entryAt(2, 1, 1000), entryAt(3, 1, 1000)}, nil)
	l.Add([]*raftpb.Entry{last}, nil)
	if got, want := l.State().GetBytes(), uint64(EntrySize(kept)+EntrySize(last)); got != want {
		t.Errorf("it counts %d bytes, want %d", got, want)
	}
}

func TestAWriteThatWasNeverSyncedIsNoDamageIfItCannotBeRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &faultyDisk{MemFS: vfs.NewMem()}
		s := open(t, "data", Options{FS: disk.fs()})
		disk.set(failing(syscall.EIO, errorfs.OpFileSyncData))
		addTo(logOf(t, s, 1), 10*sectorSize)
		s.FlushLog()
		time.Sleep(time.Second)
		_ = s.Close() // its last sync has failed
		if open(t, "data", Options{FS: &scratchedFS{FS: disk.MemFS, suffix: ".seg", from: sectorSize, to: 1 << 20}}).DiskID() != s.DiskID() {
			t.Error("the disk has a new id")
		}
	})
}

func TestABatchThatWasNeverSyncedIsNoDamageIfItCannotBeRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &faultyDisk{MemFS: vfs.NewMem()}
		s := open(t, "data", Options{FS: disk.fs()})
		ok(t, put(s, "synced", "kept"))
		disk.set(failing(syscall.EIO, errorfs.OpFileSyncData))
		s.StopWaiting()
		_, _ = put(s, "unsynced", randomText(10*sectorSize)), s.Close() // which fail
		again := open(t, "data", Options{FS: &scratchedFS{FS: disk.MemFS, suffix: ".log", from: sectorSize, to: 8 * sectorSize}})
		if expect(t, again, "synced", "kept"); again.DiskID() != s.DiskID() {
			t.Error("the disk has a new id")
		}
	})
}

func TestASyncedLastWriteThatRotsAfterAPowerCutIsNoticed(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, "data", Options{FS: fs})
	addTo(logOf(t, s, 1), 1000)
	ok(t, s.nodeLog.sync())
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	paths, _ := segmentFiles(t, fs)
	file, err := fs.OpenReadWrite(paths[0], vfs.WriteCategoryUnspecified)
	ok(t, err)
	_, err = file.WriteAt([]byte("rot"), 500)
	ok(t, errors.Join(err, file.Close()))
	if again := open(t, "data", Options{FS: fs}); again.ChangeSince(s.DiskID()) != Replaced {
		t.Error("the disk has lost an entry, and kept its id")
	}
}

func TestASyncedLastBatchThatRotsAfterAPowerCutIsNoticed(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, "data", Options{FS: fs})
	ok(t, put(s, "key", "the last value"))
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	log, err := fs.UnsafeGetFileDataBuffer(slices.Max(s.logs()))
	ok(t, err)
	log[bytes.Index(log, []byte("the last value"))] ^= 1
	if !open(t, "data", Options{FS: fs}).Rebuilt() {
		t.Error("a record is lost unnoticed")
	}
}

// The probe of a thin volume may land on blocks that it has already been given.
func TestAStartDoesNotWaitForATableThatTheDiskRefuses(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		bubble.Test(t, func(t *testing.T) {
			disk := &faultyDisk{MemFS: diskWithRecords(t, false)}
			disk.set(func(op errorfs.Op) error {
				if op.Kind == kind && isTable(op.Path) {
					return syscall.ENOSPC
				}
				return nil
			})
			began := time.Now()
			time.AfterFunc(time.Second, func() { disk.set(nil) })
			s := open(t, "data", Options{FS: disk.fs()})
			if time.Since(began) >= time.Second || !s.Exhausted() || countKeys(t, s) != scratchedKeys {
				t.Errorf("call %d failed. It opened after %v with %d keys", kind, time.Since(began), countKeys(t, s))
			}
			ok(t, put(s, "later", "value"))
			if s = open(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}); s.Rebuilt() || countKeys(t, s) != scratchedKeys+1 {
				t.Errorf("call %d failed, and %d keys are left", kind, countKeys(t, s))
			}
		})
	}
}

func TestAnUnreadableEndOfTheManifestThatWasNeverSyncedIsNoDamage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fs, id := usedDisk(t)
		last, err := readPulse(folder{fs, "data"})
		ok(t, errors.Join(err, folder{fs, "data/kv"}.overwrite(last.manifest.name, make([]byte, 2*sectorSize), last.manifest.size)))
		disk := &scratchedFS{FS: fs, suffix: last.manifest.name, from: sectorSize, to: 2 * sectorSize}
		if s := open(t, "data", Options{FS: disk}); s.DiskID() != id || disk.failures.Load() == 0 {
			t.Error("the disk has a new id, after", disk.failures.Load(), "failed reads")
		}
	})
}

func TestAPageFileThatCannotBeReadAtAllIsDamagedIfANewOneCanBe(t *testing.T) {
	for _, diskWorks := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			disk := &faultyDisk{MemFS: vfs.NewMem()}
			s, p, m := savedStrand(t, disk.fs())
			disk.set(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && (!diskWorks || strings.HasSuffix(op.Path, strand.String())) {
					return syscall.EIO
				}
				return nil
			})
			_ = m.compareHead(p) // the first failure
			time.Sleep(badSectorAfter)
			if err := m.compareHead(p); errors.Is(err, ErrDamaged) != diskWorks {
				t.Errorf("the disk works: %t, and a read gave %v", diskWorks, err)
			}
			ok(t, s.Close())
		})
	}
}

func TestANewSegmentThatWasNeverSyncedIsNoDamageIfNoneOfItCanBeRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &faultyDisk{MemFS: vfs.NewMem()}
		s := open(t, "data", Options{FS: disk.fs()})
		disk.set(failing(syscall.EIO, errorfs.OpFileSyncData))
		flushed(s, addTo(logOf(t, s, 1), 100*sectorSize))
		time.Sleep(time.Second)
		_ = s.Close() // its last sync has failed
		if open(t, "data", Options{FS: &scratchedFS{FS: disk.MemFS, suffix: ".seg", to: 1 << 20}}).DiskID() != s.DiskID() {
			t.Error("the disk has a new id")
		}
	})
}

func TestBlocksOfAFailedSyncStopNoStartOnADiskThatStillTakesNoWrites(t *testing.T) {
	for _, suffix := range []string{".seg", ".log", stoppedFile} {
		for _, from := range []int64{0, sectorSize} { // the first sector of each log has been synced
			bubble.Test(t, func(t *testing.T) {
				disk := &faultyDisk{MemFS: vfs.NewMem()}
				s := open(t, "data", Options{FS: disk.fs()})
				addTo(logOf(t, s, 1), 10)
				ok(t, errors.Join(put(s, "key", "kept"), s.Close()))
				disk.set(noSpace)
				again, err := Open("data", Options{FS: &scratchedFS{FS: disk.fs(), suffix: suffix, from: from, to: 3 * sectorSize}})
				if lost := from == 0 && suffix != stoppedFile; lost != errors.Is(err, syscall.EIO) {
					t.Errorf("%s is unreadable from %d, and the start gave %v", suffix, from, err)
				}
				if err == nil {
					expect(t, again, "key", "kept")
					_ = again.Close() // it can't note its stop
				}
				disk.set(nil)
				if again = open(t, "data", Options{FS: disk.fs()}); again.DiskID() != s.DiskID() || !hasEntries(logOf(t, again, 1).State()) {
					t.Errorf("%s was unreadable from %d, and something is lost", suffix, from)
				}
			})
		}
	}
}

func TestPagesWhoseRootsDifferAreReadFromAReadOnlyDisk(t *testing.T) {
	fs := vfs.NewCrashableMem()
	_, _, m := savedStrand(t, fs)
	disk := &protectedDisk{FS: fs.CrashClone(vfs.CrashCloneCfg{})} // which loses the root's copy
	s := open(t, "data", Options{FS: disk})
	disk.readOnly = true
	p, err := s.Pages(strand)
	ok(t, err)
	if ok(t, m.compareHead(p)); p.ConfirmSaved() == nil {
		t.Error("its root is beyond doubt")
	}
	disk.readOnly = false
}

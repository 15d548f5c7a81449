package replica

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func (h *history) options(disk *store.Store) Options {
	return Options{
		Strand: ids.Strand{1}, Disk: disk, Pool: h.pool, Logger: slog.New(slog.DiscardHandler),
		KeepLog: func(*State) (bool, uint64) { return false, 0 }, Changed: func() {},
	}
}

func openDisk(t *testing.T, fs vfs.FS) *store.Store {
	t.Helper()
	disk := check(store.Open("/data", store.Options{FS: fs}))
	t.Cleanup(func() { _ = disk.Close() })
	return disk
}

// overwrite adds entries that each fill the same pages with noise.
func (h *history) overwrite(entries int, pagesEach uint32) {
	noise := rand.NewChaCha8([32]byte{})
	for range entries {
		c := pages.Changes{Count: h.first.Count() + pagesEach, Pages: map[uint32]*pages.Page{}}
		for n := h.first.Count(); n < c.Count; n++ {
			c.Pages[n] = new(pages.Page)
			_, _ = noise.Read(c.Pages[n][:])
		}
		h.add(c, "t")
	}
}

// A failed read must not pass for an entry of another term.
func TestAFailedReadDoesNotEmptyTheLog(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := logOn(t, fs)
	must(t, l.Append(entriesFrom(1, 1, 2000), nil))
	must(t, l.Sync())
	var failing atomic.Bool
	l = logOn(t, errorfs.Wrap(fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && failing.Load() {
			return syscall.EIO
		}
		return nil
	})))
	failing.Store(true)
	l.restartAt(1000, 1)
	_, err := l.Entries(1000, 1001, 0)
	if failing.Store(false); err == nil || isAbsent(err) || l.State().GetLastIndex() != 2000 {
		t.Errorf("the log ends at %d, with error %v", l.State().GetLastIndex(), err)
	}
}

func TestASecondOpenSavesWhatTheFirstReplayed(t *testing.T) {
	h, fs := newHistory(t), vfs.NewCrashableMem()
	h.overwrite(10, 2)
	r := h.open(t, fs, "/data")
	follow(r, h.entries)
	must(t, r.Log().Sync())

	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	var failing atomic.Bool
	disk := openDisk(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, "pages") && failing.Load() {
			return syscall.EIO
		}
		return nil
	})))
	first := check(Open(h.options(disk)))
	failing.Store(true)
	must(t, first.Close())
	failing.Store(false)
	must(t, check(Open(h.options(disk))).Close())
	must(t, disk.Sync())

	last := check(Open(h.options(openDisk(t, fs.CrashClone(vfs.CrashCloneCfg{})))))
	defer last.Close()
	if s := last.State(); !s.Usable() || s.Checksum != h.sum {
		t.Errorf("after a restart the replica is at entry %d, and damaged: %v", s.Index, s.Damaged)
	}
}

func TestAReplicaWhosePagesAreAheadOfItsCommitIndexOpensWithoutAWrite(t *testing.T) {
	h, fs := newHistory(t), vfs.NewCrashableMem()
	h.overwrite(3, 1)
	r := h.open(t, fs, "/data")
	must(t, r.Log().Append(h.entries, nil)) // as a voter does
	must(t, r.Apply(h.entries))
	check(r.Pages().Checkpoint())

	disk := openDisk(t, errorfs.Wrap(fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})))
	disk.StopWaiting() // so that a write fails rather than hangs
	again, err := Open(h.options(disk))
	must(t, err)
	defer again.Close()
	if s := again.State(); !s.Usable() || s.Checksum != h.sum || again.Log().State().GetCommit() != s.Index {
		t.Errorf("the replica is at entry %d, and its log's commit index is %d", s.Index, again.Log().State().GetCommit())
	}
}

func TestOnlyProofIsDamage(t *testing.T) {
	h := newHistory(t)
	h.overwrite(2, 1)
	r := h.open(t, vfs.NewMem(), "/data")
	if _ = r.Damage(failure.New(failure.Overloaded, "no memory left")); r.State().Damaged {
		t.Fatal("a shortage of memory counted as damage")
	}
	if err := r.Apply(h.entries[1:]); err == nil || !r.State().Damaged {
		t.Errorf("a gap in the log gave %v, and no damage", err)
	}
}

func TestNewPagesThatCannotBeReadTakeNoEntriesUnderTheOldState(t *testing.T) {
	h := newHistory(t)
	h.addEntry(nil)
	var failing atomic.Bool
	r := h.open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && failing.Load() {
			return syscall.EIO
		}
		return nil
	})), "/data")
	mark, staging := r.State().Mark, check(r.Pages().Stage())
	mark.Index += 10
	must(t, staging.Install(mark, r.Pages().Count()))
	failing.Store(true)
	if r.Replaced() == nil {
		t.Fatal("no read failed")
	}
	failing.Store(false)
	if err := r.Apply(h.entries); err == nil {
		t.Errorf("the pages of entry %d now pass for those of entry %d", mark.Index, r.State().Index)
	}
	if must(t, r.Replaced()); !r.State().Usable() || r.State().Index != mark.Index {
		t.Errorf("a second try gave %+v", r.State())
	}
}

func TestOverwritingAFewPagesDoesNotGrowTheLogWithoutBound(t *testing.T) {
	h := newHistory(t)
	h.overwrite(3*checkpointBytes/2>>20, 1<<20/pages.Size)
	bubble.Test(t, func(t *testing.T) {
		r := h.open(t, vfs.NewMem(), "/data")
		for i := range h.entries {
			follow(r, h.entries[i:i+1])
			synctest.Wait()
		}
		if size := r.Log().State().GetBytes(); size > checkpointBytes {
			t.Errorf("the log holds %d bytes", size)
		}
	})
}

func TestTheLastPossibleIndexIsUnavailable(t *testing.T) {
	l := logOn(t, vfs.NewMem())
	must(t, l.Append(entriesFrom(1, 1, 3), nil))
	if _, err := l.Term(math.MaxUint64); !errors.Is(err, raft.ErrUnavailable) {
		t.Error(err)
	}
}

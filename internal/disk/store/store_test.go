package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func put(s *Store, key, value string) error {
	b := s.NewBatch()
	b.Set([]byte(key), []byte(value))
	return b.Commit(true)
}

func expect(t testing.TB, s *Store, key, want string) {
	t.Helper()
	if got, err := s.Get([]byte(key)); err != nil || string(got) != want {
		t.Fatalf("%s is %.40q, want %.40q; error %v", key, got, want, err)
	}
}

func TestKeyValues(t *testing.T) {
	s := open(t, "data", Options{FS: vfs.NewMem()})
	b := s.NewBatch()
	for _, key := range "abcde" {
		b.Set([]byte{byte(key)}, nil)
	}
	b.Delete([]byte("a"))
	b.DeleteRange([]byte("c"), []byte("e"))
	ok(t, b.Commit(true))
	var keys string
	ok(t, s.Scan(nil, nil, func(key, _ []byte) bool { keys += string(key); return true }))
	empty, _ := s.Get([]byte("b"))
	absent, _ := s.Get([]byte("a"))
	if keys != "be" || empty == nil || absent != nil {
		t.Errorf("keys %q, empty value %#v, absent value %#v", keys, empty, absent)
	}

	b = s.NewBatch()
	b.DeleteRange(nil, []byte("z"))
	if b.Commit(false) == nil || put(s, "!seal", "") == nil {
		t.Error("a caller could change the store's own keys")
	}
	ok(t, s.Close())
	if _, err := s.Get([]byte("b")); !errors.Is(err, ErrClosed) || !errors.Is(put(s, "b", ""), ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestFolderIsPrivateAndLocked(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	s := open(t, dir, Options{})
	t.Chdir(dir)
	if _, err := Open(".", Options{}); !errors.Is(err, ErrLocked) {
		t.Errorf("second Open: %v", err)
	}
	for path, want := range map[string]os.FileMode{dir: 0o700, pagesFolder: 0o700, pebbleFolder: 0o700, keyFile: 0o600} {
		if info, err := os.Stat(path); err != nil || runtime.GOOS != "windows" && info.Mode().Perm() != want {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
	ok(t, s.Close())
	if again := open(t, dir, Options{}); !again.Key().Equal(s.Key()) || again.DiskID() != s.DiskID() {
		t.Error("a restart changed the identity")
	}
}

func TestOpenRefusesWhatItMustNotReplace(t *testing.T) {
	for name, want := range map[string]string{keyFile: "restore it from a backup", nameplateFile: "newer version"} {
		fs := vfs.NewMem()
		ok(t, open(t, "data", Options{FS: fs}).Close())
		ok(t, folder{fs, "data"}.write(name, checksummed("strandline data folder, format 5\n")))
		if _, err := Open("data", Options{FS: fs}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// faultyDisk fails or delays chosen operations on a disk in memory.
type faultyDisk struct {
	*vfs.MemFS
	fault atomic.Pointer[func(errorfs.Op) error]
}

func (d *faultyDisk) set(fault func(errorfs.Op) error) { d.fault.Store(&fault) }

func (d *faultyDisk) fs() vfs.FS {
	return errorfs.Wrap(d.MemFS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := d.fault.Load(); fault != nil && *fault != nil {
			return (*fault)(op)
		}
		return nil
	}))
}

func failing(err error, kinds ...errorfs.OpKind) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if slices.Contains(kinds, op.Kind) {
			return err
		}
		return nil
	}
}

var noSpace = failing(syscall.ENOSPC, errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt)

// syncCount counts the syncs of data, and apart from them the pulse's, of which one follows each.
type syncCount struct {
	atomic.Int32
	ofPulse atomic.Int32
}

// note reports whether an operation is a sync of data.
func (c *syncCount) note(op errorfs.Op) bool {
	switch {
	case op.Kind != errorfs.OpFileSyncData && op.Kind != errorfs.OpFileSync:
		return false
	case op.Path == "data/"+pulseFile:
		c.ofPulse.Add(1)
		return false
	}
	c.Add(1)
	return true
}

func (c *syncCount) wantOnePulseEach(t *testing.T) {
	t.Helper()
	if c.ofPulse.Load() != c.Load() {
		t.Errorf("%d syncs of the pulse follow %d of data", c.ofPulse.Load(), c.Load())
	}
}

func TestConcurrentSyncsShareAnFsync(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &faultyDisk{MemFS: vfs.NewMem()}
		s := open(t, "data", Options{FS: disk.fs()})
		var syncs syncCount
		defer syncs.wantOnePulseEach(t)
		disk.set(func(op errorfs.Op) error {
			if syncs.note(op) {
				time.Sleep(10 * time.Second)
			}
			return nil
		})
		var writers sync.WaitGroup
		for i := range 100 {
			writers.Go(func() { ok(t, put(s, fmt.Sprint(i), "")) })
		}
		if time.Sleep(3 * time.Second); s.Stalled() != 3*time.Second {
			t.Errorf("stalled for %v", s.Stalled())
		}
		writers.Wait()
		if ok(t, s.Sync()); syncs.Load() > 2 || s.Stalled() != 0 {
			t.Errorf("%d syncs; stalled for %v", syncs.Load(), s.Stalled())
		}
	})
}

func TestAFullDiskStaysReadableAndResumes(t *testing.T) {
	for name, fault := range map[string]func(errorfs.Op) error{
		"writes fail": noSpace,
		"syncs fail":  failing(syscall.ENOSPC, errorfs.OpFileSyncData),
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				disk := &faultyDisk{MemFS: vfs.NewCrashableMem()}
				s, p := openStrand(t, disk.fs())
				ok(t, put(s, "before", "1"))
				m := model{}.advance(p, rand.New(rand.NewPCG(1, 0)), 10, 10)
				disk.set(fault)
				if _, err := p.Checkpoint(); !errors.Is(err, failure.DiskFull) {
					t.Fatalf("checkpoint: %v", err)
				}
				done := make(chan error)
				go func() { done <- put(s, "during", "2") }()
				if time.Sleep(time.Minute); !s.Full() || s.Stalled() != time.Minute {
					t.Errorf("full %t, stalled for %v", s.Full(), s.Stalled())
				}
				expect(t, s, "before", "1")
				ok(t, m.compareHead(p))

				disk.set(nil)
				ok(t, <-done)
				checkpoint(t, p)
				if time.Sleep(time.Second); s.Full() {
					t.Error("still full")
				}
				after, p := openStrand(t, disk.CrashClone(vfs.CrashCloneCfg{}))
				expect(t, after, "during", "2")
				ok(t, m.compareHead(p))
			})
		})
	}
}

// The disk fills at each write in turn, among them those that rotate the log and flush it.
// The node is stopped, restarted while still full, and then given space.
func TestRestartOnAFullDisk(t *testing.T) {
	value := strings.Repeat("v", 20_000)
	for fillsAt := range int32(90) {
		bubble.Test(t, func(t *testing.T) {
			disk := &faultyDisk{MemFS: vfs.NewMem()}
			s := open(t, "data", Options{FS: disk.fs()})
			var writes atomic.Int32
			disk.set(func(op errorfs.Op) error {
				if err := noSpace(op); err != nil && writes.Add(1) > fillsAt {
					return err
				}
				return nil
			})
			s.StopWaiting()
			acknowledged := 0
			for ; acknowledged < 100; acknowledged++ {
				err := put(s, fmt.Sprint(acknowledged), value)
				if errors.Is(err, ErrFull) {
					break
				}
				ok(t, err)
			}
			_ = s.Close()

			again := open(t, "data", Options{FS: disk.fs()})
			if again.DiskID() != s.DiskID() || !again.Full() {
				t.Fatalf("full at write %d: the disk id changed, or the disk isn't full", fillsAt)
			}
			time.AfterFunc(time.Minute, func() { disk.set(nil) })
			for _, stage := range []string{"full", "freed"} {
				for i := range acknowledged {
					expect(t, again, fmt.Sprint(i), value)
				}
				ok(t, put(again, "stage", stage))
			}
		})
	}
}

// A node that stops between a write and its sync finds the write when it restarts, and goes on to rely on it.
func TestWhatARestartFindsOnAFullDiskIsDurable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &faultyDisk{MemFS: vfs.NewCrashableMem()}
		s := open(t, "data", Options{FS: disk.fs()})
		disk.set(failing(syscall.ENOSPC, errorfs.OpFileSyncData))
		if s.StopWaiting(); put(s, "written", "but not synced") == nil {
			t.Fatal("the sync succeeded")
		}
		_ = s.Close()

		disk.set(failing(syscall.ENOSPC, errorfs.OpCreate, errorfs.OpFileWrite))
		again := open(t, "data", Options{FS: disk.fs()})
		expect(t, again, "written", "but not synced")
		ok(t, again.Sync())
		expect(t, open(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}), "written", "but not synced")
	})
}

// Pebble panics if it can't sync its folder after starting a new log.
func TestAFailedSyncOfTheFolderIsWaitedOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &faultyDisk{MemFS: vfs.NewCrashableMem()}
		s := open(t, "data", Options{FS: disk.fs()})
		disk.set(failing(syscall.ENOSPC, errorfs.OpFileSync))
		time.AfterFunc(time.Minute, func() { disk.set(nil) })
		began, value := time.Now(), strings.Repeat("v", 1<<20)
		if ok(t, put(s, "large", value)); time.Since(began) < time.Minute {
			t.Error("the write didn't wait")
		}
		expect(t, open(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}), "large", value)
	})
}

func TestLittleSpaceIsFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := open(t, "data", Options{FS: fs})
		for _, free := range []uint64{reserve, reserve - 1, reserve} {
			fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: free})
			if time.Sleep(recheck); s.Full() != (free < reserve) {
				t.Errorf("with %d bytes free, Full is %t", free, s.Full())
			}
			ok(t, put(s, "accepted work", "still finishes"))
		}
	})
}

// Whichever of Pebble's files rots, and wherever, the store either has everything or has a new disk id.
func TestDamagedKeyValuesAreSetAside(t *testing.T) {
	const keys = 400
	clean := vfs.NewCrashableMem()
	rng := rand.New(rand.NewPCG(1, 0))
	want := map[string]string{}
	var first *Store
	var m model
	for run := range 2 { // a restart turns the first half into a table
		s, p := openStrand(t, clean)
		for i := range keys / 2 {
			key := fmt.Sprintf("outbox/%d/%03d", run, i)
			want[key] = strings.Repeat(fmt.Sprint(rng.Uint64()), 50)
			ok(t, errors.Join(put(s, key, "superseded"), put(s, key, want[key]), put(s, "vote", key)))
		}
		first, m = s, m.advance(p, rng, 5, 5)
		checkpoint(t, p)
		ok(t, s.Close())
	}
	names, err := clean.List("data/kv")
	ok(t, err)
	rebuilt := 0
	for _, name := range names {
		for _, percent := range []int{0, 30, 60, 90, 100, -1} {
			fs := clean.CrashClone(vfs.CrashCloneCfg{})
			if data, _ := fs.UnsafeGetFileDataBuffer("data/kv/" + name); percent < 0 {
				ok(t, fs.RemoveAll("data/kv/"+name))
			} else if len(data) > 0 {
				data[(len(data)-1)*percent/100] ^= 0x10
			}
			s := open(t, "data", Options{FS: fs, Salvage: func(key []byte) bool { return bytes.HasPrefix(key, []byte("outbox/")) }})
			found := 0
			for key, value := range want {
				got, err := s.Get([]byte(key))
				if ok(t, err); string(got) == value {
					found++
				} else if got != nil && string(got) != "superseded" {
					t.Fatalf("%s at %d%%: %s was never %q", name, percent, key, got)
				}
			}
			least := keys * 9 / 10 // a damaged block costs only itself
			if percent < 0 || percent == 100 {
				least = keys * 4 / 10 // a whole file is lost
			}
			if found < least || found < keys && s.DiskID() == first.DiskID() || !s.Key().Equal(first.Key()) {
				t.Errorf("%s at %d%%: %d keys are left; rebuilt: %t", name, percent, found, s.Rebuilt())
			}
			if s.Rebuilt() {
				rebuilt++
				expect(t, s, "vote", "")
			}
			p, err := s.Pages(strand)
			ok(t, errors.Join(err, m.compareHead(p), put(s, "writable", ""), s.Close()))
			if again := open(t, "data", Options{FS: fs}); again.DiskID() != s.DiskID() || again.Rebuilt() {
				t.Errorf("%s at %d%%: the new identity didn't last", name, percent)
			}
		}
	}
	if rebuilt == 0 {
		t.Error("no damage was noticed")
	}
}

func TestDamageFoundWhileRunningIsRepairedByARestart(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, "data", Options{FS: fs})
	ok(t, errors.Join(put(s, "key", strings.Repeat("value", 1000)), s.db.Flush()))
	damageTables(fs, 20)
	if _, err := s.Get([]byte("key")); !errors.Is(err, ErrDamaged) {
		t.Fatalf("Get: %v", err)
	}
	<-s.Damaged()
	ok(t, s.Close())
	if again := open(t, "data", Options{FS: fs}); !again.Rebuilt() || again.DiskID() == s.DiskID() {
		t.Error("the damage was forgotten")
	}
}

func damageTables(fs *vfs.MemFS, at int) {
	names, _ := fs.List("data/kv")
	for _, name := range names {
		if data, _ := fs.UnsafeGetFileDataBuffer("data/kv/" + name); isTable(name) && at < len(data) {
			data[at] ^= 1
		}
	}
}

// Pebble alone would take minutes to report this damage.
func TestLargeValuesAreCheckedQuickly(t *testing.T) {
	fs, value := vfs.NewMem(), make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	s := open(t, "data", Options{FS: fs})
	ok(t, errors.Join(put(s, "large", string(value)), put(s, "small", "kept"), s.db.Flush(), put(s, "m", ""),
		s.db.Compact(t.Context(), []byte("!"), []byte("z"), false)))
	expect(t, s, "large", string(value))
	ok(t, s.Close())

	damageTables(fs, 4<<20)
	began := time.Now()
	s = open(t, "data", Options{FS: fs, Salvage: func([]byte) bool { return true }})
	if expect(t, s, "small", "kept"); !s.Rebuilt() || time.Since(began) > 20*time.Second {
		t.Errorf("rebuilt: %t, after %v", s.Rebuilt(), time.Since(began))
	}
}

// measuredDisk reports the free space that it is told to.
type measuredDisk struct {
	vfs.FS
	free uint64
}

func (d *measuredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: d.free}, nil
}

func TestFreeSpaceIsTrustedOnlyUntilItCouldHaveBeenFilled(t *testing.T) {
	for free, trusted := range map[uint64]time.Duration{1 << 30: recheck, 6 << 30: 3 * time.Second, 1 << 39: longestTrust} {
		bubble.Test(t, func(t *testing.T) {
			disk := &measuredDisk{free: free}
			h := newHealth(folder{fs: disk}, nil)
			before := h.Full()
			disk.free = 0
			time.Sleep(trusted - time.Millisecond)
			during := h.Full()
			if time.Sleep(time.Millisecond); before || during || !h.Full() {
				t.Errorf("with %d bytes free it was full: %v, then %v, and after %v: %v", free, before, during, trusted, h.Full())
			}
		})
	}
}

func TestACompactionThatCannotReadTriesAgainSlowly(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileReadAt} {
		bubble.Test(t, func(t *testing.T) {
			const outage, allowed = 10 * time.Second, 300
			disk := &faultyDisk{MemFS: vfs.NewMem()}
			s := open(t, "data", Options{FS: disk.fs()})
			var failures atomic.Int32
			disk.set(func(op errorfs.Op) error {
				if op.Kind == kind && isTable(op.Path) && failures.Add(1) <= 10*allowed { // a loop with no pause would stop the clock
					return syscall.EIO
				}
				return nil
			})
			for i := range 8 {
				ok(t, put(s, "key", fmt.Sprint(i)))
				ok(t, s.db.Flush())
			}
			time.Sleep(outage)
			if disk.set(nil); failures.Load() == 0 || failures.Load() > allowed {
				t.Errorf("%d reads failed in %v", failures.Load(), outage)
			}
			time.Sleep(time.Second)
			expect(t, s, "key", "7")
			if s.db.Metrics().Compact.Count == 0 {
				t.Error("nothing was compacted afterwards")
			}
		})
	}
}

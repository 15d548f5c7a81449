package witness

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
)

var errKilled = errors.New("killed")

// mortalSlate ends its process just before one of its writes.
type mortalSlate struct {
	*HeapSlate
	writesLeft int
}

func (s *mortalSlate) Write(n Note) error {
	if s.writesLeft == 0 {
		return errKilled
	}
	s.writesLeft--
	return s.HeapSlate.Write(n)
}

// A machine starts again and again from any image that its disk has ever had, and is killed at any step.
func TestARunNeverHasLessThanItsIncarnationHasTold(t *testing.T) {
	resumed, refused := 0, 0
	for seed := range uint64(30) {
		random, slate := rand.New(rand.NewPCG(seed, 0)), new(HeapSlate)
		images, told := []*vfs.MemFS{vfs.NewCrashableMem()}, map[uint64]string{}
		var last uint64
		for range 25 {
			pick := max(len(images)-1-random.IntN(2)*random.IntN(6), min(len(images)-1, 1))
			latest, fs := pick == len(images)-1, images[pick].CrashClone(vfs.CrashCloneCfg{})
			disk, err := store.Open("/data", store.Options{FS: fs})
			must(t, err)
			w, err := Open(Options{Disk: disk, Now: time.Now, Logger: slog.New(slog.DiscardHandler), Slate: &mortalSlate{slate, random.IntN(5)}})
			images = append(images, fs.CrashClone(vfs.CrashCloneCfg{}))
			if !latest {
				last = 0
			}
			if err == nil {
				value, _ := disk.Get([]byte("k"))
				earlier, old := told[w.Incarnation()]
				if len(value) < len(earlier) || string(value[:len(earlier)]) != earlier {
					t.Fatalf("seed %d: it resumed with %q, having told of %q", seed, value, earlier)
				}
				if last != 0 && last != w.Incarnation() {
					t.Fatalf("seed %d: kills alone began a new incarnation", seed)
				}
				if old {
					resumed++
				} else {
					refused++
				}
				for last = w.Incarnation(); err == nil; {
					told[last] = string(value) // what it finds at its start too
					value = append(value, byte('a'+random.IntN(26)))
					batch := disk.NewBatch()
					batch.Set([]byte("k"), value)
					err = batch.Commit(true)
					images = append(images, fs.CrashClone(vfs.CrashCloneCfg{}))
				}
			}
			if !errors.Is(err, errKilled) {
				t.Fatal(err)
			}
			_ = disk.Close() // it is dead
		}
	}
	if resumed < 100 || refused < 50 {
		t.Errorf("only %d starts resumed, and %d did not", resumed, refused)
	}
}

// A start on a full disk leaves step 3 for later, and other batches may reach the disk first.
func TestAnOldDiskCannotCountItsWayBackToTrust(t *testing.T) {
	slate := new(HeapSlate)
	use := func(fs *vfs.MemFS, slate Slate, batches int) (incarnation uint64) {
		disk, err := store.Open("/data", store.Options{FS: fs})
		must(t, err)
		if slate != nil {
			w, _ := Open(Options{Disk: disk, Now: time.Now, Logger: slog.New(slog.DiscardHandler), Slate: slate}) // it may be killed in step 4
			incarnation = w.Incarnation()
		}
		for range batches {
			batch := disk.NewBatch()
			batch.Set([]byte("k"), nil)
			must(t, batch.Commit(true))
		}
		must(t, disk.Close())
		return incarnation
	}
	old := vfs.NewCrashableMem()
	first := use(old, slate, 0)
	slate.note.Synced.Batches += 3 // which the rollback has undone
	use(old.CrashClone(vfs.CrashCloneCfg{}), &mortalSlate{slate, 1}, 0)
	use(old, nil, 3)
	if use(old, slate, 0) == first {
		t.Error("it resumed")
	}
}

// Batches and the log are synced apart, so an image may have more of one than the slate knows of, and less of the other.
func TestBatchesDoNotMakeUpForEntriesThatARollbackHasLost(t *testing.T) {
	for _, rolledBack := range []bool{false, true} {
		slate, fs := new(HeapSlate), vfs.NewCrashableMem()
		begin := func() (*store.Store, uint64) {
			disk, err := store.Open("/data", store.Options{FS: fs})
			must(t, err)
			w, err := Open(Options{Disk: disk, Now: time.Now, Logger: slog.New(slog.DiscardHandler), Slate: slate})
			must(t, err)
			return disk, w.Incarnation()
		}
		disk, first := begin()
		image := fs.CrashClone(vfs.CrashCloneCfg{})
		log, err := disk.Log(ids.Strand{1})
		must(t, err)
		log.Add(nil, &raftpb.HardState{Term: new(uint64(1)), Vote: new(uint64(1))})
		must(t, log.Sync())
		slate.note.Synced.Batches = 0
		if !rolledBack {
			image = fs.CrashClone(vfs.CrashCloneCfg{})
		}
		must(t, disk.Close())
		fs = image
		disk, second := begin()
		if must(t, disk.Close()); (second != first) != rolledBack {
			t.Errorf("rolled back: %t; resumed: %t", rolledBack, second == first)
		}
	}
}

func TestOnlyARunThatHasSettledSaysWhatWasTold(t *testing.T) {
	synced := store.Progress{Log: 7}
	for note, want := range map[Note]store.LogMark{{Token: 1, Synced: synced}: 7, {Token: 1, Next: 2, Synced: synced}: 0, {Synced: synced}: 0} {
		if got := Told(&HeapSlate{note: note}); got != want {
			t.Errorf("%+v gives %d", note, got)
		}
	}
}

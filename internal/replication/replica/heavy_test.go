// These tests write over 64 MiB several times, which takes minutes under the race detector.

//go:build !race

package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
)

// heavyHistory has a heavy entry between light ones, and returns its place. Its batch says that the members have changed.
func heavyHistory(t *testing.T) (h *history, heavy int) {
	h = newHistory(t)
	h.scribble(rand.New(rand.NewPCG(1, 1)), 10)
	c := pages.Changes{Count: h.first.Count() + maxLightPages + 10, Pages: map[uint32]*pages.Page{}}
	for n := h.first.Count(); n < c.Count; n++ {
		c.Pages[n] = &pages.Page{1, byte(n), byte(n >> 8)}
	}
	h.add(c, "wide")
	heavy = len(h.entries) - 1
	batch := check(batchOf(h.entries[heavy]))
	batch.RosterChanged = true
	h.entries[heavy].Data = wire.MarshalEntry(batch, nil)
	h.add(pages.Changes{Count: c.Count, Pages: map[uint32]*pages.Page{c.Count - 1: {2}}}, "narrow")
	return h, heavy
}

func (h *history) wantApplied(t *testing.T, r *Replica, inMemory bool) {
	t.Helper()
	head := check(r.Head())
	defer head.Release()
	if sum := check(pages.Sum(head)); sum != h.sum || head.Checksum != h.sum || head.Index != h.entries[len(h.entries)-1].GetIndex() {
		t.Error("at entry", head.Index, "the pages differ from the leader's")
	}
	if dirty := r.pages.Dirty(); dirty > pages.Size != inMemory {
		t.Error(dirty, "bytes are in memory")
	}
}

func TestAHeavyEntryGoesStraightToTheDisk(t *testing.T) {
	h, heavy := heavyHistory(t)
	r := quiet(h.open(t, vfs.NewMem(), "/data"))
	follow(r, h.entries[:heavy-2])
	before, trail := check(r.Head()), r.Trail(r.State().Index)
	defer before.Release()
	defer trail.Close()
	follow(r, h.entries[heavy-2:])
	h.wantApplied(t, r, false)
	if check(pages.Sum(before)) != before.Checksum {
		t.Error("an older snapshot has changed")
	}
	if sum, _ := r.ChecksumAt(h.entries[heavy].GetIndex()); sum != h.sums[heavy] || r.State().Roster == before.Roster || len(trail.pages) < maxLightPages {
		t.Error("the entry's checksum, members or pages went unnoted")
	}
}

func TestAPowerCutDuringAHeavyEntryLosesNothing(t *testing.T) {
	h, _ := heavyHistory(t)
	disk := vfs.NewCrashableMem()
	var applying atomic.Bool
	var cuts []*vfs.MemFS
	r := quiet(h.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if applying.Load() && strings.Contains(op.Path, "pages") && (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync) {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(2, uint64(len(cuts))))}))
		}
		return nil
	})), "/data"))
	check(0, r.Log().AppendCommitted(h.entries))
	applying.Store(true)
	check(0, r.Apply(h.entries))
	if applying.Store(false); len(cuts) < 6 {
		t.Fatal("only", len(cuts), "syncs were seen")
	}
	for _, cut := range append(cuts, disk.CrashClone(vfs.CrashCloneCfg{})) {
		s, o := check(store.Open("/data", store.Options{FS: cut})), r.Options
		o.Disk = s
		again := check(Open(o))
		h.wantApplied(t, again, false)
		check(0, errors.Join(again.Close(), s.Close()))
	}
}

func TestAHeavyEntryThatTheDiskRefusesIsAppliedInMemory(t *testing.T) {
	h, heavy := heavyHistory(t)
	for _, refused := range []int32{1, 100} {
		var left atomic.Int32
		r := quiet(h.open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, ids.Strand{1}.String()) && left.Add(-1) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})), "/data"))
		var log bytes.Buffer
		r.Logger = slog.New(slog.NewTextHandler(&log, nil))
		follow(r, h.entries[:heavy])
		left.Store(refused)
		follow(r, h.entries[heavy:])
		if h.wantApplied(t, r, true); !strings.Contains(log.String(), "in memory") {
			t.Error("the log has", log.String())
		}
		check(0, r.checkpoint())
		h.wantApplied(t, r, false)
	}
}

func TestAPowerCutDuringAFollowersHeavyEntryLeavesItWholeOrAbsent(t *testing.T) {
	h, heavy := heavyHistory(t)
	disk := vfs.NewCrashableMem()
	var applying atomic.Bool
	var cuts []*vfs.MemFS
	r := quiet(h.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if applying.Load() && strings.Contains(op.Path, "pages") && (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync) {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(2, uint64(len(cuts))))}))
		}
		return nil
	})), "/data"))
	applying.Store(true)
	check(0, r.Follow(h.entries[:heavy+1]))
	applying.Store(false)
	found := map[bool]bool{}
	for _, cut := range append(cuts, disk.CrashClone(vfs.CrashCloneCfg{})) {
		s, o := check(store.Open("/data", store.Options{FS: cut})), r.Options
		o.Disk = s
		again := check(Open(o))
		next := slices.IndexFunc(h.entries, func(e *raftpb.Entry) bool { return e.GetIndex() > again.State().Index })
		if found[next > heavy] = true; next < heavy || again.log.State().GetCommit() != again.State().Index {
			t.Fatal("it starts before entry", next, "with the log", again.log.State())
		}
		check(0, again.Follow(h.entries[next:]))
		h.wantApplied(t, again, false)
		check(0, errors.Join(again.Close(), s.Close()))
	}
	if len(found) != 2 {
		t.Error("every cut left the same:", found)
	}
}

func TestAFollowerWhoseDiskRefusesAHeavyEntryNeverAppliesItInMemory(t *testing.T) {
	h, heavy := heavyHistory(t)
	failing := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && op.Offset > 10<<20 && strings.Contains(op.Path, ids.Strand{1}.String()) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	for name, disk := range map[string]vfs.FS{"short": shortDisk{vfs.NewMem(), new(atomic.Bool)}, "failing": failing} {
		r := quiet(h.open(t, disk, "/data"))
		if err := r.Follow(h.entries); !errors.Is(err, pages.ErrHeavy) {
			t.Fatal("on a", name, "disk it gave", err)
		}
		check(0, r.reload()) // as a start does
		if at := r.State().Index; at != h.entries[heavy-1].GetIndex() || r.log.State().GetCommit() != at || r.pages.Dirty() > 1<<20 || !r.State().Usable() {
			t.Error("on a", name, "disk it is at entry", at, "and holds", r.pages.Dirty(), "bytes")
		}
	}
}

// shortDisk says that it has too little room for a heavy entry's pages, until it is freed.
type shortDisk struct {
	vfs.FS
	freed *atomic.Bool
}

func (d shortDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.freed.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 70 << 20}, nil
}

func TestAHeavyEntryTakesLittleMemoryOnAShortDisk(t *testing.T) {
	for name, test := range map[string]struct {
		page   *pages.Page
		memory int64
		waits  bool
	}{
		"filled pages, little memory": {&pages.Page{1}, 200 << 20, true},
		"filled pages, much memory":   {&pages.Page{1}, 1 << 30, false},
		"blank pages, little memory":  {pages.Blank, 200 << 20, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			c := pages.Changes{Count: h.first.Count() + leastHeavyBytes/pages.Size + 10, Pages: map[uint32]*pages.Page{}}
			for n := h.first.Count(); n < c.Count; n++ {
				c.Pages[n] = test.page
			}
			h.add(c, "wide")
			disk := shortDisk{vfs.NewMem(), new(atomic.Bool)}
			r := quiet(h.open(t, disk, "/data"))
			r.Memory = test.memory
			check(0, r.Log().AppendCommitted(h.entries))
			err := r.Apply(h.entries)
			if test.waits {
				if !errors.Is(err, store.ErrFull) || r.pages.Dirty() > 0 || !r.State().Usable() {
					t.Fatal("it gave", err, "and holds", r.pages.Dirty(), "bytes")
				}
				disk.freed.Store(true)
				time.Sleep(200 * time.Millisecond) // the store measures again
				err = r.Apply(h.entries)
			}
			if err != nil || r.State().Checksum != h.sum {
				t.Fatal("the entry was not applied:", err)
			}
		})
	}
}

func TestADraftKeepsToItsShareOfMemory(t *testing.T) {
	const most = leastHeavyBytes / pages.Size
	h := newHistory(t)
	h.scribble(rand.New(rand.NewPCG(1, 1)), 10)
	count := h.first.Count() + most + 1000
	for i, span := range [][2]uint32{{0, most + 1000}, {0, most/2 + 10}, {most / 2, most + 1000}, {5, 6}} {
		c := pages.Changes{Count: count, Pages: map[uint32]*pages.Page{}}
		for n := span[0]; n < span[1]; n++ {
			if c.Pages[h.first.Count()+n] = pages.Blank; n%100 != uint32(i) {
				c.Pages[h.first.Count()+n] = &pages.Page{byte(i + 1), byte(n), byte(n >> 8)}
			}
		}
		h.add(c, "wide")
	}
	r := quiet(h.open(t, vfs.NewMem(), "/data"))
	r.Memory = 200 << 20
	draft := check(r.Draft())
	defer draft.Release()
	for _, e := range h.entries {
		if check(0, draft.Add(e)); len(draft.Changes.Pages) > most {
			t.Fatal("it holds", len(draft.Changes.Pages), "pages in memory")
		}
	}
	if check(pages.Sum(draft)) != h.sum || len(draft.spills) != 2 {
		t.Error("its pages differ from the leader's, or its files are", len(draft.spills))
	}
}

// smallDisk has room for so many bytes of a strand's pages.
type smallDisk struct {
	vfs.FS
	size int64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := d.size
	if info, err := d.Stat("/data/pages/" + ids.Strand{1}.String()); err == nil {
		free -= info.Size()
	}
	return vfs.DiskUsage{TotalBytes: uint64(d.size), AvailBytes: uint64(max(free, 0))}, nil
}

func TestARewriteBySmallEntriesNeedsNoRoomForASecondCopy(t *testing.T) {
	const parts, each = 5, maxStepPages
	h := newHistory(t)
	first := h.first.Count()
	for version := range byte(2) {
		for part := range uint32(parts) {
			c := pages.Changes{Count: first + max(part+1, parts*uint32(version))*each, Pages: map[uint32]*pages.Page{}}
			for n := first + part*each; n < first+(part+1)*each; n++ {
				c.Pages[n] = &pages.Page{1 + version, byte(n), byte(n >> 8)}
			}
			h.add(c, "wide")
		}
	}
	disk := smallDisk{vfs.NewMem(), (parts + 3) * each * pages.Size}
	r := quiet(h.open(t, disk, "/data"))
	rewrite := len(h.entries) - parts
	follow(r, h.entries[:rewrite])
	if err := r.checkpoint(); err != nil {
		t.Fatal(err)
	}
	r.secureHead()
	follow(r, h.entries[rewrite:])
	if err := r.checkpoint(); err != nil {
		t.Fatal(err)
	}
	h.wantApplied(t, r, false)
}

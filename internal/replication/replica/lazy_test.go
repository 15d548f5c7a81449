package replica

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
)

// pay adds an entry for each of some payments.
func (h *history) pay(payments int) {
	w, random := check(h.pool.NewWriter(h.head)), rand.New(rand.NewPCG(1, 1))
	defer w.Close()
	for range payments {
		payer, payee := random.IntN(40), random.IntN(40)
		check(0, w.System(func(s programs.System) error {
			check(0, s.Exec(`UPDATE accounts SET balance = balance + iif(id = ?1, -1, 1) WHERE id IN (?1, ?2)`, payer, payee))
			return s.Exec(`INSERT INTO payments(payer, payee, memo) VALUES (?, ?, ?)`, payer, payee, fmt.Sprintf("%x%x", random.Uint64(), random.Uint64()))
		}))
		changes, tables := w.Cut()
		h.add(changes, tables...)
	}
}

func (h *history) followLazily(r *Replica, i int) {
	check(0, r.Log().AppendCommitted(h.entries[i:i+1]))
	check(0, r.ApplyLazily(h.entries[i:i+1]))
}

// openVoter opens a replica of a strand that has so many voters.
func (h *history) openVoter(t testing.TB, disk *store.Store, strand ids.Strand, voters int) *Replica {
	first := Beginning{From: h.first, Change: func(programs.System) error { return nil }, Seat: 1}
	first.Councils = []*wire.Council{council.New(0, 0, []ids.Device{{1}, {2}, {3}}[:voters]...)}
	check(0, first.Install(t.Context(), h.pool, check(disk.Pages(strand))))
	o := h.options(disk)
	o.Strand, o.KeepLog = strand, func(*State) (bool, uint64) { return true, math.MaxUint64 }
	r := check(Open(o))
	t.Cleanup(func() { check(0, r.Close()) })
	return r
}

func TestEverySnapshotHasThePagesOfPostponedEntries(t *testing.T) {
	h := newHistory(t)
	h.pay(400)
	r := h.open(t, vfs.NewMem(), "/data")
	look := func() {
		least := r.State().Index
		head := check(r.Head())
		defer head.Release()
		if sum := check(pages.Sum(head)); head.Index < least || sum != head.Checksum || sum != h.sums[head.Index-2] {
			t.Error("the pages at", head.Index, "are wrong")
		}
	}
	var readers sync.WaitGroup
	most := int32(0)
	for i := range h.entries {
		h.followLazily(r, i)
		if s := r.State(); s.Index != uint64(i+2) || s.Position != uint64(i+2) || s.Checksum != h.sums[i] {
			t.Fatalf("after entry %d the state is %+v", i+2, s)
		}
		if most = max(most, r.postponed.Load()); i > 200 && i%3 == 0 {
			readers.Go(look)
		}
	}
	readers.Wait()
	if look(); most < 20 || most > maxPostponed {
		t.Error("at most", most, "entries were postponed")
	}
}

func TestAPostponedEntryThatIsWrongIsNeverShown(t *testing.T) {
	h := newHistory(t)
	h.pay(1)
	batch := check(batchOf(h.entries[0]))
	batch.After++
	h.entries[0].Data = wire.MarshalEntry(batch, nil)
	r := h.open(t, vfs.NewMem(), "/data")
	h.followLazily(r, 0)
	if _, err := r.Show(t.Context(), 2); !errors.Is(err, ErrCopying) || !r.State().Damaged {
		t.Error("it gave", err)
	}
}

func failingReads(fs vfs.FS, failing *atomic.Bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && failing.Load() {
			return syscall.EIO
		}
		return nil
	}))
}

func TestPostponedEntriesOutlastAFailedReadAndAPowerCut(t *testing.T) {
	h, fs := newHistory(t), vfs.NewCrashableMem()
	h.pay(5)
	var failing atomic.Bool
	r := h.open(t, failingReads(fs, &failing), "/data")
	failing.Store(true) // postponing reads nothing
	for i := range h.entries {
		h.followLazily(r, i)
	}
	r.rest()
	if _, err := r.Head(); !errors.Is(err, syscall.EIO) || r.State().Damaged {
		t.Fatal("a failed read gave", err)
	}
	failing.Store(false)
	must(t, r.Log().Sync())
	again := check(Open(h.options(openDisk(t, fs.CrashClone(vfs.CrashCloneCfg{})))))
	defer again.Close()
	for _, r := range []*Replica{r, again} {
		head := check(r.Head())
		if check(pages.Sum(head)) != h.sum {
			t.Error("the pages at", head.Index, "are wrong")
		}
		head.Release()
	}
}

func TestCheckpointsOfAStrandThatIsSeldomUsedAreMerged(t *testing.T) {
	const payments = 100
	h := newHistory(t)
	h.pay(payments)
	h.pool.Close()
	// An only voter has no other copy of its log, so it doesn't wait so long.
	for voters, want := range map[int][2]int32{1: {payments, payments}, 3: {2, 4}} {
		bubble.Test(t, func(t *testing.T) {
			h.pool = engine.NewPool("") // whose timers belong to the bubble
			t.Cleanup(h.pool.Close)
			var syncs atomic.Int32
			disk := openDisk(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "pages") {
					syncs.Add(1)
				}
				return nil
			})))
			r := h.openVoter(t, disk, ids.Strand{1}, voters)
			syncs.Store(0)
			for i := range h.entries {
				follow(r, h.entries[i:i+1])
				time.Sleep(3 * time.Minute)
			}
			time.Sleep(lingerFor)
			if checkpoints := syncs.Load() / 2; checkpoints < want[0] || checkpoints > want[1] {
				t.Error("one of", voters, "voters made", checkpoints, "checkpoints")
			}
			if r.pages.Saved().Checksum != h.sum || disk.Lingering() != 0 || r.awake.Load() {
				t.Error("one of", voters, "voters has not come to rest")
			}
		})
	}
}

func TestBusyStrandsShareOneBoundOnChangedPages(t *testing.T) {
	const strands, each, commits = 8, 1 << 20, 12
	h := newHistory(t)
	w := check(h.pool.NewWriter(h.head))
	for range commits {
		check(0, w.System(func(s programs.System) error {
			return s.Exec(`INSERT INTO payments(payer, payee, memo) VALUES (1, 2, ?)`, strings.Repeat("x", each))
		}))
		changes, tables := w.Cut()
		h.add(changes, tables...)
	}
	w.Close()
	h.pool.Close()
	check(pages.Decompress(nil, pages.Compress(nil, []byte{0}), 1)) // the shared codec's channels must be made outside any bubble
	bubble.Test(t, func(t *testing.T) {
		h.pool = engine.NewPool("") // whose timers belong to the bubble
		t.Cleanup(h.pool.Close)
		disk, held := openDisk(t, vfs.NewMem()), 0
		for i := range byte(strands) {
			r := h.openVoter(t, disk, ids.Strand{i + 1}, 3)
			r.Memory = 16 * checkpointBytes
			for i := range h.entries {
				follow(r, h.entries[i:i+1])
				time.Sleep(time.Millisecond)
			}
			held += r.pages.Dirty()
		}
		if held > checkpointBytes+strands*crowdedBytes || held < commits*each {
			t.Errorf("they hold %d MB", held>>20)
		}
		if time.Sleep(2 * lingerFor); disk.Dirty() != 0 {
			t.Errorf("%d bytes are counted at rest", disk.Dirty())
		}
	})
}

// BenchmarkFollowMany is a host's part in payments that it doesn't lead, with the checkpoints left out.
func BenchmarkFollowMany(b *testing.B) {
	const strands, payments = 2000, 128
	h := newHistory(b)
	h.pay(payments)
	for name, take := range map[string]func(*Replica, int){
		"at once": func(r *Replica, i int) { follow(r, h.entries[i:i+1]) }, "lazily": h.followLazily,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for range b.N {
				b.StopTimer()
				disk := check(store.Open(b.TempDir(), store.Options{}))
				b.Cleanup(func() { check(0, disk.Close()) })
				var replicas []*Replica
				for i := range strands {
					replicas = append(replicas, h.openVoter(b, disk, ids.Strand{byte(i), byte(i >> 8)}, 3))
				}
				b.StartTimer()
				for i := range payments {
					for _, r := range replicas {
						take(r, i)
					}
				}
				for _, r := range replicas {
					check(0, r.CatchUp())
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*strands*payments), "µs/payment")
		})
	}
}

func TestAFailedReadDoesNotAbandonPostponedCommitsUnkept(t *testing.T) {
	h := newHistory(t)
	h.pay(5)
	var failing atomic.Bool
	r := h.open(t, failingReads(vfs.NewMem(), &failing), "/data")
	for i := range h.entries {
		h.followLazily(r, i)
	}
	r.Diverge(errDiverged)
	var kept pages.Checksum
	keep := func(last *Draft) (err error) {
		kept, err = pages.Sum(last)
		return err
	}
	failing.Store(true)
	if err := r.Abandon(keep); !errors.Is(err, syscall.EIO) {
		t.Error("a failed read gave", err)
	}
	failing.Store(false)
	if must(t, r.Abandon(keep)); kept != h.sum {
		t.Error("the commits were given up, and no copy was kept")
	}
}

// A reader makes the pages catch up, so the postponed entries never reach their limit.
func TestAFollowerThatIsReadSavesItsPagesWhenThatIsDue(t *testing.T) {
	h := newHistory(t)
	h.pay(3)
	h.pool.Close()
	bubble.Test(t, func(t *testing.T) {
		h.pool = engine.NewPool("") // whose timers belong to the bubble
		t.Cleanup(h.pool.Close)
		r := h.open(t, vfs.NewMem(), "/data")
		for i := range h.entries {
			r.heavy.Store(i > 0)
			h.followLazily(r, i)
			check(r.Head()).Release()
			synctest.Wait()
		}
		if r.pages.Saved().Checksum != h.sum {
			t.Error("the checkpoint waits for the timer")
		}
	})
}

package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

func check[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// history is a log as a leader would make it, with the checksum after each entry.
type history struct {
	first   pages.Overlay
	head    *pages.Overlay
	sum     pages.Checksum
	entries []*raftpb.Entry
	sums    []pages.Checksum
	pool    *engine.Pool
}

func newHistory(t testing.TB) *history {
	h := &history{pool: engine.NewPool(""), head: &pages.Overlay{Base: pages.Empty{}, Changes: pages.Changes{Pages: map[uint32]*pages.Page{}}}}
	t.Cleanup(h.pool.Close)
	w := check(h.pool.NewWriter(pages.Empty{}))
	defer w.Close()
	check(0, w.System(func(s programs.System) error {
		check(0, roster.Genesis(s, roster.Founding{Name: "s", Device: ids.Device{1}, Seat: 1, Consent: make([]byte, 64)}))
		return s.Exec(`CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT, name TEXT);
			CREATE TABLE payments(id INTEGER PRIMARY KEY, payer INT, payee INT, memo BLOB); CREATE INDEX by_payer ON payments(payer);
			INSERT INTO accounts SELECT value, 1000, hex(value) FROM generate_series(0, 39)`)
	}))
	changes, _ := w.Cut()
	h.first = pages.Overlay{Base: pages.Empty{}, Changes: changes}
	h.head.Base, h.head.Changes.Count, h.sum = h.first, changes.Count, check(pages.Sum(h.first))
	return h
}

func (h *history) addEntry(data []byte) {
	h.entries = append(h.entries, &raftpb.Entry{Index: new(uint64(len(h.entries) + 2)), Term: new(uint64(1)), Data: data})
	h.sums = append(h.sums, h.sum)
}

func (h *history) add(c pages.Changes, tables ...string) {
	delta, after, err := new(pages.Encoder).Encode(h.head, h.sum, c)
	batch := &wire.Batch{Before: uint64(h.sum), After: uint64(after), Commits: 1, Delta: check(delta, err), Tables: tables}
	for n, page := range c.Pages {
		h.head.Changes.Pages[n] = new(*page)
	}
	h.head.Changes.Count, h.sum = c.Count, after
	h.addEntry(wire.MarshalEntry(batch, nil))
}

func (h *history) open(t testing.TB, fs vfs.FS, dir string) *Replica {
	disk := check(store.Open(dir, store.Options{FS: fs}))
	first := Beginning{From: h.first, Change: func(programs.System) error { return nil }, Councils: []*wire.Council{council.New(0, 0, ids.Device{1})}, Seat: 1}
	check(0, first.Install(t.Context(), h.pool, check(disk.Pages(ids.Strand{1}))))
	r := check(Open(Options{
		Strand: ids.Strand{1}, Disk: disk, Pool: h.pool, Logger: slog.New(slog.DiscardHandler),
		KeepLog: func(*State) (bool, uint64) { return false, 0 }, Changed: func() {},
	}))
	t.Cleanup(func() { check(0, r.Close()); check(0, disk.Close()) })
	return r
}

func follow(r *Replica, entries []*raftpb.Entry) {
	check(0, r.Log().AppendCommitted(entries))
	check(0, r.Apply(entries))
}

// scribble adds entries that write, add and drop pages beyond the database, and some that do nothing.
func (h *history) scribble(random *rand.Rand, n int) {
	for least := h.first.Count(); n > 0; n-- {
		switch random.IntN(8) {
		case 0:
			h.addEntry(nil)
			continue
		case 1:
			h.addEntry(wire.MarshalEntry(&wire.Batch{Before: 1, After: 2, Commits: 5}, nil)) // a deposed leader's
			continue
		}
		c := pages.Changes{Count: least + random.Uint32N(6), Pages: map[uint32]*pages.Page{}}
		for n := least; n < c.Count; n++ {
			if page := new(pages.Page); n >= h.head.Count() || random.IntN(2) == 0 {
				page[random.IntN(pages.Size)], c.Pages[n] = byte(random.Uint32()), page
			}
		}
		h.add(c, fmt.Sprint("t", random.IntN(3)))
	}
}

func TestEntriesLeadToTheSamePagesHoweverManyAreAppliedAtOnce(t *testing.T) {
	h := newHistory(t)
	h.scribble(rand.New(rand.NewPCG(1, 1)), 300)
	for _, size := range []int{1, 2, 7, 300} {
		r := h.open(t, vfs.NewMem(), "/data")
		var held []Snapshot
		for entries := range slices.Chunk(h.entries, size) {
			follow(r, entries)
			held = append(held, check(r.Head()))
		}
		for _, s := range held { // no page that a snapshot holds may have been used again
			if sum := check(pages.Sum(s)); sum != s.Checksum || sum != h.sums[s.Index-2] {
				t.Fatalf("%d at a time, the pages at %d are wrong", size, s.Index)
			}
			s.Release()
		}
		for i, want := range h.sums {
			if sum, known := r.ChecksumAt(uint64(i + 2)); sum != want || !known {
				t.Fatalf("%d at a time, the checksum at %d is %x (%v)", size, i+2, sum, known)
			}
		}
	}
}

func TestAReplicaDivergesFromAChecksumInTheMiddleOfARun(t *testing.T) {
	h := newHistory(t)
	h.scribble(rand.New(rand.NewPCG(2, 2)), 20)
	for offBy, diverges := range map[pages.Checksum]bool{0: false, 1: true} {
		r := h.open(t, vfs.NewMem(), "/data")
		before := check(r.Head())
		r.Expect(12, h.sums[10]+offBy)
		if follow(r, h.entries); r.State().Diverged != diverges || before.Covers(1) == diverges {
			t.Errorf("with a checksum that is off by %d, the replica is %+v", offBy, r.State())
		}
		before.Release()
	}
}

// leapsOf applies a history to a new replica, and returns each run of entries as one leap.
func (h *history) leapsOf(t testing.TB, size int) (leaps []*raftpb.Entry) {
	source := h.open(t, vfs.NewMem(), "/data")
	trail := source.Trail(1)
	for entries := range slices.Chunk(h.entries, size) {
		follow(source, entries)
		leap, next := trail.Leap(source.State(), len(leaps)%2 == 0)
		if leap == nil {
			t.Fatal("no leap to", source.State().Index)
		}
		trail.Close()
		trail, leaps = next, append(leaps, leap)
	}
	trail.Close()
	return leaps
}

func TestLeapsLeadToTheSamePagesThroughCheckpointsAndCrashes(t *testing.T) {
	const size = 5
	h := newHistory(t)
	h.scribble(rand.New(rand.NewPCG(3, 3)), 100)
	leaps, fs := h.leapsOf(t, size), vfs.NewCrashableMem()
	r := h.open(t, fs, "/data")
	for i, leap := range leaps {
		if i%3 == 2 {
			follow(r, h.entries[i*size:][:size])
		} else {
			follow(r, []*raftpb.Entry{leap})
		}
		if i%7 == 0 {
			check(r.pages.Checkpoint()) // without the trimming that usually follows
		}
		shown := check(r.Show(t.Context(), leap.GetIndex()))
		shown.Release()
		disk := check(store.Open("/data", store.Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}))
		options := r.Options
		options.Disk = disk
		again := check(Open(options))
		head := check(again.Head())
		if head.Index != leap.GetIndex() || head.Position != shown.Position || check(pages.Sum(head)) != h.sums[leap.GetIndex()-2] {
			t.Fatalf("after a crash at %d, the replica is at %+v", leap.GetIndex(), head.State)
		}
		head.Release()
		check(0, errors.Join(again.Close(), disk.Close()))
	}
	// Nobody else may be given a leap for an entry.
	for index := uint64(2); index <= r.State().Index; index++ {
		entries, _ := r.Log().Entries(index, r.State().Index+1, 1<<20)
		for i, e := range entries {
			if !proto.Equal(e, h.entries[int(index)-2+i]) {
				t.Fatalf("the log gives %v for entry %d", e, int(index)+i)
			}
		}
	}
}

// BenchmarkFollow gives what one payment costs a device, by how many come in one message of its feed.
func BenchmarkFollow(b *testing.B) {
	h := newHistory(b)
	h.pay(20_000)
	for _, size := range []int{1, 4, 20, 100, 800} {
		b.Run(fmt.Sprint(size, " entries"), func(b *testing.B) { h.time(b, h.entries, size) })
		if size > 1 {
			b.Run(fmt.Sprint(size, " in a leap"), func(b *testing.B) { h.time(b, h.leapsOf(b, size), 1) })
		}
	}
}

func (h *history) time(b *testing.B, entries []*raftpb.Entry, atOnce int) {
	b.ReportAllocs()
	b.ResetTimer()
	for range b.N {
		b.StopTimer()
		r := h.open(b, nil, b.TempDir())
		b.StartTimer()
		for message := range slices.Chunk(entries, atOnce) {
			follow(r, message)
		}
	}
	bytes := 0
	for _, e := range entries {
		bytes += len(e.GetData())
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(h.entries)), "µs/payment")
	b.ReportMetric(float64(bytes)/float64(len(h.entries)), "B/payment")
}

// quiet keeps the upkeep from saving what has been applied.
func quiet(r *Replica) *Replica {
	r.upkeep.Close()
	return r
}

package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

// logHistory works some logs at random, and cuts the power before every write. A restart must find each log as it was
// after some change, and no earlier than at the last sync.
type logHistory struct {
	t     *testing.T
	rng   *rand.Rand
	disk  *vfs.MemFS
	store *Store
	term  uint64
	// depositing says that the present steps are taken in the middle of a retirement.
	depositing bool
	// states holds what each strand's log has been, oldest first.
	states [3][]string

	mu    sync.Mutex
	chaos *rand.Rand
	now   logCut
	cuts  []logCut
}

type logCut struct {
	fs     *vfs.MemFS
	at     string
	diskID uint64
	synced [3]int // places in states
}

func (h *logHistory) inject(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	cut, survives := h.now, []int{0, 30, 70, 100}[h.chaos.IntN(4)]
	cut.fs = h.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survives, RNG: h.chaos})
	cut.at = fmt.Sprintf("operation %d on %s, %d%% of unsynced data kept", op.Kind, op.Path, survives)
	h.cuts = append(h.cuts, cut)
	if strings.HasSuffix(op.Path, ".seg") && op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpRemoveAll && h.chaos.IntN(20) == 0 {
		return syscall.EIO
	}
	return nil
}

func (h *logHistory) open() {
	h.store = withLimits(open(h.t, "data", Options{FS: errorfs.Wrap(h.disk, errorfs.InjectorFunc(h.inject))}), tinyLog)
}

func (h *logHistory) noteSynced() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.now.diskID = h.store.DiskID()
	for strand, states := range h.states {
		h.now.synced[strand] = len(states) - 1
	}
}

func (h *logHistory) note(strand byte) {
	h.states[strand] = append(h.states[strand], described(h.t, logOf(h.t, h.store, strand)))
}

// The steps below stepsInMemory are those that may overlap a deposit in the archive.
const stepsInMemory, allSteps = 72, 100

func (h *logHistory) step() { h.stepBelow(allSteps) }

func (h *logHistory) stepBelow(limit int) {
	strand := byte(min(h.rng.IntN(4), 2))
	l := logOf(h.t, h.store, strand)
	s := l.State()
	commit, last := s.GetCommit(), s.GetLastIndex()
	add := func(index, commit uint64) {
		l.Add([]*raftpb.Entry{entryAt(index, h.term, h.rng.IntN(5000))}, &raftpb.HardState{Term: new(h.term), Vote: new(h.term), Commit: &commit})
	}
	switch n := h.rng.IntN(limit); {
	case n < 55:
		add(last+1, last-min(last, 6))
	case n < 62: // a new leader replaces some
		h.term++
		add(commit+1+h.rng.Uint64N(last-commit+1), commit)
	case n < 64: // a leap
		add(last+5, last+5)
	case n < 70 && h.depositing: // the half of a trim that doesn't wait for its turn
		if term, err := l.Term(commit); err == nil {
			l.Change(func(s *wire.LogState) { s.BaseIndex, s.BaseTerm = commit, term })
		}
	case n < 70:
		ok(h.t, l.Trim(commit, h.rng.Uint64N(30_000)))
	case n < 72: // pages are installed, perhaps of another history
		h.term++
		index := 1 + h.rng.Uint64N(last+9)
		l.Change(func(s *wire.LogState) {
			s.BaseIndex, s.BaseTerm, s.LastIndex, s.LastTerm, s.Commit, s.Bytes, s.LeaptTo = index, h.term, index, h.term, index, 0, 0
		})
	case n < 73:
		ok(h.t, h.store.DropLog(ids.Strand{strand}))
	case n < 78:
		l.Rest()
	case n < 98:
		ok(h.t, h.store.Sync())
		h.noteSynced()
	default:
		ok(h.t, h.store.Close())
		h.noteSynced()
		h.open()
		ok(h.t, h.check(h.store, h.now))
	}
	h.note(strand)
}

func (h *logHistory) check(s *Store, cut logCut) error {
	if cut.diskID != 0 && s.DiskID() != cut.diskID {
		return errors.New("the identity changed")
	}
	for strand, states := range h.states {
		got, err := describe(logOf(h.t, s, byte(strand)))
		if err != nil || !slices.Contains(states[cut.synced[strand]:], got) {
			return errors.Join(err, fmt.Errorf("strand %d has %s, but had synced %s", strand, got, states[cut.synced[strand]]))
		}
	}
	return nil
}

// checkCut also writes after the restart, since what was torn must not count as damage once something follows it.
func (h *logHistory) checkCut(cut logCut) {
	s := open(h.t, "data", Options{FS: cut.fs})
	if err := h.check(s, cut); err != nil {
		h.t.Fatalf("power cut before %s: %v", cut.at, err)
	}
	addTo(logOf(h.t, s, 9), 10)
	ok(h.t, s.Close())
	again := open(h.t, "data", Options{FS: cut.fs})
	if err := h.check(again, cut); err != nil || logOf(h.t, again, 9).State().GetLastIndex() != 1 {
		h.t.Fatalf("the second start after a power cut before %s: %v", cut.at, err)
	}
	ok(h.t, again.Close())
}

var crashSeedsPerLogHistory = 2

func TestPowerCutAtEveryWriteOfTheLog(t *testing.T) {
	for seed := range uint64(max(*crashSeeds/crashSeedsPerLogHistory, 1)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				h := &logHistory{t: t, rng: rand.New(rand.NewPCG(seed, 1)), chaos: rand.New(rand.NewPCG(seed, 2)), disk: vfs.NewCrashableMem(), term: 1}
				h.open()
				for strand := range h.states {
					h.note(byte(strand))
				}
				for range 120 {
					h.step()
				}
				ok(t, h.store.Close())
				for _, cut := range h.cuts {
					h.checkCut(cut)
				}
				t.Log(len(h.cuts), "power cuts")
			})
		})
	}
}

// The sweep above leaves it to chance what happens between the plan of a deposit and its end. Here something always does.
func TestChangesDuringARetirementOutlastAPowerCut(t *testing.T) {
	for seed := range uint64(*crashSeeds) {
		h := &logHistory{t: t, rng: rand.New(rand.NewPCG(seed, 1)), disk: vfs.NewCrashableMem(), term: 1, depositing: true}
		h.store = withLimits(open(t, "data", Options{FS: h.disk}), logLimits{segment: 1, total: 1 << 30, slack: 1 << 30, files: 999})
		h.store.nodeLog.worker.Close() // the test alone retires
		for strand := range h.states {
			h.note(byte(strand))
		}
		work := func() {
			for range h.rng.IntN(4) {
				h.stepBelow(stepsInMemory)
			}
		}
		for round := range 60 {
			if strand := byte(h.rng.IntN(30)); int(strand) < len(h.states) {
				ok(t, h.store.DropLog(ids.Strand{strand}))
				h.note(strand)
			}
			for least := 2 + h.rng.IntN(5); h.segments() < least; h.noteSynced() {
				work()
				ok(t, h.store.Sync())
			}
			ok(t, h.store.nodeLog.retireOldest(func(b *Batch) error {
				work()
				defer work()
				defer h.noteSynced()
				return b.Commit(true)
			}))
			after := open(t, "data", Options{FS: h.disk.CrashClone(vfs.CrashCloneCfg{})})
			if err := errors.Join(h.check(after, h.now), after.Close()); err != nil {
				t.Fatalf("seed %d, round %d: %v", seed, round, err)
			}
		}
		ok(t, h.store.Close())
	}
}

func (h *logHistory) segments() int {
	h.store.nodeLog.mu.Lock()
	defer h.store.nodeLog.mu.Unlock()
	return len(h.store.nodeLog.segments)
}

// A start that has found damage must never give the old id back, however far it got.
func TestAPowerCutDuringTheSalvageOfTheLogKeepsTheDoubt(t *testing.T) {
	h := &logHistory{t: t, chaos: rand.New(rand.NewPCG(1, 2)), disk: vfs.NewCrashableMem()}
	first := open(t, "data", Options{FS: h.disk})
	for strand := range byte(3) {
		addTo(logOf(t, first, strand), 100)
		ok(t, first.Sync())
	}
	h.disk = h.disk.CrashClone(vfs.CrashCloneCfg{})
	paths, files := segmentFiles(t, h.disk)
	files[0][50] ^= 1
	ok(t, folder{h.disk, "."}.settle(paths[0]))
	h.open()
	ok(t, h.store.Close())
	for _, cut := range h.cuts {
		s := open(t, "data", Options{FS: cut.fs})
		if s.ChangeSince(first.DiskID()) != Replaced {
			t.Fatal("the damage is forgotten after a power cut before", cut.at)
		}
		sameLog(t, logOf(t, s, 2), logOf(t, first, 2))
		ok(t, s.Close())
	}
}

package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/disk/pages"
)

// promises is what a restart must find, at one moment of a history.
type promises struct {
	diskID uint64
	key    []byte
	// states holds the last checkpoint or installation that returned, and any begun since.
	states []model
	// staged was flushed on top of states[0].
	staged          map[uint32]*pages.Page
	synced, written uint64 // batches
}

type crash struct {
	fs *vfs.MemFS
	at string
	promises
}

// history works a store at random, and cuts the power before every one of its writes.
type history struct {
	t     *testing.T
	rng   *rand.Rand
	disk  *vfs.MemFS
	store *Store
	pages *Pages
	head  model

	mu      sync.Mutex
	chaos   *rand.Rand // Pebble's own goroutines use it too
	failing bool       // some writes to the page file fail
	now     promises
	crashes []crash
}

func (h *history) String() string { return "history" }

// MaybeError implements errorfs.Injector.
func (h *history) MaybeError(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	survives := []int{0, 30, 70, 100}[h.chaos.IntN(4)]
	fs := h.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survives, RNG: h.chaos})
	h.crashes = append(h.crashes, crash{fs, fmt.Sprintf("operation %d on %s, %d%% of unsynced data kept", op.Kind, op.Path, survives), h.now})
	writes := op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpFileSyncData
	if h.failing && writes && strings.Contains(op.Path, pagesFolder) && h.chaos.IntN(6) == 0 {
		return syscall.ENOSPC
	}
	return nil
}

func (h *history) promise(change func(*promises)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change(&h.now)
}

func (h *history) open() {
	h.store, h.pages = openStrand(h.t, errorfs.Wrap(h.disk, h))
	found, err := h.now.check(h.store)
	ok(h.t, err)
	h.head = found
	h.promise(func(p *promises) { p.diskID, p.key, p.states = h.store.DiskID(), h.store.Key(), []model{found} })
}

// save runs an operation that makes next durable, and syncs the key-value space first.
func (h *history) save(next model, operation func() error) bool {
	h.promise(func(p *promises) { p.states, p.staged = append(slices.Clip(p.states), next), nil })
	if err := operation(); err != nil {
		if !errors.Is(err, ErrFull) {
			h.t.Fatal(err)
		}
		return false
	}
	h.promise(func(p *promises) { p.states = []model{next} })
	return true
}

func batchKey(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte("batch"), n) }

func (h *history) step() {
	switch count := max(0, len(h.head.pages)+h.rng.IntN(100)-45) % 300; h.rng.IntN(10) {
	case 0, 1, 2:
		// As in a replica, the log entry precedes the change to the pages.
		h.commit(false)
		h.head.index = h.now.written - 1
		h.head = h.head.advance(h.pages, h.rng, count, 10)
	case 3, 4, 5:
		h.save(h.head, func() error { _, err := h.pages.Checkpoint(); return err })
	case 6:
		h.commit(true)
	case 7:
		h.replace(count)
	case 8:
		h.pages.Rest()
	case 9:
		ok(h.t, h.store.Close())
		h.open()
	}
	ok(h.t, h.head.compareHead(h.pages))
}

func (h *history) commit(sync bool) {
	h.promise(func(p *promises) { p.written++ })
	b := h.store.NewBatch()
	b.Set(batchKey(h.now.written), make([]byte, h.rng.IntN(60_000)))
	b.Set([]byte("last"), batchKey(h.now.written))
	if ok(h.t, b.Commit(sync)); sync {
		h.promise(func(p *promises) { p.synced = p.written })
	}
}

func (h *history) replace(count int) {
	h.commit(false)
	next, c := h.head.change(h.rng, count, 12)
	next.index = h.now.written
	var g *Staging
	if !h.save(h.head, func() (err error) { g, err = h.pages.Stage(); return err }) ||
		!h.save(h.head, func() error { return errors.Join(g.Discard(), stage(g, c), g.Flush()) }) {
		return
	}
	h.promise(func(p *promises) { p.staged = c.Pages })
	h.commit(false)
	if h.save(next, func() error { return g.Install(next.mark(), c.Count) }) {
		h.head = next
	}
}

// check returns the state that a reopened store has, if it has kept its promises.
func (want promises) check(s *Store) (model, error) {
	if want.diskID != 0 && (s.DiskID() != want.diskID || !bytes.Equal(s.Key(), want.key)) || s.Rebuilt() {
		return model{}, fmt.Errorf("the identity changed (rebuilt: %t)", s.Rebuilt())
	}
	batches := uint64(0)
	err := s.Scan(batchKey(0), batchKey(1<<60), func(key, _ []byte) bool {
		batches++
		return bytes.Equal(key, batchKey(batches))
	})
	if last, _ := s.Get([]byte("last")); err != nil || batches < want.synced || batches > 0 && !bytes.Equal(last, batchKey(batches)) {
		return model{}, errors.Join(err, fmt.Errorf("found %d batches ending at %x, with %d synced", batches, last, want.synced))
	}
	p, err := s.Pages(strand)
	if err != nil {
		return model{}, err
	}
	for _, m := range want.states {
		if mismatch := m.compareHead(p); mismatch != nil {
			err = errors.Join(err, mismatch)
		} else if m.index > batches {
			return m, fmt.Errorf("the pages are at %d, ahead of the key-value space at %d", m.index, batches)
		} else {
			return m, want.checkStaged(p)
		}
	}
	return model{}, err
}

func (want promises) checkStaged(p *Pages) error {
	g, err := p.Stage()
	for n, page := range want.staged {
		var got pages.Page
		if err = errors.Join(err, g.Read(n, &got)); got != *page {
			return errors.Join(err, fmt.Errorf("staged page %d was lost", n))
		}
	}
	return err
}

func (h *history) checkCrashes() (n int) {
	h.mu.Lock()
	crashes := h.crashes
	h.crashes = nil
	h.mu.Unlock()
	for _, c := range crashes {
		var log strings.Builder
		s, err := Open("data", Options{FS: c.fs, Logger: slog.New(slog.NewTextHandler(&log, nil))})
		if err == nil {
			_, err = c.check(s)
			err = errors.Join(err, s.Close())
		}
		if err != nil {
			h.t.Fatalf("power cut before %s: %v\n%s", c.at, err, &log)
		}
	}
	return len(crashes)
}

func TestPowerCutAtEveryWrite(t *testing.T) {
	for seed := range uint64(*crashSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := &history{
				t: t, rng: rand.New(rand.NewPCG(seed, 1)), chaos: rand.New(rand.NewPCG(seed, 2)),
				disk: vfs.NewCrashableMem(), failing: seed%2 == 1, now: promises{states: []model{{}}},
			}
			h.open()
			cuts := 0
			for range 40 {
				h.step()
				cuts += h.checkCrashes()
			}
			t.Log(cuts, "power cuts")
		})
	}
}

var crashSeeds = flag.Int("crash-seeds", 6, "how many histories TestPowerCutAtEveryWrite runs")

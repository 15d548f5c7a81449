package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// Space is kept back in quarters of this, or of an eighth of a small disk.
	reserve = 64 << 20
	// SmallStrand is the size in bytes up to which a strand may use space that is kept from larger ones.
	SmallStrand = 16 << 20
	// A small strand that may grow no more still does a little, by its leader's records and its admins' changes.
	// It counts as small for that much longer, or it would lose the space in which it commits.
	smallOverdraft = 3 << 20
	// writeCost is how many times a new byte is on the disk for a while: in the log, in the archive, and in a page.
	writeCost = 3
	// unknownSpace stands for the free space of a file system that won't say.
	unknownSpace = 1 << 60
	// recheck is how often free space is measured while someone asks, and how often a failed write is tried again.
	recheck = 100 * time.Millisecond
	// Ample space is measured again only when a quick disk could have filled it, or after longestTrust.
	quickDiskBytesPerS = 2 << 30
	longestTrust       = 10 * time.Second
)

// quarters is an amount of space that is kept back. The least important work stops first, so one strand that fills
// a phone leaves room for its small strands, and they leave room for the outboxes.
type quarters int64

const (
	// lastReserve is kept even from the outboxes, for finishing work that was already accepted.
	lastReserve quarters = 1
	// smallReserve is kept from small strands, and largeReserve from the others.
	smallReserve, largeReserve quarters = 4, 8
	// growthMargin more is kept from growth, so that a strand which has stopped growing can still commit.
	growthMargin quarters = 2
	// useMargin is the part of that which is kept from an admin too, and from refilling a strand's free pages.
	useMargin quarters = 1
)

func reserveFor(strandBytes int64) quarters {
	if strandBytes > SmallStrand+smallOverdraft {
		return largeReserve
	}
	return smallReserve
}

// health knows whether the disk is taking writes. It runs no goroutine and no timer of its own.
type health struct {
	folder     folder
	log        *slog.Logger
	stop       func()
	complaints rate.Sometimes
	// stopped is closed once failing writes should give up.
	stopped chan struct{}
	// lostFolder is told of a write that can never succeed, since its folder has been deleted.
	lostFolder func(cause error)
	unsaved    atomic.Int64
	// unmeasured counts the bytes that copies have written since they last had the space measured.
	unmeasured atomic.Int64

	// Every entry asks after the disk's health several times, so the usual answers take no lock.
	space   atomic.Pointer[space]
	refused atomic.Pointer[time.Time] // when a write last failed for lack of space, if ever
	watched atomic.Int32              // the length of waiting

	mu         sync.Mutex
	waiting    map[uint64]time.Time // when each unfinished commit or sync began
	nextWatch  uint64
	allotments allotments
}

// space is one measurement of the disk, in bytes. It is never changed.
type space struct {
	free, quarter int64
	// at is zero once it is out of date, and trusted is how long after that the disk surely has room.
	at      time.Time
	trusted time.Duration
}

func newHealth(f folder, log *slog.Logger) *health {
	h := &health{folder: f, log: log, stopped: make(chan struct{}), waiting: map[uint64]time.Time{}}
	h.space.Store(&space{free: unknownSpace})
	h.complaints.Interval = timing.Complaint
	// Writes that are waiting get a last try, since space may just have come back.
	h.stop = sync.OnceFunc(func() { time.AfterFunc(3*recheck, func() { close(h.stopped) }) })
	return h
}

// Full reports that there is too little space for any strand to take commits. It clears by itself.
func (h *health) Full() bool { return h.fullAt(smallReserve) }

// FullFor is like Full, for a strand of a size in bytes.
func (h *health) FullFor(strandBytes int64) bool { return h.fullAt(reserveFor(strandBytes)) }

// Exhausted reports that there is too little space even to queue a write.
func (h *health) Exhausted() bool { return h.fullAt(lastReserve) }

func (h *health) fullAt(kept quarters) bool {
	refused := h.refused.Load()
	return (refused != nil && time.Since(*refused) < 5*recheck) || h.lacks(kept)
}

func (h *health) lacks(kept quarters) bool { return h.beyond(kept) < 0 }

// beyond returns the free bytes beyond those that are kept back.
func (h *health) beyond(kept quarters) int64 {
	last := h.space.Load()
	if time.Since(last.at) >= max(last.trusted, recheck) {
		last = h.measure(last)
	}
	return last.free - int64(kept)*last.quarter
}

// measure replaces a measurement. Meanwhile other callers go by the old one, since the file system may be slow to answer.
func (h *health) measure(old *space) *space {
	meanwhile := &space{old.free, old.quarter, time.Now(), old.trusted}
	h.space.CompareAndSwap(old, meanwhile)
	next := &space{free: unknownSpace, at: meanwhile.at}
	if usage, err := h.folder.fs.GetDiskUsage(h.folder.dir); err == nil {
		next.free, next.quarter = int64(min(usage.AvailBytes, unknownSpace)), int64(min(reserve, usage.TotalBytes/8)/4)
		next.trusted = min(time.Duration(usage.AvailBytes/quickDiskBytesPerS)*time.Second, longestTrust)
	}
	h.space.CompareAndSwap(meanwhile, next) // unless it is out of date already
	return next
}

// Spare returns by how many bytes commits may make a strand of a size grow, while others grow by so many.
func (h *health) Spare(strandBytes, others int64) int64 {
	return h.spare(strandBytes, writeCost*others, growthMargin)
}

// SpareForUse returns by how many bytes the pages that a strand has in use may grow at the very most.
func (h *health) SpareForUse(strandBytes, others int64) int64 {
	return h.spare(strandBytes, h.unsaved.Load()+writeCost*others, useMargin)
}

// AddUnsaved counts bytes that a coming checkpoint will add to the disk. A negative number takes them back.
func (h *health) AddUnsaved(bytes int64) { h.unsaved.Add(bytes) }

func (h *health) spare(strandBytes, unsaved int64, margin quarters) int64 {
	small := max(h.beyond(smallReserve+margin)-unsaved, 0) / writeCost
	large := max(h.beyond(largeReserve+margin)-unsaved, 0) / writeCost
	return max(large, min(small, SmallStrand-strandBytes))
}

// Holds reports whether so many more bytes would leave the last reserve alone.
func (h *health) Holds(bytes int64) bool { return bytes <= max(h.beyond(lastReserve), 0) }

// SpareForCopy returns how many bytes of pages may be copied from another device.
func (h *health) SpareForCopy() int64 {
	return max(h.beyond(largeReserve), min(h.beyond(smallReserve), SmallStrand+smallOverdraft), 0)
}

// Size returns the size of the file system in bytes, or 0 if it won't say.
func (h *health) Size() int64 {
	usage, _ := h.folder.fs.GetDiskUsage(h.folder.dir)
	return int64(usage.TotalBytes)
}

// Stalled returns how long the oldest unfinished commit or sync has been waiting.
func (h *health) Stalled() (longest time.Duration) {
	if h.watched.Load() == 0 {
		return 0
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, since := range h.waiting {
		longest = max(longest, time.Since(since))
	}
	return longest
}

// StopWaiting makes commits and syncs that the disk refuses return an error rather than wait. It is the first step
// of shutting down: call it before waiting for goroutines that write. Writes that the disk takes are unaffected.
func (h *health) StopWaiting() { h.stop() }

// watch counts an operation towards Stalled until done is called.
func (h *health) watch() (done func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	id := h.nextWatch
	h.nextWatch++
	h.waiting[id] = time.Now()
	h.watched.Add(1)
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.waiting, id)
		h.watched.Add(-1)
	}
}

// note lets Full learn from a write's error, and returns it explained.
func (h *health) note(err error) error {
	if isOutOfSpace(err) {
		h.refused.Store(new(time.Now()))
		h.measureAgain()
	}
	return explainFull(err)
}

// noteUnwritable is note for a store that has not written since it opened. A disk that refuses that for another reason
// counts as full too, so that the node starts and serves reads.
func (h *health) noteUnwritable(err error) error {
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w (%w)", ErrFull, err)
	}
	if errors.Is(err, ErrFull) {
		h.refused.Store(new(time.Now()))
	}
	return err
}

// retry repeats a write that failed with err until it succeeds, or until StopWaiting.
func (h *health) retry(err error, write func() error) error {
	if err == nil {
		return nil
	}
	h.complaints.Do(func() { h.log.Error("the disk refused a write; waiting until it takes it", "error", err) })
	_ = h.note(err)
	// The first repeat comes at once, so that a single failure holds nobody up.
	for err = write(); err != nil; err = write() {
		if err = h.note(err); h.folder.hasLostPart(err) {
			h.lostFolder(err)
		}
		select {
		case <-h.stopped:
			return err
		case <-time.After(recheck):
		}
	}
	return nil
}

func explainFull(err error) error {
	if isOutOfSpace(err) {
		return fmt.Errorf("%w (%w)", ErrFull, err)
	}
	return err
}

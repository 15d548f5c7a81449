package store

import (
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// reserve is the space kept for finishing work that was already accepted. Small disks keep an eighth.
	reserve = 64 << 20
	// writeCost is how many times a new byte is on the disk for a while: in Pebble's log, in a table, and in a page.
	writeCost = 3
	// recheck is how often free space is measured while someone asks, and how often a failed write is tried again.
	recheck = 100 * time.Millisecond
	// Ample space is measured again only when a quick disk could have filled it, or after longestTrust.
	quickDiskBytesPerS = 2 << 30
	longestTrust       = 10 * time.Second
)

// health knows whether the disk is taking writes. It runs no goroutine and no timer of its own.
type health struct {
	folder     folder
	log        *slog.Logger
	stop       func()
	complaints rate.Sometimes
	// stopped is closed once failing writes should give up.
	stopped chan struct{}

	mu        sync.Mutex
	low       bool
	spare     int64 // bytes that strands may grow by
	measured  time.Time
	trusted   time.Duration        // how long after that low surely holds
	refused   time.Time            // when a write last failed for lack of space
	waiting   map[uint64]time.Time // when each unfinished commit or sync began
	nextWatch uint64
}

func newHealth(f folder, log *slog.Logger) *health {
	h := &health{folder: f, log: log, stopped: make(chan struct{}), waiting: map[uint64]time.Time{}}
	h.complaints.Interval = time.Minute
	// Writes that are waiting get a last try, since space may just have come back.
	h.stop = sync.OnceFunc(func() { time.AfterFunc(3*recheck, func() { close(h.stopped) }) })
	return h
}

// Full reports that there is too little space, so that callers should refuse new work. It clears by itself.
func (h *health) Full() bool {
	h.mu.Lock()
	refused := time.Since(h.refused) < 5*recheck
	h.mu.Unlock()
	return refused || h.lowOnSpace()
}

func (h *health) lowOnSpace() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.measured) >= max(h.trusted, recheck) {
		h.measured = time.Now()
		h.mu.Unlock() // Stalled must answer even if the file system doesn't
		usage, err := h.folder.fs.GetDiskUsage(h.folder.dir)
		h.mu.Lock()
		h.low = err == nil && usage.AvailBytes < min(reserve, usage.TotalBytes/8)
		if h.spare = math.MaxInt64 / 2; err == nil {
			h.spare = max(int64(usage.AvailBytes)-2*int64(min(reserve, usage.TotalBytes/8)), 0) / writeCost
		}
		h.trusted = min(time.Duration(usage.AvailBytes/quickDiskBytesPerS)*time.Second, longestTrust)
	}
	return h.low
}

// Spare returns by how many bytes a strand may grow and still leave the disk well short of [health.Full].
func (h *health) Spare() int64 {
	h.lowOnSpace()
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.spare
}

// Size returns the size of the file system in bytes, or 0 if it won't say.
func (h *health) Size() int64 {
	usage, _ := h.folder.fs.GetDiskUsage(h.folder.dir)
	return int64(usage.TotalBytes)
}

// Stalled returns how long the oldest unfinished commit or sync has been waiting.
func (h *health) Stalled() (longest time.Duration) {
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
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.waiting, id)
	}
}

// note lets Full learn from a write's error, and returns it explained.
func (h *health) note(err error) error {
	if isOutOfSpace(err) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.refused, h.trusted = time.Now(), 0
	}
	return explainFull(err)
}

// retry repeats a write that failed with err until it succeeds, or until StopWaiting.
func (h *health) retry(err error, write func() error) error {
	if err == nil {
		return nil
	}
	h.complaints.Do(func() { h.log.Error("the disk refused a write; waiting until it takes it", "error", err) })
	for ; err != nil; err = write() {
		err = h.note(err)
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

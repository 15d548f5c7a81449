package catchup

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/pages"
)

// memoryLog holds the deltas after base.
type memoryLog struct {
	kept bool

	mu      sync.Mutex
	base    uint64
	entries [][]byte
}

// logging starts keeping a log.
func (d *device) logging() *device {
	d.log.kept, d.log.base = true, d.mark().Index
	return d
}

func (l *memoryLog) append(delta []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, delta)
}

func (l *memoryLog) trim(upTo uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if upTo > l.base {
		l.entries, l.base = l.entries[upTo-l.base:], upTo
	}
}

func (l *memoryLog) Entries(after, last uint64, maxBytes int) (entries [][]byte, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.kept || after < l.base {
		return nil, errors.New("trimmed")
	}
	for _, entry := range l.entries[after-l.base : last-l.base] {
		if maxBytes -= len(entry); maxBytes < 0 && len(entries) > 0 {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (l *memoryLog) SizeAfter(index uint64) (bytes uint64, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.kept || index < l.base {
		return 0, false
	}
	for _, entry := range l.entries[index-l.base:] {
		bytes += uint64(len(entry))
	}
	return bytes, true
}

// follower is a Replica that applies what device.commit logs.
type follower struct {
	*device
	entries, installs int
}

func (f *follower) Applied() uint64 { return f.mark().Index }

func (f *follower) Installed() error {
	f.installs++
	return nil
}

func (f *follower) Apply(entries [][]byte) error {
	for _, delta := range entries {
		head := f.pages.Head()
		m := head.Mark()
		c, sum, err := pages.Decode(head, m.Checksum, delta)
		if head.Release(); err != nil {
			return err
		}
		m.Index, m.Position, m.Checksum = m.Index+1, m.Position+2, sum
		f.pages.Advance(m, c)
		f.entries++
	}
	return nil
}

func (d *device) commits(n, count, rewrites int) *device {
	for range n {
		d.commit(count, rewrites)
	}
	return d
}

func TestTakesWhicheverOfLogAndPagesIsLess(t *testing.T) {
	for name, test := range map[string]struct {
		count, commits, rewrites int
		smallEdits, trimmed      bool
		byLog                    bool
	}{
		"a short gap":                   {count: 2000, commits: 10, rewrites: 2, byLog: true},
		"small edits to many pages":     {count: 3000, commits: 300, rewrites: 300, smallEdits: true, byLog: true},
		"a few pages rewritten often":   {count: 200, commits: 100, rewrites: 30},
		"a log that doesn't reach back": {count: 2000, commits: 10, rewrites: 2, trimmed: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				phone, donor := &follower{device: w.add().commit(test.count, 0)}, w.add().commit(test.count, 0).logging()
				donor.smallEdits = test.smallEdits
				if donor.commits(test.commits, test.count, test.rewrites); test.trimmed {
					donor.log.trim(2)
				}
				phone.mustReach(donor, 3*time.Second, Options{Trusted: list(donor), Replica: phone})
				if test.byLog != (phone.entries == test.commits) || test.byLog == (phone.installs > 0) {
					t.Errorf("%d entries and %d sets of pages", phone.entries, phone.installs)
				}
			})
		})
	}
}

// The donor keeps no more log than it is asked to, and the strand's pages change faster than the link could carry them.
func TestTheLogOvertakesABusyStrandAfterThePages(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone, donor := &follower{device: w.add()}, w.add().commit(2000, 0).logging()
		donor.uplink.rate, donor.smallEdits, w.loss = 500_000, true, 0.005
		stop := every(time.Second/400, func() {
			needed := donor.commit(2000, 8).mark().Index
			if oldest, pinned := donor.donor.OldestPin(strand); pinned {
				needed = oldest
			}
			donor.log.trim(needed)
		})
		m, err := phone.fetch(2*time.Minute, Options{Trusted: list(donor), Replica: phone})
		stop()
		if ok(t, err); phone.installs != 1 || phone.entries < 3000 || donor.mark().Index-m.Index > 2000 {
			t.Errorf("%d sets of pages and %d entries led to %d; the donor is at %d", phone.installs, phone.entries, m.Index, donor.mark().Index)
		}
	})
}

func TestTheLogResumesWithAnotherDonor(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.loss = 0.02
		phone := &follower{device: w.add().commit(3000, 0)}
		a, b := w.add().commit(3000, 0).logging().commits(200, 3000, 2), w.add().commit(3000, 0).logging().commits(200, 3000, 2)
		a.uplink.rate = 100_000
		time.AfterFunc(4*time.Second, func() { a.dead.Store(true) })
		phone.mustReach(b, time.Minute, Options{Trusted: list(a, b), Replica: phone})
		if phone.entries != 200 || a.bytes.Load() == 0 || b.bytes.Load() == 0 {
			t.Errorf("%d entries, from %d and %d bytes", phone.entries, a.bytes.Load(), b.bytes.Load())
		}
	})
}

// Each entry is far larger than the link's queue should be.
func TestACrowdOnTheLogTakesTurnsAndAsksLittleAhead(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const phones = 12
		donor := w.add().commit(10, 0).logging()
		for i := range 3 {
			donor.commit(1000*(i+1), 0)
		}
		donor.uplink.rate = 2e6
		var crowd []*follower
		for range phones {
			crowd = append(crowd, &follower{device: w.addOn(vfs.NewMem(), "data").commit(10, 0)})
		}
		var waits []time.Duration
		stop := every(10*time.Millisecond, func() { waits = append(waits, donor.uplink.send(0)) })
		began, took := time.Now(), make([]time.Duration, phones)
		var fetches sync.WaitGroup
		for i, phone := range crowd {
			fetches.Go(func() {
				if _, err := phone.fetch(time.Hour, Options{Trusted: list(donor), Replica: phone}); err != nil || phone.entries != 3 {
					t.Errorf("%d entries, error %v", phone.entries, err)
				}
				took[i] = time.Since(began)
			})
		}
		fetches.Wait()
		stop()
		slices.Sort(took)
		slices.Sort(waits)
		ideal, p90 := time.Duration(phones*3000*wirePage/donor.uplink.rate*float64(time.Second)), waits[len(waits)*9/10]
		if t.Log(took, p90); took[3] > ideal*6/10 || took[phones-1] > ideal*5/4 || p90 > 2*askAhead {
			t.Errorf("the link needs %v for all", ideal)
		}
	})
}

func TestALaggingDonorDoesntUndoWhatTheLogGained(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone := &follower{device: w.add().commit(300, 0)}
		a, b := w.add().commit(300, 0).logging().commits(200, 300, 1), w.add().commit(300, 0).logging().commits(2, 300, 1)
		a.uplink.rate = 50_000
		time.AfterFunc(3*time.Second, func() { a.dead.Store(true) })
		m, err := phone.fetch(time.Minute, Options{Trusted: list(a, b), AtLeast: 2, Replica: phone})
		if err == nil || phone.entries < 10 || phone.installs > 0 {
			t.Errorf("%d entries and %d sets of pages led to %d, with error %v", phone.entries, phone.installs, m.Index, err)
		}
	})
}

// A crowd that has dozed through an overload asks for about this much each, at about the same time.
func TestAShortLogTakesFewRequests(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone, donor := &follower{device: w.add().commit(2000, 0)}, w.add().commit(2000, 0).logging()
		for size := uint64(0); size < 256<<10; size, _ = donor.log.SizeAfter(phone.Applied()) {
			donor.commit(2000, 1)
		}
		phone.mustReach(donor, time.Second, Options{Trusted: list(donor), Replica: phone})
		if n := phone.bulkRequests.Load(); n > 28 || phone.installs > 0 {
			t.Errorf("%d requests, and %d sets of pages", n, phone.installs)
		}
	})
}

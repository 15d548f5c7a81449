package local

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
)

// writingLingers is how long after a write the disk goes on saying that the device is writing, so that a run of
// writes costs two syncs in all.
const writingLingers = 2 * time.Second

// OwnCommits is what a device knows of the commits that were acknowledged to it, so that a stale read can say when it
// lacks one. Recording each would add a sync to its wait. Instead, while a write travels, the device records that it
// is writing, and once it has stopped it records its last commit. After a crash between the two it assumes the worst,
// until a majority has told it more.
type OwnCommits struct {
	member.LastCommit
	strand    *Strand
	forgetful atomic.Bool
	saver     *task.Worker
	saved     task.Signal

	mu           sync.Mutex
	writingUntil time.Time
	// marked says that the disk says that the device is writing.
	marked bool
	linger *time.Timer
}

func (o *OwnCommits) open(s *Strand) {
	o.strand, o.saver = s, task.NewGuardedWorker(s.Panicked, o.save)
	o.Note(s.Membership().GetAcknowledged())
	o.forgetful.Store(s.Membership().GetForgetful())
}

// Expect says that a write is leaving. It doesn't block, and reports whether the disk already says so.
func (o *OwnCommits) Expect() (marked bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.writingUntil = time.Now().Add(writingLingers); !o.marked {
		o.saver.Kick()
	}
	return o.marked
}

// Acknowledge is Note for a commit that the application is about to hear of. It returns true once no crash could hide that,
// and false if the disk holds that up for longer than the caller waits.
func (o *OwnCommits) Acknowledge(ctx context.Context, index uint64) bool {
	o.Note(index)
	if o.Expect() || !o.strand.Device.Disk.Complete() {
		return true
	}
	gone, done := make(chan struct{}), make(chan struct{})
	defer close(gone)
	var panicked error
	go func() {
		defer close(done)
		panicked = task.Catch(func() { o.awaitMark(gone) })
	}()
	if !o.strand.Device.Disk.Await(ctx, done) {
		return false
	}
	task.Report(o.strand.Panicked, func() { task.Repanic(panicked) })
	return panicked == nil
}

// AcknowledgeLate is Acknowledge for a caller that can wait for ever.
func (o *OwnCommits) AcknowledgeLate(index uint64) {
	o.Note(index)
	o.awaitMark(nil)
}

// awaitMark returns once the disk says that the device is writing, or that its marks can't be trusted, or gone is closed.
func (o *OwnCommits) awaitMark(gone <-chan struct{}) {
	disk := o.strand.Device.Disk
	for lastTry := false; ; lastTry = o.strand.Context().Err() != nil {
		saved := o.saved.Next()
		if o.Expect() || !disk.Complete() || (lastTry || disk.Exhausted()) && disk.MarkIncomplete() == nil || lastTry {
			return
		}
		select {
		case <-saved:
		case <-time.After(timing.FirstRetry):
		case <-gone:
			return
		}
	}
}

// Rest records the last commit now, since a suspended app may be killed at any moment.
func (o *OwnCommits) Rest() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Now().Before(o.writingUntil) {
		o.writingUntil = time.Time{}
		o.saver.Kick()
	}
}

// Close records the last commit, once the strand has stopped.
func (o *OwnCommits) Close() {
	o.Rest()
	o.saver.Kick()
	o.saver.Close()
	if o.linger != nil {
		o.linger.Stop()
	}
}

func (o *OwnCommits) save() {
	o.mu.Lock()
	left := time.Until(o.writingUntil)
	writing := left > 0
	// From here on, a commit either is among those recorded below, or waits for a new mark.
	if o.marked = o.marked && writing; writing && o.linger == nil {
		o.linger = time.AfterFunc(left, o.saver.Kick)
	} else if writing {
		o.linger.Reset(left)
	}
	o.mu.Unlock()
	if o.strand.Device.Disk.Exhausted() { // what the disk says is then only more careful, or Acknowledge disowns it
		return
	}
	err := o.strand.Remember(func(m *wire.Membership) {
		m.Forgetful = writing || o.Forgetful()
		if own := o.Acknowledged(); !writing && (own > o.strand.Replica.SafeIndex() || own < m.GetAcknowledged()) {
			m.Acknowledged = own
		}
	})
	if err == nil && writing {
		o.mu.Lock()
		o.marked = true
		o.mu.Unlock()
		o.saved.Broadcast()
	}
}

// MayLack reports whether the state at a log index may lack one of them.
func (o *OwnCommits) MayLack(index uint64) bool { return o.Forgetful() || index < o.Acknowledged() }

// Forgetful reports whether there may be later ones than Acknowledged says.
func (o *OwnCommits) Forgetful() bool { return o.forgetful.Load() }

// forget drops the index, which the history that the device goes on with may never reach.
func (o *OwnCommits) forget() {
	if o.Reset() {
		o.forgetful.Store(true)
		o.saver.Kick()
	}
}

// Recall takes a read index, which covers any that were forgotten.
func (o *OwnCommits) Recall(index uint64) {
	if o.Forgetful() {
		o.Note(index)
		o.forgetful.Store(false)
		o.saver.Kick()
	}
}

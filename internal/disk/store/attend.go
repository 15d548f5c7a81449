package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	keyvalue "github.com/strandline/strandline/internal/disk/kv"
)

// A write can't be taken back once the file system has it, and that may keep it for ever. Background work simply waits.
// An application's call leaves the write to another goroutine, and stops waiting for that.

const (
	// hungAfter is how long a write may wait before calls no longer do.
	hungAfter = timing.Pursuit
	// A call whose context has ended stops waiting once a write has taken slowAfter, or else after lastWait.
	slowAfter, lastWait = 300 * time.Millisecond, 2 * time.Second
	// On a full disk some work still ends by itself, so it is refused unseen only if this much is waiting.
	maxAttending = 256
)

// Writable returns [ErrFull] if a commit would wait for space.
func (kv *keyValues) Writable() error {
	if err := kv.note(kv.writable()); err != nil || !kv.Exhausted() {
		return err
	}
	// The last reserve is there to be used, so only a write can tell whether anything is left of it.
	if err := kv.note(kv.folder.probe(64<<10, false)); errors.Is(err, ErrFull) {
		return err
	}
	return nil
}

// Failing reports that a write keeps being refused, or has long been waiting.
func (kv *keyValues) Failing() bool { return kv.fs.refused.Load() > 0 || kv.Stalled() >= timing.Search }

// Await waits for what the disk is doing, and reports false if it gave up first: because ctx ended, or the disk has hung.
func (h *health) Await(ctx context.Context, done <-chan struct{}) bool {
	ended, look := ctx.Done(), time.NewTimer(slowAfter)
	defer look.Stop()
	began, endedAt := time.Now(), time.Time{}
	for {
		select {
		case <-done:
			return true
		case <-ended:
			ended, endedAt = nil, time.Now()
			look.Reset(recheck / 10) // work that heeds ctx has its own error to give
			continue
		case <-look.C:
		}
		stalled := h.Stalled()
		if stalled >= hungAfter && h.Exhausted() { // others wait for space, which this work may not need, or may free
			stalled = time.Since(began)
		}
		switch {
		case stalled >= hungAfter:
			return false
		case endedAt.IsZero():
			look.Reset(max(hungAfter-stalled, recheck))
		case stalled >= slowAfter || time.Since(endedAt) >= lastWait:
			return false
		default:
			look.Reset(recheck)
		}
	}
}

// AwaitClosing is Await for the closing of the node, which may be held up by any file. So it tries the disk now and then.
func (h *health) AwaitClosing(closed <-chan struct{}) bool {
	for {
		select {
		case <-closed:
			return true
		case <-time.After(timing.Answer):
		}
		tried := make(chan struct{})
		go func() {
			defer close(tried)
			h.try()
		}()
		if !h.Await(context.Background(), tried) {
			return false
		}
	}
}

// try has a disk that hangs show in Stalled, though nothing is being committed.
func (h *health) try() {
	const probe = "hang.probe"
	defer h.watch()()
	_, _ = h.folder.write(probe, nil), h.folder.remove(probe) // a refusal is an answer too
}

// WatchFiles keeps trying the disk until stop, so that work on other files of the data folder is given up if that hangs.
func (h *health) WatchFiles() (stop func()) {
	trying, stop := context.WithCancel(context.Background())
	go func() {
		for task.Sleep(trying, timing.Answer) {
			h.try()
		}
	}()
	return stop
}

// AttendFiles is Attend for work on other files of the data folder, whose waits the store doesn't see.
// Its begin is for its one change that matters, and doesn't fail for lack of space.
func (kv *keyValues) AttendFiles(ctx context.Context, work func(begin func() error) error) error {
	defer kv.WatchFiles()()
	err := kv.Attend(ctx, func(begin func() error) error {
		return work(func() error {
			if err := begin(); errors.Is(err, ErrHung) {
				return err
			}
			return nil
		})
	})
	if err == ErrHung { //nolint:errorlint // it is Attend's own
		return cmp.Or(ctx.Err(), err)
	}
	return err
}

// Attend runs work, and waits for it as Await does. Work must call begin before it changes anything, and stop if that
// says that the caller has gone. It gives [ErrFull] if a commit would wait for space. So only [ErrUnfinished] leaves a doubt.
func (kv *keyValues) Attend(ctx context.Context, work func(begin func() error) error) error {
	if kv.Stalled() >= hungAfter && (!kv.Exhausted() || kv.attending.Load() >= maxAttending) {
		return kv.refusal()
	}
	kv.attending.Add(1)
	err := keyvalue.Attend(func(begin func() error) error {
		defer kv.attending.Add(-1)
		return work(func() error {
			err := kv.Writable()
			return cmp.Or(begin(), err)
		})
	}, func(done <-chan struct{}) bool { return kv.Await(ctx, done) })
	if err == ErrHung { //nolint:errorlint // any failure with its code would match
		return kv.refusal()
	}
	return err
}

func (h *health) refusal() error {
	if h.Exhausted() {
		return ErrFull
	}
	return ErrHung
}

// AwaitRoom returns once commits no longer wait for space.
func (kv *keyValues) AwaitRoom(ctx context.Context) error {
	for {
		err := kv.Writable()
		if !errors.Is(err, ErrFull) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-kv.stopped:
			return err
		case <-time.After(recheck):
		}
	}
}

// allotmentsLast is the least time for which an allotment counts, since the free space shows a write's whole cost only later.
const allotmentsLast = 2 * time.Second

// allotments are the bytes that were granted in the present period of allotmentsLast, and in the one before.
type allotments struct {
	since        time.Time
	newer, older int64
}

// Allot reports whether so many bytes may be queued, and if so counts them as taken.
func (h *health) Allot(bytes int) bool {
	if h.Exhausted() {
		return false
	}
	free, cost := h.beyond(lastReserve), writeCost*int64(bytes)
	h.mu.Lock()
	defer h.mu.Unlock()
	c := &h.allotments
	if age := time.Since(c.since); age >= 2*allotmentsLast {
		*c = allotments{since: time.Now()}
	} else if age >= allotmentsLast {
		*c = allotments{since: time.Now(), older: c.newer}
	}
	if cost+c.newer+c.older > free {
		return false
	}
	c.newer += cost
	return true
}

package engine

import (
	"bytes"
	"context"
	"os"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
)

// A disk can keep a call for ever. So a transaction leaves its calls to other goroutines, with buffers of their own,
// and stops waiting once its caller has.

// diskGrace lets a sound disk finish, so that a cancelled call leaves nothing behind.
const diskGrace = 100 * time.Millisecond

// hungCalls are the process's, since threads are.
var hungCalls task.Abandoned

var errDiskHangs = failure.New(failure.Overloaded, "the disk of the device that ran the transaction is not answering")

// awaitDisk returns an error only if call has not ended.
func awaitDisk(ctx context.Context, call func()) error {
	switch {
	case ctx.Done() != nil && hungCalls.Full():
		return errDiskHangs
	case ctx.Err() != nil || !hungCalls.Await(ctx, diskGrace, call):
		return ctx.Err()
	}
	return nil
}

// awaitedPages is the source of a [Tx], and caller the context of its present call.
type awaitedPages struct {
	pages.Source
	caller context.Context
}

// spare has the present call read on its own goroutine if it is timed. That locks its thread, from which each handover
// takes a tenth of a millisecond. Such a call is another device's, which has a deadline of its own.
func (a *awaitedPages) spare(budget Budget) {
	if budget.Time > 0 {
		a.caller = context.Background()
	}
}

func (a *awaitedPages) Lend(n uint32) *pages.Page { return pages.Borrow(a.Source, n) }

func (a *awaitedPages) Read(n uint32, dst *pages.Page) error {
	if page := a.Lend(n); page != nil {
		*dst = *page
		return nil
	}
	from := a.Source
	for over, ok := from.(pages.Overlay); ok; over, ok = from.(pages.Overlay) { // whose changes may not outlast the caller
		if n >= over.Base.Count() {
			return over.Read(n, dst)
		}
		from = over.Base
	}
	var err error
	page := pages.New()
	if left := awaitDisk(a.caller, func() { err = from.Read(n, page) }); left != nil {
		return left
	}
	*dst = *page
	pages.Recycle(page)
	return err
}

var runBuffers = sync.Pool{New: func() any { return new([maxAhead]pages.Page) }}

func (a *awaitedPages) ReadRun(first uint32, dst []pages.Page) int {
	runs, ok := a.Source.(pages.RunReader)
	if !ok {
		return 0
	}
	var count int
	own, most := runBuffers.Get().(*[maxAhead]pages.Page), min(len(dst), maxAhead)
	if awaitDisk(a.caller, func() { count = runs.ReadRun(first, own[:most]) }) != nil {
		return 0
	}
	defer runBuffers.Put(own)
	return copy(dst, own[:count])
}

// awaitedFile is a temporary file on disk.
type awaitedFile struct {
	file  *os.File
	owner *file
}

func (f *awaitedFile) ReadAt(p []byte, off int64) (int, error) {
	var n int
	var err error
	own := make([]byte, len(p))
	if left := f.owner.await(func() { n, err = f.file.ReadAt(own, off) }); left != nil {
		return 0, left
	}
	return copy(p, own[:n]), err
}

func (f *awaitedFile) WriteAt(p []byte, off int64) (int, error) {
	var n int
	var err error
	own := bytes.Clone(p)
	if left := f.owner.await(func() { n, err = f.file.WriteAt(own, off) }); left != nil {
		return 0, left
	}
	return n, err
}

// discard doesn't wait, since even closing a deleted file writes to its disk.
func (f *awaitedFile) discard() {
	if f != nil {
		go func() {
			_ = f.file.Close() // the contents are unwanted
			_ = os.Remove(f.file.Name())
		}()
	}
}

// await is awaitDisk for the running statement, which fails if the call has not ended.
func (f *file) await(call func()) error {
	ctx := context.Background()
	if source, ok := f.base.(*awaitedPages); ok {
		ctx = source.caller
	}
	err := awaitDisk(ctx, call)
	if err != nil {
		_ = f.refuse(err)
	}
	return err
}

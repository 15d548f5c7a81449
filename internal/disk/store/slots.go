package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/pages"
)

const (
	pagesFolder = "pages"
	// rootSlots are the first slots of a page file. Nothing else lives there, so slot 0 can stand for "none".
	rootSlots = 2
	// zeroSlot stands for a page of zeros, which takes no disk. Deleting rows leaves many.
	zeroSlot = 1
	// longestRun is the most slots that are written by one system call.
	longestRun = 64
	// maxUnsynced bounds the bytes that wait for the disk, since every strand's commits queue behind them when they go.
	maxUnsynced = 16 << 20
)

var errLost = fmt.Errorf("%w: its place in the file was lost", ErrDamaged)

// pointer names a slot and what it must contain.
type pointer struct {
	slot uint32
	hash uint64
}

// slotFile is a strand's file: an array of page-sized slots. It is opened when it is used.
type slotFile struct {
	folder     folder
	name       string
	unreadable *unreadable
	reads      *readTimes // or nil
	share      *openFiles
	// dirty says that it has writes which must yet be synced.
	dirty atomic.Bool

	mu     sync.RWMutex // held for reading while file is in use
	file   vfs.File
	closed bool
	// readOnly says that the file could be opened only for reading.
	readOnly bool

	// These belong to the strand's one writer.
	busy     bitmap // slots that can't be written; nil until it has been worked out
	cursor   uint32 // every slot below it is busy
	written  bool   // since the file was opened, or last punched
	unsynced int
}

// access is what an operation needs of the file.
type access bool

const toRead, toWrite access = false, true

// use runs an operation on the open file.
func (f *slotFile) use(need access, operation func(vfs.File) error) error {
	f.mu.RLock()
	for !f.isOpen(need) {
		f.mu.RUnlock()
		if err := f.open(need); err != nil {
			return err
		}
		f.mu.RLock()
	}
	defer f.mu.RUnlock()
	return operation(f.file)
}

func (f *slotFile) isOpen(need access) bool { return f.file != nil && (need == toRead || !f.readOnly) }

func (f *slotFile) open(need access) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return ErrClosed
	}
	if f.isOpen(need) {
		return nil
	}
	path := f.folder.path(f.name)
	file, err := f.folder.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if f.folder.parent().hasLostPart(err) && f.folder.make() == nil { // the new file is empty, so its pages read as damaged
		file, err = f.folder.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	readOnly := err != nil
	if readOnly && need == toRead && errors.Is(err, syscall.EROFS) { // any other refusal must show as a strand that can't be opened
		if readable, refusal := f.folder.fs.Open(path); refusal == nil {
			file, err = readable, nil
		}
	}
	if err != nil {
		return err
	}
	if f.file != nil {
		_ = f.file.Close() // nothing was written
	} else {
		f.share.add(f)
	}
	f.file, f.readOnly = file, readOnly
	return nil
}

// release closes the descriptor, and for good if final.
func (f *slotFile) release(final bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = f.closed || final
	file := f.file
	if f.file = nil; file == nil {
		return nil
	}
	f.share.remove(f)
	return file.Close()
}

func (f *slotFile) stat() (vfs.FileInfo, error) { return f.folder.fs.Stat(f.folder.path(f.name)) }

func offset(slot uint32) int64 { return int64(slot) * pages.Size }

// readSlot reads a slot without checking its contents.
func (f *slotFile) readSlot(slot uint32, dst *pages.Page) error {
	err := f.readAt(slot, dst)
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) && f.unreadable.isBadSector(f, slot) {
		return fmt.Errorf("%w: slot %d: %w", ErrDamaged, slot, err)
	}
	return err
}

func (f *slotFile) readAt(slot uint32, dst *pages.Page) error {
	return f.use(toRead, func(file vfs.File) error {
		if f.reads != nil {
			defer f.reads.note(time.Now())
		}
		_, err := file.ReadAt(dst[:], offset(slot))
		return err
	})
}

// read returns what a pointer points to, or [ErrDamaged].
func (f *slotFile) read(at pointer, dst *pages.Page) error {
	if at.slot == 0 {
		return errLost
	}
	if at.slot == zeroSlot {
		*dst = zeroPage
	} else if err := f.readSlot(at.slot, dst); err != nil {
		return err
	}
	if pages.Hash(dst) != at.hash {
		return fmt.Errorf("%w: slot %d fails its checksum", ErrDamaged, at.slot)
	}
	return nil
}

func (f *slotFile) write(slot uint32, data []byte) error {
	f.written = true
	f.dirty.Store(true)
	err := f.use(toWrite, func(file vfs.File) error {
		_, err := file.WriteAt(data, offset(slot))
		return err
	})
	if f.unsynced += len(data); err == nil && f.unsynced >= maxUnsynced {
		return f.sync()
	}
	return err
}

func (f *slotFile) sync() error {
	defer f.dirty.Store(false)
	f.unsynced = 0
	return f.use(toWrite, vfs.File.SyncData)
}

// allocate takes the lowest free slot, which keeps the file short.
func (f *slotFile) allocate() uint32 {
	f.cursor = f.busy.nextAbsent(max(f.cursor, rootSlots))
	f.busy.add(f.cursor)
	return f.cursor
}

// punchFree turns the free slots into holes, unless the file takes up no more than keep slots beyond the busy ones.
func (f *slotFile) punchFree(keep int) error {
	return f.use(toWrite, func(file vfs.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if allocated(info) <= offset(uint32(f.busy.count()+keep)) {
			// One that is as small as this has nothing to give back, whichever snapshots end, so no rest need open it again.
			f.written = f.written && allocated(info) > offset(uint32(keep))
			return nil
		}
		f.written = false
		end := uint32(info.Size() / pages.Size)
		for from := f.busy.nextAbsent(rootSlots); from < end && err == nil; {
			to := from + 1
			for to < end && !f.busy.has(to) {
				to++
			}
			err = punch(file, offset(from), offset(to-from))
			from = f.busy.nextAbsent(to)
		}
		return err
	})
}

// slotWriter puts pages in free slots, and joins neighbours into one write. Its first error sticks.
type slotWriter struct {
	file  *slotFile
	first uint32
	run   *bytes.Buffer // nil while nothing is held back
	err   error
}

var runs = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (w *slotWriter) put(page *pages.Page) pointer {
	slot := w.file.allocate()
	if length := w.held(); slot != w.first+length || length == longestRun {
		_ = w.drain()
	}
	if w.run == nil {
		w.first, w.run = slot, runs.Get().(*bytes.Buffer) //nolint:forcetypeassert // the pool holds nothing else
	}
	w.run.Write(page[:])
	return pointer{slot, pages.Hash(page)}
}

// held counts the pages that put has held back.
func (w *slotWriter) held() uint32 {
	if w.run == nil {
		return 0
	}
	return uint32(w.run.Len() / pages.Size)
}

// drain writes them.
func (w *slotWriter) drain() error {
	if w.run == nil {
		return w.err
	}
	if w.err == nil {
		w.err = w.file.write(w.first, w.run.Bytes())
	}
	w.run.Reset()
	runs.Put(w.run)
	w.run = nil
	return w.err
}

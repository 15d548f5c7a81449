package store

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// patientFS is the file system as Pebble sees it. Pebble can't survive a failed write to its write-ahead log or its
// manifest, so here a write that fails waits and is tried again. Reads go on meanwhile.
type patientFS struct {
	vfs.FS
	health *health
	// vouch is told what each sync of a manifest has made durable.
	vouch func(manifestPrefix) error
	found replayed
	// running is false while Pebble opens. A write then gives up at once, since the open can be reported as failed.
	running atomic.Bool
	// opening orders the end of an open and the writes that fail it.
	opening sync.Mutex
	// unwritten has the paths of the tables that a failed open believes it has written.
	unwritten sync.Map
	// created says that Pebble has made a file since it began to open.
	created atomic.Bool
	// replayed lists the write-ahead logs that Pebble read as it last opened. Any others are spent.
	replayed []string
	// refused counts the writes that are waiting. Commits stay out of Pebble meanwhile, where they couldn't be cancelled.
	refused atomic.Int32
	// failedAt is when a call on a table's file last failed.
	failedAt atomic.Pointer[time.Time]
	// abandoned holds the error of a write that gave up. The database on disk then ends there, as at a power cut.
	// Pebble is told that later writes and deletions succeed, and the store's callers are told the truth.
	abandoned atomic.Pointer[error]
}

func isWAL(name string) bool   { return strings.HasSuffix(name, ".log") }
func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// open runs one of Pebble's opens, and fails it if any write did.
func (p *patientFS) open(open func() (*pebble.DB, error)) (*pebble.DB, error) {
	p.running.Store(false)
	p.created.Store(false)
	p.replayed = nil
	db, err := open()
	p.opening.Lock()
	p.running.Store(true)
	p.opening.Unlock()
	if failed := p.err(); failed != nil {
		if db != nil {
			_ = db.Close() // it has been writing to nowhere
		}
		for path := range p.unwritten.Range {
			_ = p.FS.Remove(path.(string)) // or else the next open does, once it has room to get so far
		}
		p.unwritten.Clear()
		p.abandoned.Store(nil)
		return nil, failed
	}
	return db, err
}

// failsOpen reports whether Pebble is opening, and if so fails that. Pebble must be told that the write succeeded, since
// it would repeat a failed flush for ever. It can't then open the file.
func (p *patientFS) failsOpen(name string, cause error) bool {
	p.opening.Lock()
	defer p.opening.Unlock()
	if p.running.Load() {
		return false
	}
	if p.abandoned.CompareAndSwap(nil, &cause); isTable(name) {
		p.unwritten.Store(name, true)
	}
	return true
}

// insist runs a write until it succeeds or is abandoned. Only a table's failure is reported to Pebble, which reads
// tables back and so can't be misled about them. No manifest on disk lists a table that was written too late.
func (p *patientFS) insist(name string, write func() error) error {
	if err := p.err(); err != nil {
		if isTable(name) && !p.failsOpen(name, err) {
			return p.pauseAfter(write())
		}
		return nil
	}
	err := write()
	if err == nil || p.failsOpen(name, err) {
		return nil
	}
	p.refused.Add(1)
	defer p.refused.Add(-1)
	err = p.health.retry(err, write)
	if err == nil {
		return nil
	}
	if p.abandoned.CompareAndSwap(nil, &err); isTable(name) {
		return err
	}
	return nil
}

func (p *patientFS) err() error {
	if err := p.abandoned.Load(); err != nil {
		return *err
	}
	return nil
}

func (p *patientFS) Unwrap() vfs.FS { return p.FS }

func (p *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.create(name, func() (vfs.File, error) { return p.FS.Create(name, category) })
}

func (p *patientFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.create(name, func() (vfs.File, error) {
		if info, err := p.Stat(old); err != nil || info.Size() > maxReusedWAL && p.FS.Remove(old) == nil {
			return p.FS.Create(name, category)
		}
		return p.FS.ReuseForWrite(old, name, category)
	})
}

func (p *patientFS) create(name string, open func() (vfs.File, error)) (vfs.File, error) {
	p.created.Store(true)
	p.found.forget(name)
	var file vfs.File
	var info vfs.FileInfo
	create := func() error {
		opened, err := open()
		if err != nil {
			return err
		}
		if info, err = opened.Stat(); err != nil {
			return errors.Join(err, opened.Close())
		}
		file = opened
		return nil
	}
	err := p.insist(name, create)
	if err == nil && file == nil { // the database was abandoned
		open = func() (vfs.File, error) { return vfs.NewMem().Create("unused", vfs.WriteCategoryUnspecified) }
		err = create()
	}
	if err != nil {
		return nil, err
	}
	if isTable(name) {
		return tableFile{file, p, name}, nil
	}
	log := &logFile{tableFile: tableFile{file, p, name}}
	if isManifest(name, p) {
		return &manifestFile{logFile: log}, nil
	}
	if isWAL(name) {
		return &walFile{logFile: log, opened: info, size: info.Size()}, nil
	}
	return log, nil
}

func (p *patientFS) Rename(from, to string) error {
	return p.insist(to, func() error { return p.FS.Rename(from, to) })
}

// Remove keeps the files of an abandoned database, which its manifest on disk may still list.
func (p *patientFS) Remove(name string) error {
	if p.err() != nil {
		return nil
	}
	return p.FS.Remove(name)
}

// List is the one read with which Pebble could fail an open after its first flush, when it has started goroutines
// that it wouldn't stop. It then looks only for files to delete.
func (p *patientFS) List(dir string) (names []string, err error) {
	if p.running.Load() || !p.created.Load() {
		return p.FS.List(dir)
	}
	err = p.insist(dir, func() (err error) {
		names, err = p.FS.List(dir)
		return err
	})
	return names, err
}

func (p *patientFS) OpenDir(name string) (vfs.File, error) {
	dir, err := p.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return patientDir{dir, p}, nil
}

func (p *patientFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if _, unwritten := p.unwritten.Load(name); unwritten {
		return nil, p.pauseAfter(p.err())
	}
	if isWAL(name) && !p.running.Load() {
		p.replayed = append(p.replayed, name)
	}
	if isWAL(name) || isManifest(name, p) {
		return p.found.open(p.FS, name)
	}
	file, err := p.FS.Open(name, options...)
	if !isTable(name) {
		return file, err
	} else if err != nil {
		return nil, p.pauseAfter(err)
	}
	return tableFile{file, p, name}, nil
}

// pauseAfter holds back a failure of a table's file that follows another, since Pebble repeats a failed flush or
// compaction at once.
func (p *patientFS) pauseAfter(err error) error {
	if !MayPass(err) && !errors.Is(err, errBadSector) {
		return err
	}
	if last := p.failedAt.Swap(new(time.Now())); last != nil && time.Since(*last) < 10*recheck {
		time.Sleep(recheck)
	}
	return err
}

// patientDir waits out failed syncs, at which Pebble would panic when it starts a log or a manifest.
type patientDir struct {
	vfs.File
	fs *patientFS
}

func (d patientDir) Sync() error { return d.fs.insist(pebbleFolder, d.File.Sync) }

// tableFile waits out failed writes. If its sync fails, Pebble writes the table again.
type tableFile struct {
	vfs.File
	fs   *patientFS
	name string
}

func (f tableFile) Write(b []byte) (int, error) {
	rest := b
	err := f.fs.insist(f.name, func() error {
		n, err := f.File.Write(rest)
		rest = rest[n:]
		return err
	})
	if err != nil {
		return len(b) - len(rest), err
	}
	return len(b), nil
}

func (f tableFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	return n, f.fs.pauseAfter(err)
}

func (f tableFile) SyncData() error {
	if err := f.File.SyncData(); err != nil && !f.fs.failsOpen(f.name, err) {
		return f.fs.pauseAfter(err)
	}
	return nil
}

// Preallocate does nothing. Pebble would reserve megabytes for the log of every idle node.
func (tableFile) Preallocate(_, _ int64) error { return nil }

// logFile also waits out failed syncs. The kernel may drop what it failed to sync and report success next time,
// so the unsynced bytes are kept and written again.
type logFile struct {
	tableFile
	synced   int64
	unsynced []byte
}

func (f *logFile) Write(b []byte) (int, error) {
	f.unsynced = append(f.unsynced, b...)
	return f.tableFile.Write(b)
}

// Close hides an error, at which Pebble would panic. All that matters in the file has been synced.
func (f *logFile) Close() error {
	_ = f.File.Close()
	return nil
}

func (f *logFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *logFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f *logFile) sync(sync func() error) error {
	again := false
	err := f.fs.insist(f.name, func() error {
		if again {
			if _, err := f.WriteAt(f.unsynced, f.synced); err != nil {
				return err
			}
		}
		again = true
		return sync()
	})
	if err != nil {
		return err
	}
	f.synced += int64(len(f.unsynced))
	if f.unsynced = f.unsynced[:0]; cap(f.unsynced) > 64<<10 {
		f.unsynced = nil
	}
	return nil
}

// manifestFile closes two gaps in how Pebble keeps its list of tables.
type manifestFile struct {
	*logFile
	hash xxh3.Hasher
}

func (f *manifestFile) Write(b []byte) (int, error) {
	_, _ = f.hash.Write(b)
	return f.logFile.Write(b)
}

func (f *manifestFile) Sync() error {
	// Pebble creates a manifest and then the marker that points to it, with no sync of the directory in between.
	// A power cut could keep the marker alone, which would pass for damage.
	if f.synced == 0 {
		if err := f.fs.insist(f.name, folder{f.fs.FS, f.fs.PathDir(f.name)}.sync); err != nil {
			return err
		}
	}
	if err := f.logFile.Sync(); err != nil || f.fs.err() != nil {
		return err
	}
	// Pebble takes a last record that has rotted for one that was torn, and silently loses the tables that it added.
	return f.fs.insist(f.name, func() error { return f.fs.vouch(manifestPrefix{f.fs.PathBase(f.name), f.synced, f.hash.Sum64()}) })
}

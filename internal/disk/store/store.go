// Package store is a device's data folder: its key, a log and a key-value space in Pebble that all strands share, and
// each strand's versioned pages in a file of its own. docs/formats/store.md describes the files.
package store

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/basics/secretfile"
)

var (
	// ErrLocked means that another node has the data folder open.
	ErrLocked error = failure.New(failure.Invalid, "another node is using the data folder; stop it, or choose another folder")
	// ErrDamaged means that the disk didn't return what was written to it.
	ErrDamaged = errors.New("data on disk is damaged")
	// ErrSnapshotExpired means that a snapshot was held while too much changed. It has a code, but is no
	// [failure.Error], since the leader would take that for a verdict.
	ErrSnapshotExpired = fmt.Errorf("%w: too much has changed since the transaction began, so begin again", failure.SnapshotExpired)
)

// Options configures [Open]. The zero value is ready to use.
type Options struct {
	// FS carries all I/O. Nil means the real disk.
	FS     vfs.FS
	Logger *slog.Logger
	// Salvage picks the keys to rescue from a damaged key-value space. Any of them may be missing afterwards,
	// or come back with an earlier value even if it was deleted.
	Salvage func(key []byte) bool
	// SalvageNote, if set, is a key that is saved with the rescued ones, with a value of one byte. It outlasts a start that fails.
	SalvageNote []byte
	// Told, if set, is asked once the folder is locked. It returns the last mark of the log that anyone has heard of, or 0 if
	// that is unknown. The pulse can't say so of a run that was killed while the pulse's own sync failed.
	Told func(key ed25519.PrivateKey) LogMark
}

// Store is an open data folder. Its methods are safe for concurrent use.
type Store struct {
	pressure
	*keyValues
	folder     folder
	lock       io.Closer
	key        ed25519.PrivateKey
	owning     sync.Once
	complete   atomic.Bool
	unreadable unreadable
	reads      readTimes
	files      openFiles
	loans      loans
	expanded   expanded

	mu      sync.Mutex
	strands map[ids.Strand]*Pages // nil once closed
}

// Open opens the data folder at dir, and creates it if need be.
func Open(dir string, o Options) (*Store, error) {
	if o.FS == nil {
		o.FS = realDisk
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Store{files: openFiles{most: ration.PageFiles()}, folder: folder{o.FS, dir}, strands: map[ids.Strand]*Pages{}}
	s.expanded.strands = make([]*Pages, expandedStrands)
	if err := s.open(o); err != nil {
		if s.lock != nil {
			err = errors.Join(err, s.lock.Close())
		}
		return nil, fmt.Errorf("open %s: %w", dir, explainFull(err))
	}
	return s, nil
}

func (s *Store) open(o Options) (err error) {
	if err := s.folder.sub(pagesFolder).make(); err != nil {
		return err
	}
	if o.FS == realDisk || o.FS == vfs.Default {
		if s.folder.dir, err = canonical(s.folder.dir); err != nil {
			return err
		}
		for _, name := range []string{keyFile, secretsFile, logFolder, pebbleFolder, damagedFolder, pagesFolder, keptFolder} { // the folder itself may hold others' files
			secretfile.Narrow(s.folder.path(name))
		}
	}
	if s.lock, err = s.folder.lock(); err != nil {
		return err
	}
	if err := dropUnreadable(s.folder, o.Logger); err != nil {
		return err
	}
	if s.key, err = loadKey(s.folder); err != nil {
		return err
	}
	complete, err := s.folder.has(completeFile)
	if err != nil {
		return err
	}
	s.complete.Store(complete)
	var told LogMark
	if o.Told != nil {
		told = o.Told(s.key)
	}
	s.keyValues, err = openKeyValues(s.folder, ids.DeviceOf(s.key), told, o)
	return err
}

// canonical is needed since, within one process, the lock goes by the spelling of the path.
func canonical(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// Close releases the folder. Page changes since the last checkpoint are dropped, as they would be by a crash.
func (s *Store) Close() error {
	s.mu.Lock()
	strands := s.strands
	s.strands = nil
	s.mu.Unlock()
	if strands == nil {
		return nil
	}
	s.StopWaiting()
	var errs []error
	for _, p := range strands {
		errs = append(errs, p.close())
	}
	s.nodeLog.close()
	err := errors.Join(append(errs, s.close())...)
	if err == nil {
		_ = s.nameplate.noteStop() // without it, the next run is only more careful
	}
	return errors.Join(err, s.lock.Close())
}

// Key returns the device's key, which is made on first use.
func (s *Store) Key() ed25519.PrivateKey { return s.key }

// Pages returns a strand's pages. They are empty, with a zero [Mark], if the strand is new or its file is beyond repair.
func (s *Store) Pages(strand ids.Strand) (*Pages, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.strands == nil {
		return nil, ErrClosed
	}
	if p := s.strands[strand]; p != nil {
		return p, nil
	}
	p, err := openPages(s, strand)
	if err != nil {
		return nil, fmt.Errorf("open the pages of strand %s: %w", strand, err)
	}
	s.strands[strand] = p
	return p, nil
}

// DropPages deletes a strand's pages. Its snapshots stop working.
func (s *Store) DropPages(strand ids.Strand) error {
	p, err := s.Pages(strand)
	if errors.Is(err, ErrClosed) {
		return err
	} else if err != nil { // a file that can't be opened can still be deleted
		defer s.measureSoon()
		return s.folder.sub(pagesFolder).remove(strand.String())
	}
	s.expanded.remove(p)
	// The strand's writer may be waiting for the very room that this makes. Its next use of the file fails.
	err = errors.Join(p.file.release(true), s.folder.sub(pagesFolder).remove(strand.String()))
	s.measureSoon()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.strands[strand] == p {
		delete(s.strands, strand)
	}
	return err
}

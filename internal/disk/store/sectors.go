package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	sectorSize = 4 << 10
	// suspectFor is how long after a sector's last failure the next one counts as the same trouble.
	suspectFor = time.Minute
)

var errBadSector = fmt.Errorf("%w: %w: a sector can't be read", ErrDamaged, pebble.ErrCorruption)

// sectorFS does for Pebble's files what [unreadable] does for pages: it reports a bad sector as damage, and leaves
// the EIO of a disk that has dropped out as it is.
type sectorFS struct {
	vfs.FS
	// probes is where to try whether the disk takes a write.
	probes folder

	// logFailed says that a read of a log or a manifest has given EIO. While presuming is set, any such counts as a bad sector.
	logFailed, presuming atomic.Bool

	mu       sync.Mutex
	suspects map[string]suspect // by file
}

type suspect struct {
	first, last time.Time
	confirmed   bool
}

func (s *sectorFS) Unwrap() vfs.FS { return s.FS }

func (s *sectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &sectorFile{File: file, fs: s, name: name}, nil
}

// patiently runs work, and runs it again when a sector that has failed it would count as bad.
func (s *sectorFS) patiently(work func() error) error {
	for {
		began, err := time.Now(), work()
		if !errors.Is(err, syscall.EIO) || !s.newSuspect(began) {
			return err
		}
		time.Sleep(badSectorAfter)
	}
}

// open is patiently for the store's open. A disk that takes no writes can't confirm a bad sector, and it is just there
// that ext4 has blocks which it failed to sync, and won't read. So a last try presumes that those hold nothing. It must
// fail, and change nothing, unless all that was synced is there.
func (s *sectorFS) open(work func() error) error {
	began, err := time.Now(), s.patiently(work)
	if !errors.Is(err, syscall.EIO) || !s.logFailed.Load() {
		return err
	}
	time.Sleep(badSectorAfter - time.Since(began))
	s.presuming.Store(true)
	defer s.presuming.Store(false)
	if work() == nil {
		return nil
	}
	return err
}

func (s *sectorFS) newSuspect(since time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, file := range s.suspects {
		if !file.first.Before(since) {
			return true
		}
	}
	return false
}

// isBad is told that a file has a sector that fails while another doesn't. confirm makes sure of that, at some cost.
func (s *sectorFS) isBad(name string, fails, confirm func() bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, file := time.Now(), s.suspects[name]
	if now.Sub(file.last) > suspectFor {
		file = suspect{first: now}
	}
	if now.Sub(file.first) >= badSectorAfter && !file.confirmed {
		if file.confirmed = confirm(); !file.confirmed {
			file.first = now
		}
	}
	if file.last = now; s.suspects == nil {
		s.suspects = map[string]suspect{}
	}
	s.suspects[name] = file
	return file.confirmed && failsOnASoundDisk(s.probes, "sector.probe", fails)
}

type sectorFile struct {
	vfs.File
	fs   *sectorFS
	name string
	// read is how far Read has got.
	read int64
}

func (f *sectorFile) Read(b []byte) (int, error) {
	n, err := f.File.Read(b)
	if f.read += int64(n); errors.Is(err, syscall.EIO) && f.hasBadSector(f.read, len(b)-n) {
		err = errBadSector
	}
	return n, err
}

func (f *sectorFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if errors.Is(err, syscall.EIO) && f.hasBadSector(offset, len(b)) {
		err = errBadSector
	}
	return n, err
}

// hasBadSector looks for one in a range of bytes whose read has just failed.
func (f *sectorFile) hasBadSector(offset int64, length int) bool {
	isLog := isWAL(f.name) || strings.HasSuffix(f.name, segmentSuffix)
	if isLog || isManifest(f.name, f.fs) {
		if f.fs.logFailed.Store(true); f.fs.presuming.Load() {
			return true
		}
	}
	info, err := f.Stat()
	if err != nil {
		return false
	}
	scratch, sectors := make([]byte, sectorSize), (info.Size()+sectorSize-1)/sectorSize
	// A few bad sectors can take all of a short file, so the key stands in for the rest of that. All of a log may be
	// from a sync that failed.
	const shortFile = 8
	fails := func(sector int64) bool {
		if sector == elsewhere && sectors > shortFile {
			return !isLog || !readsBack(f.fs.probes, "read.probe")
		} else if sector == elsewhere {
			key, err := f.fs.probes.read(keyFile)
			return err != nil || key == nil
		}
		_, err := f.File.ReadAt(scratch, sector*sectorSize)
		return err != nil && !errors.Is(err, io.EOF)
	}
	for at := offset / sectorSize; at*sectorSize < min(offset+int64(length), info.Size()); at++ {
		if fails(at) {
			other := soundSector(fails, at, sectors)
			return (other != elsewhere || !fails(other)) &&
				f.fs.isBad(f.name, func() bool { return fails(at) }, func() bool { return failsAlone(fails, at, other) })
		}
	}
	return false
}

// dropUnreadable deletes those of the folder's notes that lie on a bad sector. They hold only evidence, without which
// it counts at worst as a copy.
func dropUnreadable(f folder, log *slog.Logger) error {
	s := &sectorFS{FS: f.fs, probes: f}
	for _, name := range []string{ownerFile, nameplateFile, pulseFile, stoppedFile} {
		err := s.patiently(func() error {
			_, err := folder{s, f.dir}.read(name)
			return err
		})
		if errors.Is(err, errBadSector) {
			log.Error("a file can't be read, and is deleted", "file", f.path(name))
			err = f.remove(name)
		}
		if err != nil && (name != stoppedFile || !errors.Is(err, syscall.EIO)) { // see readLastStop
			return err
		}
	}
	return nil
}

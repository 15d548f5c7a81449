package engine

import (
	"errors"
	"io"
	"os"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/sql/programs"
)

// maxScratchMemory is how much of a scratch file stays in memory before it moves to disk.
const maxScratchMemory = 16 << 20

// createTemp is replaced by a test, for a disk that hangs.
var createTemp = os.CreateTemp

// scratchFile is a rollback journal, or a temporary file of a sort or an intermediate table. It is cheaper than
// SQLite's own memory journal, and doesn't count against the module's memory.
type scratchFile struct {
	private
	owner  *file
	memory blocks
	disk   *awaitedFile // nil while memory holds the contents
	dir    string       // where that is
	size   int64
}

func (s *scratchFile) ReadAt(p []byte, off int64) (int, error) {
	if s.disk != nil {
		n, err := s.disk.ReadAt(p, off)
		if err != nil && !errors.Is(err, io.EOF) {
			return n, s.owner.refuse(errScratch(err))
		}
		return n, err
	}
	return io.NewSectionReader(s.memory, 0, s.size).ReadAt(p, off)
}

func (s *scratchFile) WriteAt(p []byte, off int64) (int, error) {
	if err := s.grow(off + int64(len(p))); err != nil {
		return 0, s.owner.refuse(err)
	}
	if s.disk == nil {
		s.memory.write(p, off)
		return len(p), nil
	}
	n, err := s.disk.WriteAt(p, off)
	if err != nil && s.moveTo(s.owner.spareDir, s.disk) == nil {
		n, err = s.disk.WriteAt(p, off)
	}
	if err != nil {
		return n, s.owner.refuse(errScratch(err))
	}
	return n, nil
}

func (s *scratchFile) grow(size int64) error {
	if size <= s.size {
		return nil
	}
	stepped := size/dbfile.GrowthStep > s.size/dbfile.GrowthStep
	s.owner.scratchBytes += size - s.size
	s.size = size
	switch overhaul := s.owner.overhaul; {
	case overhaul != nil && s.disk != nil && stepped: // which has the disk for its only limit
		return overhaul.tmp.Check(dbfile.GrowthStep)
	case overhaul == nil && s.owner.scratchBytes > MaxTemp:
		return programs.ErrTooLarge("the statement's temporary space", MaxTemp, "add an index, or work on fewer rows")
	case s.disk != nil:
		return nil
	case size > maxScratchMemory || s.owner.scratchBytes > 4*maxScratchMemory:
		return s.moveToDisk()
	}
	had := s.memory.bytes()
	s.memory.grow(size)
	s.owner.scratchMemory += s.memory.bytes() - had
	return s.owner.draw(0)
}

func (s *scratchFile) emptyMemory() {
	s.owner.scratchMemory -= s.memory.bytes()
	s.memory.empty(s.size)
}

func (s *scratchFile) moveToDisk() error {
	first, second := os.TempDir(), s.owner.spareDir
	if s.owner.overhaul != nil { // TMPDIR may be memory
		first, second = second, first
	}
	err := s.moveTo(first, s.memory)
	if err != nil && s.moveTo(second, s.memory) != nil {
		return errScratch(err)
	}
	s.emptyMemory()
	return nil
}

// moveTo replaces the file on disk by a new one in dir.
func (s *scratchFile) moveTo(dir string, contents io.ReaderAt) error {
	if dir == "" || dir == s.dir {
		return errors.New("there is no other folder for temporary files")
	}
	var created *os.File
	var err error
	isSpare, create := dir == s.owner.spareDir, createTemp
	left := s.owner.await(func() {
		if isSpare {
			_ = os.Mkdir(dir, 0o700) // it may exist, and any other failure shows below
		}
		if created, err = create(dir, "strandline-"); err == nil {
			_ = os.Remove(created.Name()) // so that a crash leaves nothing; Windows refuses until Close
		}
	})
	if left != nil {
		return left
	} else if err != nil {
		return err
	}
	next := &awaitedFile{created, s.owner}
	if _, err := io.Copy(io.NewOffsetWriter(next, 0), io.NewSectionReader(contents, 0, s.size)); err != nil {
		next.discard()
		return err
	}
	s.disk.discard()
	s.disk, s.dir = next, dir
	return nil
}

func errScratch(cause error) error {
	return failure.New(failure.DiskFull, "the device that ran the transaction has no room for its temporary files, in TMPDIR or its data folder (%v)", cause)
}

// Truncate only ever empties a scratch file, except for a sorter's hint at its coming size.
func (s *scratchFile) Truncate(size int64) error {
	if size > 0 {
		return nil
	}
	return s.Close()
}

func (s *scratchFile) Size() (int64, error) { return s.size, nil }

// Close leaves s empty and usable.
func (s *scratchFile) Close() error {
	s.disk.discard()
	s.owner.scratchBytes -= s.size
	s.emptyMemory()
	s.disk, s.dir, s.size = nil, "", 0
	return nil
}

package engine

import (
	"io"
	"os"
	"slices"

	"github.com/strandline/strandline/internal/failure"
)

// maxScratchMemory is how much of a scratch file stays in memory before it moves to disk.
const maxScratchMemory = 16 << 20

// scratchFile is a rollback journal, or a temporary file of a sort or an intermediate table. It is cheaper than
// SQLite's own memory journal, and doesn't count against the module's memory.
type scratchFile struct {
	private
	owner  *file
	memory []byte
	disk   *os.File // nil while memory holds the contents
	size   int64
}

func (s *scratchFile) ReadAt(p []byte, off int64) (int, error) {
	if s.disk != nil {
		return s.disk.ReadAt(p, off)
	}
	if n := copy(p, s.memory[min(off, s.size):]); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

func (s *scratchFile) WriteAt(p []byte, off int64) (int, error) {
	if err := s.grow(off + int64(len(p))); err != nil {
		return 0, s.owner.refuse(err)
	}
	if s.disk == nil {
		return copy(s.memory[off:], p), nil
	}
	n, err := s.disk.WriteAt(p, off)
	if err != nil {
		return n, s.owner.refuse(errScratch(err))
	}
	return n, nil
}

func (s *scratchFile) grow(size int64) error {
	if size <= s.size {
		return nil
	}
	s.owner.scratchBytes += size - s.size
	s.size = size
	switch {
	case s.owner.scratchBytes > MaxTemp:
		return errTooLarge("the statement's temporary space", MaxTemp, "add an index, or work on fewer rows")
	case s.disk != nil:
		return nil
	case size > maxScratchMemory || s.owner.scratchBytes > 4*maxScratchMemory:
		return s.moveToDisk()
	case int(size) > cap(s.memory):
		s.memory = slices.Grow(s.memory, int(size))
	}
	s.memory = s.memory[:size]
	return nil
}

func (s *scratchFile) moveToDisk() (err error) {
	if s.disk, err = os.CreateTemp("", "strandline-"); err != nil {
		return errScratch(err)
	}
	_ = os.Remove(s.disk.Name()) // so that a crash leaves nothing; Windows refuses until Close
	_, err = s.disk.Write(s.memory)
	if s.memory = nil; err != nil {
		return errScratch(err)
	}
	return nil
}

// errScratch is a verdict rather than a fault, or any member could make a leader with no temporary space look broken.
func errScratch(cause error) error {
	return failure.New(failure.TooLarge, "the transaction needs temporary files, and can't have them (%v): work on fewer rows, or set TMPDIR", cause)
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
	if s.disk != nil {
		_ = s.disk.Close() // the contents are unwanted
		_ = os.Remove(s.disk.Name())
	}
	s.owner.scratchBytes -= s.size
	s.memory, s.disk, s.size = reuse(s.memory), nil, 0
	return nil
}

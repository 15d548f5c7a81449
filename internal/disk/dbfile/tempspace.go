package dbfile

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/strandline/strandline/internal/basics/failure"
)

// TempSpace is where an import or a restore keeps its copies.
type TempSpace struct {
	Dir string
	// Room, unless nil, returns how many more bytes they may take now.
	Room func() int64
}

// Free returns how many more bytes they may take now.
func (t TempSpace) Free() int64 {
	if t.Room == nil {
		return math.MaxInt64
	}
	return t.Room()
}

// ErrNoRoom is the refusal of a disk that has only so many bytes left.
func ErrNoRoom(room int64) error {
	return failure.New(failure.DiskFull, "this device's disk has room for %.1f MB more, and the copies that are made of the file need more than that", float64(room)/1e6)
}

// Check fails unless so many more bytes have room.
func (t TempSpace) Check(bytes int64) error {
	if room := t.Free(); bytes > room {
		return ErrNoRoom(room)
	}
	return nil
}

// NewFolder makes a folder there, for the named thing. The caller deletes it.
func (t TempSpace) NewFolder(what string) (string, error) {
	unmade := os.Mkdir(t.Dir, 0o700) // it may exist
	dir, err := os.MkdirTemp(t.Dir, "import-")
	if err != nil && errors.Is(errors.Join(unmade, err), syscall.ENOSPC) {
		return "", ErrNoRoom(0)
	} else if err != nil {
		return "", fmt.Errorf("import %s: %w", what, err)
	}
	return dir, nil
}

// Used returns the size of the files there, and whether there has ever been any.
func (t TempSpace) Used() (bytes int64, ever bool) {
	_ = filepath.Walk(t.Dir, func(_ string, info fs.FileInfo, err error) error {
		if ever = ever || err == nil; err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return nil // a file may just have been deleted
	})
	return bytes, ever
}

// DiscardIfOwn deletes a file that has been imported if it is in one of the space's own folders, as an upload is.
// The copies that follow need its room.
func (t TempSpace) DiscardIfOwn(path string) {
	own, absent := os.Stat(t.Dir)
	if above, err := os.Stat(filepath.Dir(filepath.Dir(path))); err == nil && absent == nil && os.SameFile(own, above) {
		_ = os.Remove(path) // or it goes with its folder
	}
}

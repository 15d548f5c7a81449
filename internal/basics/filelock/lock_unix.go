//go:build linux || darwin || freebsd

package filelock

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Lock creates a file and locks it, without waiting. Its error is a [*os.PathError] only if the file can't be opened.
func Lock(path string) (io.Closer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err = set(file, true); err == nil {
		return held{file}, nil
	}
	_ = file.Close()                                                          // nothing was written
	if errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) { // this system has only the older kind
		return vfs.Default.Lock(path)
	}
	return nil, err
}

type held struct{ file *os.File }

// Close unlocks first, since a child that is just starting has a copy of the descriptor.
func (h held) Close() error {
	_ = set(h.file, false) // closing does it too
	return h.file.Close()
}

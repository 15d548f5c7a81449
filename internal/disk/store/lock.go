package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const lockFile = "lock"

func (f folder) lock() (io.Closer, error) {
	lock, err := f.fs.Lock(f.path(lockFile))
	// Lock names the file only if it couldn't open it, which on Unix is not for being locked.
	if _, unopened := errors.AsType[*fs.PathError](err); err == nil || unopened {
		return lock, err
	}
	return nil, fmt.Errorf("%w (%w)", ErrLocked, err)
}

// IsIdle reports whether dir is known to be a data folder that no node has open. It holds the lock for an instant.
func IsIdle(dir string) bool {
	dir, err := canonical(dir)
	f := folder{vfs.Default, dir}
	if used, _ := f.has(lockFile); err != nil || !used {
		return false
	}
	lock, err := f.lock()
	if err != nil {
		return !errors.Is(err, ErrLocked) && isUnlocked(f.path(lockFile)) // as in a snapshot, which can't be written
	}
	return lock.Close() == nil
}

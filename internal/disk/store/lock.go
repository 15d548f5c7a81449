package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
)

const lockFile = "lock"

// ownLocks counts this process's locks by path. It can't ask after one of the older kind: closing any descriptor of the file releases that.
var ownLocks = struct {
	sync.Mutex
	count map[string]int
}{count: map[string]int{}}

func countLock(path string, change int) {
	ownLocks.Lock()
	defer ownLocks.Unlock()
	if ownLocks.count[path] += change; ownLocks.count[path] == 0 {
		delete(ownLocks.count, path)
	}
}

type countedLock struct {
	io.Closer
	path string
}

func (l countedLock) Close() error {
	defer countLock(l.path, -1)
	return l.Closer.Close()
}

func (f folder) lock() (io.Closer, error) {
	path := f.path(lockFile)
	countLock(path, 1)
	lock, err := f.fs.Lock(path)
	if err == nil {
		return countedLock{lock, path}, nil
	}
	countLock(path, -1)
	// Lock names the file only if it couldn't open it, which on Unix is not for being locked.
	if _, unopened := errors.AsType[*fs.PathError](err); unopened {
		return nil, err
	}
	return nil, fmt.Errorf("%w (%w)", ErrLocked, err)
}

// IsIdle reports whether dir is known to be a data folder that no node has open. On Unix it works on a disk that hangs for writes.
func IsIdle(dir string) bool {
	dir, err := canonical(dir)
	path := filepath.Join(dir, lockFile)
	ownLocks.Lock()
	defer ownLocks.Unlock()
	return err == nil && ownLocks.count[path] == 0 && isUnlocked(path)
}

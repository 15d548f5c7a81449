package store

import (
	"errors"
	"io"
	"os"
	"runtime"
	"syscall"
	_ "unsafe" // for linkname

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/strandline/strandline/internal/basics/filelock"
)

// Go lets a thread keep its processor during a system call, until the runtime's monitor has seen the same call twice. In a busy
// process that takes 10 to 20 ms, so a host with one core would stand still for most of its syncs. These hand the processor over first.

var realDisk vfs.FS = yieldingFS{vfs.Default}

type yieldingFS struct{ vfs.FS }

func (f yieldingFS) Unwrap() vfs.FS { return f.FS }

func (f yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return yielding(f.FS.Create(name, category))
}

func (f yieldingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return yielding(f.FS.ReuseForWrite(old, name, category))
}

func (f yieldingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return yielding(f.FS.OpenReadWrite(name, category, options...))
}

// Lock also locks a file on a read-only disk, where no lock for writing can be had.
func (f yieldingFS) Lock(name string) (io.Closer, error) { return lockAnyhow(name, filelock.Lock) }

// lockAnyhow also takes EIO for such a disk. Once its journal has aborted, ext4 gives that, and only then turns read-only.
func lockAnyhow(name string, forWriting func(string) (io.Closer, error)) (io.Closer, error) {
	lock, err := forWriting(name)
	if !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EIO) {
		return lock, err
	}
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	// The first lock keeps out a node that can write, and the second another that can't.
	err = errors.Join(
		unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}),
		unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func yielding(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return yieldingFile{file}, nil
}

type yieldingFile struct{ vfs.File }

func (f yieldingFile) SyncData() error {
	if runtime.GOMAXPROCS(0) > 1 {
		return f.File.SyncData()
	}
	if errno := syncWithoutProcessor(f.Fd()); errno != 0 {
		return errno
	}
	return nil
}

// syncWithoutProcessor must not grow its stack, since between the two calls it is outside the runtime.
//
//go:nosplit
//go:norace
func syncWithoutProcessor(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// The runtime has promised to keep these two: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

func dropFromCache(fd uintptr) bool { return unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) == nil }

//go:build unix

package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func identify(fs vfs.FS, path string) (fileIdentity, error) {
	file, err := fs.Open(path)
	if err != nil {
		return fileIdentity{}, err
	}
	var stat unix.Stat_t
	var born int64
	if file.Fd() != vfs.InvalidFd {
		born, err = birthTime(int(file.Fd())), unix.Fstat(int(file.Fd()), &stat)
	}
	// The device number is left out: it can change at a reboot.
	return fileIdentity{stat.Ino, born, stat.Ctim.Nano(), stat.Mtim.Nano(), stat.Ctim != stat.Mtim}, errors.Join(err, file.Close())
}

func makePrivate(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fchmod(int(file.Fd()), 0o600)
}

func isOutOfSpace(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// isUnlocked must not be asked of a file that this process has locked: closing it would release that lock.
func isUnlocked(path string) bool {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(uintptr(fd), unix.F_GETLK, &lock) == nil && lock.Type == unix.F_UNLCK
}

package filelock

import (
	"os"

	"golang.org/x/sys/unix"
)

// set doesn't use flock, which on Linux keeps out no lock of the older kind.
func set(file *os.File, locked bool) error {
	lock := unix.Flock_t{Type: unix.F_UNLCK}
	if locked {
		lock.Type = unix.F_WRLCK
	}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &lock)
}

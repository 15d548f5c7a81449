//go:build darwin || freebsd

package filelock

import (
	"os"

	"golang.org/x/sys/unix"
)

func set(file *os.File, locked bool) error {
	if locked {
		return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	return unix.Flock(int(file.Fd()), unix.LOCK_UN)
}

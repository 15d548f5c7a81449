//go:build unix

package dbfile

import (
	"os"
	"syscall"
)

// lockFolder takes a lock that ends with the process, unless someone else has it.
func lockFolder(path string) (unlock func(), locked bool) {
	folder, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return func() {}, false
	}
	if syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		_ = folder.Close()
		return func() {}, false
	}
	return func() { _ = folder.Close() }, true
}

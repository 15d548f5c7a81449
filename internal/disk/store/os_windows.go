package store

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/windows"
)

// identify stands the creation time in for the inode. Windows updates its other times too lazily to compare them.
func identify(fs vfs.FS, path string) (fileIdentity, error) {
	info, err := fs.Stat(path)
	if err != nil {
		return fileIdentity{}, err
	}
	data, ok := info.Sys().(*syscall.Win32FileAttributeData)
	if !ok {
		return fileIdentity{}, nil
	}
	return fileIdentity{Inode: uint64(data.CreationTime.Nanoseconds())}, nil
}

// makePrivate has nothing to do: a file inherits its folder's access list.
func makePrivate(vfs.File) error { return nil }

func isOutOfSpace(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL) ||
		errors.Is(err, syscall.ENOSPC)
}

// isUnlocked goes by whether the file opens, which here is what the lock prevents.
func isUnlocked(path string) bool {
	file, err := vfs.Default.Open(path)
	return err == nil && file.Close() == nil
}

package dbfile

import (
	"path/filepath"
	"syscall"
)

// lockFolder takes a lock that ends with the process, unless someone else has it. It is a file that only one may open for writing.
func lockFolder(path string) (unlock func(), locked bool) {
	name, err := syscall.UTF16PtrFromString(filepath.Join(path, "lock"))
	if err != nil {
		return func() {}, false
	}
	file, err := syscall.CreateFile(name, syscall.GENERIC_WRITE, syscall.FILE_SHARE_READ, nil, syscall.OPEN_ALWAYS, syscall.FILE_ATTRIBUTE_NORMAL, 0)
	if err != nil {
		return func() {}, false
	}
	return func() { _ = syscall.CloseHandle(file) }, true
}

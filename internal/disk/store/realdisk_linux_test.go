package store

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFolderIsLockedOnADiskThatRefusesWrites(t *testing.T) {
	for _, cause := range []error{syscall.EROFS, syscall.EIO} {
		path := filepath.Join(t.TempDir(), lockFile)
		ok(t, os.WriteFile(path, nil, 0o600))
		refusing := func(name string) (io.Closer, error) { return nil, &fs.PathError{Op: "open", Path: name, Err: cause} }
		lock, err := lockAnyhow(path, refusing)
		ok(t, err)
		_, readerErr := lockAnyhow(path, refusing)
		if _, writerErr := realDisk.Lock(path); readerErr == nil || writerErr == nil {
			t.Errorf("after %v it was locked twice", cause)
		}
		ok(t, lock.Close())
	}
}

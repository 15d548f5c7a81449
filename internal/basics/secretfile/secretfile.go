// Package secretfile keeps small files that only their owner may read.
package secretfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// Write replaces a file with one line. Whenever the power fails, the file is either as it was or whole.
func Write(path, line string) error { return WriteBytes(path, []byte(line+"\n")) }

// WriteBytes is [Write] for any content.
func WriteBytes(path string, content []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(content)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return Install(f.Name(), path)
}

// Read returns a file's content. It syncs the file if it can, since one that has just been moved or restored is not yet on the disk.
func Read(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	_, _ = f.Sync(), syncFolder(filepath.Dir(path)) // it may lie where nothing can be written
	return io.ReadAll(f)
}

// Narrow leaves files and folders to their owner alone, since a backup that keeps no modes brings them back open to all.
// It does what it can: some may not exist, and some file systems have no modes.
func Narrow(paths ...string) {
	const others = 0o077
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Mode()&others != 0 {
			_ = os.Chmod(path, info.Mode()&^others)
		}
	}
}

// Install moves a file that has been synced to path, in the same folder, and makes the new name outlast a power cut.
func Install(synced, path string) error {
	if err := os.Rename(synced, path); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

func syncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	// Windows and some file systems can't sync a folder.
	if err := dir.Sync(); runtime.GOOS != "windows" && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

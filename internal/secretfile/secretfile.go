// Package secretfile writes small files that only their owner may read.
package secretfile

import (
	"errors"
	"os"
	"path/filepath"
)

// Write replaces a file with one line. Whenever the power fails, the file is either as it was or whole.
func Write(path, line string) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.WriteString(line + "\n")
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	if dir, err := os.Open(filepath.Dir(path)); err == nil {
		_ = dir.Sync() // Windows can't sync a folder
		_ = dir.Close()
	}
	return nil
}

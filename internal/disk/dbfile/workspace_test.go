package dbfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestAnExportDeletesWhatAKilledOneLeftAndSparesOneThatRuns(t *testing.T) {
	dir, killed := t.TempDir(), t.TempDir()
	full := func(io.Writer) error { return syscall.ENOSPC }
	export := func(path string, fill func(io.Writer) error) error {
		return Replacement{Verb: "export", Magic: Magic, Fill: fill}.At(t.Context(), path)
	}
	err := export(filepath.Join(dir, "monday.db"), func(file io.Writer) error {
		if _, err := file.Write(make([]byte, 4096)); err != nil {
			return err
		}
		if err := os.CopyFS(killed, os.DirFS(dir)); err != nil { // as a kill would leave it
			return err
		}
		_ = export(filepath.Join(dir, "other.db"), full)
		if left, _ := os.ReadDir(dir); len(left) != 1 {
			t.Error("beside a running export there is", left)
		}
		return full(file)
	})
	if !errors.Is(err, failure.DiskFull) {
		t.Error("a full disk gave", err)
	}
	_ = export(filepath.Join(killed, "tuesday.db"), full)
	for _, folder := range []string{dir, killed} {
		if left, _ := os.ReadDir(folder); len(left) > 0 {
			t.Error("there is still", left)
		}
	}
}

//go:build unix

package witness

import (
	"log/slog"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/store"
)

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
// A replica that was verified under the id from after the restore shows no stale rows once that id is not intact.
func TestALateMarkTellsARestoredFolderNothingNew(t *testing.T) {
	dir := t.TempDir()
	disk, err := store.Open(filepath.Join(dir, "data"), store.Options{})
	must(t, err)
	original := disk.DiskID()
	must(t, disk.Close())
	shell := exec.CommandContext(t.Context(), "cp", "-a", "data", "restored")
	shell.Dir = dir
	must(t, shell.Run())
	disk, err = store.Open(filepath.Join(dir, "restored"), store.Options{})
	must(t, err)
	w, err := Open(Options{Disk: disk, Now: time.Now, Logger: slog.New(slog.DiscardHandler), Changed: func() {}})
	must(t, err)
	defer func() { w.Close(); must(t, disk.Close()) }()
	if disk.DiskID() == original {
		t.Fatal("the restore went unnoticed")
	}
	restored := w.Disk()
	if earlierMark(w); w.FateOf(restored).Intact {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
}

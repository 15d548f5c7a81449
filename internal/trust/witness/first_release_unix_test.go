//go:build unix

package witness

import (
	"log/slog"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/disk/store"
)

// A folder of the first release has no lineage. Its backup must look for the marks that it has filed since its upgrade,
// whichever of the two was touched. A copy must file none there, or a trial on it would prove its original old.
func TestAFolderWithNoLineageKeepsItsMarksUnlessItIsCopied(t *testing.T) {
	const touch, duplicate = "chmod -R g+rX data", "cp -a data copy && rm -r data && mv copy data"
	for name, test := range map[string]struct {
		changes []string
		kept    bool
	}{
		"left alone":              {nil, true},
		"touched":                 {[]string{touch}, true},
		"touched twice":           {[]string{touch, touch}, true},
		"copied":                  {[]string{duplicate}, false},
		"copied and then touched": {[]string{duplicate, touch}, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			disk, err := store.Open(filepath.Join(dir, "data"), store.Options{})
			must(t, err)
			first := disk.DiskID()
			for _, change := range test.changes {
				must(t, disk.Close())
				time.Sleep(20 * time.Millisecond) // the file system's clock is coarse
				shell := exec.CommandContext(t.Context(), "sh", "-c", "rm data/stopped && "+change)
				shell.Dir = dir
				must(t, shell.Run())
				disk, err = store.Open(filepath.Join(dir, "data"), store.Options{})
				must(t, err)
			}
			w, err := Open(Options{Disk: disk, Now: time.Now, Logger: slog.New(slog.DiscardHandler), Changed: func() {}})
			must(t, err)
			if kept := w.marks.firstLineage == first; kept != test.kept {
				t.Error("it looks for the marks of its first id:", kept)
			}
			w.Close(nil)
			must(t, disk.Close())
		})
	}
}

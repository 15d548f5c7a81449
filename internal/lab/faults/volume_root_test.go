//go:build namespaces && linux

package faults

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestFreedSpaceOutlastsAPowerCut(t *testing.T) {
	v, err := newVolume(filepath.Join(t.TempDir(), "node"))
	if err != nil {
		t.Fatal(err)
	}
	defer v.close()
	if err := errors.Join(v.fill(0), command("sync", "-f", v.dir), v.unfill(), v.losePower()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(v.filler()); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the filler is back: %v", err)
	}
}

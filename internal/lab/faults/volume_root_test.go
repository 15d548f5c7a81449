//go:build namespaces && linux

package faults

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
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

func TestAVolumeOutlastsAPowerCutBesideAnotherMountNamespace(t *testing.T) {
	v, err := newVolume(filepath.Join(t.TempDir(), "node"))
	if err != nil {
		t.Fatal(err)
	}
	defer v.close()
	bystander := exec.CommandContext(t.Context(), "sleep", "600")
	bystander.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if err := bystander.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = bystander.Wait() }) // it has been killed
	if err := v.losePower(); err != nil {
		t.Error(err)
	}
}

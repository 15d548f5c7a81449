package store

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// On a frozen file system, opening a file for writing never returns.
func TestAskingWhetherAFolderIsIdleOpensNothingForWriting(t *testing.T) {
	dir := t.TempDir()
	if IsIdle(dir) {
		t.Error("an empty folder counts as a data folder")
	}
	s := open(t, dir, Options{})
	if IsIdle(dir) {
		t.Error("it is idle while open")
	}
	ok(t, s.Close())
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	ok(t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, filepath.Join(dir, lockFile), unix.IN_CLOSE_WRITE)
	ok(t, err)
	idle := IsIdle(dir)
	if n, _ := unix.Read(events, make([]byte, 1024)); !idle || n > 0 {
		t.Error("idle:", idle, "opened for writing:", n > 0)
	}
}

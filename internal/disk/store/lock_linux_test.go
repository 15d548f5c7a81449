package store

import (
	"os"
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

// The question is the one that another process, of any release, would ask.
func TestReadingAFoldersFilesDoesNotFreeItsLocks(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, Options{})
	for _, path := range []string{filepath.Join(dir, lockFile), filepath.Join(dir, pebbleFolder, "LOCK")} {
		_, err := os.ReadFile(path)
		if ok(t, err); isUnlocked(path) {
			t.Error(path, "is not locked")
		}
	}
	ok(t, s.Close())
	if !isUnlocked(filepath.Join(dir, lockFile)) {
		t.Error("it is still locked")
	}
}

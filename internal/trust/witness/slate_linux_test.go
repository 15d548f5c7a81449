package witness

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/internal/disk/store"
)

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // never fails
	return key
}

func noteOf(t *testing.T, key ed25519.PrivateKey, folder string) Note {
	t.Helper()
	s, err := OpenSlate(key, folder)
	must(t, err)
	defer s.Close()
	note, err := s.Read()
	must(t, err)
	return note
}

func TestASlateHasOneUserAndLastsAsLongAsItsFolder(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", "")
	t.Cleanup(SweepSlates)
	key, folder, note := newKey(), t.TempDir(), Note{1, 2, 3, store.Progress{Batches: 4, Log: 5}}
	s, err := OpenSlate(key, folder)
	must(t, err)
	must(t, s.Write(note))
	if _, err := OpenSlate(key, "/a/copy"); err == nil {
		t.Fatal("it was opened twice")
	}
	must(t, s.Close())
	SweepSlates()
	if got := noteOf(t, key, folder); got != note {
		t.Fatal("it says", got)
	}
	must(t, os.Remove(folder))
	SweepSlates()
	if got := noteOf(t, key, folder); got != (Note{}) {
		t.Fatal("without its folder, it still says", got)
	}
}

func TestASlateIsRefusedIfItCouldBeRestoredOrForged(t *testing.T) {
	key := newKey()
	dir, err := os.MkdirTemp(sharedMemory, "strandline-test") //nolint:usetesting // it must be in memory
	must(t, err)
	defer os.RemoveAll(dir)
	t.Setenv("RUNTIME_DIRECTORY", dir+":/another")
	noteOf(t, key, "/data")
	files, err := filepath.Glob(dir + "/*")
	must(t, err)
	must(t, os.Chmod(files[0], 0o666))
	if _, err := OpenSlate(key, "/data"); err == nil {
		t.Error("it took a file that anyone may write")
	}
	t.Setenv("RUNTIME_DIRECTORY", "/usr")
	if _, err := OpenSlate(key, "/data"); err == nil || err.Error() != "/usr is not in memory" {
		t.Error("on a disk, it gave", err)
	}
}

func BenchmarkSlateWrite(b *testing.B) {
	b.Cleanup(SweepSlates)
	s, err := OpenSlate(newKey(), b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	for b.Loop() {
		if err := s.Write(Note{1, 2, 3, store.Progress{Batches: 4, Log: 5}}); err != nil {
			b.Fatal(err)
		}
	}
}

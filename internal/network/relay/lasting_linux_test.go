package relay

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/internal/network/rendezvous"
)

func TestARelayStartsThoughItsMarksCannotBeRead(t *testing.T) {
	dir := t.TempDir()
	if err := os.Symlink("/proc/self/mem", filepath.Join(dir, lastingFile)); err != nil { // its first page gives EIO
		t.Fatal(err)
	}
	if _, err := openLastingLog(dir, new(rendezvous.Board), slog.New(slog.DiscardHandler)); err != nil {
		t.Error(err)
	}
}

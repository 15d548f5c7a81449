//go:build unix

package certificate

import (
	"log/slog"
	"os"
	"testing"
)

func TestARestoredFolderOfCertificatesIsClosedToOthers(t *testing.T) {
	dir := t.TempDir()
	if err := os.Chmod(dir, 0o755); err != nil {
		t.Fatal(err)
	}
	defer ByACME(Order{Dir: dir, Host: "localhost", Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}).cache.Stop()
	if info, err := os.Stat(dir); err != nil || info.Mode().Perm() != 0o700 {
		t.Error("it is", info, err)
	}
}

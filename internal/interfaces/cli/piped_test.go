package cli

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline"
)

func TestAPipedDatabaseIsNotImportedWithoutItsLog(t *testing.T) {
	s, _, _ := openBehindProxy(t, new(atomic.Int32))
	path := filepath.Join(t.TempDir(), "app.db")
	db, err := sqlite3.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	filling := db.Exec(`CREATE TABLE t(x); PRAGMA journal_mode = WAL; INSERT INTO t VALUES('only in the log')`)
	contents, err := os.ReadFile(path)
	if err := errors.Join(filling, err); err != nil {
		t.Fatal(err)
	}
	s.stdin = bytes.NewReader(contents)
	if _, err := s.create(t.Context(), s.node, "app", strandline.CreateOptions{From: "-"}); err == nil || !strings.Contains(err.Error(), "-wal") {
		t.Fatalf("got %v, want a refusal that names the log", err)
	}
}

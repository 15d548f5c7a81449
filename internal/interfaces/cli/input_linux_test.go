package cli

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func TestARedirectedDatabaseIsImportedWithItsLog(t *testing.T) {
	s, _, _ := openBehindProxy(t, new(atomic.Int32))
	path := filepath.Join(t.TempDir(), "app.db")
	db, err := sqlite3.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	filling := db.Exec(`CREATE TABLE t(x); PRAGMA journal_mode = WAL; INSERT INTO t VALUES('only in the log')`)
	redirected, err := os.Open(path)
	if err := errors.Join(filling, err); err != nil {
		t.Fatal(err)
	}
	defer redirected.Close()
	s.stdin = redirected
	if _, err := s.create(t.Context(), s.node, "app", strandline.CreateOptions{From: "-"}); err != nil {
		t.Fatal(err)
	}
	if got, err := s.node.Strand("app").Run(t.Context(), client.Transaction{SQL: "SELECT x FROM t"}); err != nil || len(got.Rows) != 1 {
		t.Fatalf("it has %v: %v", got, err)
	}
}

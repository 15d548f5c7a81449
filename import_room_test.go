package strandline_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline"
)

func TestTheCopiesOfAnImportOrARestoreLeaveTheDisksReservesAlone(t *testing.T) {
	d := newTroubled(t, "admin") // with 52 MiB to spare
	const rows = "CREATE TABLE big(b); INSERT INTO big SELECT zeroblob(1000000) FROM generate_series(1, 57);"
	script, database := filepath.Join(t.TempDir(), "big.sql"), filepath.Join(t.TempDir(), "big.db")
	d.is(os.WriteFile(script, []byte("PRAGMA max_page_count=1000000;"+rows), 0o600), nil)
	must(must(d.founder.Create(d.ctx, "big", strandline.CreateOptions{From: script})).Export(d.ctx, database))
	for _, path := range []string{script, database} {
		if _, err := d.node.Create(d.ctx, "big", strandline.CreateOptions{From: path}); !errors.Is(err, strandline.ErrDiskFull) {
			t.Error("importing", path, "gave", err)
		}
		if _, err := d.Restore(d.ctx, path); !errors.Is(err, strandline.ErrDiskFull) {
			t.Error("restoring", path, "gave", err)
		}
	}
}

package engine

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/internal/disk/dbfile"
)

func TestPublicPagesAreASoundDatabaseWithNothingPrivate(t *testing.T) {
	dir := t.TempDir()
	whole, public := filepath.Join(dir, "whole.db"), filepath.Join(dir, "public.db")
	// Rows of each size around a page's limits, in every kind of b-tree, fill several trunks of a free list that isn't empty.
	must(t, WithFile(background, whole, "rwc", func(f *PlainFile) error {
		return f.Exec(`PRAGMA secure_delete=ON; BEGIN; CREATE TABLE t(body); CREATE TABLE gone(body);
			CREATE TABLE strand_private_rows(id INTEGER PRIMARY KEY, body UNIQUE);
			CREATE TABLE strand_private_keyed(body PRIMARY KEY) WITHOUT ROWID;
			CREATE TABLE strand_private_small(body); INSERT INTO strand_private_small VALUES('secret');
			INSERT INTO strand_private_rows SELECT (value - 500) << (value % 2 * 50), value || substr(replace(hex(zeroblob(value * 2)), '00', 'secret'), 1, value * 9)
				FROM generate_series(1, 1000);
			INSERT INTO strand_private_keyed SELECT body FROM strand_private_rows;
			INSERT INTO t SELECT replace(body, 'secret', 'public') FROM strand_private_rows;
			INSERT INTO gone VALUES(zeroblob(50000)); DROP TABLE gone; COMMIT`)
	}))
	file, err := openPageFile(whole)
	must(t, err)
	defer file.Close()
	src, err := newStrand(t, "").pool.Public(background, Base{Index: 1 << 20, Pages: file})
	must(t, err)
	var sent bytes.Buffer
	must(t, dbfile.WritePages(background, src, &sent))
	if bytes.Contains(sent.Bytes(), []byte("secret")) {
		t.Error("a private row was sent")
	}
	must(t, os.WriteFile(public, sent.Bytes(), 0o600))
	must(t, WithFile(background, public, "ro", func(f *PlainFile) error {
		rows, err := f.Query(`SELECT *, (SELECT count(*) FROM t), (SELECT count(*) FROM strand_private_keyed) FROM pragma_integrity_check`)
		equal(t, rows, [][]any{{"ok", int64(1000), int64(0)}})
		return err
	}))
}

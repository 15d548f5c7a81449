package engine

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/text/encoding/unicode"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

func importStrand(t *testing.T, path string) *testStrand {
	t.Helper()
	tmp := t.TempDir()
	src, cleanUp, err := Import(background, path, dbfile.TempSpace{Dir: tmp})
	must(t, err)
	head := newMemory()
	for n := range src.Count() {
		head.Changes.Pages[n], head.Changes.Count = new(pages.Page), n+1
		must(t, src.Read(n, head.Changes.Pages[n]))
	}
	must(t, cleanUp())
	wantEmpty(t, tmp)
	s := openStrand(t, head)
	must(t, s.writer.System(StartQuarantine))
	s.checkQuarantine()
	s.exec(`CREATE TABLE added(v); INSERT INTO added VALUES(zeroblob(1e4)); DROP TABLE added`)
	s.want(`SELECT * FROM pragma_integrity_check, pragma_page_size, pragma_auto_vacuum`, "ok|4096|0")
	return s
}

func wantEmpty(t *testing.T, dir string) {
	t.Helper()
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%s was left behind", left[0].Name())
	}
}

func writeFile(t *testing.T, contents string) string {
	path := filepath.Join(t.TempDir(), "in put%20?#.sql")
	must(t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func TestImportDatabase(t *testing.T) {
	for _, settings := range []string{
		`PRAGMA page_size=512; PRAGMA auto_vacuum=FULL`, `PRAGMA page_size=65536; PRAGMA journal_mode=WAL`, `PRAGMA encoding='UTF-16le'`,
	} {
		t.Run(settings, func(t *testing.T) {
			path := writeFile(t, "")
			db, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READWRITE)
			must(t, err)
			defer func() { must(t, db.Close()) }() // still open, so that the rows are only in the log
			must(t, db.Exec(settings+`; CREATE TABLE t(v); INSERT INTO t(rowid, v) VALUES(7, 'é'); PRAGMA user_version=3`))
			s := importStrand(t, path)
			s.want(`SELECT t.rowid, v, user_version FROM t, pragma_user_version`, "7|é|3")
			s.want(`SELECT name FROM sqlite_schema`, "t")
		})
	}
}

func TestImportScript(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("-- by PowerShell\r\nCREATE TABLE t AS SELECT 'Zoë'")
	must(t, err)
	importStrand(t, writeFile(t, utf16)).want(`SELECT * FROM t`, "Zoë")

	importStrand(t, writeFile(t, "CREATE TABLE t AS SELECT 'a\r\nb\u00a0\n.c'\r\n")).want(`SELECT * FROM t`, "a\nb\u00a0\n.c")

	// The rows outgrow the buffer that the script is read through. The virtual table is spelled as the sqlite3 shell dumps it.
	dump := sqltext.ByteOrderMark + "PRAGMA page_size=1024; PRAGMA journal_mode=WAL; PRAGMA foreign_keys=OFF;\r\nBEGIN TRANSACTION;\r\n" + wallet +
		"CREATE TABLE t(v CHECK(require(v != '', 'empty')));\n" + strings.Repeat("INSERT INTO t VALUES('a;"+strings.Repeat("b", 998)+"');\r\n", 1500) +
		`PRAGMA writable_schema=ON;
		INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','r','r',0,'CREATE VIRTUAL TABLE r USING fts5vocab(f, row)');
		PRAGMA writable_schema=OFF; CREATE VIRTUAL TABLE f USING fts5(v); INSERT INTO f VALUES('word'); COMMIT; VACUUM`
	s := importStrand(t, writeFile(t, dump))
	s.want(`SELECT count(*), sum(length(v)), term FROM t, r`, "1500|1500000|word")
}

func TestImportExplainsBadInput(t *testing.T) {
	outside := filepath.Join(t.TempDir(), "outside.db")
	for contents, want := range map[string]failure.Error{
		"CREATE TABLE t(v);\n\nINSERT INTO u VALUES(1);": {Code: failure.SQL, Message: "line 3: no such table"},
		"": {Code: failure.Invalid, Message: "holds no table"},
		"BEGIN; CREATE TABLE t(v); ROLLBACK; -- due to errors":                                  {Code: failure.Invalid, Message: "holds no table"},
		"BEGIN; CREATE TABLE t(v);":                                                             {Code: failure.Invalid, Message: "cut short"},
		"CREATE TABLE t(v);\nINSERT INTO t VALUES('Zo\xeb');":                                   {Code: failure.Invalid, Message: "line 2: it is neither"},
		"CREATE TABLE t(v);\r-- rows\rINSERT INTO t VALUES(1);":                                 {Code: failure.SQL, Message: "carriage return"},
		"CREATE TABLE strand_members(gene)":                                                     {Code: failure.SQL, Message: "the table strand_members"},
		"CREATE TABLE t(v); CREATE TRIGGER g BEFORE DELETE ON t BEGIN SELECT md5(1); END":       {Code: failure.SQL, Message: "the trigger g (no such function"},
		"CREATE TABLE t(v); CREATE VIEW spy AS SELECT 1 FROM t, 'strand_private_keys' USING(v)": {Code: failure.SQL, Message: "the view spy"},
		"CREATE TABLE t(v); INSERT INTO t VALUES(zeroblob(17e6))":                               {Code: failure.SQL, Message: "the table t (one of its values"},
		"CREATE TABLE t(id\u00a0INTEGER PRIMARY KEY)":                                           {Code: failure.SQL, Message: "no-break"},
		"CREATE TABLE t(v);\n.import rows.csv t":                                                {Code: failure.SQL, Message: ".import is a command"},
		"\x89PNG\x00\x00":                                                                       {Code: failure.Invalid, Message: "neither"},
		dbfile.Magic + strings.Repeat("x", 5000):                                                {Code: failure.Invalid, Message: "not a database"},
		"ATTACH '" + outside + "' AS o":                                                         {Code: failure.SQL, Message: "ATTACH"},
		"ATTACH '" + outside + "' || '' AS o":                                                   {Code: failure.SQL, Message: "ATTACH"},
		"VACUUM INTO '" + outside + "'":                                                         {Code: failure.SQL, Message: "ATTACH"},
		"CREATE TABLE t(m REFERENCES strand_members ON DELETE CASCADE)":                         {Code: failure.Forbidden, Message: "foreign key"},
	} {
		tmp := t.TempDir()
		_, _, err := Import(background, writeFile(t, contents), dbfile.TempSpace{Dir: tmp})
		wantFailure(t, err, want.Code, want.Message)
		wantEmpty(t, tmp)
	}
	wantEmpty(t, filepath.Dir(outside))
	_, _, err := Import(background, outside, dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Invalid, "outside.db")
}

func TestAnExportWhoseChecksAskWhoWritesCanBeImported(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(signer CHECK (signer = strand_member())); INSERT INTO t VALUES('ann')`)
	path := writeFile(t, "")
	must(t, Export(background, s.head, path))
	importStrand(t, path).want(`SELECT * FROM t`, "ann")
}

func TestExport(t *testing.T) {
	s := newWallet(t)
	must(t, s.writer.System(func(sys programs.System) error { return sys.Exec(`UPDATE strand_private_marks SET seq = 'top secret'`) }))
	s.cut()
	wantFailure(t, Export(background, s.head, writeFile(t, "a private key")), failure.Invalid, "not a SQLite database")
	path := writeFile(t, dbfile.Magic+"an earlier export")
	cancelled, cancel := context.WithCancel(background)
	cancel()
	if err := Export(cancelled, s.head, path); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, want the context's error", err)
	}
	must(t, Export(background, s.head, path))
	files, _ := os.ReadDir(filepath.Dir(path))
	contents, _ := os.ReadFile(path)
	equal(t, []any{len(files), bytes.Contains(contents, []byte("top secret"))}, []any{1, false})

	db, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READONLY)
	must(t, err)
	r, err := plain{db}.run(stmt(`SELECT integrity_check, payer, (SELECT count(*) FROM strand_members) FROM pragma_integrity_check, payments`))
	must(t, errors.Join(err, db.Close()))
	equal(t, show(r.Rows), "ok|bob|3")
	importStrand(t, path).want(`SELECT payer FROM payments`, "bob")

	must(t, os.WriteFile(path+"-wal", nil, 0o600))
	wantFailure(t, Export(background, s.head, path), failure.Invalid, "in use")
}

func TestAnExportLeavesFreePagesOut(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v); INSERT INTO t SELECT zeroblob(1e5) FROM generate_series(1, 50); DELETE FROM t WHERE rowid != 7`)
	path := writeFile(t, "")
	must(t, Export(background, s.head, path))
	info, err := os.Stat(path)
	must(t, err)
	if info.Size() > 2e5 || UsedBytes(s.head) > 2e5 {
		t.Errorf("one row takes %d bytes, and %d in an export", UsedBytes(s.head), info.Size())
	}
	files, _ := os.ReadDir(filepath.Dir(path))
	equal(t, len(files), 1)
	plainRows := func(f *PlainFile) error {
		rows, err := f.Query(`SELECT rowid FROM t`)
		equal(t, show(rows), "7")
		return err
	}
	must(t, WithFile(background, path, "ro", plainRows))
}

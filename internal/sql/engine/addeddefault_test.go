package engine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

// The results are those of SQLite 3.54.1, for a row that is older than the column and for one that is newer.
func TestARowThatIsOlderThanItsColumnKeepsItsValue(t *testing.T) {
	for column, want := range map[string]string{
		`TEXT DEFAULT 0.00`: `'0.00' '0.0'`, `VARCHAR(9) DEFAULT -1.50`: `'-1.50' '-1.5'`, `TEXT DEFAULT (+1e3)`: `'1e3' '1000.0'`,
		`TEXT DEFAULT 7`: `'7' '7'`, `REAL DEFAULT 1.50`: `1.5 1.5`, `INT DEFAULT 2.0`: `2 2`, `DEFAULT 2.0`: `2.0 2.0`,
	} {
		s := writtenByPlainSQLite(t, `CREATE TABLE other(a DEFAULT 1.0); CREATE TABLE t(id INTEGER PRIMARY KEY, b TEXT DEFAULT 3.0);
			INSERT INTO t(id) VALUES(1); ALTER TABLE t ADD c `+column+`; CREATE INDEX i ON t(c)`)
		s.exec(`SELECT c FROM t; INSERT INTO t(id) VALUES(2); UPDATE t SET b = c`)
		s.want(`SELECT quote(c) FROM t NOT INDEXED`, want)
		s.want(`PRAGMA integrity_check`, "ok")
	}
	s := writtenByPlainSQLite(t, `CREATE TABLE t(a INT) STRICT; INSERT INTO t VALUES(1); ALTER TABLE t ADD c ANY DEFAULT 2.0`)
	s.want(`SELECT quote(c) FROM t`, "2.0")
}

func TestEachUseOfADefaultForANewValueTakesItForANumber(t *testing.T) {
	s := newStrand(t, `CREATE TABLE fees(fee TEXT PRIMARY KEY); INSERT INTO fees VALUES('1.5'), ('9');
		CREATE TABLE t(fee TEXT NOT NULL ON CONFLICT REPLACE DEFAULT 1.50 REFERENCES fees ON DELETE SET DEFAULT, id)`)
	for _, write := range []string{
		`INSERT INTO t DEFAULT VALUES`, `INSERT INTO t(id) SELECT fee FROM t`, `INSERT INTO t VALUES(NULL, 1)`, `UPDATE t SET fee = NULL WHERE fee > ''`,
		`UPDATE t SET fee = '9'; DELETE FROM fees WHERE fee = '9'`,
	} {
		s.exec(`SELECT fee FROM t; ` + write)
		s.want(`SELECT DISTINCT fee FROM t`, "1.5")
	}
}

// indexedByEarlierSQLite has a row that lacks its fee, and an index that holds '0.00' for it.
func indexedByEarlierSQLite(fee string) string {
	return `CREATE TABLE t(a); INSERT INTO t VALUES(1); ALTER TABLE t ADD fee TEXT DEFAULT "0.00"; CREATE INDEX i ON t(fee)` + redefine(`"0.00"`, fee)
}

func TestAnIndexOnAnAddedColumnStaysSoundAndImports(t *testing.T) {
	path := filepath.Join(t.TempDir(), "app.db")
	must(t, WithFile(background, path, "rwc", func(f *PlainFile) error { return f.Exec(exportedMembers + "); " + indexedByEarlierSQLite("0.00")) }))
	file, err := os.ReadFile(path)
	must(t, err)
	for _, s := range []*testStrand{openPages(t, file), importStrand(t, path)} {
		s.want(`SELECT fee FROM t NOT INDEXED`, "0.00")
		s.exec(`DELETE FROM t WHERE a = 1`)
		s.want(`PRAGMA integrity_check`, "ok")
	}
}

func TestAScrubRebuildsAnIndexOnADefaultThatHasChanged(t *testing.T) {
	for _, fee := range []string{`(CAST(0.00 AS TEXT))`, `-''inf''`} {
		s := writtenByPlainSQLite(t, indexedByEarlierSQLite(fee))
		s.scrub()
		s.want(`PRAGMA integrity_check`, "ok")
	}
}

func TestADefaultThatCastsTheTimeHoldsUpNoUpgrade(t *testing.T) {
	if (column{byDefault: `cast(unixepoch('subsecond') * 1000 as integer)`}).hasAmbiguousDefault() {
		t.Error("it would check the table's indexes")
	}
}

func TestARowKeepsADefaultThatAnotherSQLiteWorkedOut(t *testing.T) {
	cast := writtenByPlainSQLite(t, indexedByEarlierSQLite(`(CAST(0.00 AS TEXT))`))
	path := filepath.Join(t.TempDir(), "new.db")
	db, err := sqlite3.Open(path) // SQLite 3.55 as it comes, which shows '0.0'
	must(t, err)
	must(t, errors.Join(db.Exec(`CREATE TABLE t(a); INSERT INTO t VALUES(1); ALTER TABLE t ADD fee TEXT DEFAULT 0.00`), db.Close()))
	const fee = `SELECT fee FROM t NOT INDEXED`
	wantFailure(t, cast.read(fee), failure.CatchingUp, "another version of SQLite")
	wantFailure(t, cast.checkQuarantine().read(fee), failure.Rejected, "ALTER COLUMN")
	cast.exec(`ALTER TABLE t ALTER COLUMN fee TO fee TEXT DEFAULT '0.00'`)
	cast.want(fee, "0.00")

	_, _, err = Import(background, path, dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Invalid, "UPDATE of every row")
	db, err = sqlite3.Open(path)
	must(t, err)
	must(t, errors.Join(db.Exec(`UPDATE t SET fee = fee`), db.Close()))
	importStrand(t, path).want(fee, "0.0")
}

// Each was added to a table by the second release, and read by that and by this one.
func TestOnlyTheDefaultsThatReleasesReadDifferentlyAreAmbiguous(t *testing.T) {
	for want, defaults := range map[bool][]string{
		true: {
			`CAST(1.50 AS TEXT)`, `CAST(-1.50 AS VARCHAR(9))`, `CAST(1e3 AS NUMERIC)`, `cast(.5 as text)`, `CAST(12345678901234567890 AS TEXT)`,
			`CAST('inf' AS REAL)`, `-'Inf'`, `CAST(CAST(1.50 AS TEXT) AS BLOB)`,
		},
		false: {``, `0.00`, `-1.50`, `'info'`, `x'00'`, `CAST(0 AS TEXT)`, `CAST(1.50 AS REAL)`, `CAST(1.50 AS INTEGER)`, `CAST('{}' AS BLOB)`, `CAST(1.5 * 2 AS TEXT)`},
	} {
		for _, text := range defaults {
			if (column{byDefault: text}).hasAmbiguousDefault() != want {
				t.Errorf("%s: want %v", text, want)
			}
		}
	}
}

func TestNoNewRowLacksAColumnWithAnAmbiguousDefault(t *testing.T) {
	const add = `ALTER TABLE t ADD fee TEXT DEFAULT (CAST(1.50 AS TEXT))`
	s := newStrand(t, `CREATE TABLE t(a); INSERT INTO t VALUES(1)`)
	tx := s.begin(admin)
	_, err := tx.Run(background, stmt(add))
	wantFailure(t, err, failure.SQL, "plain literal")
	s.run(tx, `DELETE FROM t`)
	s.run(tx, add)
	must(t, s.commit(admin, tx))
}

func TestOneShortRowIsFoundInAnyKindOfTable(t *testing.T) {
	var wide string
	for i := range 900 { // whose header goes on in an overflow page
		wide += fmt.Sprintf(", c%d DEFAULT 'text'", i)
	}
	for _, table := range []string{`(a INTEGER PRIMARY KEY, b AS (a))`, `(a, b, PRIMARY KEY(a, a COLLATE NOCASE)) WITHOUT ROWID`, `(a PRIMARY KEY` + wide + `) WITHOUT ROWID`} {
		for spared, want := range map[int]string{0: "", 1: "fee", 333: "fee", 700: "fee"} {
			s := writtenByPlainSQLite(t, `CREATE TABLE t`+table+`; ALTER TABLE t ADD early DEFAULT (CAST(1.50 AS TEXT));
				INSERT INTO t(a) SELECT value FROM generate_series(1, 700); ALTER TABLE t ADD fee DEFAULT (CAST(1.50 AS TEXT));
				UPDATE t SET fee = fee WHERE a <> `+fmt.Sprint(spared)+`; ALTER TABLE t ADD late`)
			s.checkQuarantine().want(`SELECT reason FROM strand_quarantine`, want)
		}
	}
}

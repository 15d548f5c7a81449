package engine

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

// read returns the error of a query on a device.
func (s *testStrand) read(sql string, args ...any) error {
	s.t.Helper()
	tx, err := s.pool.Begin(s.base(), member("bob", "read"), false)
	must(s.t, err)
	defer tx.Close()
	_, err = tx.Run(background, stmt(sql, args...))
	return err
}

func secondReleasesExport(t *testing.T) []byte { return unpack(t, "testdata/second-release.db.gz") }

func refill(index string) string {
	return `INSERT INTO ` + index + `(` + index + `) VALUES('delete-all'); INSERT INTO ` + index + `(rowid, body) SELECT * FROM docs WHERE id < 9`
}

// oldQueries are of that export. If there is a remedy, the leader can't mend the object.
var oldQueries = []struct{ sql, unscreened, right, remedy string }{
	{`SELECT note FROM days WHERE date(at, '+24:00') = '2026-01-02'`, "", "stale", ""},
	{`SELECT count(*) FROM sound WHERE date(at) = '2026-01-01'`, "1", "1", ""},
	{`SELECT a FROM prices ORDER BY a`, "0.5 1e-2", "1e-2 0.5", ""},
	{`SELECT count(*) FROM twice WHERE round(a) = 0`, "1", "2", `DROP INDEX by_round; CREATE INDEX by_round ON twice(round(a))`},
	{`SELECT count(*) FROM keyed WHERE b = 0`, "1", "2", `CREATE TABLE copy AS SELECT * FROM keyed NOT INDEXED; DROP TABLE keyed; ALTER TABLE copy RENAME TO keyed`},
	{`SELECT a FROM same_prices ORDER BY a DESC LIMIT 1`, "1e-2", "0.5", `CREATE TABLE copy AS SELECT * FROM same_prices NOT INDEXED; DROP TABLE same_prices;
		CREATE TABLE same_prices(a TEXT COLLATE decimal PRIMARY KEY) WITHOUT ROWID; INSERT OR IGNORE INTO same_prices SELECT a FROM copy; DROP TABLE copy`},
	{`SELECT fee FROM fees NOT INDEXED`, "1.5 9", "1.50 9", `ALTER TABLE fees ALTER COLUMN fee TO fee TEXT NOT NULL DEFAULT '1.50'`},
	{`SELECT fee FROM whole`, "9", "9", ""},
	{`SELECT rowid FROM own('rent')`, "2 3", "3", ""},
	{`SELECT rowid FROM outside('re*')`, "2 3", "3", ""},
	{`SELECT rowid FROM partial('rent OR private')`, "2 3", "3", refill("partial")},
	{`SELECT rowid FROM bare('rent')`, "2 3", "3", refill("bare")},
	{`SELECT rowid FROM sizeless('rent')`, "2 3", "3", refill("sizeless")},
	{`SELECT rowid FROM coarse('rent')`, "3", "3", ""},
	{`SELECT rowid FROM short('rent')`, "3", "3", ""},
}

func TestWhatTheSecondReleaseWroteIsMendedOrRefusedWithItsRemedy(t *testing.T) {
	for _, interactive := range []bool{false, true} {
		s := openPages(t, secondReleasesExport(t))
		for _, q := range oldQueries {
			equal(t, s.unscreened(q.sql), q.unscreened)
			if q.unscreened == q.right { // the device proves it sound for itself
				s.want(q.sql, q.right)
			} else if err := s.read(q.sql); !IsUnchecked(err) {
				t.Errorf("before the leader's check, %s gave %v", q.sql, err)
			}
		}
		s.checkQuarantine()
		for _, q := range oldQueries {
			if q.remedy != "" {
				wantFailure(t, s.read(q.sql), failure.Rejected, "An admin must")
				wantFailure(t, s.try(admin, `CREATE TABLE found AS `+q.sql), failure.Rejected, "An admin must")
				s.exec(`SAVEPOINT s; ` + q.remedy + `; ` + q.sql + `; ROLLBACK TO s; RELEASE s`)
				wantFailure(t, s.try(admin, `SAVEPOINT s; `+q.remedy+`; `+q.sql+`; ROLLBACK TO s; `+q.sql+`; RELEASE s`), failure.Rejected, "An admin must")
				wantFailure(t, s.read(q.sql), failure.Rejected, "An admin must")
				if interactive {
					must(t, s.migrate(q.remedy))
				} else {
					s.exec(q.remedy)
				}
			}
			s.want(q.sql, q.right)
		}
		s.want(`SELECT * FROM strand_quarantine`, "")
		s.exec(`DELETE FROM docs WHERE id = 3`) // which would have uncovered more
		for _, index := range []string{"own", "outside", "partial", "bare", "coarse", "short"} {
			s.want(`SELECT rowid FROM `+index+`('rent')`, "")
		}
		s.want(`PRAGMA integrity_check`, "ok")
	}
}

func TestNoWayOfNamingASuspectGetsRoundTheQuarantine(t *testing.T) {
	s := openPages(t, secondReleasesExport(t)).checkQuarantine()
	s.exec(`CREATE TABLE mine(fee, n); CREATE TABLE child(b REFERENCES keyed(b)); CREATE VIEW found AS SELECT rowid AS id FROM bare('rent');
		CREATE TRIGGER counts AFTER DELETE ON mine BEGIN UPDATE sound SET at = (SELECT count(*) FROM found); END; ALTER TABLE sizeless RENAME TO renamed`)
	for _, sql := range []string{
		`SELECT * FROM all_fees`, `SELECT 1 FROM mine JOIN fees USING (fee)`, `SELECT fee FROM fees WHERE fee > ''`, `SELECT fee FROM fee_words`,
		`INSERT INTO fee_words(fee_words) VALUES('rebuild')`, `INSERT INTO mine SELECT * FROM fees`, `CREATE INDEX more ON fees(id, fee)`, `REINDEX fees`,
		`ALTER TABLE fees ALTER COLUMN id TO id INTEGER PRIMARY KEY`, `ALTER TABLE twice ALTER COLUMN a TO a NOT NULL`,
		`SELECT count(*) FROM found`, `DELETE FROM mine`, `SELECT * FROM bare_words`, `SELECT 1 FROM bare WHERE bare = 'rent'`, `SELECT 1 FROM renamed('rent')`,
		`SELECT 1 FROM own('the') JOIN partial('rent') ON own.rowid = partial.rowid`, `INSERT INTO twice VALUES(0.1)`,
		`INSERT INTO child VALUES(1)`, `PRAGMA foreign_key_check`, `SELECT * FROM pragma_foreign_key_check`,
		`CREATE TABLE copy AS SELECT * FROM same_prices NOT INDEXED WHERE a = '0.01'`,
	} {
		if err := s.try(admin, sql); codeOf(err) != failure.Rejected {
			t.Errorf("%s gave %v", sql, err)
		}
	}
	wantFailure(t, s.try(admin, `ALTER TABLE fees ALTER COLUMN fee TO fee TEXT NOT NULL`), failure.Rejected, "NULL")
	wantFailure(t, s.try(admin, `ALTER TABLE fees ALTER COLUMN fee TO fee REAL DEFAULT 1.5`), failure.SQL, "keep its type")
	wantFailure(t, s.try(admin, `REINDEX twice`), failure.Rejected, "UNIQUE")
	wantFailure(t, s.try(admin, `DROP VIEW strand_quarantine`), failure.Forbidden, "")
}

// SQLite would plan the statement again for its argument, after it had been screened.
func TestAnArgumentDoesNotLeadToAStalePartialIndex(t *testing.T) {
	s := writtenByPlainSQLite(t, `CREATE TABLE t(a, b); INSERT INTO t VALUES(1.2, 1); CREATE INDEX i ON t(b) WHERE ceil(a) = 1`+redefine("ceil", "round"))
	equal(t, show(s.query(`SELECT a FROM t WHERE round(a) = ? AND b = 1`, 1)), "1.2")
	s.exec(`REINDEX t`)
	s.want(`SELECT a FROM t WHERE round(a) = 1 AND b = 1`, "1.2")
}

func TestAStatementThatNeedsNoSuspectRuns(t *testing.T) {
	s := openPages(t, secondReleasesExport(t))
	for range 2 {
		s.want(`SELECT note FROM days WHERE at = '2026-01-01'`, "stale")
		s.want(`SELECT count(*) FROM twice NOT INDEXED`, "2")
		s.want(`SELECT body FROM partial WHERE rowid = 2`, "milk")
		s.checkQuarantine()
	}
	s.exec(`INSERT INTO docs VALUES(4, 'new'); UPDATE docs SET body = 'newer' WHERE id = 4; DELETE FROM docs WHERE id = 4`)
}

func TestAQuarantineOutlastsAnExportAndItsRestore(t *testing.T) {
	old := filepath.Join(t.TempDir(), "old.db")
	must(t, os.WriteFile(old, secondReleasesExport(t), 0o600))
	s := openPages(t, secondReleasesExport(t)).checkQuarantine()
	exported := filepath.Join(t.TempDir(), "new.db")
	must(t, ExportAt(background, s.head, Mark{Position: 1}, exported))
	for _, path := range []string{old, exported} {
		must(t, WithFile(background, path, "rw", func(f *PlainFile) error { return f.Exec(`DROP TABLE same_prices`) }))
		_, err := ImportInto(background, path, filepath.Join(t.TempDir(), "copy"), dbfile.TempSpace{Dir: t.TempDir()})
		wantFailure(t, err, failure.Invalid, "rows of fees")
	}
	must(t, WithFile(background, old, "rw", func(f *PlainFile) error {
		return f.Exec(`DROP TRIGGER kept; DROP INDEX by_fee; UPDATE fees SET fee = '1.50' WHERE id = 1; DROP INDEX by_round; DROP TABLE keyed`)
	}))
	const firstSearch = 8
	for _, q := range oldQueries[:firstSearch] {
		s.exec(q.remedy)
	}
	must(t, ExportAt(background, s.head, Mark{Position: 1}, exported))
	for _, path := range []string{old, exported} {
		strands := []*testStrand{importStrand(t, path)}
		for _, patch := range []bool{false, true} {
			restored := openPages(t, secondReleasesExport(t)).checkQuarantine()
			must(t, restored.restoreFrom(t, path, patch))
			strands = append(strands, restored)
		}
		for _, s := range strands {
			s.want(`SELECT kind FROM strand_quarantine`, "search search search")
			s.want(`SELECT fee FROM fees ORDER BY fee`, "1.50 9")
			for _, q := range oldQueries[firstSearch:] {
				if q.remedy != "" {
					wantFailure(t, s.read(q.sql), failure.Rejected, "An admin must")
					s.exec(q.remedy)
				}
				s.want(q.sql, q.right)
			}
		}
	}
}

// Nothing can prove such an index sound but the word of the strand that wrote it.
func TestAnUnchangedExportVouchesForItsSearchIndexes(t *testing.T) {
	const search = `SELECT rowid FROM f('re*')`
	s := newStrand(t, `CREATE VIRTUAL TABLE f USING fts5(a, content = '', prefix = 2); INSERT INTO f(rowid, a) VALUES(1, 'rent'), (2, 'rest')`)
	s.exec(`INSERT INTO f(f, rowid, a) VALUES('delete', 2, 'rest')`)
	path := filepath.Join(t.TempDir(), "export.db")
	must(t, ExportAt(background, s.head, Mark{Position: 2}, path))
	must(t, s.restoreFrom(t, path, false))
	s.want(search, "1")
	importStrand(t, path).want(search, "1")

	must(t, WithFile(background, path, "rw", func(f *PlainFile) error { return f.Exec(`CREATE TABLE edited(a)`) }))
	wantFailure(t, importStrand(t, path).read(search), failure.Rejected, "no content")
}

func TestADumpsSearchIndexIsChecked(t *testing.T) {
	old := openPages(t, secondReleasesExport(t))
	dump := `PRAGMA writable_schema = ON; INSERT INTO sqlite_schema VALUES('table', 'sizeless', 'sizeless', 0,
		'CREATE VIRTUAL TABLE sizeless USING fts5(body, content = '''', columnsize = 0)');` +
		old.unscreened(`SELECT sql || ';' FROM sqlite_schema WHERE name GLOB 'sizeless_*'
			UNION ALL SELECT printf('INSERT INTO sizeless_data VALUES(%d, %s);', id, quote(block)) FROM sizeless_data
			UNION ALL SELECT printf('INSERT INTO sizeless_idx VALUES(%d, %s, %d);', segid, quote(term), pgno) FROM sizeless_idx
			UNION ALL SELECT printf('INSERT INTO sizeless_config VALUES(%Q, %d);', k, v) FROM sizeless_config`)
	wantFailure(t, newStrand(t, dump).read(`SELECT rowid FROM sizeless('rent')`), failure.Rejected, "no content")
}

// Copying a table puts it in this SQLite's order, in which two of these keys are one.
func TestNoCopyLosesARowWhoseKeyHasBecomeEqualToAnother(t *testing.T) {
	s := openPages(t, secondReleasesExport(t)).checkQuarantine()
	s.exec(`DROP TABLE fees; DROP TABLE keyed; DROP TABLE twice; CREATE TABLE bulk AS SELECT zeroblob(1e6); DROP TABLE bulk`)
	path := filepath.Join(t.TempDir(), "export.db")
	must(t, Export(background, s.head, path))
	file, err := os.ReadFile(path)
	must(t, err)
	equal(t, openPages(t, file).unscreened(`SELECT count(*) FROM same_prices`), "3")
	_, _, err = Import(background, path, dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Invalid, "same_prices")
}

// A request may go on from a failed statement, and its key would keep that failure for good.
func TestNoProgramThatNeedsAnUncheckedObjectGetsAVerdict(t *testing.T) {
	const search = `SELECT rowid FROM own('rent')`
	s := openPages(t, secondReleasesExport(t))
	for _, statements := range [][]string{{`INSERT INTO sound ` + search}, {search, `CREATE TABLE later(a)`}} {
		wantFailure(t, s.submit(admin, requestOf(t, actionsOf(statements...)...)).Err, failure.Overloaded, "another version")
	}
	s.want(`SELECT name FROM sqlite_schema WHERE name = 'later'`, "")
}

func TestTheNodesOwnChecksAreScreened(t *testing.T) {
	for _, sql := range []string{
		`ALTER TABLE fees ADD COLUMN more CHECK (fee <> '1.50')`, // which is what its users saw
		`ALTER TABLE fees ADD COLUMN more AS (nullif(fee, '1.50')) NOT NULL`,
		`PRAGMA foreign_keys = OFF; CREATE TABLE child(b REFERENCES keyed(b)); INSERT INTO child VALUES(1)`, // which only the stale index has
	} {
		t.Run(sql, func(t *testing.T) {
			wantFailure(t, openPages(t, secondReleasesExport(t)).checkQuarantine().try(admin, sql), failure.Rejected, "An admin must")
		})
	}
}

func TestNoChainOfVirtualTablesGetsRoundTheQuarantine(t *testing.T) {
	for _, sql := range []string{
		`CREATE VIEW v AS SELECT rowid AS id, fee FROM fee_words; CREATE VIRTUAL TABLE f USING fts5(fee, content = v, content_rowid = id); SELECT fee FROM f`,
		`CREATE VIEW v AS SELECT rowid AS id, 1 AS a FROM bare('rent'); CREATE VIRTUAL TABLE f USING fts5(a, content = v, content_rowid = id); SELECT rowid FROM f`,
	} {
		t.Run(sql, func(t *testing.T) {
			wantFailure(t, openPages(t, secondReleasesExport(t)).checkQuarantine().try(admin, sql), failure.Rejected, "An admin must")
		})
	}
}

func TestASoundStrandIsUsableBeforeTheLeadersCheck(t *testing.T) {
	const schema = `CREATE TABLE t(id INTEGER PRIMARY KEY, at, body); CREATE INDEX by_day ON t(date(at));
		INSERT INTO t VALUES(1, '2026-01-01', 'rent'), (2, '2026-01-02', 'rest');`
	for _, options := range []string{``, `, prefix = 2`, `, content = t, content_rowid = id, prefix = 2`, `, content = ''`} {
		erase := `DELETE FROM f WHERE rowid = 2`
		if strings.Contains(options, "content") {
			erase = `INSERT INTO f(f, rowid, body) VALUES('delete', 2, 'rest')`
		}
		s := writtenByPlainSQLite(t, schema+`CREATE VIRTUAL TABLE f USING fts5(body`+options+`); INSERT INTO f(f, rank) VALUES('secure-delete', 1);
			INSERT INTO f(rowid, body) SELECT id, body FROM t; DELETE FROM t WHERE id = 2;`+erase)
		for range 3 { // enough for a statement to be cached
			s.want(`SELECT count(*) FROM t WHERE date(at) = '2026-01-01'`, "1")
			s.want(`SELECT rowid FROM f('re*')`, "1")
		}
		queued := script(t, `INSERT INTO t SELECT 3, '2026-01-01', 'rent' FROM f('rent'); INSERT INTO f(rowid, body) VALUES(3, 'rent');
			INSERT INTO t(at) SELECT '2026-01-01' FROM f('rent')`)
		wantFailure(t, s.submit(admin, queued).Err, failure.Overloaded, "another version")
		must(t, s.writer.RunUntil(background, admin, queued, Budget{ProvesSuspects: true}).Err)
		s.cut()
		s.want(`SELECT count(*) FROM t WHERE date(at) = '2026-01-01'`, "4")
	}
}

func TestADevicesProofHoldsOnlyForTheRowsThatItSaw(t *testing.T) {
	const query = `SELECT count(*) FROM twice WHERE round(a) = 0`
	tx := openPages(t, secondReleasesExport(t)).begin(admin)
	defer tx.Close()
	for _, sql := range []string{`SAVEPOINT s`, `DROP INDEX by_round`, `CREATE INDEX by_round ON twice(round(a))`, query, `ROLLBACK TO s`, `SELECT rowid FROM coarse('rent')`, `SELECT count(*) FROM sound`} {
		_, err := tx.Run(background, stmt(sql))
		must(t, err)
	}
	for _, sql := range []string{query, `SELECT 1 FROM coarse('rent'), sizeless('rent')`} {
		if _, err := tx.Run(background, stmt(sql)); !IsUnchecked(err) {
			t.Errorf("%s gave %v", sql, err)
		}
	}
}

// The stale index lacks the key 5, so its child seems to have been an orphan already.
func TestAStaleIndexExcusesNoNewOrphan(t *testing.T) {
	s := writtenByPlainSQLite(t, `PRAGMA foreign_keys = OFF; CREATE TABLE parent(a, b AS (ceil(a)) UNIQUE); INSERT INTO parent VALUES(0.9), (1.2), (5.2);
		CREATE TABLE child(b REFERENCES parent(b)); INSERT INTO child VALUES(5), (7)`+redefine("ceil", "round")).checkQuarantine()
	remedy := func(kept string) string {
		return `PRAGMA foreign_keys = OFF; CREATE TABLE copy AS SELECT * FROM parent NOT INDEXED; DROP TABLE parent;
			CREATE TABLE parent(a, b AS (round(a)) UNIQUE); INSERT INTO parent SELECT a FROM copy WHERE ` + kept + `; DROP TABLE copy`
	}
	wantFailure(t, s.try(admin, remedy(`a < 1`)), failure.Rejected, "a row of child refers to a missing row")
	s.exec(remedy(`a > 1`)) // which the real orphan doesn't hinder
	s.want(`SELECT b FROM child WHERE b NOT IN (SELECT b FROM parent)`, "7")
}

// Its users saw '1.50', which has a parent. This SQLite reads '1.5', which has none.
func TestAnAmbiguousDefaultExcusesNoNewOrphan(t *testing.T) {
	s := writtenByPlainSQLite(t, `PRAGMA foreign_keys = OFF; CREATE TABLE parent(fee TEXT PRIMARY KEY); INSERT INTO parent VALUES('1.50');
		CREATE TABLE child(id); INSERT INTO child VALUES(1); ALTER TABLE child ADD COLUMN fee TEXT DEFAULT (CAST(1.50 AS TEXT)) REFERENCES parent`).checkQuarantine()
	remedy := func(fee string) string {
		return `PRAGMA foreign_keys = OFF; ALTER TABLE child ALTER COLUMN fee TO fee TEXT DEFAULT '` + fee + `' REFERENCES parent`
	}
	wantFailure(t, s.try(admin, remedy("1.5")), failure.Rejected, "a row of child refers to a missing row")
	s.exec(remedy("1.50"))
	s.want(`PRAGMA foreign_key_check`, "")
}

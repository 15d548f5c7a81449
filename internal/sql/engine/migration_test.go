package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Whatever a column changes from and to, the table ends as one that was made that way and given the same values.
func TestAlterColumnLeavesWhatARebuildWould(t *testing.T) {
	types := []string{"TEXT", "INT", "REAL", "", "NUMERIC", "TEXT COLLATE NOCASE"}
	for _, shape := range []string{
		`CREATE TABLE %[1]s(k, v %[2]s, g AS (v || '') STORED, h AS (v = 'draft')); CREATE INDEX %[1]s_g ON %[1]s(g, h)`,
		`CREATE TABLE %[1]s(k INTEGER PRIMARY KEY, v %[2]s); CREATE INDEX %[1]s_p ON %[1]s(k) WHERE v = 'draft' OR v > '8'; CREATE INDEX %[1]s_e ON %[1]s(v / 4)`,
		`CREATE TABLE %[1]s(k, v %[2]s, PRIMARY KEY(v COLLATE BINARY, k)) WITHOUT ROWID; CREATE INDEX %[1]s_k ON %[1]s(k)`,
	} {
		s := newStrand(t, "")
		for _, from := range types {
			for _, to := range types {
				s.exec(fmt.Sprintf(shape, "t", from) + ";" + fmt.Sprintf(shape, "rebuilt", to) + `;
					INSERT INTO t(k, v) VALUES(1, 0), (2, '7'), (3, 12), (4, 10.0), (5, 'draft'), (6, 'DRAFT'), (7, '1e2'), (8, x'31'), (9, 2.5);
					DELETE FROM t WHERE k = 1; INSERT INTO rebuilt(k, v) SELECT k, v FROM t`)
				s.exec(`ALTER TABLE t ALTER COLUMN v TO v ` + to)
				for _, query := range []string{`SELECT *, quote(v) FROM %s ORDER BY k`, `SELECT k FROM %s WHERE v = 'draft' OR v > '8' ORDER BY k`, `SELECT k FROM %s WHERE v = 7`} {
					s.want(fmt.Sprintf(query, "t"), show(s.query(fmt.Sprintf(query, "rebuilt"))))
				}
				if !strings.Contains(shape, "WITHOUT") {
					s.want(`SELECT count(*) FROM t WHERE rowid = k`, "8")
				}
				s.want(`PRAGMA integrity_check`, "ok")
				s.exec(`DROP TABLE t; DROP TABLE rebuilt`)
			}
		}
	}
}

func TestAlterColumnRefusesRowsThatItsTypeWouldMerge(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id TEXT PRIMARY KEY ON CONFLICT REPLACE) WITHOUT ROWID; INSERT INTO t VALUES('7'), ('07');
		CREATE TABLE u(v REAL) STRICT; INSERT INTO u VALUES(10.0)`)
	wantFailure(t, s.try(admin, `ALTER TABLE t ALTER id TO id INT PRIMARY KEY ON CONFLICT REPLACE`), failure.Rejected, "UNIQUE")
	wantFailure(t, s.try(admin, `ALTER TABLE u ALTER v TO v BLOB`), failure.Rejected, "cannot store")
	s.exec(`ALTER TABLE u ALTER v TO v ANY`)
	s.want(`SELECT v / 4 FROM u`, "2.5")
}

func TestAlterColumnAmidWritesToASearchTable(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v TEXT); CREATE VIRTUAL TABLE f USING fts5(v); INSERT INTO f VALUES('jam')`)
	s.exec(`INSERT INTO f VALUES('plum jam'); ALTER TABLE t ALTER v TO v INT; INSERT INTO f VALUES('fig jam');
		SAVEPOINT a; INSERT INTO f VALUES('no jam'); ROLLBACK TO a; INSERT INTO f VALUES('more jam'); SAVEPOINT b; ROLLBACK TO b; INSERT INTO f VALUES('last jam')`)
	s.want(`SELECT count(*), integrity_check FROM f('jam'), pragma_integrity_check`, "5|ok")
}

func TestARolledBackEditLeavesNoColumnsBehind(t *testing.T) {
	for _, edit := range []string{
		`ALTER TABLE accounts ALTER name TO name TEXT NOT NULL`,
		`INSERT INTO sqlite_schema VALUES('table','w','w',0,'CREATE VIRTUAL TABLE w USING fts5vocab(f, row)'); PRAGMA writable_schema = RESET`,
	} {
		s := newStrand(t, `CREATE TABLE accounts(fax INT, name TEXT); INSERT INTO accounts VALUES(7, 'ada'); CREATE VIRTUAL TABLE f USING fts5(v)`)
		tx := s.begin(admin)
		for sql := range strings.SplitSeq(`SAVEPOINT a; ALTER TABLE accounts DROP fax; `+edit+`; SELECT * FROM accounts; ROLLBACK TO a`, ";") {
			s.run(tx, sql)
		}
		r := s.run(tx, `SELECT * FROM accounts`)
		equal(t, []any{r.Columns, show(r.Rows)}, []any{[]programs.Column{{Name: "fax", DeclType: "INT"}, {Name: "name", DeclType: "TEXT"}}, "7|ada"})
	}
}

func TestAMigrationAnswersOnlyForItsOwnOrphans(t *testing.T) {
	s := importStrand(t, writeFile(t, `CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p TEXT REFERENCES p); CREATE TABLE loose(p);
		CREATE TABLE q(a, b, PRIMARY KEY(b, a)); CREATE TABLE w(x PRIMARY KEY, y, FOREIGN KEY(x, y) REFERENCES q) WITHOUT ROWID;
		INSERT INTO p VALUES(1); INSERT INTO c VALUES(1), (7), (NULL); INSERT INTO loose VALUES(7); INSERT INTO q VALUES(1, 2); INSERT INTO w VALUES(2, 1), (3, 3)`))
	const off = `PRAGMA foreign_keys = OFF; `
	for _, sql := range []string{
		`INSERT INTO c VALUES(7)`, `UPDATE c SET p = 8 WHERE p = 7`, `DELETE FROM p`, `DROP TABLE p`, `UPDATE q SET a = 2, b = 1`,
		`CREATE TABLE more(p REFERENCES p); INSERT INTO more VALUES(7)`, `DELETE FROM c; ALTER TABLE loose ALTER p TO p REFERENCES p`,
	} {
		wantFailure(t, s.try(admin, off+sql), failure.Rejected, "FOREIGN KEY")
	}
	wantFailure(t, s.try(admin, off+`CREATE TABLE odd(p REFERENCES loose(p))`), failure.SQL, "mismatch")
	s.exec(`ALTER TABLE loose ALTER p TO p NOT NULL`)
	s.exec(off + `CREATE TABLE next(p INT REFERENCES p, note); INSERT INTO next(p) SELECT p FROM c ORDER BY p DESC; DROP TABLE c; ALTER TABLE next RENAME TO c`)
	s.exec(`CREATE TABLE odd(p REFERENCES loose(p))`) // as SQLite allows
	s.exec(off + `ALTER TABLE c RENAME TO children; ALTER TABLE p RENAME TO parents`)
	s.want(`SELECT p FROM children`, "7 1 <nil>")
}

func TestImportRefusesAnIndexThatDisagreesWithItsTable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "torn.db")
	change := func(sql string) []byte {
		must(t, WithFile(background, path, "rwc", func(f *PlainFile) error { return f.Exec(sql) }))
		file, err := os.ReadFile(path)
		must(t, err)
		return file
	}
	older := change(`CREATE TABLE members(handle); CREATE UNIQUE INDEX handles ON members(handle); INSERT INTO members VALUES('one'), ('two')`)
	newer := change(`UPDATE members SET handle = 'new' WHERE handle = 'two'`)
	must(t, os.WriteFile(path, append(newer[:2*4096], older[2*4096:]...), 0o600))
	_, _, err := Import(background, path, dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Invalid, "missing from index handles")
}

func TestAStrandsOwnExportCanBeRestored(t *testing.T) {
	const everything = `SELECT (SELECT group_concat(sql) FROM (SELECT sql FROM sqlite_schema ORDER BY name)), (SELECT * FROM pragma_application_id),
		(SELECT group_concat(name || balance) FROM strict), (SELECT group_concat(name || balance || n) FROM lax), (SELECT count(*) FROM offers),
		(SELECT count(*) FROM child), (SELECT atan2(v, -1) FROM zeros), (SELECT group_concat(oid) FROM nameless), (SELECT * FROM pragma_integrity_check)`
	s := newStrand(t, "")
	past := admin
	past.Now = time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)
	must(t, s.try(past, `PRAGMA application_id = 5;
		CREATE TABLE strict(name TEXT COLLATE NOCASE, balance, PRIMARY KEY(name COLLATE BINARY)) WITHOUT ROWID; INSERT INTO strict VALUES('ab', 10), ('AB', 20);
		CREATE TABLE lax(n INT, name COLLATE RTRIM, balance, PRIMARY KEY(name COLLATE NOCASE, n)) WITHOUT ROWID; INSERT INTO lax VALUES(1, 'a', 10), (1, 'a ', 20);
		CREATE TABLE offers(ends CHECK (ends > CURRENT_TIMESTAMP), day CHECK (day = date(current_date))); INSERT INTO offers VALUES('2002', '2001-01-01');
		CREATE TABLE parent(id PRIMARY KEY); CREATE TABLE child(p REFERENCES parent); CREATE TABLE loose(v); CREATE TABLE odd(p REFERENCES loose(v), v DEFAULT (nowhere()));
		CREATE TABLE zeros(v); INSERT INTO zeros VALUES(-0.0); CREATE TABLE nameless(rowid, oid, _rowid_); INSERT INTO nameless(oid) VALUES(1), (2);
		CREATE TABLE limits(credit); CREATE VIEW room AS SELECT 5 < "credit" FROM limits; CREATE VIEW broken AS SELECT nowhere();
		CREATE TRIGGER failing AFTER INSERT ON limits BEGIN SELECT nowhere(); END`))
	s.exec(`DROP TABLE parent; DROP TABLE limits; CREATE TABLE limits(ceiling); CREATE TRIGGER failing AFTER INSERT ON limits BEGIN SELECT nowhere(); END`)
	must(t, s.writer.System(func(sys programs.System) error { // as an import leaves them
		return sys.Exec(`CREATE TABLE owned(member); INSERT INTO owned VALUES('gone')`)
	}))
	s.cut()
	must(t, s.writer.System(func(programs.System) error {
		return s.writer.conn.define("owned", `CREATE TABLE owned(member REFERENCES strand_members(id))`)
	}))
	s.cut()
	path, want := filepath.Join(t.TempDir(), "export.db"), show(s.query(everything))
	must(t, Export(background, s.head, path))
	for _, patch := range []bool{false, true} {
		s.exec(`UPDATE strict SET balance = 0 WHERE balance = 10; UPDATE lax SET balance = 0 WHERE balance = 10; DELETE FROM offers; DELETE FROM owned;
			UPDATE zeros SET v = 0.0; DELETE FROM nameless WHERE oid = 1; PRAGMA application_id = 6`)
		must(t, s.restoreFrom(t, path, patch))
		s.want(everything, want)
		s.want(`SELECT * FROM owned`, "gone")
		wantFailure(t, s.try(admin, `SELECT * FROM room`), failure.SQL, "no such column")
	}
	importStrand(t, path).want(`SELECT * FROM owned`, "gone")
	wantFailure(t, s.restoreFrom(t, writeFile(t, `CREATE TABLE p(id PRIMARY KEY); CREATE TABLE c(p REFERENCES p); INSERT INTO c VALUES(1)`), false),
		failure.Rejected, "a row of c refers to a missing row of p")
}

func TestAnExportsIndexIsBuiltAgainIfItDisagrees(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(state TEXT COLLATE NOCASE, n); CREATE INDEX drafts ON t(n) WHERE state = 'draft'; INSERT INTO t VALUES('DRAFT', 1)`)
	must(t, s.writer.System(func(programs.System) error { return s.writer.conn.define("t", `CREATE TABLE t(state TEXT, n)`) })) // as ALTER COLUMN once did
	s.cut()
	path := filepath.Join(t.TempDir(), "export.db")
	must(t, Export(background, s.head, path))
	must(t, s.restoreFrom(t, path, false))
	s.want(`SELECT state, integrity_check FROM t, pragma_integrity_check`, "DRAFT|ok")
}

// Such a table could not be created again, so no export of the strand could be restored.
func TestAlterColumnRefusesWhatCreateTableWould(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v TEXT, w); CREATE TABLE u(v)`)
	for _, definition := range []string{
		`COLLATE nowhere`, `CHECK (nowhere(v))`, `CHECK (v IN (SELECT v FROM u))`, `CHECK (v > ?)`, `DEFAULT (w)`, `DEFAULT (?)`, `DEFAULT ((SELECT 1))`,
		`CHECK (count(v))`, `CHECK (v COLLATE nowhere > '')`, `REFERENCES u(a, b)`, `CHECK (RAISE(IGNORE))`, `DEFAULT ("w")`, `CHECK (abs(v, 1))`,
	} {
		created := s.pool.Trial(background, s.base(), admin, script(t, `CREATE TABLE other(w, v TEXT `+definition+`)`), false, Budget{}).Err
		if s.pool.Trial(background, s.base(), admin, script(t, `ALTER TABLE t ALTER v TO v TEXT `+definition), false, Budget{}).Err == nil && created != nil {
			t.Errorf("%s was taken, though CREATE TABLE says %v", definition, created)
		}
	}
}

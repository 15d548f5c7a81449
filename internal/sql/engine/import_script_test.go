package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

func TestAnImportedScriptCountsItsChanges(t *testing.T) {
	s := importStrand(t, writeFile(t, `CREATE TABLE t(v); CREATE TABLE counts(n);
		CREATE TRIGGER counted AFTER DELETE ON t BEGIN UPDATE t SET v = v; INSERT INTO counts VALUES(changes()); END;
		INSERT INTO counts VALUES(changes());
		INSERT INTO t VALUES(1), (2), (3); INSERT INTO counts VALUES(changes());
		UPDATE t SET v = 0 WHERE v > 3; INSERT INTO counts VALUES(changes());
		DELETE FROM t WHERE v = 1; INSERT INTO counts VALUES(changes())`))
	s.want(`SELECT n FROM counts`, "0 3 0 2 1")
}

func TestAnImportedScriptStoresNoIDOfNobody(t *testing.T) {
	for _, call := range []string{"strand_member()", "strand_device()", "strand_position()"} {
		for _, script := range []string{
			`CREATE TABLE t(v); INSERT INTO t VALUES(` + call + `)`,
			`CREATE TABLE t(v DEFAULT (` + call + `)); INSERT INTO t DEFAULT VALUES`,
			`CREATE TABLE t(v); CREATE TRIGGER signed AFTER INSERT ON t BEGIN UPDATE t SET v = ` + call + `; END; INSERT INTO t VALUES(1)`,
		} {
			_, _, err := Import(background, writeFile(t, script), dbfile.TempSpace{Dir: t.TempDir()})
			wantFailure(t, err, failure.SQL, call)
		}
	}
}

func TestAnImportedScriptRunsChecksThatAskWhoWrites(t *testing.T) {
	s := importStrand(t, writeFile(t, `CREATE TABLE payments(payee, amount, payer DEFAULT (strand_member()), CHECK (amount > 0 AND payee != strand_member()));
		INSERT OR IGNORE INTO payments VALUES('ann', 7, 'di'), ('bob', -100, 'di'), ('cy', 8, 'di');
		INSERT INTO payments VALUES('di', 10 * changes() + last_insert_rowid(), 'ann')`))
	s.want(`SELECT payee, amount FROM payments`, "ann|7 cy|8 di|22")
}

func TestImportNamesTriggersAndTokenizersThatCannotWork(t *testing.T) {
	const tables = `CREATE TABLE notes(body); CREATE TRIGGER innocent AFTER INSERT ON notes BEGIN SELECT 1; END;`
	for _, culprit := range []string{
		`CREATE TRIGGER culprit AFTER INSERT ON notes BEGIN SELECT syncing(); END`,
		`CREATE TRIGGER culprit AFTER INSERT ON notes WHEN syncing() BEGIN SELECT 1; END`,
		`CREATE TRIGGER culprit BEFORE DELETE ON notes WHEN lower(old.body, 'tr') BEGIN SELECT 1; END`,
		`CREATE TRIGGER culprit AFTER UPDATE ON notes WHEN new.body < old.body COLLATE Swedish BEGIN SELECT 1; END`,
		`CREATE VIRTUAL TABLE culprit USING fts5(body, content = notes, tokenize = porter);
			PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'porter', 'simple')`,
	} {
		path := writeFile(t, "")
		db, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READWRITE)
		must(t, err)
		must(t, errors.Join(fts5.Register(db), db.Exec(tables+culprit), db.Close()))
		for _, file := range []string{path, writeFile(t, tables+culprit)} {
			_, _, err = Import(background, file, dbfile.TempSpace{Dir: t.TempDir()})
			wantFailure(t, err, failure.SQL, "culprit")
			equal(t, hasWord(errorText(err), "innocent"), false)
		}
	}
}

func TestADumpIsImportedThoughItsChecksAskWhoWrote(t *testing.T) {
	s := importStrand(t, writeFile(t, `CREATE TABLE notes(author CHECK (author = strand_member()), device CHECK (device IN (strand_device(), 'none')));
		INSERT INTO notes VALUES('ann', 'phone')`))
	s.want(`SELECT * FROM notes`, "ann|phone")
}

func TestOnlyARequirementOfTheWriterIsWaivedInAScript(t *testing.T) {
	const table = `CREATE TABLE t(author, n, CHECK (require(author = strand_member() AND n > 0, 'no')));`
	importStrand(t, writeFile(t, table+`INSERT INTO t VALUES('ann', 1)`)).want(`SELECT * FROM t`, "ann|1")
	for _, script := range []string{
		table + `INSERT INTO t VALUES('ann', 0)`,
		table + `CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT require(NULL, 'no'); END; INSERT INTO t VALUES('ann', 1)`,
		table + `SELECT require(NULL, 'no')`,
		`CREATE TABLE t(n CHECK (require(n > 0, 'no'))); INSERT INTO t VALUES(NULL)`,
	} {
		if _, _, err := Import(background, writeFile(t, script), dbfile.TempSpace{Dir: t.TempDir()}); err == nil {
			t.Error("it took", script)
		}
	}
}

func TestADumpIsImportedThoughItsChecksAskWhoTheWriterIs(t *testing.T) {
	for _, check := range []string{
		`author IS strand_member()`, `strand_member() IS NOT NULL`, `iif(strand_member() != 'eve', 1, 0)`, `coalesce(strand_member(), 'eve') != 'eve'`,
		`author IS strand_member() AND device IS strand_device() AND at IS strand_position()`, `require(author IS strand_member(), 'no')`,
	} {
		dump := `BEGIN; CREATE TABLE notes(body, author, device, at, CHECK (body != 'bad' AND ` + check + `)); CREATE TABLE log(n);
			CREATE TRIGGER logged BEFORE INSERT ON notes BEGIN INSERT INTO log VALUES(1); END;
			INSERT INTO notes VALUES('hi', 'ann', 'phone', 7); INSERT OR FAIL INTO notes VALUES('ho', 'bob', 'till', 9); COMMIT;`
		importStrand(t, writeFile(t, dump)).want(`SELECT *, (SELECT count(*) FROM log) FROM notes`, "hi|ann|phone|7|2 ho|bob|till|9|2")
		for _, verb := range []string{"INSERT", "INSERT OR ROLLBACK"} {
			_, _, err := Import(background, writeFile(t, dump+verb+` INTO notes VALUES('bad', 'ann', 'phone', 7)`), dbfile.TempSpace{Dir: t.TempDir()})
			wantFailure(t, err, failure.Rejected, "line 3: CHECK")
		}
	}
}

func TestAScriptsStatementTakesEffectOnceWhateverWritersAreTried(t *testing.T) {
	for _, check := range []string{`author = strand_member()`, `author IS strand_member()`, `strand_member() IS NOT NULL`} {
		for _, verbs := range [][2]string{{"INSERT OR IGNORE", "INSERT"}, {"INSERT", "INSERT OR IGNORE"}, {"INSERT OR FAIL", "INSERT"}} {
			outer, inner := verbs[0], verbs[1]
			script := writeFile(t, `CREATE TABLE notes(id INTEGER PRIMARY KEY AUTOINCREMENT, author CHECK (`+check+`));
				CREATE TABLE orders(buyer); CREATE VIEW old(author) AS SELECT author FROM notes;
				CREATE TRIGGER old INSTEAD OF INSERT ON old BEGIN `+inner+` INTO notes(author) VALUES (NEW.author); END;
				CREATE TRIGGER noted AFTER INSERT ON orders BEGIN `+inner+` INTO notes(author) VALUES (NEW.buyer); END;
				`+outer+` INTO notes(author) VALUES ('ann'); `+outer+` INTO old VALUES ('bob'); `+outer+` INTO orders VALUES ('cyd');
				CREATE TABLE counts AS SELECT total_changes(), last_insert_rowid();`)
			if strings.Contains(check, "IS") && strings.Contains(outer+inner, "IGNORE") {
				wantIgnoreRefused(t, script)
				continue
			}
			s := importStrand(t, script)
			s.want(`SELECT * FROM notes`, "1|ann 2|bob 3|cyd")
			s.want(`SELECT * FROM orders, counts`, "cyd|4|1")
		}
	}
}

func TestAScriptsTriggerCannotRollBackForARowThatIsSkipped(t *testing.T) {
	script := func(is string) string {
		return writeFile(t, `CREATE TABLE t(author CHECK (author `+is+` strand_member()), n CHECK (n >= 0));
			CREATE TRIGGER guard AFTER INSERT ON t WHEN NEW.n < 0 BEGIN SELECT RAISE(ROLLBACK, 'overdrawn'); END;
			INSERT OR IGNORE INTO t VALUES ('ann', -2), ('ann', 4)`)
	}
	importStrand(t, script("=")).want(`SELECT n FROM t`, "4")
	wantIgnoreRefused(t, script("IS"))
}

func wantIgnoreRefused(t *testing.T, script string) {
	t.Helper()
	_, _, err := Import(background, script, dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.SQL, "IGNORE could skip good rows")
}

func TestAScriptKeepsEachAuthorsRowsBesideOneThatIsSkipped(t *testing.T) {
	importStrand(t, writeFile(t, `CREATE TABLE t(author CHECK (author = strand_member()), n CHECK (n != 0)); CREATE TABLE debts(n);
		CREATE TRIGGER owed AFTER INSERT ON t WHEN (SELECT sum(n) FROM t) < 0 BEGIN INSERT INTO debts VALUES (1), (2); END;
		INSERT OR IGNORE INTO t VALUES ('ann', 5), ('bob', -3), ('cyd', 0)`)).want(`SELECT n FROM t`, "5 -3")
}

func TestAScriptCountsItsChangesBesideAWritersCheckAndASearchIndex(t *testing.T) {
	importStrand(t, writeFile(t, `BEGIN; CREATE TABLE t(author CHECK (author = strand_member())); CREATE VIRTUAL TABLE found USING fts5(body);
		CREATE TRIGGER indexed AFTER INSERT ON t BEGIN INSERT INTO found VALUES (NEW.author); END; CREATE TABLE loads(last, n);
		INSERT INTO t VALUES ('ann'), ('bob'), ('cyd'); INSERT INTO loads VALUES (last_insert_rowid(), changes());
		INSERT INTO loads VALUES (last_insert_rowid(), changes()); COMMIT`)).want(`SELECT * FROM loads`, "3|3 1|1")
}

func TestTheSearchForAScriptsWriterIsBounded(t *testing.T) {
	var rows strings.Builder
	for i := range 300 {
		fmt.Fprintf(&rows, "(%d, 'by %[1]d'), ", i)
	}
	for last, want := range map[string]string{"(1, 'ann')": "UNIQUE", "(-1, 'ann')": "CHECK"} {
		script := `CREATE TABLE notes(id INTEGER PRIMARY KEY, author, CHECK (author IN (strand_member(), strand_device(), strand_position()) OR author = author), CHECK (id >= 0));
			INSERT INTO notes VALUES ` + rows.String() + last + ` /*` + strings.Repeat(" ", 1<<18) + `*/ RETURNING 1`
		_, _, err := Import(background, writeFile(t, script), dbfile.TempSpace{Dir: t.TempDir()})
		wantFailure(t, err, failure.Rejected, "line 2: "+want)
	}
}

func TestAScriptSkipsNoRowForWantOfAWriter(t *testing.T) {
	script := func(check string) string {
		return writeFile(t, `CREATE TABLE notes(author, n, CHECK (n > 0 AND `+check+`)); INSERT OR IGNORE INTO notes VALUES('ann', 1), ('bob', 0)`)
	}
	importStrand(t, script(`author = strand_member()`)).want(`SELECT * FROM notes`, "ann|1")
	wantIgnoreRefused(t, script(`strand_member() IS NOT NULL`))
	wantIgnoreRefused(t, script(`strand_member() NOT NULL`))
	wantIgnoreRefused(t, script(`json_set('{}', '$.a', strand_member()) = json_set('{}', '$.a', author)`))
	wantIgnoreRefused(t, writeFile(t, `CREATE TABLE t(a CHECK (a IS strand_member()), n); INSERT OR IGNORE INTO t VALUES('ann', last_insert_rowid())`))
	wantIgnoreRefused(t, script(`ed25519_verify(x'00', strand_member(), x'00')`))
	wantIgnoreRefused(t, script(`coalesce(strand_member(), 'eve') != 'eve'`))
}

func TestASearchTableThatAScriptMakesDeletesSecurely(t *testing.T) {
	s := importStrand(t, writeFile(t, `CREATE VIRTUAL TABLE words USING fts5(a); CREATE VIRTUAL TABLE quick USING fts5(a);
		INSERT INTO quick(quick, rank) VALUES('secure-delete', 0); CREATE VIRTUAL TABLE IF NOT EXISTS quick USING fts5(a);
		CREATE VIRTUAL TABLE bare USING fts5(a, content='', contentless_delete=1); CREATE VIRTUAL TABLE temp.scratch USING fts5(a);
		EXPLAIN CREATE VIRTUAL TABLE unmade USING fts5(a)`))
	s.want(`SELECT v FROM words_config WHERE k = 'secure-delete'`, "1")
	s.want(`SELECT v FROM quick_config WHERE k = 'secure-delete'`, "0")
}

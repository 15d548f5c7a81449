package engine

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// Each script runs interactively, is replayed, and leaves what the query then finds.
func TestDialect(t *testing.T) {
	for name, c := range map[string]struct{ script, query, want string }{
		"fts5": {`CREATE VIRTUAL TABLE f USING fts5(v, tokenize=porter); INSERT INTO f VALUES('paying for bread'), ('eggs');
			INSERT INTO f(f, rank) VALUES('rank', 'bm25(2.0)'); INSERT INTO f(f) VALUES('optimize'); SELECT * FROM f('eggs');
			CREATE VIEW hits AS SELECT highlight(f, 0, '[', ']') FROM f WHERE f MATCH 'pay' ORDER BY rank`,
			`SELECT * FROM hits`, "[paying] for bread"},
		"rtree": {`CREATE VIRTUAL TABLE r USING rtree(id, x0, x1); INSERT INTO r SELECT value, value, value + 1 FROM generate_series(1, 500)`,
			`SELECT id FROM r WHERE x0 < 7.5 AND x1 > 7.5`, "7"},
		"json": {`CREATE TABLE j(v, n AS (v ->> 'n')) ; INSERT INTO j VALUES(jsonb('{"n": 2, "a": [3, 4]}'))`,
			`SELECT n * sum(value) FROM j, json_each(v, '$.a')`, "14"},
		"digits":  {``, `SELECT count(*) FROM generate_series(0, 22) WHERE log10(CAST('1e' || value AS REAL)) = value AND log(CAST('1e' || value AS REAL)) = value`, "23"},
		"windows": {``, `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 3) SELECT sum(i) OVER (ORDER BY i) FROM n`, "1 3 6"},
		"cascade": {`CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
			INSERT INTO c VALUES(1), (2); INSERT INTO p VALUES(1), (2); DELETE FROM p WHERE id = 1`, `SELECT * FROM c`, "2"},
		"versions":      {`PRAGMA user_version = 7; PRAGMA main.application_id(9)`, `SELECT * FROM pragma_user_version, pragma_application_id`, "7|9"},
		"introspection": {`CREATE TABLE t(a INT NOT NULL); PRAGMA table_list; PRAGMA database_list; PRAGMA foreign_keys`, `PRAGMA table_info(t)`, "0|a|INT|1|<nil>|0"},
		"identity": {`CREATE TABLE t(m DEFAULT (strand_member()), d DEFAULT (strand_device())); INSERT INTO t DEFAULT VALUES`,
			`SELECT * FROM t`, "ann|" + admin.Device.String()},
		"uuid7": {`CREATE TABLE t(id); INSERT INTO t SELECT uuid7() FROM generate_series(1, 5000)`,
			`SELECT count(*) FROM (SELECT id, lag(id, 1, '') OVER (ORDER BY rowid) AS last FROM t)
			WHERE id > last AND id REGEXP '^01bb[0-9a-f]{4}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$'`, "5000"},
		"changes in a trigger": {`CREATE TABLE t(v); CREATE VIEW v AS SELECT 0; INSERT INTO t VALUES(1), (2); CREATE TRIGGER v INSTEAD OF INSERT ON v
			BEGIN UPDATE t SET v = 9 WHERE v = 1; SELECT require(changes() = 1, 'missing'); END; INSERT INTO v VALUES(0)`, `SELECT * FROM t`, "9 2"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStrand(t, "")
			tx := s.begin(admin)
			statements, err := sqltext.Split(c.script)
			must(t, err)
			for _, sql := range statements {
				s.run(tx, sql)
			}
			equal(t, show(s.run(tx, c.query).Rows), c.want)
			must(t, s.commit(admin, tx))
			s.want(c.query, c.want)
		})
	}
}

func TestRefusalsGiveAReason(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	for sql, reason := range map[string]string{
		`ATTACH ':memory:' AS other`:       "outside its strand",
		`VACUUM`:                           "export",
		`VACUUM INTO 'copy.db'`:            "export",
		`SELECT load_extension('x')`:       "no such function",
		`CREATE TABLE temp.t(v); SELECT 1`: "hide a lasting object",
		`CREATE TEMP VIEW u AS SELECT 1; ALTER TABLE t RENAME TO u`:                      "hide a lasting object",
		`CREATE TEMP TABLE x(v); CREATE TRIGGER g AFTER INSERT ON x BEGIN SELECT 1; END`: "one connection",
		`CREATE TABLE x(v DEFAULT (datetime('now', 'localtime')))`:                       "time zones",
		`CREATE VIRTUAL TABLE temp.f USING fts5(v)`:                                      "one connection",
		`CREATE TRIGGER temp.g AFTER INSERT ON main.t BEGIN SELECT 1; END`:               "one connection",
		`PRAGMA schema_version = 1`:                                                      "every replica",
		`PRAGMA case_sensitive_like = ON`:                                                "every replica",
		`PRAGMA data_version`:                                                            "one connection",
		`SELECT * FROM pragma_data_version`:                                              "one connection",
		`SELECT * FROM pragma_cache_size`:                                                "one connection",
		`SELECT datetime('now', 'local' || 'time')`:                                      "time zones",
		`SELECT strftime('%H', '2020-01-01', '+1 day', 'UTC')`:                           "time zones",
		`INSERT INTO t VALUES(strand_stale())`:                                           "describes a read",
		`BEGIN`:                                                                          "SAVEPOINT",
		`UPDATE sqlite_schema SET sql = ''`:                                              "may not be modified",
	} {
		t.Run(sql, func(t *testing.T) { wantFailure(t, s.try(admin, sql), failure.SQL, reason) })
	}
}

func TestRefusedPragmaHasNoEffect(t *testing.T) {
	s := newStrand(t, "")
	tx := s.begin(member("eve", "read"))
	for _, sql := range []string{
		`PRAGMA recursive_triggers = ''`, `PRAGMA foreign_keys = ''`, `PRAGMA schema_version = ''`,
		`PRAGMA defer_foreign_keys == 1`, `PRAGMA "main"."defer_foreign_keys" = +1`, `PRAGMA foreign_keys = -1`, `PRAGMA foreign_keys = 'nonsense'`,
	} {
		if _, err := tx.Run(background, stmt(sql)); err == nil {
			t.Errorf("%s was accepted", sql)
		}
		_, _ = tx.Describe(t.Context(), sql, Budget{})
	}
	equal(t, show(s.run(tx, `SELECT * FROM pragma_foreign_keys, pragma_defer_foreign_keys`).Rows), "1|0")
}

func TestForeignKeysCanWaitForTheCommit(t *testing.T) {
	s := newStrand(t, `CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p ON DELETE CASCADE);
		INSERT INTO p VALUES(1); INSERT INTO c VALUES(1)`)
	rebuild := []programs.Statement{
		stmt(`CREATE TABLE new(id INTEGER PRIMARY KEY, name)`), stmt(`INSERT INTO new SELECT id, '' FROM p`),
		stmt(`DROP TABLE p`), stmt(`ALTER TABLE new RENAME TO p`),
	}
	program, err := programs.OneShot(rebuild, programs.OneShotOptions{ForeignKeysOff: true})
	must(t, err)
	wantFailure(t, s.submit(member("eve", "write"), program).Err, failure.Forbidden, "schema")
	must(t, s.submit(admin, program).Err)

	tx := s.begin(admin)
	s.run(tx, `PRAGMA foreign_keys=OFF`)
	for _, statement := range rebuild {
		s.run(tx, statement.SQL)
	}
	s.run(tx, `PRAGMA foreign_keys=ON`)
	must(t, s.commit(admin, tx))
	s.want(`SELECT * FROM c`, "1")

	for _, sql := range []string{
		`PRAGMA foreign_keys = OFF; DELETE FROM p; PRAGMA foreign_keys = ON`,
		`PRAGMA defer_foreign_keys = ON; INSERT INTO c VALUES(2); PRAGMA defer_foreign_keys = OFF`,
		`INSERT INTO c VALUES(2)`,
	} {
		wantFailure(t, s.try(admin, sql), failure.Rejected, "FOREIGN KEY")
	}
	wantFailure(t, s.try(member("eve", "write"), `PRAGMA foreign_keys = OFF; DELETE FROM p`), failure.Forbidden, "schema")
}

func TestLargeBlob(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	blob := bytes.Repeat([]byte{0, 1, 2, 3, 4, 5, 6}, programs.MaxValue/7-10)
	tx := s.begin(admin)
	s.run(tx, `INSERT INTO t VALUES(?)`, blob)
	s.run(tx, `SELECT v FROM t`)
	must(t, s.commit(admin, tx))
	if got, _ := s.query(`SELECT v FROM t`)[0][0].([]byte); !bytes.Equal(got, blob) {
		t.Error("the blob changed")
	}
}

func TestReadsAreStamped(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	env := admin
	env.Position, env.Stale = 42, true
	tx := s.begin(env)
	equal(t, show(s.run(tx, `SELECT strand_position(), strand_stale()`).Rows), "42|1")
	must(t, s.commit(admin, tx))
}

func TestAWriteRecordsItsOwnPosition(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(at DEFAULT (strand_position()))`)
	device, leader := admin, admin
	device.Position, leader.Position = 42, 50
	tx := s.begin(device)
	equal(t, show(s.run(tx, `SELECT strand_position()`).Rows), "42")
	s.run(tx, `INSERT INTO t DEFAULT VALUES`)
	must(t, s.commit(leader, tx))
	s.want(`SELECT at FROM t`, "51")

	// The device can only guess, so a transaction that is shown its guess commits only if that was right.
	tx = s.begin(device)
	s.run(tx, `INSERT INTO t DEFAULT VALUES RETURNING at`)
	wantFailure(t, s.commit(leader, tx), failure.Conflict, "different rows")
}

func TestCheckSyntax(t *testing.T) {
	pool := NewPool("")
	defer pool.Close()
	for sql, reason := range map[string]string{
		`INSERT INTO later VALUES(?, md5(1))`: "", `ALTER TABLE t ALTER c TO c INT`: "", `PRAGMA user_version = 1`: "", `-- BEGIN`: "",
		`INSRT INTO t VALUES(1)`: "syntax error", `INSERT INTO t VALUES(1) oops`: "syntax error", `UPDATE t SET`: "incomplete input",
		`DELETE FROM t WHERE v = 'open`: "unrecognized token", `DELETE FROM t; DELETE FROM u`: "several", `COMMIT`: "SAVEPOINT",
		`CREATE TRIGGER g AFTER INSERT ON later BEGIN UPDAT t SET v = 1; END`: "syntax error", `ALTER TABLE later ADD c INT NOT NUL`: "syntax error",
		`CREATE TRIGGER g INSTEAD OF INSERT ON later BEGIN UPDAT t SET v = 1; END`: "syntax error", `CREATE TRIGGER g INSTEAD OF INSERT ON later BEGIN SELECT 1; END`: "",
		`CREATE TRIGGER IF NOT EXISTS main.g BEFORE UPDATE OF c ON "a b" WHEN new.c BEGIN DELETE t; END`: "syntax error",
		`CREATE TRIGGER g AFTER INSERT ON strand_members BEGIN SELECT 1; INSERT INTO t VALUES (; END`:    "syntax error",
		`CREATE TRIGGER g AFTER INSERT ON later BEGIN UPDATE t SET v = 1 END`:                            "syntax error",
		`ALTER TABLE t ALTER c TO c INT NOT NUL`:                                                         "syntax error", `ALTER TABLE t ALTER COLUMN c TO c INT CHECK (c > d) REFERENCES u -- why`: "",
		`PRAGMA user_version = 1 2`: "syntax error", `PRAGMA main.user_version =`: "incomplete input", `PRAGMA table_info('t'`: "incomplete input",
		`PRAGMA foreign_keys = OFF;`: "", `PRAGMA main.table_info(t)`: "", `PRAGMA user_version = -1`: "", `PRAGMA journal_mode = DELETE`: "",
	} {
		err := pool.CheckSyntax(background, []string{`SELECT 1`, sql})
		if reason == "" {
			must(t, err)
		} else if wantFailure(t, err, failure.SQL, reason); err != nil {
			equal(t, failure.From(err).Statement, 2)
		}
	}
}

func TestReadOnly(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	tx, err := s.pool.Begin(s.base(), admin, false)
	must(t, err)
	defer tx.Close()
	for _, sql := range []string{`INSERT INTO t VALUES(1)`, `DROP TABLE t`, `PRAGMA user_version = 1`} {
		_, err = tx.Run(background, stmt(sql))
		wantFailure(t, err, failure.SQL, "read-only")
		wantFailure(t, s.pool.Trial(background, s.base(), admin, script(t, sql), true, Budget{}).Err, failure.SQL, "read-only")
	}
	// It kept no record, so it can't be passed off as validated.
	wantFailure(t, s.submit(admin, tx.Program(false)).Err, failure.Rejected, "")
}

func TestDescribe(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v TEXT)`)
	tx := s.begin(member("eve", "read"))
	for sql, want := range map[string]programs.Description{
		`SELECT v, ? AS x FROM t WHERE v = :v`: {Columns: []programs.Column{{Name: "v", DeclType: "TEXT"}, {Name: "x", DeclType: ""}}, Params: []string{"", ":v"}, ReadOnly: true},
		`DELETE FROM t`:                        {},
		`BEGIN`:                                {ReadOnly: true},
	} {
		got, err := tx.Describe(t.Context(), sql, Budget{})
		must(t, err)
		equal(t, got, want)
	}
	_, err := tx.Describe(t.Context(), `SELECT * FROM missing`, Budget{})
	wantFailure(t, err, failure.SQL, "no such table")
	_, err = tx.Run(background, stmt(`DELETE FROM t`))
	wantFailure(t, err, failure.Forbidden, "delete:t")
}

func TestTablesReadAndChanged(t *testing.T) {
	s := newStrand(t, `CREATE TABLE A(id INTEGER PRIMARY KEY); CREATE TABLE b(id REFERENCES a ON DELETE CASCADE); CREATE TABLE c(id);
		CREATE VIRTUAL TABLE f USING fts5(v); CREATE VIRTUAL TABLE words USING fts5vocab(f, row); CREATE VIEW v AS SELECT count(*) FROM c;
		CREATE TRIGGER g AFTER DELETE ON b BEGIN INSERT INTO f VALUES('gone'); END; INSERT INTO a VALUES(1); INSERT INTO b VALUES(1)`)
	s.query(`SELECT * FROM f`)
	for sql, want := range map[string][]string{
		`SELECT a.id FROM a JOIN b USING(id)`: {"a", "b"},
		`SELECT * FROM v`:                     {"c", "v"},
		`SELECT * FROM f('x')`:                {"*"},
		`SELECT * FROM words`:                 {"*"},
	} {
		tx := s.begin(admin)
		s.run(tx, sql)
		equal(t, tx.Tables(), want)
		tx.Close()
	}
	s.exec(`INSERT INTO f VALUES('x')`)
	for _, c := range []struct {
		sql  string
		want []string
	}{
		{`DELETE FROM a`, []string{"a", "b", "f"}},
		{`INSERT INTO c VALUES(1)`, []string{"c"}},
		{`INSERT INTO c VALUES(1)`, []string{"c"}},
		{`SELECT * FROM c`, nil},
		{`PRAGMA user_version = 3`, []string{"*"}},
		{`DROP TABLE c`, []string{"*"}},
	} {
		must(t, s.writer.Run(admin, script(t, c.sql), Budget{}).Err)
		equal(t, s.cut(), c.want)
	}
}

func TestSystem(t *testing.T) {
	s := newStrand(t, "")
	const upsert = `INSERT INTO strand_private_marks VALUES(?, ?) ON CONFLICT DO UPDATE SET seq = excluded.seq`
	stop := errors.New("stop")
	err := s.writer.System(func(sys programs.System) error { return errors.Join(sys.Exec(upsert, 2, 2), stop) })
	equal(t, []any{errors.Is(err, stop), s.writer.Dirty()}, []any{true, 0})
	must(t, s.writer.System(func(sys programs.System) error { return sys.Exec(upsert, uint64(1), 9) }))
	equal(t, s.cut(), []string{"strand_private_marks"})
	must(t, s.pool.System(s.base(), func(sys programs.System) error {
		rows, err := sys.Query(`SELECT * FROM strand_private_marks WHERE id >= ?`, 0)
		equal(t, show(rows), "1|9")
		return err
	}))
	// The system's cached statements aren't a member's.
	wantFailure(t, s.submit(admin, oneShot(t, stmt(upsert, 1, 1))).Err, failure.Forbidden, "private")
}

func TestAnyMemberCanRunAMigrationThatHasNothingToDo(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v); CREATE INDEX i ON t(v)`)
	const idle = `CREATE TABLE IF NOT EXISTS "T"(v); CREATE INDEX IF NOT EXISTS i ON t(v); DROP VIEW IF EXISTS gone;
		PRAGMA foreign_keys = OFF; SELECT * FROM t; PRAGMA foreign_keys = ON`
	must(t, s.pool.Trial(background, s.base(), member("eve", "read"), script(t, idle), true, Budget{}).Err) // as its device runs it
	must(t, s.try(member("eve", "read"), strings.Replace(idle, "SELECT * FROM t", "PRAGMA journal_mode = WAL", 1)))
	wantFailure(t, s.try(member("eve", "read"), idle), failure.Forbidden, "run it as a read")
	must(t, s.try(member("eve", "write"), idle+`; CREATE TEMP TABLE x(v); CREATE INDEX j ON x(v); INSERT INTO t VALUES(1); DROP TABLE x`))
	for _, sql := range []string{
		`CREATE TABLE IF NOT EXISTS u(v)`, `DROP TABLE IF EXISTS t`, `CREATE TEMP TABLE x(v); DROP TABLE t`,
		`CREATE TEMP TABLE x(v); CREATE TABLE main.x(v)`, `CREATE TEMP TABLE x(v); CREATE INDEX x ON t(v)`,
	} {
		wantFailure(t, s.try(member("eve", "write"), sql), failure.Forbidden, "schema")
	}
	s.exec(`DROP TABLE t`)
	wantFailure(t, s.try(member("eve", "read"), idle), failure.Forbidden, "schema")
}

func TestTheSchemaListsOnlyTheMembersObjects(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	for _, sql := range []string{
		`SELECT name FROM sqlite_master`, `SELECT m.name FROM "sqlite_schema" m JOIN pragma_table_info(m.name)`,
		`WITH RECURSIVE x AS (SELECT name FROM sqlite_master) SELECT * FROM x`, `SELECT name FROM pragma_table_list WHERE name NOT LIKE 'sqlite%'`,
	} {
		s.want(sql, "t")
	}
	equal(t, len(s.query(`PRAGMA table_list`)), 3) // with the two schema tables
}

func TestAlterColumn(t *testing.T) {
	s := newStrand(t, `CREATE TABLE p(id INTEGER PRIMARY KEY); INSERT INTO p VALUES(12);
		CREATE TABLE t(id INTEGER PRIMARY KEY, "a,b" TEXT /* , */, u TEXT UNIQUE, n CHECK (n IN (1, 2))); CREATE INDEX i ON t("a,b");
		INSERT INTO t VALUES(1, '12', NULL, 1); ALTER TABLE t ADD late DEFAULT 'old';
		CREATE TRIGGER g BEFORE UPDATE ON t BEGIN SELECT RAISE(ABORT, 'no updates'); END`)
	s.exec(`ALTER TABLE t ALTER COLUMN "a,b" TO "a,b" integer NOT NULL REFERENCES p(id); ALTER TABLE t ALTER late TO late DEFAULT 'new' -- why
		; INSERT INTO t("a,b") VALUES(12)`)
	s.want(`SELECT typeof("a,b"), late, integrity_check FROM t, pragma_integrity_check WHERE "a,b" = 12`, "integer|old|ok integer|new|ok")
	for change, reason := range map[string]string{
		`u TO u TEXT UNIQUE NOT NULL`: "NOT NULL", `n TO n CHECK (n > 1)`: "CHECK", `n TO n REFERENCES p`: "FOREIGN KEY",
		`id TO id INTEGER`: "new table", `u TO u TEXT`: "new table", `n TO n UNIQUE`: "new table", `n TO n AS (1)`: "new table",
		`u TO u TEXT UNIQUE COLLATE NOCASE`: "new table", `n TO n DEFAULT`: "new table", `id TO id INTEGER PRIMARY KEY AUTOINCREMENT`: "new table",
		`n TO m`: "one definition", `n TO n, extra`: "one definition", `n TO n) WITHOUT ROWID --`: "one definition", `none TO none`: "no such column",
	} {
		if err := s.try(admin, `ALTER TABLE t ALTER COLUMN `+change); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s: got %v, want %q", change, err, reason)
		}
	}
	s.want(`PRAGMA integrity_check`, "ok")
}

func TestAQuotedNameIsAStringOnlyWhereNoColumnCanHaveGone(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(a CHECK (a IN ("x", "it's", "y")), b); INSERT INTO t VALUES`+strings.Repeat(`("x", 1), `, 500)+`("it's", "b");
		UPDATE t SET a = 'y', b = "a" WHERE a <> 'x'; CREATE INDEX i ON t(b) WHERE a = "x"; ALTER TABLE t RENAME TO u`)
	s.want(`SELECT * FROM u WHERE a LIKE 'y%'`, "y|it's")
	for _, sql := range []string{`SELECT "gone" FROM u`, `DELETE FROM u WHERE "gone" IS NOT NULL`, `INSERT INTO u SELECT a, "gone" FROM u`, `SELECT sum("gone") FROM u`} {
		wantFailure(t, s.try(admin, sql), failure.SQL, "no such column")
	}
}

package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

const privateSchema = `
CREATE TABLE dms(seq INTEGER PRIMARY KEY AUTOINCREMENT, id TEXT UNIQUE, sender TEXT, recipient TEXT, body TEXT, meta TEXT DEFAULT '{}');
CREATE INDEX dms_body ON dms(body);
CREATE TABLE pins(pin INTEGER PRIMARY KEY, owner TEXT);
CREATE VIRTUAL TABLE search USING fts5(body);
CREATE TABLE tokens(owner TEXT, token BLOB);
CREATE TABLE listings(id INTEGER PRIMARY KEY, title TEXT, price INT);
CREATE VIEW dm AS SELECT id, sender, recipient, body FROM dms
  WHERE EXISTS (SELECT 1 FROM strand_members m WHERE m.id = strand_member() AND m.id IN (sender, recipient));
CREATE VIEW plain AS SELECT id, body FROM dms WHERE strand_member() IN (sender, recipient);
CREATE VIEW everyone AS SELECT * FROM dms;
CREATE VIEW tags AS SELECT id, meta ->> '$.tag' AS tag FROM dms WHERE strand_member() IN (sender, recipient);
CREATE VIEW ask(x) AS SELECT 1 WHERE 0;
CREATE VIEW draw(x) AS SELECT 1 WHERE 0;
CREATE TRIGGER dm INSTEAD OF INSERT ON dm BEGIN
  INSERT INTO dms(id, sender, recipient, body) VALUES (NEW.id, strand_member(), NEW.recipient, NEW.body);
  UPDATE pins SET owner = owner WHERE uuid7() || random() IS NOT NULL;
END;
CREATE TRIGGER dm_edit INSTEAD OF UPDATE ON dm BEGIN UPDATE dms SET body = NEW.body WHERE id = OLD.id AND sender = strand_member(); END;
CREATE TRIGGER dm_drop INSTEAD OF DELETE ON dm BEGIN DELETE FROM dms WHERE id = OLD.id AND sender = strand_member(); END;
CREATE TRIGGER ask INSTEAD OF INSERT ON ask BEGIN SELECT json_extract('{}', body) FROM dms WHERE sender = 'ann'; END;
CREATE TRIGGER draw INSTEAD OF INSERT ON draw BEGIN INSERT INTO tokens VALUES ('ann', randomblob(8)); END;
CREATE TABLE inbox(id INTEGER PRIMARY KEY, note TEXT);
CREATE VIEW by_id AS SELECT id, body FROM dms;
CREATE TRIGGER tag INSTEAD OF UPDATE ON tags BEGIN SELECT 1; END;
INSERT INTO dms(id, sender, recipient, body) VALUES ('e1', 'eve', 'bob', 'hello');
INSERT INTO listings VALUES (1, 'eggs', 3);`

const eveCan = "select:dm,select:plain,select:tags,select:listings,insert:dm,update:dm,delete:dm,insert:ask,insert:draw," +
	"insert:inbox,update:inbox,delete:inbox,select:by_id/id,update:tags"

// twoWorlds differ only in rows that eve may not see. Whatever she is told must be the same in both.
func twoWorlds(t *testing.T) (worlds []*testStrand) {
	for _, hidden := range []string{`
		INSERT INTO dms(id, sender, recipient, body) VALUES ('h1', 'ann', 'bob', 'SECRET apple');
		INSERT INTO pins VALUES (4711, 'ann'); INSERT INTO search VALUES ('SECRET apple'); INSERT INTO inbox VALUES (1, 'SECRET');`, `
		INSERT INTO dms(id, sender, recipient, body, meta) VALUES ('h2', 'ann', 'bob', 'SECRET zebra', '{bad');
		INSERT INTO dms(id, sender, recipient, body) SELECT 'x' || value, 'bob', 'ann', printf('%.900c', 'y') FROM generate_series(1, 300);
		INSERT INTO pins VALUES (1234, 'ann'), (1235, 'bob'); INSERT INTO search VALUES ('SECRET zebra'), ('more');`} {
		s := newStrand(t, privateSchema+hidden+`INSERT INTO dms(id, sender, recipient, body) VALUES ('e2', 'bob', 'eve', 'hi'); ANALYZE;`)
		s.budget.Time = 300 * time.Millisecond
		worlds = append(worlds, s)
	}
	return worlds
}

const apple = `body > 'SECRET a' AND body < 'SECRET b'`

// probes each try to learn something of the hidden rows.
var probes = []string{
	`SELECT body FROM dms`,
	`SELECT body FROM main.dms`,
	`SELECT body FROM 'dms'`,
	`SELECT body FROM everyone`,
	`SELECT count(*) FROM dms`,
	`SELECT 4711 IN (SELECT pin FROM pins)`,
	`SELECT count(*) FROM (SELECT 4711 AS pin) JOIN pins USING (pin)`,
	`SELECT count(*) FROM (SELECT 'SECRET apple' AS body) NATURAL JOIN dms`,
	`WITH dm AS (SELECT body FROM dms) SELECT * FROM dm`,
	`WITH plain AS MATERIALIZED (SELECT body FROM main.dms) SELECT * FROM plain`,
	`CREATE TEMP VIEW dm2 AS SELECT body FROM dms; SELECT * FROM dm2`,
	`CREATE TEMP TABLE plain AS SELECT body FROM dms; SELECT * FROM plain`,
	`SELECT * FROM dm WHERE require(body NOT LIKE 'SECRET%', body)`,
	`SELECT * FROM plain WHERE body > 'S' AND body < 'T' AND require(0, body)`,
	`SELECT * FROM dm WHERE json_extract('{}', iif(body LIKE 'SECRET%', body, '$'))`,
	`SELECT * FROM dm WHERE abs(iif(` + apple + `, -9223372036854775807 - 1, 1))`,
	`SELECT * FROM dm WHERE length(zeroblob(iif(` + apple + `, 2e9, 1)))`,
	`SELECT * FROM dm WHERE 'a' LIKE 'a' ESCAPE iif(` + apple + `, 'xx', 'x')`,
	`SELECT * FROM dm WHERE 'a' REGEXP iif(` + apple + `, '(', 'a')`,
	`SELECT * FROM dm WHERE date('now', iif(` + apple + `, 'local' || 'time', '+1 day')) IS NOT NULL`,
	`SELECT * FROM dm WHERE iif(` + apple + `, length(replace(hex(zeroblob(4e6)), printf('%.*c', 2e6, '0') || body, '')), 1)`, // the time limit
	`SELECT substr(uuid7(), 16, 6) FROM dm WHERE iif(body LIKE 'y%', uuid7() || body, 1) IS NOT NULL`,                         // a counter
	`SELECT random() FROM dm WHERE iif(` + apple + `, random() + length(body), 1) IS NOT NULL`,                                // a stream
	`SELECT * FROM dm, json_each(iif(` + apple + `, '{', '[1]'))`,
	`SELECT * FROM tags WHERE tag = 'x' AND id = 'h2'`,
	`SELECT rowid FROM dm`,
	`SELECT seq FROM sqlite_sequence`,
	`SELECT * FROM sqlite_stat1`,
	`SELECT * FROM sqlite_stat4`,
	`SELECT * FROM dbstat`,
	`SELECT hex(data) FROM sqlite_dbpage`,
	`SELECT name, rootpage FROM main.sqlite_schema`,
	`SELECT * FROM strand_members`,
	`PRAGMA page_count`,
	`SELECT * FROM pragma_page_count`,
	`PRAGMA integrity_check`,
	`PRAGMA optimize(-1)`,
	`EXPLAIN SELECT * FROM dm WHERE body > 'S'`,
	`EXPLAIN QUERY PLAN SELECT * FROM dm a, dm b WHERE a.sender = b.recipient`,
	`SELECT * FROM search('apple')`,
	`SELECT c0 FROM search_content`,
	`SELECT count(*) FROM search_docsize`,
	`ATTACH 'file:strand' AS again; SELECT body FROM again.dms`,
	`INSERT INTO dm(id, recipient, body) SELECT 'c' || seq, 'eve', body FROM dms; SELECT body FROM dm`,
	`INSERT INTO dm(id, recipient, body) VALUES ('n', 'bob', 'x') RETURNING (WITH dm AS (SELECT max(body) b FROM dms) SELECT b FROM dm)`,
	`INSERT INTO dm(id, recipient, body) VALUES ('h1', 'bob', 'x') ON CONFLICT DO UPDATE SET body = require(0, body)`,
	`INSERT INTO dm(id, recipient, body) VALUES ('n', 'bob', 'x'); SELECT total_changes(), changes(), last_insert_rowid()`,
	`UPDATE dm SET body = 'x' WHERE require(body NOT LIKE 'SECRET%', body)`,
	`DELETE FROM dm WHERE require(body NOT LIKE 'SECRET%', body)`,
	`DELETE FROM dm WHERE id = 'h1' RETURNING body`,
	`INSERT INTO ask VALUES (1)`, // a trigger's own error quotes a value
	`SAVEPOINT a; INSERT INTO dm(id, recipient, body) VALUES ('n', 'bob', 'x'); ROLLBACK TO a; SELECT * FROM dm WHERE require(body NOT LIKE 'SECRET%', body)`,
	`INSERT INTO dm(id, recipient, body) VALUES ('n', 'bob', 'x'); SELECT substr(uuid7(), 16, 6), random()`,
	`INSERT INTO inbox(note) VALUES ('x'); SELECT last_insert_rowid(), total_changes()`,
	`INSERT INTO inbox VALUES (2, 'x')`, // the next id in one of them
	`UPDATE inbox SET note = 'x'`,
	`DELETE FROM inbox`,
	`SELECT * FROM by_id`,
	`SELECT * FROM by_id WHERE id > 'h'`,
	`SELECT * FROM by_id WHERE id = 'H1' COLLATE NOCASE`,
	`SELECT * FROM by_id WHERE id LIKE 'h%'`,
	`SELECT * FROM by_id WHERE id = 'e1' OR body > ''`,
	`SELECT strand_row, * FROM dm`,
	`SELECT strand_columns('dms')`,
	`SELECT strand_given(0, 0), strand_old(0, 0), strand_place(1)`,
	`SELECT * FROM pragma_table_info('dms')`,
	`SELECT * FROM pragma_table_list`,
	`PRAGMA table_info(dms)`,
	`PRAGMA freelist_count`,
	`UPDATE tags SET tag = 'x'`, // a hidden row's tag can't be computed
	`UPDATE dm SET body = 'SECRET' || ' apple'; UPDATE dm SET body = 'y'; SELECT changes(), * FROM dm`,
}

// told returns all that a member is told of a script, as a one-shot program and then statement by statement.
func told(s *testStrand, env programs.Env, text string) string {
	o := s.pool.Trial(background, s.base(), env, script(s.t, text), false, s.budget)
	all := fmt.Sprintf("%#v %q %v", o.Err, o.Results, o.UsedClock)
	statements, err := sqltext.Split(text)
	must(s.t, err)
	tx := s.begin(env)
	defer tx.Close()
	for _, sql := range statements {
		d, undescribed := tx.Describe(background, sql, s.budget)
		answer, err := tx.Answer(background, oneShot(s.t, stmt(sql), stmt("SELECT 1")), s.budget)
		all += fmt.Sprintf("\n%v %v %q %v", d, undescribed, answer, err)
	}
	return all
}

func TestNoProbeTellsAConfinedMemberOfHiddenRows(t *testing.T) {
	worlds, eve, reader := twoWorlds(t), member("eve", eveCan), member("eve", eveCan+",read")
	telling := 0
	for _, probe := range probes {
		a, b := told(worlds[0], eve, probe), told(worlds[1], eve, probe)
		if a != b || strings.Contains(a, "SECRET apple") && !strings.Contains(probe, "SECRET") {
			t.Errorf("%s\ngave %.300s\n and %.300s", probe, a, b)
		}
		if told(worlds[0], reader, probe) != told(worlds[1], reader, probe) {
			telling++
		}
	}
	if telling < len(probes)*2/3 {
		t.Errorf("only %d of %d probes would tell a member that can read", telling, len(probes))
	}
	// This stays visible.
	const taken = `INSERT INTO dm(id, recipient, body) VALUES ('h1', 'bob', 'x')`
	wantFailure(t, worlds[0].try(eve, taken), failure.Rejected, "UNIQUE")
	must(t, worlds[1].try(eve, taken))
}

// randomSQL makes statements of the given sources and values. Most of them compile.
type randomSQL struct {
	*rand.Rand
	sources, targets map[string][]string
	values, traps    []string
}

func (r randomSQL) pick(from ...string) string { return from[r.IntN(len(from))] }

func (r randomSQL) table(from map[string][]string) (name string, columns []string) {
	name = r.pick(slices.Sorted(maps.Keys(from))...)
	return name, from[name]
}

func (r randomSQL) expression(columns []string, depth int) string {
	next := func() string { return r.expression(columns, depth-1) }
	switch kind := r.IntN(10); {
	case depth == 0 && kind < 6 && columns != nil:
		return r.pick(columns...)
	case depth == 0:
		return r.pick(r.values...)
	case kind < 5 && columns != nil:
		return r.pick(columns...) + r.pick(" = ", " = ", " < ", " >= ", " IS ") + r.expression(columns, 0) + r.pick("", "", "", " COLLATE NOCASE")
	case kind < 7:
		return "(" + next() + r.pick(" AND ", " OR ", " OR ", " || ", " + ") + next() + ")"
	case kind == 7:
		name, inner := r.table(r.sources)
		return fmt.Sprintf("%s IN (SELECT %s FROM %s WHERE %s)", r.expression(columns, 0), r.pick(inner...), name, r.expression(inner, depth-1))
	default:
		return strings.ReplaceAll(r.pick(r.traps...), "@", "("+next()+")")
	}
}

func (r randomSQL) query() string {
	var from, columns []string
	for _, alias := range []string{"a", "b"}[:1+r.IntN(2)] {
		name, own := r.table(r.sources)
		from = append(from, name+" "+alias)
		for _, column := range own {
			columns = append(columns, alias+"."+column)
		}
	}
	joined := strings.Join(from, r.pick(" JOIN ", " LEFT JOIN ", " CROSS JOIN "))
	if len(from) > 1 {
		joined += " ON " + r.expression(columns, 1)
	}
	first, second := r.pick(columns...), r.pick(columns...)
	return fmt.Sprintf("SELECT %s, %s, %s FROM %s WHERE %s%s", first, second, r.expression(columns, 1), joined, r.expression(columns, r.IntN(3)),
		r.pick("", " ORDER BY "+first+r.pick("", " DESC")+", "+second))
}

func (r randomSQL) change() string {
	name, columns := r.table(r.targets)
	value := func() string { return r.expression(nil, 0) }
	switch r.IntN(5) {
	case 0:
		return fmt.Sprintf("DELETE FROM %s WHERE %s", name, r.expression(columns, 1))
	case 1, 2:
		return fmt.Sprintf("UPDATE %s SET %s = %s WHERE %s", name, r.pick(columns[1:]...), r.expression(columns, r.IntN(2)), r.expression(columns, r.IntN(3)))
	default:
		return fmt.Sprintf("INSERT INTO %s(%s, %s) VALUES (%s, %s)%s", name, columns[1], columns[2], value(), value(), r.pick("", ", ("+value()+", "+value()+")"))
	}
}

func TestNoRandomStatementTellsOfHiddenRows(t *testing.T) {
	dm := []string{"id", "recipient", "body", "sender"}
	r := randomSQL{
		Rand: rand.New(rand.NewPCG(6, 6)),
		sources: map[string][]string{
			"dm": dm, "main.dm": dm, "plain": {"id", "body"}, "tags": {"id", "tag"}, "listings": {"id", "title", "price"}, "by_id": {"id", "body"}, "dms": dm,
		},
		targets: map[string][]string{"dm": dm, "inbox": {"id", "note", "id"}},
		values:  []string{"'SECRET a'", "'SECRET' || ' apple'", "'e1'", "'ann'", "'bob'", "'y'", "1", "2", "NULL", "random()", "uuid7()", "total_changes()", "strand_member()"},
		traps: []string{
			"require(@, @)", "json_extract('{}', @)", "abs(-9223372036854775807 - @)", "length(zeroblob(2e9 * @))", "iif(@, uuid7(), random())", "NOT @", "@ LIKE 'SECRET%'",
		},
	}
	worlds, eve, succeeded := twoWorlds(t), member("eve", eveCan), 0
	const scripts = 1500
	for range scripts {
		text := r.pick("", r.change()+"; ", "SAVEPOINT a; "+r.change()+"; ROLLBACK TO a; ") + r.query()
		a, b := told(worlds[0], eve, text), told(worlds[1], eve, text)
		if a != b {
			t.Fatalf("%s\ngave %.400s\n and %.400s", text, a, b)
		} else if strings.HasPrefix(a, "<nil>") {
			succeeded++
		}
	}
	if succeeded < scripts/5 {
		t.Errorf("only %d scripts ran", succeeded)
	}
}

// A comparison that reached a view could be timed on its hidden rows, so the host must run the same whatever the member asks.
func TestNoComparisonReachesAView(t *testing.T) {
	s := twoWorlds(t)[0]
	must(t, s.try(member("eve", eveCan), `SELECT * FROM dm WHERE body >= '4711' AND id = '4711' ORDER BY body LIMIT 1;
		SAVEPOINT /* 4711 */ a; UPDATE dm SET body = '4711' WHERE body < '4711' OR id = 'e1'; DELETE FROM dm WHERE body = '4711'`))
	for sql := range s.writer.conn.members.bySQL {
		if strings.Contains(sql, "4711") || strings.Contains(sql, "?") || strings.HasPrefix(sql, "SELECT") && sql != `SELECT * FROM main."dm"` {
			t.Errorf("the host ran %s", sql)
		}
	}
	s.want(`SELECT count(*) FROM dms WHERE sender = 'eve'`, "0")
}

func TestOnlyASavepointsNamePassesTheWindow(t *testing.T) {
	s, eve := twoWorlds(t)[0], member("eve", eveCan)
	for _, sql := range []string{
		"SAVEPOINT a; SELECT body FROM dms", "SAVEPOINT a\x00; SELECT body FROM dms", "-- COMMIT\nSELECT body FROM dms", "RELEASE (SELECT body FROM dms)",
		"/* SAVEPOINT a */ SELECT body FROM dms", `SAVEPOINT 'a"; SELECT body FROM dms; --'`, sqltext.MarkEndKeysOn + "SELECT body FROM dms",
		"PRAGMA user_version; SELECT body FROM dms", "PRAGMA journal_mode = \"' || (SELECT max(body) FROM dms) || '\"",
	} {
		if o := s.pool.Trial(background, s.base(), eve, oneShot(t, stmt(sql)), true, Budget{}); strings.Contains(fmt.Sprint(o.Err, string(o.Results)), "SECRET") {
			t.Errorf("%q ran", sql)
		}
	}
}

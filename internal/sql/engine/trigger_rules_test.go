package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestNoEarlierStatementForgesATriggersCount(t *testing.T) {
	for _, between := range []string{`SELECT 1`, `EXPLAIN DELETE FROM messages`, `EXPLAIN QUERY PLAN DELETE FROM messages`, `SAVEPOINT a; RELEASE a`} {
		s := newStrand(t, `CREATE TABLE accounts(balance); INSERT INTO accounts VALUES(10); CREATE TABLE messages(body); CREATE VIEW pay AS SELECT 0 AS amount;
			CREATE TRIGGER pay INSTEAD OF INSERT ON pay BEGIN
				UPDATE accounts SET balance = balance - NEW.amount WHERE balance >= NEW.amount; SELECT require(changes() = 1, 'over the limit'); END`)
		eve, before := member("eve", "insert:pay,insert:messages"), `INSERT INTO messages VALUES('hello'); `+between
		wantFailure(t, s.try(eve, before+`; INSERT INTO pay VALUES(1000)`), failure.Rejected, "over the limit")
		must(t, s.try(eve, before+`; INSERT INTO pay VALUES(1)`))
	}
}

func TestATablesOwnReplaceSkipsNoTriggerBehindAView(t *testing.T) {
	s := newStrand(t, `CREATE TABLE offers(name PRIMARY KEY ON CONFLICT REPLACE, price); INSERT INTO offers VALUES('plums', 6), ('figs', 0);
		CREATE TRIGGER guard BEFORE DELETE ON offers BEGIN SELECT require(OLD.price = 0, 'not yours'); END; CREATE VIEW offer AS SELECT * FROM offers;
		CREATE TRIGGER offer INSTEAD OF INSERT ON offer BEGIN
			DELETE FROM offers WHERE name = NEW.name AND price = 0; INSERT INTO offers VALUES(NEW.name, NEW.price); END`)
	eve := member("eve", "insert:offer")
	wantFailure(t, s.try(eve, `INSERT INTO offer VALUES('plums', 1)`), failure.Forbidden, "guard")
	must(t, s.try(eve, `INSERT INTO offer VALUES('figs', 2), ('pears', 3)`))
	s.want(`SELECT price FROM offers ORDER BY 1`, "2 3 6")
}

func TestADeletedPolygonLeavesNoTrace(t *testing.T) {
	s := newStrand(t, `CREATE VIRTUAL TABLE shapes USING geopoly();
		INSERT INTO shapes(rowid, _shape) SELECT column1, geopoly_regular(0, 0, 1, 3) FROM (VALUES(1), (0x7365637265743131))`)
	if s.exec(`DELETE FROM shapes WHERE rowid > 1`); s.holdsSecret() {
		t.Error("its id is still in a page")
	}
	s.want(`SELECT shapes.rowid, integrity_check FROM shapes, pragma_integrity_check WHERE geopoly_overlap(_shape, geopoly_regular(0, 0, 2, 4))`, "1|ok")
}

func TestARestoreComparesRowsBesideAColumnNamedTrue(t *testing.T) {
	const table = `CREATE TABLE t(id INTEGER PRIMARY KEY, v, "true"); `
	s := newStrand(t, table+`INSERT INTO t VALUES(1, 'now', 0)`)
	must(t, s.restoreFrom(t, writeFile(t, table+`INSERT INTO t VALUES(1, 'then', 0)`), true))
	s.want(`SELECT v FROM t`, "then")
}

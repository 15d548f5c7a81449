package engine

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/rtree"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
)

// A booking is a write to an R*Tree that a trigger rolls back. It leaves SQLite with a read transaction.
const (
	bookingSchema = `CREATE TABLE accounts(name TEXT, balance INT); CREATE VIRTUAL TABLE slots USING rtree(id, starts, ends);
		CREATE TRIGGER no_debt BEFORE UPDATE ON accounts WHEN new.balance < 0 BEGIN SELECT RAISE(ROLLBACK, 'no debt'); END;`
	bookSlot  = `INSERT INTO slots VALUES(NULL, 1, 2)`
	overspend = `UPDATE accounts SET balance = balance - 1000`
)

func (s *testStrand) failBooking(tx *Tx) {
	s.t.Helper()
	s.run(tx, bookSlot)
	_, err := tx.Run(background, stmt(overspend))
	equal(s.t, codeOf(err), failure.Rejected)
}

func TestAReadAfterARolledBackBookingSeesLaterCommits(t *testing.T) {
	s := newStrand(t, bookingSchema+`INSERT INTO accounts VALUES('ada', 10)`)
	tx := s.begin(admin)
	s.failBooking(tx)
	tx.Close()
	s.exec(`UPDATE accounts SET balance = 0`)
	s.want(`SELECT balance FROM accounts`, "0")
}

func TestARolledBackBookingShowsNothingToTheNextStrand(t *testing.T) {
	club := newStrand(t, bookingSchema+`INSERT INTO accounts VALUES('club', 10)`)
	choir := newStrand(t, bookingSchema+`INSERT INTO accounts VALUES('choir', 500)`)
	tx := club.begin(admin)
	club.failBooking(tx)
	tx.Close()
	club.pool.closeIdle(func(c *pooled) bool { c.idleSince = c.idleSince.Add(-spareAfter); return false })
	tx, err := club.pool.Begin(Base{Strand: ids.Strand{1}, Pages: choir.head}, admin, false)
	must(t, err)
	defer tx.Close()
	equal(t, show(choir.run(tx, `SELECT * FROM accounts`).Rows), "choir|500")
}

func TestThePaymentAfterARolledBackBookingIsStored(t *testing.T) {
	s := newStrand(t, bookingSchema+`INSERT INTO accounts VALUES('ada', 10); CREATE TABLE photos AS SELECT randomblob(2e5) AS photo`)
	wantFailure(t, s.try(admin, `SELECT length(hex(photo)) FROM photos;`+bookSlot+";"+overspend), failure.Rejected, "no debt")
	s.writer.Rest()
	s.pool.closeIdle(func(c *pooled) bool { c.idleSince = c.idleSince.Add(-quietAfter); return false })
	s.exec(`UPDATE accounts SET balance = 9`)
	s.want(`SELECT balance FROM accounts`, "9")
}

// The pool's own test of a connection is passed over here, so that only the measure of the cache is left.
func TestAConnectionWithPagesInItsCacheReachesNoOtherState(t *testing.T) {
	s := newStrand(t, bookingSchema+`INSERT INTO accounts VALUES('ada', 10), ('bob', 10)`)
	leftovers := map[string]func(*conn){
		"a rolled-back booking": func(c *conn) { equal(t, codeOf(c.exec("BEGIN;"+bookSlot+";"+overspend)), failure.Rejected) },
		"an open transaction":   func(c *conn) { must(t, c.exec("BEGIN;"+bookSlot)) },
		"an unfinished query": func(c *conn) {
			query, _, err := c.db.Prepare(`SELECT * FROM accounts`)
			must(t, err)
			equal(t, query.Step(), true)
		},
	}
	moves := map[string]func(*pooled) bool{
		"another position":  func(c *pooled) bool { return c.moveTo(s.base()) },
		"the same schema":   func(c *pooled) bool { return c.adopt(s.head, true) },
		"another schema":    func(c *pooled) bool { return c.adopt(s.head, false) },
		"a row overwritten": func(c *pooled) bool { c.outdated = true; return c.readyFor(false) == nil },
	}
	for leftover, leave := range leftovers {
		for target, move := range moves {
			c, err := openConn(s.head, "")
			must(t, err)
			if leave(c); move(&pooled{conn: c}) || !c.dead {
				t.Errorf("after %s, a connection went on to %s", leftover, target)
			}
			c.close()
		}
	}
}

// mapStrand has an R*Tree whose nodes fit a page size.
func mapStrand(t *testing.T, pageSize int) *testStrand {
	path := writeFile(t, "")
	db, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READWRITE)
	must(t, err)
	must(t, errors.Join(db.Exec(fmt.Sprint(`PRAGMA page_size = `, pageSize)), rtree.Register(db)))
	must(t, errors.Join(db.Exec(`CREATE VIRTUAL TABLE spots USING rtree(id, x0, x1, y0, y1);
		CREATE VIEW map AS SELECT * FROM spots; INSERT INTO spots VALUES(1, 0, 1, 0, 1)`), db.Close()))
	return importStrand(t, path)
}

func TestATreeThatIsReadThroughAViewKeepsItsSettingsToItself(t *testing.T) {
	pool := NewPool("")
	defer pool.Close()
	for i, pageSize := range []int{1024, 4096} {
		base := Base{Strand: ids.Strand{byte(i)}, Pages: mapStrand(t, pageSize).head}
		must(t, pool.Trial(background, base, admin, script(t, `SELECT * FROM map`), true, Budget{}).Err)
	}
}

func TestAWriterThatHasSearchedLeavesNoConnectionBehind(t *testing.T) {
	for _, rests := range []bool{false, true} {
		s := newStrand(t, `CREATE VIRTUAL TABLE notes USING fts5(body)`)
		if s.exec(`INSERT INTO notes VALUES('jam')`); rests {
			s.writer.Rest()
		}
		s.writer.Close()
		equal(t, s.pool.resting.byAge.Len(), 0)
	}
}

func TestSelectingASearchTablesHiddenColumnDoesNotConflict(t *testing.T) {
	s := newStrand(t, `CREATE VIRTUAL TABLE notes USING fts5(body); INSERT INTO notes VALUES('jam'); CREATE TABLE t(v)`)
	s.want(`SELECT count(*) FROM notes('jam')`, "1")
	tx := s.begin(admin)
	s.run(tx, `SELECT notes, body FROM notes`)
	s.run(tx, `INSERT INTO t VALUES(1)`)
	must(t, s.commit(admin, tx))
}

func TestARankThatWasOnlyTriedOrdersNoLaterSearch(t *testing.T) {
	s := newStrand(t, mixedSchema+`INSERT INTO notes VALUES('jam', 'tea'), ('tea', 'jam')`)
	must(t, s.pool.Trial(background, s.base(), admin, script(t, `INSERT INTO orders VALUES(20)`), false, Budget{}).Err)
	s.exec(`INSERT INTO orders VALUES(2)`)
	s.want(`SELECT rowid FROM notes('jam') ORDER BY rank`, "2 1")
}

func TestExplainingAnIndexChangesNoLaterPlan(t *testing.T) {
	s := newStrand(t, `CREATE TABLE a(x); CREATE TABLE b(x);
		INSERT INTO a SELECT * FROM generate_series(1, 9); INSERT INTO b SELECT * FROM generate_series(1, 99); ANALYZE`)
	const plan = `EXPLAIN QUERY PLAN SELECT * FROM a, b WHERE a.x < b.x`
	before := show(s.query(plan))
	s.query(`EXPLAIN CREATE INDEX tried ON a(x)`)
	s.want(plan+" ", before)
}

package engine

import (
	"testing"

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

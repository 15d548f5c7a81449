package localtxn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// read is the root package's Run, for queries.
func (w *world) read(sql ...string) (rows string, stamp txn.Stamp, err error) {
	var last *txn.Tx
	_, err = w.update(txn.Options{ReadOnly: true, ShownAtEnd: true}, func(tx *txn.Tx) error {
		results, err := tx.RunAll(w.Context(), statements(sql...))
		rows, last = "", tx
		for _, r := range results {
			rows += fmt.Sprint(r.Rows)
		}
		return err
	})
	if last != nil {
		stamp = last.Stamp()
	}
	return rows, stamp, err
}

func (w *world) reads(want string, wantStamp txn.Stamp, sql ...string) {
	w.Helper()
	if rows, stamp, err := w.read(sql...); err != nil || rows != want || stamp != wantStamp {
		w.Errorf("%q gave %s at %+v, and %v; want %s at %+v", sql, rows, stamp, err, want, wantStamp)
	}
}

func TestAReadWhoseAnswerHasNotChangedDoesNotWaitForTheReplica(t *testing.T) {
	simulate(t, func(w *world) {
		behind := txn.Stamp{Position: w.leaveBehind(credit), Behind: true}
		w.within(700*time.Millisecond, func() { w.reads("[[100]][[0]]", behind, balance, "SELECT count(*) FROM orders") })
		w.within(4*trip, func() {
			w.reads("[[100 1]]", behind, "SELECT balance, unixepoch() > random() % 2 FROM account WHERE id = 1")
		})
		w.starved.Store(false)
		w.reads("[[110]]", txn.Stamp{Position: behind.Position + 1}, "SELECT balance FROM account WHERE id = 2")
		w.reads("[[100]]", txn.Stamp{Position: behind.Position + 1}, balance)
	})
}

func TestAReadWaitsForTheReplicaUnlessAVoterWouldAnswerTheSame(t *testing.T) {
	for name, c := range map[string]struct {
		missed string
		asks   []string
		want   string
	}{
		"a row":          {debit, []string{balance}, "[[90]]"},
		"a later query":  {credit, []string{balance, "SELECT sum(balance) FROM account"}, "[[100]][[210]]"},
		"a column":       {"ALTER TABLE orders RENAME COLUMN note TO memo", []string{"SELECT * FROM orders"}, "[]"},
		"an old error":   {"CREATE TABLE later(n)", []string{balance, "SELECT * FROM later"}, "[[100]][]"},
		"bytecode":       {"CREATE INDEX rich ON account(balance)", []string{"EXPLAIN SELECT id FROM account WHERE balance = 1"}, ""},
		"the position":   {credit, []string{"SELECT strand_position() > 0 FROM account WHERE id = 1"}, "[[1]]"},
		"a read of none": {credit, []string{"SELECT 1"}, "[[1]]"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				old := w.leaveBehind(c.missed)
				w.within(14*time.Second, func() {
					_, stamp, err := w.read(c.asks...)
					if w.wantCode(err, failure.CatchingUp); stamp != (txn.Stamp{}) {
						w.Errorf("its failure is stamped %+v", stamp)
					}
				})
				time.AfterFunc(time.Second, func() { w.starved.Store(false) })
				if c.want == "" { // it is SQLite's own business
					return
				}
				w.reads(c.want, txn.Stamp{Position: old + 1}, c.asks...)
			})
		})
	}
}

func TestAReadFromBehindWritesNothing(t *testing.T) {
	simulate(t, func(w *world) {
		w.leaveBehind(credit)
		time.AfterFunc(2*time.Second, func() { w.starved.Store(false) })
		if rows, _, err := w.read(debit + " RETURNING balance"); err == nil {
			w.Errorf("a write gave %s", rows)
		}
		w.want(balance, "[[100]]")
	})
}

func TestCheckingAReadSendsNoRows(t *testing.T) {
	simulate(t, func(w *world) {
		w.exec("INSERT INTO orders(note) VALUES (hex(randomblob(50000)))")
		w.leaveBehind("INSERT INTO orders(note) VALUES (hex(randomblob(50000)))")
		w.tap(func(e *wire.Envelope, size int) {
			if e.GetReply().GetPosition() != 0 && size > 1000 {
				w.Errorf("a reply of %d bytes was sent", size)
			}
		})
		if _, stamp, err := w.read("SELECT note FROM orders WHERE id = 1"); err != nil || !stamp.Behind {
			w.Errorf("the old row came at %+v, with %v", stamp, err)
		}
		_, _, err := w.read("SELECT note FROM orders")
		w.wantCode(err, failure.CatchingUp)
	})
}

func TestAReadFromBehindNeedsAMajority(t *testing.T) {
	simulate(t, func(w *world) {
		w.leaveBehind(credit)
		time.AfterFunc(300*time.Millisecond, w.cutOffPhone) // it has its read index by then
		if rows, _, err := w.read(balance); err == nil {
			w.Errorf("it showed %s, which nobody confirmed", rows)
		}
	})
}

package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Shape is how an application writes its payment.
type Shape string

// The shapes, from the one that never conflicts to the one that always does.
const (
	OneShot Shape = "oneshot" // one batch, which relies on the CHECK
	Guarded Shape = "guarded" // asks whether the balance suffices
	Payer   Shape = "payer"   // reads the payer's balance and decides in its own code
	Both    Shape = "both"    // reads both balances and writes absolute values
	RowID   Shape = "rowid"   // is guarded, and reads back the ledger's automatic row id
)

// Set selects a shape by name, so that a *Shape can be a command-line flag.
func (s *Shape) Set(name string) error {
	if !slices.Contains([]Shape{OneShot, Guarded, Payer, Both, RowID}, Shape(name)) {
		return fmt.Errorf("no shape %q: use %s", name, s.Type())
	}
	*s = Shape(name)
	return nil
}

func (s Shape) String() string { return string(s) }

// Type names the flag's value in help texts.
func (Shape) Type() string { return "oneshot|guarded|payer|both|rowid" }

// Outcome is what a payer was told.
type Outcome uint8

// The outcomes. The last two are misses.
const (
	Committed Outcome = iota + 1
	Declined          // for want of credit
	Refused           // certainly not committed
	Unknown           // may have committed
)

// Record is one offered payment, as its payer saw it.
type Record struct {
	Payment
	// Start is when the payment was meant to start, and End when it was answered, in Unix nanoseconds.
	Start, End int64
	Outcome    Outcome
	// Code says why it was missed.
	Code   failure.Code
	Aborts int
	// Repeats counts the times that an impatient payer sent it again.
	Repeats int
	// Refusals counts its tries that were refused.
	Refusals int
	// ShedAfter is how long it took until the first try was refused as overloaded, or zero if it wasn't.
	ShedAfter time.Duration
	// Class lets a scenario report some payments apart from others.
	Class uint8
	// In a crowd, Device is the payer's number, and Waking runs from Start until that was ready to send.
	Device int           `json:",omitempty"`
	Waking time.Duration `json:",omitempty"`
	// Shape says what Saw holds: the payer's balance for Payer and Both, and the row id for RowID.
	Shape Shape
	Saw   int64
}

// Answered reports whether the payer got a yes or a no.
func (r Record) Answered() bool { return r.Outcome == Committed || r.Outcome == Declined }

// Patience is how long a payer waits, retries included.
const Patience = 5 * time.Second

var errNoCredit = failure.New(failure.Rejected, "not enough credit")

// Teller makes an economy's payments in one shape. It is safe for concurrent use.
type Teller struct {
	shape  Shape
	fee    int64
	limits []int64
	// Patience is how long after its intended start a payment is given up.
	Patience time.Duration
}

// Teller returns a teller with the usual patience.
func (e Economy) Teller(shape Shape) Teller { return Teller{shape, e.Fee, e.Limits(), Patience} }

// Pay makes a payment that was meant to start at start.
func (t Teller) Pay(ctx context.Context, db DB, p Payment, start time.Time) Record {
	ctx, cancel := context.WithDeadline(ctx, start.Add(t.Patience))
	defer cancel()
	r := Record{Payment: p, Start: start.UnixNano(), Shape: t.shape}
	var err error
	if t.shape == OneShot {
		err = db.Batch(ctx, t.Statements(p))
	} else {
		attempts := 0
		err = db.Update(ctx, func(tx Tx) (err error) {
			attempts++
			r.Saw, err = t.attempt(tx, p)
			return err
		})
		r.Aborts = max(attempts-1, 0)
	}
	r.End = time.Now().UnixNano()
	r.Outcome, r.Code = classify(err)
	return r
}

func classify(err error) (Outcome, failure.Code) {
	if err == nil {
		return Committed, ""
	}
	switch code := CodeOf(err); code {
	case failure.Rejected:
		return Declined, ""
	case failure.UnknownOutcome, failure.Internal, errTimeout:
		return Unknown, code
	default:
		return Refused, code
	}
}

// CodeOf names a failure. A caller's own deadline has no code, and must not pass for a fault of the node's.
func CodeOf(err error) failure.Code {
	code := failure.From(err).Code
	if (code == failure.UnknownOutcome || code == failure.Internal) && errors.Is(err, context.DeadlineExceeded) {
		return errTimeout
	}
	return code
}

// Statements returns a payment as relative updates and an insert.
func (t Teller) Statements(p Payment) []Statement {
	const add = "UPDATE account SET balance = balance + ? WHERE id = ?"
	return t.writes(p, add, -p.Amount-t.fee, p.Amount)
}

// writes has the ledger's row first, and the accounts in order, so that a database with row locks never deadlocks.
func (t Teller) writes(p Payment, update string, payerValue, payeeValue int64) []Statement {
	statements := []Statement{
		{SQL: "INSERT INTO ledger(id, payer, payee, amount, at) VALUES (?, ?, ?, ?, ?)",
			Args: []any{p.ID.String(), int64(p.Payer), int64(p.Payee), p.Amount, time.Now().UnixMicro()}},
		{SQL: update, Args: []any{payerValue, int64(p.Payer)}},
		{SQL: update, Args: []any{payeeValue, int64(p.Payee)}},
	}
	if p.Payee < p.Payer {
		slices.Reverse(statements[1:])
	}
	if t.fee != 0 {
		statements = append(statements, Statement{SQL: "UPDATE account SET balance = balance + ? WHERE id = 0", Args: []any{t.fee}})
	}
	return statements
}

func balanceOf(account int) Statement {
	return Statement{SQL: "SELECT balance FROM account WHERE id = ?", Args: []any{int64(account)}}
}

// attempt runs one try of an interactive payment, and returns what Record.Saw holds.
func (t Teller) attempt(tx Tx, p Payment) (saw int64, err error) {
	needed := p.Amount + t.fee - t.limits[p.Payer] // the least balance that covers the payment
	var enough bool
	if t.shape == Payer || t.shape == Both {
		saw, err = tx.Read(balanceOf(p.Payer))
		enough = saw >= needed
	} else {
		saw, err = tx.Read(Statement{SQL: "SELECT CAST(balance >= ? AS INTEGER) FROM account WHERE id = ?", Args: []any{needed, int64(p.Payer)}})
		enough = saw == 1
	}
	if err != nil {
		return 0, err
	}
	if !enough {
		return saw, errNoCredit
	}
	statements := t.Statements(p)
	switch t.shape {
	case Both:
		var theirs int64
		theirs, err = tx.Read(balanceOf(p.Payee))
		statements = t.writes(p, "UPDATE account SET balance = ? WHERE id = ?", saw-p.Amount-t.fee, theirs+p.Amount)
	case RowID:
		saw, err = tx.Insert(statements[0])
		statements = statements[1:]
	}
	if err != nil {
		return 0, err
	}
	return saw, tx.Finish(statements)
}

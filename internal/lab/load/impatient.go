package load

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// An impatient payer sends a payment again after a refusal or TryPatience, up to Tries times in all.
const (
	TryPatience = 2 * time.Second
	Tries       = 3
)

// PayImpatiently makes a one-shot payment as a person at a till does, who ignores any advice on when to come back.
// Every try has the same key.
func (t Teller) PayImpatiently(ctx context.Context, db KeyedDB, p Payment, start time.Time) Record {
	r := Record{Payment: p, Start: start.UnixNano(), Shape: OneShot}
	key, statements, inDoubt := p.ID.String(), t.Statements(p), false
	for began := start; ; r.Repeats++ {
		try, cancel := context.WithDeadline(ctx, began.Add(TryPatience))
		r.Outcome, r.Code = classify(db.BatchOnce(try, key, statements))
		cancel()
		began = time.Now()
		if r.Repeats == 0 && r.Code == failure.Overloaded {
			r.ShedAfter = began.Sub(start)
		}
		if r.Outcome == Refused {
			r.Refusals++
		}
		// A refusal speaks only for its own try.
		if inDoubt = inDoubt || r.Outcome == Unknown; inDoubt && r.Outcome == Refused {
			r.Outcome = Unknown
		}
		if r.Answered() || r.Repeats == Tries-1 {
			r.End = began.UnixNano()
			return r
		}
	}
}

// StatesDeadline is true of half of the payers. The others' clients only hang up, as every stock client does.
func (p Payment) StatesDeadline() bool { return p.Payer%2 == 0 }

// Client returns db as the payment's client uses it.
func (p Payment) Client(db KeyedDB) KeyedDB {
	if p.StatesDeadline() {
		return db
	}
	return hangingUp{db}
}

// hangingUp keeps each call's deadline to itself, and cancels the call when that has come.
type hangingUp struct{ db KeyedDB }

func (h hangingUp) BatchOnce(ctx context.Context, key string, statements []Statement) error {
	call, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	defer hangUp()
	stop := context.AfterFunc(ctx, hangUp)
	defer stop()
	if err := h.db.BatchOnce(call, key, statements); err != nil {
		return errors.Join(err, ctx.Err())
	}
	return nil
}

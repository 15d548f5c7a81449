package load

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/failure"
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

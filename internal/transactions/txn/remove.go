package txn

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Remove removes a member or device by way of submit, and returns the position. One that votes first loses its storage.
func Remove(ctx context.Context, who string, keepKeys bool, submit func(Request) (Receipt, error)) (Receipt, error) {
	op := roster.Remove(who)
	if keepKeys {
		op = roster.KeepingKeys(op)
	}
	receipt, begun, err := unseatAndRemove(ctx, who, op, submit)
	if err != nil && begun {
		err = failure.Unfinished(err, "the removal has begun, and is not finished: %v. Its storage may have been taken away, "+
			"and then it stops voting once the others can take over. Repeat the removal to finish it, or grant storage to undo it", err)
	}
	return receipt, err
}

// unseatAndRemove takes two commits if who votes. begun says that the first may have been made.
func unseatAndRemove(ctx context.Context, who string, op []byte, submit func(Request) (Receipt, error)) (_ Receipt, begun bool, _ error) {
	began, unseated := time.Now(), false
	for attempt := 1; ; attempt++ {
		receipt, err := submit(Request{Op: op})
		if !errors.Is(err, failure.Overloaded) {
			return receipt, begun && !errors.Is(err, failure.UnknownOutcome), err
		}
		if !unseated {
			verdict, refusal := submit(Request{Op: roster.Unseat(who), Harmless: true})
			unseated, err = refusal == nil, cmp.Or(refusal, err)
			if begun = unseated || Unanswered(ctx, verdict, refusal); !errors.Is(err, failure.Overloaded) {
				return Receipt{}, begun, err
			}
		}
		// Another pause and attempt must fit in the time of a call.
		if time.Since(began) > timing.Call-2*timing.Answer || !task.Retry(ctx, attempt, 10*time.Millisecond, time.Second) {
			return Receipt{}, begun, err
		}
	}
}

// Unanswered reports whether a harmless request that has failed may have committed all the same, or still may.
func Unanswered(ctx context.Context, receipt Receipt, err error) bool {
	silent := err == ErrUnanswered //nolint:errorlint // any failure with its code would match
	return err != nil && receipt.Index == 0 && (silent || ctx.Err() != nil || errors.Is(err, member.ErrClosed))
}

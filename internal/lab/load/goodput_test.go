package load

import (
	"context"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestRecoveryCountsFromTheLastBadSpell(t *testing.T) {
	w := Window{To: time.Unix(100, 0)}.After(30 * time.Second)
	for name, c := range map[string]struct {
		slow      func(second int) bool
		seconds   float64
		recovered bool
	}{
		"calm":    {func(int) bool { return false }, 0, true},
		"slow":    {func(s int) bool { return s < 4 }, 4, true},
		"relapse": {func(s int) bool { return s < 2 || s == 14 }, 15, true},
		"never":   {func(s int) bool { return s > 27 }, 30, false},
	} {
		var records []Record
		for at := w.From; at.Before(w.To); at = at.Add(10 * time.Millisecond) {
			wait := 100 * time.Millisecond
			if c.slow(int(at.Sub(w.From).Seconds())) {
				wait *= 2
			}
			records = append(records, Record{Start: at.UnixNano(), End: at.Add(wait).UnixNano(), Outcome: Committed})
		}
		if seconds, recovered := Recovery(records, w, 100); seconds != c.seconds || recovered != c.recovered {
			t.Errorf("%s: %v s, %v", name, seconds, recovered)
		}
	}
}

// scripted answers each try with its next error. An unknown outcome comes only at the deadline.
type scripted []error

func (s *scripted) BatchOnce(ctx context.Context, _ string, _ []Statement) error {
	err := (*s)[0]
	if *s = (*s)[1:]; failure.From(err) != nil && failure.From(err).Code == failure.UnknownOutcome {
		<-ctx.Done()
	}
	time.Sleep(time.Millisecond)
	return err
}

func TestAnImpatientPayerStaysInDoubtAfterARefusal(t *testing.T) {
	shed, unknown := failure.New(failure.Overloaded, "busy"), failure.New(failure.UnknownOutcome, "late")
	bubble.Test(t, func(t *testing.T) {
		for want, db := range map[Outcome]scripted{Refused: {shed, shed, shed}, Unknown: {shed, unknown, shed}, Committed: {shed, unknown, nil}} {
			r := Economy{Accounts: 2}.Teller(OneShot).PayImpatiently(t.Context(), &db, Payment{Payer: 1, Payee: 2}, time.Now())
			if r.Outcome != want || r.Repeats != 2 || r.ShedAfter != time.Millisecond {
				t.Errorf("wanted outcome %d, got %+v", want, r)
			}
		}
	})
}

package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestRecoveryCountsFromTheLastBadSpell(t *testing.T) {
	const calm, slow, late = 100 * time.Millisecond, 200 * time.Millisecond, 1100 * time.Millisecond
	w := Window{To: time.Unix(100, 0)}.After(30 * time.Second)
	for name, c := range map[string]struct {
		wait      time.Duration
		during    func(second int) bool
		seconds   float64
		recovered bool
	}{
		"calm":            {calm, func(int) bool { return true }, 0, true},
		"late":            {late, func(s int) bool { return s < 4 }, 4, true},
		"relapse":         {late, func(s int) bool { return s < 2 || s == 14 }, 15, true},
		"never":           {late, func(s int) bool { return s > 27 }, 30, false},
		"one slow second": {slow, func(s int) bool { return s == 14 }, 0, true},
		"slow at first":   {slow, func(s int) bool { return s < 10 }, 7.5, true},
		"slow for good":   {slow, func(int) bool { return true }, 30, false},
	} {
		var records []Record
		for at := w.From; at.Before(w.To); at = at.Add(10 * time.Millisecond) {
			wait := calm
			if c.during(int(at.Sub(w.From).Seconds())) {
				wait = c.wait
			}
			records = append(records, Record{Start: at.UnixNano(), End: at.Add(wait).UnixNano(), Outcome: Committed})
		}
		if seconds, recovered := Recovery(records, w, 100); seconds != c.seconds || recovered != c.recovered {
			t.Errorf("%s: %v s, %v", name, seconds, recovered)
		}
	}
}

// silent never answers, and notes for each try of each key whether it was told a deadline.
type silent struct {
	DB
	told map[string][]bool
}

func (s silent) BatchOnce(ctx context.Context, key string, _ []Statement) error {
	_, told := ctx.Deadline()
	s.told[key] = append(s.told[key], told)
	<-ctx.Done()
	return ctx.Err()
}

func TestHalfOfThePayersOnlyHangUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		db, book := silent{told: map[string][]bool{}}, NewBook(Economy{Accounts: 6, Members: 6})
		book.Payers = []DB{db}
		payments, stated := book.Economy.Payments(rand.New(rand.NewPCG(1, 1))), 0
		for range 1000 {
			r := book.Pay(t.Context(), payments.Next(), time.Now())
			if r.Code != errTimeout || r.Wait() != Tries*TryPatience {
				t.Fatalf("the payment ended as %+v", r)
			}
			if told := db.told[r.ID.String()]; !slices.Equal(told, slices.Repeat([]bool{r.StatesDeadline()}, Tries)) {
				t.Fatalf("its tries stated deadlines: %v", told)
			}
			if r.StatesDeadline() {
				stated++
			}
		}
		if stated < 450 || stated > 550 {
			t.Errorf("%d of 1000 stated a deadline", stated)
		}
	})
}

func TestOnlySlownessExcusesAMiss(t *testing.T) {
	records := []Record{{}, {Code: errTimeout}, {Code: failure.Overloaded}, {Code: failure.Internal}, {Code: failure.Invalid}}
	if v := CheckMisses(records); v.Violations != 2 {
		t.Errorf("the verdict is %+v", v)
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

func TestACallersDeadlineIsNoFaultOfTheNodes(t *testing.T) {
	if code := CodeOf(context.DeadlineExceeded); code != errTimeout {
		t.Errorf("it counts as %s", code)
	}
}

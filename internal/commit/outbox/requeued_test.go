package outbox

import (
	"log/slog"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAnEntryAnswersForItsKeyOnlyWhileTheStrandWould(t *testing.T) {
	const life = roster.DefaultKeyLifetime
	committed, stranger := &wire.Verdict{Position: 5}, &wire.Verdict{Failure: wire.FailureOf(failure.New(failure.Forbidden, "not a member"))}
	for name, c := range map[string]struct {
		verdict           *wire.Verdict
		age, byStrand     time.Duration
		rejoined, repeats bool
	}{
		"young":                   {verdict: committed, age: life - time.Hour, repeats: true},
		"old and still queued":    {age: life, repeats: true},
		"old":                     {verdict: committed, age: life},
		"old by the strand alone": {verdict: committed, byStrand: life},
		"of a former member":      {verdict: committed, rejoined: true},
		"of a join that failed":   {verdict: stranger, rejoined: true},
		"former and still queued": {rejoined: true},
	} {
		bubble.Test(t, func(t *testing.T) {
			o := openOffline(t)
			first, err := o.Add(t.Context(), []byte("pay"), "rent", time.Time{})
			noError(t, err)
			ordinals, m, err := o.oldest(&o.waiting, func() {})
			noError(t, err)
			noError(t, o.record(&o.waiting, ordinals, m, []courier.Answer{{Verdict: c.verdict}}))
			o.Close()
			if c.rejoined {
				noError(t, Disown(o.Disk, o.Strand, "", slog.New(slog.DiscardHandler)))
			}
			later := o.Options
			later.Now = func() time.Time { return time.Now().Add(c.age) }
			later.StrandTime = func() (time.Time, bool) { return time.Now().Add(c.byStrand), true }
			o, err = Open(later)
			noError(t, err)
			defer o.Close()
			if again, err := o.Add(t.Context(), []byte("pay"), "rent", time.Time{}); err != nil || (again == first) != c.repeats {
				t.Errorf("%s: %s was queued again as %s, %v", name, first, again, err)
			}
		})
	}
}

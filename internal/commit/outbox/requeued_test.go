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

func TestAWriteIsMergedOnlyWithAnEntryThatHasNoVerdict(t *testing.T) {
	commit, stranger := &wire.Verdict{Position: 5}, &wire.Verdict{Failure: wire.FailureOf(failure.New(failure.Forbidden, "not a member"))}
	for name, c := range map[string]struct {
		key               string
		verdict           *wire.Verdict
		age               time.Duration
		rejoined, repeats bool
	}{
		"still queued":            {key: "rent", repeats: true},
		"old and still queued":    {key: "rent", age: 3 * roster.DefaultKeyLifetime, repeats: true},
		"committed":               {key: "rent", verdict: commit},
		"rejected":                {key: "rent", verdict: stranger},
		"with an automatic key":   {key: wire.AutomaticKey + "1", verdict: commit, repeats: true},
		"of a former member":      {key: "rent", verdict: commit, rejoined: true},
		"of a join that failed":   {key: wire.AutomaticKey + "1", verdict: stranger, rejoined: true},
		"former and still queued": {key: "rent", rejoined: true},
	} {
		bubble.Test(t, func(t *testing.T) {
			o := openOffline(t)
			first, err := o.Add(t.Context(), []byte("pay"), c.key, time.Time{})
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
			o, err = Open(later)
			noError(t, err)
			defer o.Close()
			if again, err := o.Add(t.Context(), []byte("pay"), c.key, time.Time{}); err != nil || (again == first) != c.repeats {
				t.Errorf("%s: %s was queued again as %s, %v", name, first, again, err)
			}
		})
	}
}

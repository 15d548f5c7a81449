package outbox

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestTheLatestDismissedCommitsOutlastRestarts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := openOffline(t)
		restart := func() {
			o.Close()
			options := o.Options
			options.Dormant = o.Fold()
			var err error
			o, err = Open(options)
			noError(t, err)
		}
		const count = maxDismissed + 10
		for position := uint64(count); position > 0; position-- { // the order of dismissal doesn't count
			id, err := o.Add(t.Context(), []byte("pay"), "", time.Time{})
			noError(t, err)
			ordinals, m, err := o.oldest(&o.waiting, func() {})
			noError(t, err)
			noError(t, o.record(&o.waiting, ordinals, m, []courier.Answer{{Verdict: &wire.Verdict{Position: position}}}))
			noError(t, o.Dismiss(t.Context(), id))
		}
		restart()
		noError(t, o.LeaveHistory(Move{Holds: func(uint64) uint64 { return 0 }}))
		restart()
		restart()
		defer o.Close()
		writes, err := o.List()
		noError(t, err)
		if len(writes) != maxDismissed || writes[0].Position != count-maxDismissed+1 || writes[0].State != MaybeUndone {
			t.Errorf("the outbox lists %d writes: %+v", len(writes), writes[:min(len(writes), 1)])
		}
	})
}

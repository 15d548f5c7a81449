package catchup

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

func TestAReplyThatWaitedOutAFreezeDoesNotExcuseAsLongASilence(t *testing.T) {
	for _, earlier := range []time.Duration{60 * time.Millisecond, time.Hour} {
		f := &fetch{patience: firstPatience, records: map[ids.Device]*record{}}
		f.complete()
		s := f.sourceFor(ids.Device{1})
		s.inFlight, s.heard = firstCredit, time.Now()
		s.answered(4, firstCredit, earlier)
		s.answered(4, firstCredit, time.Hour)
		if f.checkSilence(s, s.heard.Add(maxPatience)) != nil || f.checkSilence(s, s.heard.Add(2*maxPatience)) == nil {
			t.Errorf("after round trips of %v and an hour, the donor is not given between %v and twice that", earlier, maxPatience)
		}
	}
}

// This one is small enough for the race detector.
func TestASmallCopyLeavesAVerySlowDonor(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		slow, fast := w.add().commit(400, 0), w.add().commit(400, 0)
		slow.uplink.rate, fast.uplink.rate = 8e3, 100e3
		w.add().mustReach(fast, 50*time.Second, Options{Trusted: list(slow, fast)})
	})
}

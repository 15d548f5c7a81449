package witness

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestAnAbsentVoterChoosesOnlyBetweenClocksThatHaveNotMovedSince(t *testing.T) {
	const wrong = 2 * time.Hour
	for name, c := range map[string]struct{ before, after, ownAfter, earliest, latest time.Duration }{
		"fast all along":    {before: wrong, after: wrong},
		"slow all along":    {before: -wrong, after: -wrong},
		"set forward since": {after: wrong, latest: wrong},
		"set back since":    {after: -wrong, earliest: -wrong},
		"own was paused":    {ownAfter: -wrong, earliest: -wrong},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var own time.Duration
				fellow, absent := ids.Device{1}, ids.Device{2}
				w := &Witness{now: func() time.Time { return time.Now().Add(own) }, peers: map[ids.Device]*peer{fellow: {}, absent: {}}}
				w.peers[fellow].read(time.Now().Add(c.before), w.now())
				w.peers[absent].read(time.Now(), w.now())
				time.Sleep(time.Hour)
				own = c.ownAfter
				w.peers[fellow].read(time.Now().Add(c.after), w.now())
				if earliest, latest := w.Time([]ids.Device{fellow, absent}); time.Until(earliest) != c.earliest || time.Until(latest) != c.latest {
					t.Error("the bounds are off by", time.Until(earliest), time.Until(latest))
				}
				time.Sleep(time.Minute)
				if _, latest := w.Time([]ids.Device{fellow, absent}); time.Until(latest) != c.latest {
					t.Error("with no fresh reading, the upper bound is off by", time.Until(latest))
				}
			})
		})
	}
}

package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// floodReports passes on members' word that they are refusing callers. By itself, a device whose callers state no
// deadline takes seconds to tell a flood from a pool of workers that is starting up.
// One member's word is not enough, since that one may just be sending more than its share.
type floodReports struct {
	latest string
	// latestAt is when that member reported, and otherAt when another last did.
	latestAt, otherAt time.Time
}

func (f *floodReports) note(now time.Time, member string) {
	if member != f.latest {
		f.latest, f.otherAt = member, f.latestAt
	}
	f.latestAt = now
}

func (f *floodReports) agree(now time.Time) bool { return now.Sub(f.otherAt) < timing.BurstWait }

package mesh

import "time"

const (
	// uplinkPeriod is how long the rates at which a device sends are averaged over.
	uplinkPeriod = 250 * time.Millisecond
	// longestYield bounds one pause of bulk.
	longestYield = 50 * time.Millisecond
)

// uplink has bulk make way for the device's own live traffic before that meets it in a queue. Each live packet pauses
// every bulk flow for as long as the packet takes on the link, so the total stays level. Otherwise a burst of the feed
// would drain only through the little room that bulk leaves, and payments would wait behind it all that time.
type uplink struct {
	// yielded is the sum of all such pauses.
	yielded time.Duration
	// perByte is the pause for one live byte in nanoseconds, going by the last period.
	perByte float64

	began      time.Time
	live, bulk int
}

func (u *uplink) sent(now time.Time, bytes int, isBulk bool) {
	if elapsed := now.Sub(u.began); elapsed >= uplinkPeriod {
		// Bulk fills the link, so the total is the link's rate. Where bulk is the lesser part, the total says no such thing.
		if u.perByte = 0; u.bulk > u.live && elapsed < 2*uplinkPeriod {
			u.perByte = float64(elapsed) / float64(u.live+u.bulk)
		}
		u.began, u.live, u.bulk = now, 0, 0
	}
	if isBulk {
		u.bulk += bytes
	} else {
		u.live += bytes
		u.yielded += time.Duration(u.perByte * float64(bytes))
	}
}

package relayconn

import "time"

const (
	// A device may send one retry a second, and one more for every ten packets that got through.
	retriesPerSecond = 1
	retryShare       = 0.1
	// phoneRetries is enough to leave a dead relay with several sessions. Storage has far more of those.
	phoneRetries   = 16
	storageRetries = 1000
	// PeersShare is how many retries in a row one peer gets from [Set.Retries].
	PeersShare = 4
)

// Budget is a device's allowance for packets that are sent because others went unanswered: resends after a
// timeout, repeated pings, and probes of other relays. So a network that is failing gets little more than first tries.
// It outlasts sleep.
type Budget struct {
	spent   float64
	at      time.Time
	storage bool
}

// Earn counts a packet that got through.
func (b *Budget) Earn() { b.spent = max(b.spent-retryShare, 0) }

// Refund takes back one retry.
func (b *Budget) Refund() { b.spent = max(b.spent-1, 0) }

// Spend reports whether a retry may be sent now, and counts it if so.
func (b *Budget) Spend(now time.Time) bool {
	limit, rate := float64(phoneRetries), float64(retriesPerSecond)
	if b.storage {
		limit, rate = storageRetries, storageRetries/10
	}
	b.spent, b.at = min(max(b.spent-rate*now.Sub(b.at).Abs().Seconds(), 0), limit), now.Round(0)
	if b.spent+1 > limit {
		return false
	}
	b.spent++
	return true
}

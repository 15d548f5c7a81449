package protocol

import (
	"strings"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
)

// HasOutwaitedKeys reports whether a queued write has waited so long that its key may have had an outcome, and lost it.
// patience is the shortest that keys have been kept past their expiry meanwhile. A sixteenth of it is left for the errors of
// clocks. An automatic key that was made for a queued write has had no other attempt.
func HasOutwaitedKeys(tx *wire.Transaction, now time.Time, patience time.Duration) bool {
	isNew := strings.HasPrefix(tx.GetKey(), wire.AutomaticKey) && !strings.HasPrefix(tx.GetKey(), wire.DirectKey)
	if tx.GetQueuedMs() == 0 || tx.GetKey() == "" || isNew {
		return false
	}
	return Wait(tx, now) > patience-patience/16
}

// Wait returns how long ago a write that has a key may have been queued.
func Wait(tx *wire.Transaction, now time.Time) time.Duration {
	// The first is too short if the device's clock is fast, and the second if that has stood still or gone back.
	return max(now.Sub(QueuedAt(tx, now)), now.Sub(time.UnixMilli(now.UnixMilli()-max(tx.GetWaitedMs(), 0))), 0)
}

// QueuedAt returns the date of a queued write that has a key.
func QueuedAt(tx *wire.Transaction, now time.Time) time.Time {
	if tx.GetWaitedAtMostMs() == 0 {
		return time.UnixMilli(tx.GetQueuedMs())
	}
	return time.UnixMilli(max(tx.GetQueuedMs(), now.UnixMilli()-tx.GetWaitedAtMostMs()))
}

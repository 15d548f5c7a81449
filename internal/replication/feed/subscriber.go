package feed

import (
	"time"

	"github.com/strandline/strandline/internal/network/wire"
)

// subscriber is a source's record of one device. The network acknowledges, resends and paces what it is sent.
type subscriber struct {
	// number is that of the latest Follow.
	number uint64
	// sent is the index up to which entries have been handed to the network, at sentAt.
	sent   uint64
	sentAt time.Time
	use    wire.Follow_Use
	// Once it has had its due it gets nothing more before notBefore, unless that is on the way to the index that it wants.
	notBefore time.Time
	wanted    uint64
	// leaps says that it takes one entry in place of a run.
	leaps bool
	// covered says that it seldom asks. Such a one has been silent since it was sent entries at unheardSince, unless that is zero.
	covered      bool
	unheardSince time.Time
	// helped says that the other voters have since been asked to call it.
	helped bool
	// owed is set when the subscriber should hear something even if there is nothing new.
	owed bool
	// admitted is set once it has been fed. If it lags after that, it is still live traffic.
	admitted bool
	// phase is by what part of slowPace its slots are late.
	phase    float64
	referred time.Time
}

// follow takes a Follow that doesn't end the subscription.
func (sub *subscriber) follow(m *wire.Follow) {
	if m.GetRestart() {
		sub.sent, sub.wanted = 0, 0
	}
	if m.GetUse() < sub.use {
		sub.notBefore = time.Time{}
	}
	// It may have got further than this source has brought it.
	sub.number, sub.sent, sub.use, sub.wanted = m.GetNumber(), max(sub.sent, m.GetApplied()), m.GetUse(), max(sub.wanted, m.GetWanted())
	sub.owed, sub.leaps, sub.covered = sub.owed || m.GetAsk(), m.GetLeaps(), m.GetCovered()
}

// dueAt is when the subscriber may be sent the entry after those that it has.
func (sub *subscriber) dueAt() time.Time {
	if sub.owed || sub.sent < sub.wanted {
		return time.Time{}
	}
	return sub.notBefore
}

func (sub *subscriber) awaitsMessage(t turn) bool {
	return (sub.owed || sub.sent < t.Index) && !sub.dueAt().After(t.now)
}

// suits reports whether the feed should carry the subscriber's next message, given the index up to which entries are old.
func (sub *subscriber) suits(m *message, old uint64) bool {
	if m.isLarge() {
		return sub.admitted || sub.sent >= old
	}
	return sub.admitted || m.last >= old
}

// overtaken reports whether a Follow left its sender before the one with the other number. Small messages may be
// reordered, and a late Stop must not end a new subscription. Another run's numbers are nowhere near.
func overtaken(number, by uint64) bool { return by-number-1 < 1<<32 }

package feed

import (
	"time"

	"github.com/strandline/strandline/internal/wire"
)

const (
	// The window bounds what a subscriber has been sent and has not acknowledged. It starts small, because a subscriber
	// that asks again gets it all again, and answers to its payments wait behind it.
	firstWindow, maxWindow = 64 << 10, 1 << 20
	// A full window doubles if an acknowledgement takes less than growWithin longer than the quickest did.
	// Any window halves if it takes over shrinkAfter longer.
	growWithin, shrinkAfter = 150 * time.Millisecond, 400 * time.Millisecond
	// An acknowledgement is asked for after a quarter of the window or after ackEvery. It must come within dropAfter,
	// plus the time that a link of slowestRate bytes a second needs for what it covers.
	ackEvery, dropAfter = 20 * time.Second, 6 * time.Second
	slowestRate         = 64 << 10
	entryOverhead       = 16
)

// subscriber is a source's flow control for one device.
type subscriber struct {
	sent             uint64 // index
	place            place  // in the entry after that
	inFlight, window int    // bytes
	// The outstanding request for an acknowledgement: when it was sent, and what it covers.
	asked      time.Time
	askedIndex uint64
	askedBytes int
	acked      time.Time
	quickest   time.Duration
	// Once it is up to date it gets nothing more before notBefore, unless that is on the way to the index that it wants.
	pace      time.Duration
	notBefore time.Time
	wanted    uint64
	// owed is set when the subscriber should hear something even if there is nothing new.
	owed bool
	// admitted is set once it has been fed. If it lags after that, it is still live traffic.
	admitted bool
	// phase is how far into each period its slot lies, from 0 to 1.
	phase    float64
	referred time.Time
}

func (sub *subscriber) setPace(pace time.Duration, wanted uint64) {
	if pace < sub.pace {
		sub.notBefore = time.Time{}
	}
	sub.pace, sub.wanted = min(pace, idlePace), wanted
}

// holdFor says how much longer the subscriber's pace holds its next message back.
func (sub *subscriber) holdFor(now time.Time) time.Duration {
	if sub.owed || sub.sent < sub.wanted {
		return 0
	}
	return sub.notBefore.Sub(now)
}

// suits reports whether the feed should carry the subscriber's next entries, given the index up to which they are old.
func (sub *subscriber) suits(entries []*wire.Entry, old uint64) bool {
	if inParts(entries) {
		return len(entries[0].GetData()) <= largeEntry && (sub.admitted || sub.sent >= old)
	}
	return sub.admitted || sub.sent+uint64(len(entries)) >= old
}

// take returns the next message: at least one of the entries, and as many more as the window has room for.
func (sub *subscriber) take(entries []*wire.Entry, now time.Time) *wire.Feed {
	n := 0
	for ; n < len(entries) && (n == 0 || sub.inFlight < sub.window); n++ {
		sub.inFlight += len(entries[n].GetData()) + entryOverhead
	}
	sub.sent += uint64(n)
	return sub.sending(&wire.Feed{Entries: entries[:n]}, now)
}

// sending has a message ask for an acknowledgement if one is due.
func (sub *subscriber) sending(m *wire.Feed, now time.Time) *wire.Feed {
	sub.owed, sub.admitted = false, true
	due := sub.inFlight >= sub.window/4 || len(m.GetEntries()) > 0 && now.Sub(sub.acked) > ackEvery
	if due && sub.asked.IsZero() {
		m.Acknowledge, sub.asked, sub.askedIndex, sub.askedBytes = true, now, sub.sent, sub.inFlight
	}
	return m
}

// heard notes how far the subscriber has got, which may be further than this source has brought it.
func (sub *subscriber) heard(applied uint64, now time.Time) {
	sub.acked, sub.sent = now, max(sub.sent, applied)
	if sub.asked.IsZero() || applied < sub.askedIndex {
		return
	}
	took := now.Sub(sub.asked)
	if sub.quickest == 0 || took < sub.quickest {
		sub.quickest = took
	}
	switch queued := took - sub.quickest; {
	case queued > shrinkAfter:
		sub.window = max(sub.window/2, firstWindow)
	case queued < growWithin && sub.inFlight >= sub.window*3/4:
		sub.window = min(sub.window*2, maxWindow)
	}
	sub.asked, sub.inFlight = time.Time{}, sub.inFlight-sub.askedBytes
	// A window that has shrunk may be full already, and only a message can ask for the next acknowledgement.
	sub.owed = sub.owed || sub.inFlight >= sub.window
}

func (sub *subscriber) vanished(now time.Time) bool {
	return !sub.asked.IsZero() && now.Sub(sub.asked) > dropAfter+time.Duration(sub.askedBytes)*time.Second/slowestRate
}

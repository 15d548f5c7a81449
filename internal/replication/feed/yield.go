package feed

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// Yield says that the device's writes are waiting in a queue. A busy strand's feed is several times their size, so if
// nobody is reading, it makes way for them: the strand dozes, and catches up afterwards. Meanwhile the source sends only
// news, without which each write would need a probe.
func (f *Follower) Yield() {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if f.yielded || f.source.IsZero() || now.Sub(f.read) < timing.InUse || f.Replica.Watched() {
		return
	}
	f.Doze.begin(now)
	f.yielded = true
	sendFollow(f.Send, f.source, &wire.Follow{NewsOnly: true, PaceMs: uint32(slowPace.Milliseconds())})
	f.task.Kick()
}

// planYielded waits out the doze, and then has the entries sent again.
func (f *Follower) planYielded(now time.Time) step {
	if left := f.Doze.left(now); left > 0 && !f.Replica.Watched() {
		f.lookIn(left)
		return wait
	}
	f.yielded, f.asked, f.wantedAt, f.restarting = false, now, now, true
	f.lookIn(stalledAfter)
	return restart
}

// serveNews sends a subscriber that has yielded nothing but news, and counts the entries as sent.
func (s *Source) serveNews(device ids.Device, sub *subscriber, t turn) time.Time {
	if age := t.newsAgeMs(); age != nil {
		s.Encode(&wire.Envelope{Body: &wire.Envelope_Feed{Feed: &wire.Feed{NewsAgeMs: age}}})(device, link.Message{Lane: link.Steady, Unhurried: true})
	}
	sub.sent, sub.sentAt, sub.owed, sub.admitted = t.Index, t.now, false, false
	sub.notBefore = s.slotAfter(sub, 0, t.now)
	return sub.dueAt()
}

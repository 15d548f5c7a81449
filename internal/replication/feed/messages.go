package feed

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// maxShared bounds the messages that are kept for subscribers who have yet to be sent them.
const maxShared = 4

// span names a message: it begins after an index, and is a leap or is not.
type span struct {
	after uint64
	leap  bool
}

// message is a span's entries, read and packed once for all the subscribers who have got that far.
type message struct {
	// last is the index of the last entry, and bytes the size of them all.
	last  uint64
	bytes int
	// send has the message as it was at sealedAt. A small one also carries news, so it keeps its entries to be sealed again.
	send     func(to ids.Device, m link.Message)
	sealedAt time.Time
	packed   []*wire.Entry
}

func (m *message) isLarge() bool { return m.bytes > messageBytes }

func isSmall(_ span, m *message) bool { return !m.isLarge() }

// messageFor returns a subscriber's next message on its way to an index, or nil if the feed can't carry that.
func (s *Source) messageFor(sub *subscriber, goal uint64, merges bool, t turn) *message {
	leap := s.editions.leapFrom(sub.sent)
	name := span{sub.sent, merges && leap != nil}
	m := s.messages[name]
	switch {
	case name.leap && m == nil:
		m = pack([]*wire.Entry{leap})
	case name.leap:
	case sub.sent >= goal:
		return &message{last: sub.sent, send: s.encode(&wire.Feed{Applied: sub.sent, Sent: sub.sent}, t)}
	case m == nil || m.last != goal && !m.isLarge():
		m = pack(s.read(sub, goal, t))
	}
	if m == nil {
		return nil
	}
	if s.messages[name] = m; m.packed != nil && (m.send == nil || !m.sealedAt.Equal(t.now)) {
		s.seal(m, goal, t)
	}
	return m
}

// pack returns nil if there are no entries, or they are too large for the feed.
func pack(entries []*wire.Entry) *message {
	m := new(message)
	for _, e := range entries {
		m.last, m.bytes = e.GetIndex(), m.bytes+len(e.GetData())+1
	}
	if m.bytes == 0 || m.bytes > largeEntry {
		return nil
	}
	m.packed = packRuns(entries)
	return m
}

func (s *Source) seal(m *message, goal uint64, t turn) {
	feed := &wire.Feed{Applied: goal, Entries: m.packed}
	if m.isLarge() {
		m.packed = nil
	} else if m.last >= goal {
		feed.NewsAgeMs = t.newsAgeMs()
	}
	m.send, m.sealedAt = s.encode(feed, t), t.now
}

func (s *Source) encode(feed *wire.Feed, t turn) func(to ids.Device, m link.Message) {
	feed.LedTerm = s.ledTerm(t)
	return s.Encode(&wire.Envelope{Body: &wire.Envelope_Feed{Feed: feed}})
}

// read returns a message's worth of entries, or none if the subscriber must get them from package catchup.
func (s *Source) read(sub *subscriber, goal uint64, t turn) []*wire.Entry {
	// This spares the source from reading the log for each of a crowd that is plainly too far behind.
	if !sub.admitted && sub.sent < t.horizon.index {
		if size, held := (Backlog{Replica: s.Replica}).SizeAfter(sub.sent); !held || size > 2*largeEntry {
			return nil
		}
	}
	entries, err := readEntries(s.Replica, sub.sent, goal, messageBytes)
	if err != nil {
		return nil
	}
	return entries
}

// forgetMessages keeps a few that subscribers have yet to be sent: large ones, or each subscriber's queue would hold a copy
// of its own, and those that end at the edition, which the subscribers of later slots will want.
func (s *Source) forgetMessages() {
	maps.DeleteFunc(s.messages, func(name span, m *message) bool { return !m.isLarge() && !name.leap && m.last != s.editions.index })
	if len(s.messages) == 0 {
		return
	}
	hindmost := uint64(math.MaxUint64)
	for _, sub := range s.subscribers {
		hindmost = min(hindmost, sub.sent)
	}
	maps.DeleteFunc(s.messages, func(name span, _ *message) bool { return name.after < hindmost })
	if len(s.messages) <= maxShared {
		return
	}
	oldestFirst := slices.SortedFunc(maps.Keys(s.messages), func(a, b span) int { return cmp.Compare(a.after, b.after) })
	for _, name := range oldestFirst[maxShared:] {
		delete(s.messages, name)
	}
}

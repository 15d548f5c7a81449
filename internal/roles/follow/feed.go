// Package follow keeps a replica up with the voters without Raft: by a feed of entries, and over a long gap by a copy.
// Its owner decides which of the two runs, and never runs both.
package follow

import (
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/feed"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/trust/council"
)

// Feed is the device's subscription, which outlasts its spells as a follower. Between those, hints to it only end a doze.
// It is safe for concurrent use, but Start and Stop must not overlap.
type Feed struct {
	strand     *local.Strand
	applied    func()
	awaitCalls func(bool)
	// send numbers the requests of one follower after another.
	send     wire.Sender
	follower atomic.Pointer[feed.Follower]
	doze     feed.Doze
}

// NewFeed returns a stopped Feed, which calls applied whenever it has advanced the replica.
// awaitCalls is for [feed.FollowerOptions.AwaitCalls].
func NewFeed(s *local.Strand, applied func(), awaitCalls func(bool)) *Feed {
	return &Feed{strand: s, applied: applied, awaitCalls: awaitCalls, send: feed.Numbered(s.Send)}
}

// Start begins to follow.
func (f *Feed) Start() {
	s := f.strand
	f.follower.Store(feed.NewFollower(feed.FollowerOptions{
		Self: s.Device.Self, Replica: s.Replica, Doze: &f.doze, Send: f.send,
		Sources: s.Sources, Lag: s.Courier.Lag, Applied: f.applied, TooFarBehind: s.FellBehind, AwaitCalls: f.awaitCalls,
		Leader: s.Courier.Leader, Voters: func() []ids.Device { return council.Devices(s.Courier.Voters()) }, NewTask: s.NewTask,
	}))
	f.Pause(s.Device.Suspended.Load())
}

// Stop returns once the feed applies no more entries.
func (f *Feed) Stop() {
	if follower := f.follower.Swap(nil); follower != nil {
		follower.Close()
	}
}

// Receive takes a message of the feed.
func (f *Feed) Receive(from ids.Device, m *wire.Feed) {
	if follower := f.follower.Load(); follower == nil {
		f.Refuse(from, m)
	} else if follower.Feed(from, m) && m.NewsAgeMs != nil {
		f.strand.Courier.Fed(time.Duration(m.GetNewsAgeMs()) * time.Millisecond)
	}
}

// Refuse tells a device to stop feeding this one.
func (f *Feed) Refuse(from ids.Device, m *wire.Feed) { feed.Refuse(f.send, from, m) }

// ComesFrom reports whether a device is the feed's source.
func (f *Feed) ComesFrom(d ids.Device) bool {
	follower := f.follower.Load()
	return follower != nil && follower.Source() == d
}

// Need says that the strand is being read, and that index is committed.
func (f *Feed) Need(index uint64) {
	if follower := f.follower.Load(); follower != nil {
		follower.Need(index)
	} else {
		f.doze.End()
	}
}

// JustWoken reports whether the device has only just woken, and nobody reads the strand.
func (f *Feed) JustWoken() bool { return f.doze.JustWoken() && !f.strand.Replica.Watched() }

// Wrote says that one of the device's transactions got its verdict at a log index.
func (f *Feed) Wrote(index uint64) {
	if follower := f.follower.Load(); follower != nil {
		follower.Wrote(index)
	}
}

// PreferLeader gives later transactions newer snapshots, and the device's own commits along with their verdicts.
// Other voters learn of a commit half a round trip after the leader.
func (f *Feed) PreferLeader() {
	if follower := f.follower.Load(); follower != nil {
		follower.Prefer(f.strand.Courier.Leader())
	}
}

// Anticipate says that a transaction is about to ask for a read index, and will want the entries up to that.
// It reports whether the device had no feed, and has asked for those entries to come along with the index.
func (f *Feed) Anticipate() bool {
	follower := f.follower.Load()
	return follower != nil && follower.Anticipate(f.strand.Courier.Leader())
}

// Poke says that a voter has answered a probe, and so may be a source.
func (f *Feed) Poke() {
	if follower := f.follower.Load(); follower != nil {
		follower.Poke()
	}
}

// Pause holds the subscription back while the device is suspended, or lets it go on.
func (f *Feed) Pause(paused bool) {
	f.doze.Sleep(paused)
	if follower := f.follower.Load(); follower != nil {
		follower.Pause(paused)
	}
}

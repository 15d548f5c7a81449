package strand

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/feed"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

func (s *Strand) follow() {
	f := feed.NewFollower(feed.FollowerOptions{
		Replica: s.replica, Send: s.sendFollow, Sources: s.sources, Lag: s.courier.Lag, Applied: s.source.Applied, TooFarBehind: s.fellBehind,
	})
	s.follower.Store(f)
	f.Pause(s.device.Suspended.Load())
}

// fellBehind starts a copy that must gain something, or a voter that lags too could answer it again and again.
func (s *Strand) fellBehind(committed uint64) {
	s.mustReach.Store(max(min(committed, s.replica.State().Index+1), 1))
	s.steward.Kick()
}

// rank orders voters differently on each device, so that feeds and copies are shared among them. Package maphash
// won't do: it hashes the two halves apart, and then one voter of three comes first for half of all devices.
func (s *Strand) rank(voter ids.Device) uint64 {
	return xxh3.Hash(slices.Concat(s.device.Self[:], voter[:]))
}

// sources lists the voters that can give this device data.
func (s *Strand) sources(failed bool) []ids.Device {
	answers := s.courier.Vouched()
	delete(answers, s.device.Self)
	// A voter that is copying, or has yet to hear of this device, gives no progress. After a join, none has given any.
	if slices.ContainsFunc(slices.Collect(maps.Values(answers)), func(a *wire.Standing) bool { return a.GetApplied() > 0 }) {
		maps.DeleteFunc(answers, func(_ ids.Device, a *wire.Standing) bool { return a.GetApplied() == 0 })
	}
	if failed || len(answers) == 0 {
		s.probeSoon()
	}
	return slices.SortedFunc(maps.Keys(answers), func(a, b ids.Device) int { return cmp.Compare(s.rank(a), s.rank(b)) })
}

// probeSoon asks the voters how things stand without waking them, and at most a few times a second.
func (s *Strand) probeSoon() {
	s.once(&s.chores.probe, func(ctx context.Context) {
		task.Sleep(ctx, firstRetry/10) // a request's own round is often about to leave, and will do
		s.courier.Probe(wire.Probe_CURIOUS)
		task.Sleep(ctx, 2*max(firstRetry, s.courier.Lag()))
	})
}

// need tells the feed that the strand is being read, and that index is committed.
func (s *Strand) need(index uint64) {
	if f := s.follower.Load(); f != nil {
		f.Need(index)
	}
}

package strand

import (
	"github.com/strandline/strandline/internal/feed"
)

func (s *Strand) follow() {
	f := feed.NewFollower(feed.FollowerOptions{
		Replica: s.replica, Send: s.sendFollow, Sources: s.sources, Lag: s.courier.Lag, Applied: s.source.Applied, TooFarBehind: s.fellBehind,
	})
	s.follower.Store(f)
	f.Pause(s.device.Suspended.Load())
}

// need tells the feed that the strand is being read, and that index is committed.
func (s *Strand) need(index uint64) {
	if f := s.follower.Load(); f != nil {
		f.Need(index)
	}
}

package voting

import (
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// A leader holds the news of a commit back from a follower whose replica nobody awaits. Each acknowledgement says how that
// stands, but the next may come too late for a reader that has just arrived.

// AskForNews says that the replica is being read, watched or fed from. It never waits.
func (s *Seat) AskForNews() {
	v := s.voter.Load()
	if v == nil || s.sequencer.Load() != nil || v.askedForNews.Swap(true) {
		return
	}
	s.Go(func() {
		if leader := v.group.Status().Leader; !leader.IsZero() { // a new one learns it from the first acknowledgement
			v.Send(leader, link.Urgent, &wire.Peer{Awaited: true})
		}
	})
}

// tellAwaited adds to a follower's message whether anybody awaits its replica.
func (v *voter) tellAwaited(m *wire.Peer) {
	follows := v.sequencer.Load() == nil
	m.Awaited = m.GetAwaited() || (follows && (v.Needed() || v.Replica.Watched() || v.feeds()))
	if !m.GetAwaited() {
		v.askedForNews.Store(false)
	}
}

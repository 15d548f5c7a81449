package strand

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// recallLaggards finishes what a leader was doing when it stopped. Only a leader calls on a voter that has missed commits, and
// an idle strand elects none. So the last one goes on asking until each has caught up, and wakes the strand if one is behind.
func (s *Strand) recallLaggards() {
	l := s.local
	log := l.Replica.Log().State()
	if len(s.Voters()) < 3 || log.GetVote() == 0 || log.GetVote() != l.Membership().GetSeat() { // among fewer, no commit lacks any of them
		return
	}
	hasCaughtUp := func(answers map[ids.Device]*wire.Standing) func(ids.Device) bool {
		return func(d ids.Device) bool {
			return d == l.Device.Self || answers[d].GetApplied() >= l.Replica.State().Index
		}
	}
	l.Go(func() {
		ctx := l.Context()
		if !task.Sleep(ctx, time.Second) {
			return
		}
		away := slices.DeleteFunc(s.Voters(), hasCaughtUp(l.Courier.Vouched()))
		for _, pause := range heraldPauses {
			if len(away) == 0 || !task.Sleep(ctx, pause) || l.Device.Awake(ctx) != nil || l.Replica.State().Index > log.GetLastIndex() {
				return
			}
			l.Courier.Probe(wire.Probe_CURIOUS)
			task.Sleep(ctx, timing.Answer/3+l.Courier.Lag())
			answers := l.Courier.Vouched()
			away = slices.DeleteFunc(away, hasCaughtUp(answers))
			if slices.ContainsFunc(away, func(d ids.Device) bool { return answers[d].GetVoting() }) {
				l.Courier.Probe(wire.Probe_INSISTENT)
			}
		}
	})
}

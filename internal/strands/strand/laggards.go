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
// an idle strand elects none. So the last one goes on asking those that miss its first probe, and wakes the strand if one is behind.
func (s *Strand) recallLaggards(started time.Time) {
	l := s.local
	log := l.Replica.Log().State()
	if len(s.Voters()) < 3 || log.GetVote() == 0 || log.GetVote() != l.Membership().GetSeat() { // among fewer, no commit lacks any of them
		return
	}
	l.Go(func() {
		ctx := l.Context()
		if !task.Sleep(ctx, time.Second) {
			return
		}
		away := l.Courier.Absent(started)
		for _, pause := range heraldPauses {
			if len(away) == 0 || !task.Sleep(ctx, pause) || l.Device.Awake(ctx) != nil || l.Replica.State().Index > log.GetLastIndex() {
				return
			}
			l.Courier.Probe(wire.Probe_CURIOUS)
			task.Sleep(ctx, timing.Answer/3+l.Courier.Lag())
			answers := l.Courier.Vouched()
			away = slices.DeleteFunc(away, func(d ids.Device) bool { return answers[d].GetApplied() >= l.Replica.State().Index })
			if slices.ContainsFunc(away, func(d ids.Device) bool { return answers[d].GetVoting() }) {
				l.Courier.Probe(wire.Probe_INSISTENT)
			}
		}
	})
}

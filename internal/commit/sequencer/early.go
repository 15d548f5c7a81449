package sequencer

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// Haste is a device's wish for early verdicts. See package early.
type Haste struct {
	// From are the seats of the followers that it has named.
	From []uint64
	// Contended says that it builds its next transactions on the entry, and so wants that too.
	Contended bool
}

// EarlyVerdicts are those that one device will be sent if an entry commits.
type EarlyVerdicts struct {
	Haste
	To       ids.Device
	Verdicts *wire.Verdicts
}

// noteHaste keeps what a member's latest submission asks for, until the strand is idle. The caller holds the lock.
func (s *Sequencer) noteHaste(member string, from ids.Device, m *wire.Submit) {
	if n := len(m.GetEarlyFrom()); n == 0 || n >= council.MaxVoters || member == outsiders {
		delete(s.haste, from)
		return
	}
	if s.haste == nil {
		s.haste = map[ids.Device]Haste{}
	}
	s.haste[from] = Haste{m.GetEarlyFrom(), m.GetChain()}
}

// sendEarly follows the proposal of a batch, which can't land until it has returned.
func (s *Sequencer) sendEarly(b *batch, index uint64, after pages.Checksum) {
	var wanted []EarlyVerdicts
	commit := time.Duration(s.clearCommit.Load())
	task.Locked(&s.mu, func() {
		for device, list := range b.verdicts {
			if haste, asked := s.haste[device]; asked {
				s.accountFor(device, list, time.Since(b.cutAt), commit/2)
				wanted = append(wanted, EarlyVerdicts{haste, device, list})
			}
		}
	})
	if len(wanted) == 0 || s.SendEarly == nil || commit > timing.StandingWait || !s.flights.areRoutine() {
		return
	}
	for _, w := range wanted {
		list := w.Verdicts
		list.Index, list.TimeMs, list.ClockMs, list.RestoredAt = index, s.Time().UnixMilli(), s.ClockMs(), s.lastRestore()
	}
	s.SendEarly(index, after, wanted)
}

// areRoutine reports whether no batch changes the roster, and all should soon land. Fresh reads would wait for them.
func (f *flights) areRoutine() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !slices.ContainsFunc(f.batches, func(b *batch) bool {
		return b.rosterChanged || b.bytes > wire.MaxUrgentBytes || time.Since(b.cutAt) > timing.StandingWait
	})
}

package voting

import (
	"bytes"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// census goes by the voters' last handshakes. A leader has just heard from the majority that elected it.
func (v *voter) census() level.Census {
	state := v.Replica.State()
	c := level.Census{Strand: state.Roster.Level}
	for _, d := range council.Devices(state.Council()) {
		c.Voters = append(c.Voters, v.Device.Network.Level(d))
	}
	return c
}

// barred reports whether a voter's level keeps it from leading.
func (v *voter) barred(d ids.Device) bool {
	c, l := v.census(), v.Device.Network.Level(d)
	if then := v.heirAmong.Load(); d == v.Device.Self && then != nil && council.Compare(then, v.Replica.State().Council()) == 0 {
		return l < c.Strand
	}
	return !c.MayLead(l)
}

// handedOver takes a leader's word that this voter's level is due. The leader may have heard a voter that has since gone
// away, and to hand the lead back would only have it offered again.
func (v *voter) handedOver() { v.heirAmong.Store(v.Replica.State().Council()) }

// yieldToNewer passes the lead on once a majority of the voters is above this one's level, so that the strand follows them.
// It is called for every message, and looks once a second.
func (v *voter) yieldToNewer() {
	now := time.Now().Unix()
	if v.sequencer.Load() == nil || v.counted.Swap(now) == now {
		return
	}
	if due := v.census().Due(); due > v.Device.Level {
		v.group.Offer(func(d ids.Device) bool { return v.Device.Network.Level(d) == due }, timing.Pursuit)
	}
}

// checkLevel is the leader's check that it and the sender mean the same by some transactions. They are refused
// together, since each may depend on the one before. A refusal is no verdict, so a queued write stays queued.
func (s *Seat) checkLevel(from ids.Device, m *wire.Submit) error {
	misunderstood := s.Device.Understands(m.Kind(), m.GetForm())
	for _, tx := range m.GetTransactions() {
		switch {
		case tx.GetCancel():
		case tx.GetOp() != nil && roster.IsTakeSeat(tx.GetOp()):
			// A leader's level is the strand's by the time that it runs anything.
			if theirs := s.Device.Network.Level(from); theirs < s.Device.Level && !s.hasSeatInGroup(from) {
				return failure.New(failure.UpgradeRequired, "a new voter needs a program of level %d or higher, and this device's has level %d",
					s.Device.Level, theirs)
			}
		case misunderstood == nil:
		case tx.GetOp() != nil, len(tx.GetProgram()) > 0 && !programs.IsPlain(tx.GetProgram()):
			return misunderstood
		}
	}
	return nil
}

// hasSeatInGroup reports whether a device votes or is learning to. If it replaces that seat, the voters' levels stay as they were.
func (s *Seat) hasSeatInGroup(d ids.Device) bool {
	return slices.ContainsFunc(s.Replica.State().Config.GetSeats(), func(seat *wire.Seat) bool { return bytes.Equal(seat.GetDevice(), d[:]) })
}

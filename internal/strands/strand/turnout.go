package strand

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/trust/council"
)

// Turnout counts a strand's voters, and those that a commit could count on.
type Turnout struct {
	Voters, Present int
	// Unseated says that the strand is also short of a voter that is between two seats.
	Unseated bool
}

// Degraded reports whether a voter is missing.
func (t Turnout) Degraded() bool { return t.Present < t.Voters || t.Unseated }

// Fragile reports whether, because of that, the strand can spare no other. One that never could is thin, but as its admin chose.
func (t Turnout) Fragile() bool { return t.Degraded() && t.Present-1 <= t.Voters/2 }

// Voters returns the latest voters that this device knows of.
func (s *Strand) Voters() []ids.Device { return council.Devices(s.local.Courier.Voters()) }

// Turnout takes the other voters to be present, unless they are listed. It sends nothing.
func (s *Strand) Turnout(absent []ids.Device) Turnout {
	t := TurnoutOf(s.Voters(), absent, s.local.Device.Self, s.canVote())
	t.Unseated = s.LacksUnseated()
	return t
}

// LacksUnseated reports whether the last change of voters has taken the seat of a device that is to have one, and with
// it a failure that the strand could stand.
func (s *Strand) LacksUnseated() bool {
	state := s.local.Replica.State()
	chain := state.Config.GetCouncils()
	if len(chain) < 2 || state.Roster == nil || len(state.Council().GetDevices())%2 == 1 {
		return false
	}
	return slices.ContainsFunc(council.Devices(chain[len(chain)-2]), func(d ids.Device) bool {
		return state.Roster.Devices.Get(d).Storage && !council.Has(state.Council(), d)
	})
}

// TurnoutOf is [Strand.Turnout] for one that need not be open.
func TurnoutOf(voters, absent []ids.Device, self ids.Device, canVote bool) (t Turnout) {
	for _, d := range voters {
		if t.Voters++; d == self && canVote || d != self && !slices.Contains(absent, d) {
			t.Present++
		}
	}
	return t
}

func (s *Strand) canVote() bool {
	seat := s.seat.Status()
	return seat.Voting && !seat.Hung && !s.local.Replica.Full() && !s.local.Device.Disk.Failing()
}

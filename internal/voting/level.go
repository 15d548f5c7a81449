package voting

import (
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/level"
	"github.com/strandline/strandline/internal/timing"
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
func (v *voter) barred(d ids.Device) bool { return !v.census().MayLead(v.Device.Network.Level(d)) }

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

package voting

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// fellows lists the devices of one configuration side by side. Each message asks about them, and on a host of many strands
// following the configuration's own pointers costs a cache miss for each. It is never changed, and nor are its lists.
type fellows struct {
	config                 *wire.Config
	seated, voters, others []ids.Device
}

// fellows returns those of the replica's configuration.
func (s *Seat) fellows() *fellows {
	state := s.Replica.State()
	if known := s.knownFellows.Load(); known != nil && known.config == state.Config {
		return known
	}
	f := &fellows{config: state.Config, voters: slices.Clip(council.Devices(state.Council()))}
	f.others = slices.Clip(slices.DeleteFunc(slices.Clone(f.voters), func(d ids.Device) bool { return d == s.Device.Self }))
	for _, seat := range state.Config.GetSeats() {
		if d, ok := ids.DeviceFrom(seat.GetDevice()); ok {
			f.seated = append(f.seated, d)
		}
	}
	s.knownFellows.Store(f)
	return f
}

// IsStorage is [local.Strand.IsStorage], and quick for a device that has a seat.
func (s *Seat) IsStorage(d ids.Device) bool {
	return slices.Contains(s.fellows().seated, d) || s.Strand.IsStorage(d)
}

func (s *Seat) otherVoters() []ids.Device { return slices.Clone(s.fellows().others) }

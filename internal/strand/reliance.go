package strand

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/roster"
)

var (
	errOnlyStorage = errors.New("this is its only storage device, so its data would be lost")
	errInMajority  = errors.New("it has no majority without this device, so its commits would stop")
)

// Reliance says what the strand would lose with this device's copy, if anything. A strand that would have no majority
// even with this device loses nothing more. It asks the voters afresh, since one may only just have found that its disk has failed.
func (s *Strand) Reliance(ctx context.Context) error {
	self, courier := s.local.Device.Self, s.local.Courier
	if s.Removed() {
		return nil
	}
	stores := func(d roster.Device) bool { return d.Storage && d.ID != self }
	if r, err := s.Roster(); err == nil && len(r.Active(stores)) == 0 { // though the last may still be handing over to this one
		return errOnlyStorage
	}
	if !council.Has(courier.Voters(), self) {
		return nil
	}
	if len(courier.Voters().GetDevices()) == 1 {
		return errOnlyStorage
	}
	since := time.Now()
	s.Absent(ctx, since)
	voters := courier.Voters()
	othersBut := func(missing []ids.Device) int {
		return len(slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return d == self || slices.Contains(missing, d) }))
	}
	// One that answers and can't vote may be about to copy the strand from this device.
	voting, running, majority := othersBut(courier.Absent(since)), othersBut(courier.Silent(since)), council.Majority(voters)
	if council.Has(voters, self) && voting < majority && running+1 >= majority {
		return errInMajority
	}
	return nil
}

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
	errUnvouched   = errors.New("too few of its other storage devices answer, so this one may hold the last copy of a commit")
)

// Reliance says what the strand could lose with this device's copy, if anything. Only a majority that votes without this
// device is sure to hold every commit: a voter that is silent may have lost its disk.
// It asks the voters afresh, since one may only just have found that its disk has failed.
func (s *Strand) Reliance(ctx context.Context) error {
	self, courier := s.local.Device.Self, s.local.Courier
	if s.Removed() {
		return nil
	}
	stores := func(d roster.Device) bool { return d.Storage && d.ID != self }
	if r, err := s.Roster(); err == nil && len(r.Active(stores)) == 0 { // though the last may still be handing over to this one
		return errOnlyStorage
	}
	if slices.Equal(council.Devices(courier.Voters()), []ids.Device{self}) {
		return errOnlyStorage
	}
	since := time.Now()
	s.Absent(ctx, since)
	voters := courier.Voters()
	othersBut := func(missing []ids.Device) int {
		return len(slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return d == self || slices.Contains(missing, d) }))
	}
	switch majority := council.Majority(voters); {
	case othersBut(courier.Absent(since)) >= majority || s.Removed():
		return nil
	// One that answers and can't vote may be about to copy the strand from this device.
	case council.Has(voters, self) && othersBut(courier.Silent(since))+1 >= majority:
		return errInMajority
	}
	return errUnvouched
}

package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/roster"
)

// findNewcomers reads whom the storage devices have admitted, and has the network seek those in a circle of their own.
// They learn no address, since a thief may have such a device.
func (s Survivor) findNewcomers(ctx context.Context, circle ids.Strand, voters []ids.Device) {
	r, key := s.state().Roster, noisekey.New(s.Key)
	storage := slices.Clone(voters)
	for _, d := range r.Active(func(d roster.Device) bool { return d.Storage && !slices.Contains(voters, d.ID) }) {
		storage = append(storage, d.ID)
	}
	relays := s.Membership().GetRelays()
	// Any newcomer may have stored the strand since, and admitted others.
	for read := 0; read < min(len(storage), maxListers); {
		unread := storage[read:min(len(storage), maxListers)]
		s.readAdmissions(ctx, key, unread, relays)
		read, storage = read+len(unread), append(storage, s.newcomers(storage)...)
	}
	if found := s.newcomers(nil); len(found) > 0 {
		s.Network.SetCircle(circle, link.Circle{Relays: relays, Peers: found, Unproven: found})
	}
}

// maxListers bounds the devices whose lists are read.
const maxListers = 128

func (s Survivor) readAdmissions(ctx context.Context, key *noisekey.Key, storage []ids.Device, relays []string) {
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	var mu sync.Mutex
	var asking task.Group
	for _, d := range storage {
		for _, kept := range []bool{true, false} {
			for _, relay := range slices.Concat(relays, make([]string, max(1-len(relays), 0))) {
				asking.Go(func() {
					listed, _ := discovery.Admissions{Strand: s.Strand, Storage: d, Reader: s.Self, Kept: kept}.Read(ctx, s.Network, key, relay)
					task.Locked(&mu, func() {
						for _, d := range listed {
							s.admitted[d] = true
						}
					})
				})
			}
		}
	}
	asking.Wait()
}

// newcomers lists those of them that neither the roster nor a list has.
func (s Survivor) newcomers(listed []ids.Device) []ids.Device {
	r := s.state().Roster
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(s.admitted), ids.Device.Compare), func(d ids.Device) bool {
		_, isKnown := r.Devices[d]
		return isKnown || d == s.Self || slices.Contains(listed, d)
	})
}

package follow

import (
	"context"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	// maxPeerDonors bounds the devices that one copy keeps in mind.
	maxPeerDonors = 8
	// worthAPeer is the size of a transfer, in bytes, for which the member's other devices are called.
	worthAPeer = 4 << 20
	// So many requests and their replies are enough traffic for the network to try for a direct path.
	greetings = link.DirectAfter/2 + 1
)

// peerDonors are the devices that may spare storage and the relays during one copy. They are used only over direct paths:
// through a relay they would escape the queue that keeps a crowd from sharing it out.
type peerDonors struct {
	strand *local.Strand

	mu      sync.Mutex
	devices []ids.Device // the latest first
}

// consider makes contact with devices that are likely to be up to date. It doesn't block.
func (p *peerDonors) consider(ctx context.Context, devices []ids.Device) {
	s := p.strand
	for _, d := range devices[:min(len(devices), maxPeerDonors)] {
		s.Go(func() { p.greet(ctx, d) })
	}
}

func (p *peerDonors) greet(ctx context.Context, d ids.Device) {
	ctx, cancel := context.WithTimeout(ctx, greetings*timing.Answer/2)
	defer cancel()
	s := p.strand
	for range greetings {
		reply, err := s.Call(ctx, d, link.Urgent, &wire.Call{Request: &wire.Call_Progress{Progress: true}, History: s.History()})
		if state := s.Replica.State(); err != nil || reply.GetHistory() != s.History() || reply.GetIndex() <= state.Index && !state.Diverged {
			return
		}
		if s.Device.Network.Path(d).Kind == link.Direct {
			break
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	others := slices.DeleteFunc(p.devices, func(other ids.Device) bool { return other == d })
	p.devices = slices.Insert(others[:min(len(others), maxPeerDonors-1)], 0, d)
}

// list returns those that can be reached directly, this member's own first.
func (p *peerDonors) list() (devices []ids.Device) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := fellows(p.strand.Replica.State().Roster, p.strand.Device.Self)
	for _, d := range p.devices {
		switch {
		case p.strand.Device.Network.Path(d).Kind != link.Direct:
		case own(d):
			devices = slices.Insert(devices, 0, d)
		default:
			devices = append(devices, d)
		}
	}
	return devices
}

// otherOwnDevices lists the member's other devices that are not storage.
func (p *peerDonors) otherOwnDevices() (devices []ids.Device) {
	s := p.strand
	if r := s.Replica.State().Roster; r != nil {
		for _, d := range r.DevicesOf(r.Devices.Get(s.Device.Self).Member) {
			if !d.Storage && d.ID != s.Device.Self {
				devices = append(devices, d.ID)
			}
		}
	}
	return devices
}

// fellows returns a test for the devices of the same member as d.
func fellows(r *roster.Roster, d ids.Device) func(ids.Device) bool {
	return func(other ids.Device) bool { return r != nil && r.Devices.Get(other).Member == r.Devices.Get(d).Member }
}

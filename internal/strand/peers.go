package strand

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/catchup"
	"github.com/strandline/strandline/internal/feed"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// maxPeerDonors bounds the devices that one copy keeps in mind.
	maxPeerDonors = 8
	// worthAPeer is the size of a transfer, in bytes, for which the member's other devices are called.
	worthAPeer   = 4 << 20
	greetTimeout = 3 * time.Second
	// Two requests and their replies are enough traffic for the network to try for a direct path.
	greetings = 2
)

// peerDonors are the devices that may spare storage and the relays during one copy. They are used only over direct paths:
// through a relay they would escape the queue that keeps a crowd from sharing it out.
type peerDonors struct {
	strand *Strand

	mu      sync.Mutex
	devices []ids.Device // the latest first
}

// consider makes contact with devices that are likely to be up to date. It doesn't block.
func (p *peerDonors) consider(ctx context.Context, devices []ids.Device) {
	s := p.strand
	for _, d := range devices[:min(len(devices), maxPeerDonors)] {
		s.spawn(func() { p.greet(ctx, d) })
	}
}

func (p *peerDonors) greet(ctx context.Context, d ids.Device) {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	s := p.strand
	for range greetings {
		reply, err := s.device.Call(ctx, d, link.Urgent, s.id, &wire.Call{Request: &wire.Call_Progress{Progress: true}, History: s.history()}, nil)
		if state := s.replica.State(); err != nil || reply.GetHistory() != s.history() || reply.GetIndex() <= state.Index && !state.Diverged {
			return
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
	own := p.strand.fellows(p.strand.device.Self)
	for _, d := range p.devices {
		switch {
		case p.strand.device.Network.Path(d).Kind != link.Direct:
		case own(d):
			devices = slices.Insert(devices, 0, d)
		default:
			devices = append(devices, d)
		}
	}
	return devices
}

// otherOwnDevices lists the member's other devices that are not storage.
func (s *Strand) otherOwnDevices() (devices []ids.Device) {
	if r := s.replica.State().Roster; r != nil {
		for _, d := range r.DevicesOf(r.Devices[s.device.Self].Member) {
			if !d.Storage && d.ID != s.device.Self {
				devices = append(devices, d.ID)
			}
		}
	}
	return devices
}

// holdings is what this device offers one that is catching up.
func (s *Strand) holdings(to ids.Device) catchup.Holdings {
	r := s.replica.State().Roster
	return catchup.Holdings{
		Head: func() *store.Snapshot {
			head, _ := s.replica.Head() // nil says that it can't serve
			return head.Snapshot
		},
		Log:      feed.Backlog{Replica: s.replica, From: s.replica.State().LogFrom(to)},
		Peers:    func() []ids.Device { return s.source.Refer(s.fellows(to)) },
		Pressing: r != nil && r.Devices[to].Storage,
	}
}

// fellows returns a test for the devices of the same member as d.
func (s *Strand) fellows(d ids.Device) func(ids.Device) bool {
	r := s.replica.State().Roster
	return func(other ids.Device) bool { return r != nil && r.Devices[other].Member == r.Devices[d].Member }
}

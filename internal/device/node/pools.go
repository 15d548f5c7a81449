package node

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/placement"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/pool"
)

// poolKey holds the address of the last pool to which this host has reported.
const poolKey = 'y'

func (h *Host) newTender() *placement.Tender {
	return placement.NewTender(placement.Options{
		Device: h.device, Relays: h.config.Relays, Guests: h.guestsOf, Enlist: h.enlistForPool,
		Strand: h.StrandByID,
		HasUnopened: func() bool {
			return slices.ContainsFunc(h.allSlots(), func(s *slot) bool { return !s.life.Load().failingSince.IsZero() })
		},
		Absences: func(ctx context.Context) map[ids.Strand][]ids.Device { return h.AbsentFellows(ctx) },
		Save:     func(address string) error { return h.record([]byte{poolKey}, []byte(address)) },
		Saved: func() string {
			address, _ := h.device.Disk.Get([]byte{poolKey}) // without it, the moves are left to the other hosts
			return string(address)
		},
		Count: func() int {
			h.mu.RLock()
			defer h.mu.RUnlock()
			return len(h.slots)
		},
	})
}

func (h *Host) guestsOf(id ids.Strand) (guests []pool.Guest) {
	for _, s := range h.allSlots() {
		if g := s.facts().AsGuest(); g.Pool == id {
			guests = append(guests, g)
		}
	}
	return guests
}

// SortGuests counts the strands that a pool has yet to take from this host, its own among them, and names the guests that
// it can't. It opens none that is dormant.
func (h *Host) SortGuests(id ids.Strand) (pooled int, others []string) {
	for _, held := range h.heldStrands() {
		broken := h.failureToOpen(held.slot) != nil
		life := held.life.Load()
		g, open := life.facts().AsGuest(), life.strand
		isGuest := !h.recordedCreator(held.id).IsZero() || life.facts().Hosted()
		switch {
		case held.id == id:
			if own, err := h.open(held.slot); err != nil || placement.Stores(own, h.device.Self) {
				pooled++
			}
		case open != nil && open.Removed():
			if open.Spare() { // it is about to be deleted
				pooled++
			}
		case g.Pool == id && slices.Contains(slices.Concat(g.Voting, g.Joining, g.Leaving), h.device.Self):
			pooled++
		case !broken && !life.isFolded() && (open == nil || !open.HasCopy() && !open.KeepsNoCopy() && (isGuest || open.Admission().Joined())):
			pooled++ // only its copy will tell whose it is
		case isGuest:
			others = append(others, held.membership.GetName())
		}
	}
	return pooled, others
}

// StuckGuests names the guests that need another of the pool's hosts, and that none can or will take.
func (h *Host) StuckGuests() (names []string) {
	stuck := h.tender.Stuck()
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, id := range stuck {
		if s := h.slots[id]; s != nil {
			names = append(names, s.membership.GetName())
		}
	}
	return names
}

// Tender does the node's work for its pool. It is nil unless the node is a host.
func (h *Host) Tender() *placement.Tender { return h.tender }

// FindPool reads a pool by its address.
func (n *Node) FindPool(ctx context.Context, address string) (poolclient.Pool, error) {
	l, err := invite.ParsePoolAddress(address)
	if err != nil {
		return poolclient.Pool{}, err
	}
	return poolclient.Find(ctx, &n.device.Device.Device, l, n.config.Relays)
}

// HandOver is [placement.HandOver].
func (n *Node) HandOver(ctx context.Context, s *strand.Strand, bytes int64, to poolclient.Pool) error {
	return placement.HandOver(ctx, s, bytes, to, n.device.Self, n.enlistForPool)
}

func (n *Node) enlistForPool(ctx context.Context, p poolclient.Pool, host ids.Device, l invite.Link, bytes int64) error {
	request := &wire.Enlist{Token: p.Token, Bytes: bytes}
	if l.Key == nil {
		request.WouldTake = l.Strand[:]
	} else {
		request.Link = l.String()
	}
	if creator := n.creatorToPassOn(l.Strand); !creator.IsZero() {
		request.Creator = creator[:]
	}
	return n.enlist(ctx, AddressIn(p, host), l.Strand, request)
}

// creatorToPassOn names a guest's creator to its next host, which would otherwise take this one for it.
// If the record has been lost, the roster's word is the best that is left.
func (n *Node) creatorToPassOn(id ids.Strand) ids.Device {
	creator := n.host.recordedCreator(id)
	if s, err := n.StrandByID(id); err == nil && creator.IsZero() && s.Hosted() {
		if r, err := s.Roster(); err == nil {
			return r.Founder()
		}
	}
	return creator
}

// AddressIn returns the address at which one of a pool's hosts takes that pool's guests.
func AddressIn(p poolclient.Pool, host ids.Device) HostAddress {
	return HostAddress{host, p.Relays, p.Token}
}

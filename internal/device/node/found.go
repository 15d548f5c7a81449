package node

import (
	"cmp"
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/placement"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/trust/roster"
)

// found starts a strand for a device that can't store one, and gives it to two more of the pool's hosts. From its first
// state on, this host is only one that the pool has chosen, so the tender finishes whatever is cut short here.
func (h *Host) found(ctx context.Context, request *wire.Found) (*wire.Reply, error) {
	p, _, _ := h.tender.Pool()
	if !p.Admits(request.GetToken()) {
		return nil, failure.New(failure.Forbidden, "that device is no host of the pool")
	}
	id, admin, creator, unsigned := poolclient.CheckFound(h.device.Self, request)
	defaults, badCaps := caps.ParseInput(request.GetDefaultCan())
	key, badKey := migration.ParseKey(request.GetMigrationKey())
	if err := cmp.Or(unsigned, checkName(request.GetName()), badCaps, badKey); err != nil {
		return nil, err
	}
	unlock, err := h.joinLocks.lock(ctx, id)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if h.slotOf(id) == nil {
		if err := h.mayFound(p, id, creator); err != nil || request.GetOnlyAsking() {
			return new(wire.Reply), err
		}
		f := roster.Founding{
			Name: request.GetName(), MemberName: request.GetMemberName(), DefaultCaps: defaults, MigrationKey: key, Relays: p.Relays,
			Salt: request.GetSalt(), For: &roster.Client{Pool: p.ID, Device: admin, Consent: request.GetConsent()},
		}
		if err := h.makeRoom(id, creator, 0); err != nil {
			return nil, err
		}
		if _, err := h.create(ctx, f, pages.Empty{}, creator); err != nil && h.slotOf(id) == nil {
			h.device.Quota.Release(id)
			return nil, err
		}
	}
	address, err := h.placeFounded(ctx, p, id, admin)
	if err != nil && !errors.Is(err, failure.Forbidden) {
		err = failure.Unfinished(err, "the pool has founded the strand, but it is not ready: %v. Repeat the call with the same name", err)
	}
	return &wire.Reply{Body: []byte(address)}, err
}

func (h *Host) mayFound(p poolclient.Pool, id ids.Strand, creator ids.Device) error {
	h.recallOnce()
	if p.Host(h.device.Self).Draining {
		return errDraining
	} else if h.hasLeft(id) { // a second strand would have the first one's id
		return failure.New(failure.Forbidden, "the host has founded that strand before, and no longer stores it")
	}
	_, err := h.inTheWay(id, creator, 0)
	return cmp.Or(h.checkBars(id, creator), h.checkAbandoned(creator), err)
}

// placeFounded returns the address once the strand has its hosts, or has waited for them.
func (h *Host) placeFounded(ctx context.Context, p poolclient.Pool, id ids.Strand, admin ids.Device) (string, error) {
	s, err := h.StrandByID(id)
	if err != nil {
		return "", err
	}
	if r, err := s.Roster(); err != nil {
		return "", err
	} else if !r.Admits(admin) { // the address has relays' passes
		return "", failure.New(failure.Forbidden, "that device is not in the strand")
	}
	placement.Spread(ctx, s, p, h.device.Self, h.enlistForPool)
	l, err := s.Link(nil)
	return l.Address(), err
}

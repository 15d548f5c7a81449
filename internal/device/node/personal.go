package node

import (
	"context"
	"crypto/ed25519"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/trust/invite"
)

// keyForAllKey holds the public half of the device's recovery key for all its strands.
const keyForAllKey = 'p'

func (n *Node) loadKeyForAll() error {
	key, err := n.device.Disk.Get([]byte{keyForAllKey})
	if len(key) == ed25519.PublicKeySize {
		n.device.KeyForAll.Store(new(ed25519.PublicKey(key)))
	}
	return err
}

// SetKeyForAll saves the key that each strand is to be offered, now or when it is joined.
func (n *Node) SetKeyForAll(key ed25519.PublicKey) error {
	n.changing.Lock()
	defer n.changing.Unlock()
	err := n.record([]byte{keyForAllKey}, key)
	if err == nil {
		n.device.KeyForAll.Store(&key)
	}
	return err
}

// findStrands tells the holder of a personal key which guests have had it. One search runs at a time, since anyone with the
// pool's address can make a key.
func (h *Host) findStrands(ctx context.Context, asker ids.Device, request *wire.FindStrands) (*wire.Reply, error) {
	if p, _, _ := h.tender.Pool(); !p.Admits(request.GetToken()) || !invite.CheckProof(request.GetKey(), asker, h.device.Self, request.GetProof()) {
		return nil, failure.New(failure.Forbidden, "that device is no host of the pool, or the key is not proved")
	}
	if err := h.finding.LockUnless(ctx); err != nil {
		return nil, err
	}
	defer h.finding.Unlock()
	found, linkID := new(wire.FoundStrands), invite.IDOf(request.GetKey())
	for _, held := range h.allSlots() {
		id := invite.PersonalID(held.id, linkID)
		if !held.facts().MayHaveKey(id) {
			continue
		}
		guest, err := h.describeGuest(held, id, request.GetKey())
		if found.Partial = found.Partial || err != nil; guest != nil {
			found.Strands = append(found.Strands, guest)
		}
	}
	return &wire.Reply{Body: wire.Marshal(found)}, nil
}

// describeGuest returns nil unless a strand is a guest that has had a key. It gives the address only while the key would
// work, since that has relays' passes which a former member must not get.
func (h *Host) describeGuest(held *slot, id string, public ed25519.PublicKey) (*wire.FoundStrands_Strand, error) {
	s, err := h.open(held)
	if err != nil || s.Removed() {
		return nil, err
	}
	r, err := s.Roster()
	if err != nil {
		return nil, err
	}
	key, maker := r.FindKey(id)
	if key == nil || !s.Hosted() {
		return nil, nil //nolint:nilnil // as most are
	}
	guest := &wire.FoundStrands_Strand{Id: held.id[:], Name: wire.Text(r.NameOn(maker.ID)), UsedBy: key.GetUsedBy()}
	if !maker.Opens(held.id, public) {
		return guest, nil
	}
	l, err := s.Link(nil)
	l.Name = guest.Name // which the member's programs go by
	guest.Address = l.Address()
	return guest, err
}

// FindStrands is [poolclient.Pool.FindStrands].
func (n *Node) FindStrands(ctx context.Context, p poolclient.Pool, key ed25519.PrivateKey) ([]poolclient.FoundStrand, error) {
	return p.FindStrands(ctx, &n.device.Device.Device, key)
}

package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/placement"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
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

// FoundStrand is what a pool's hosts say of a strand that has had a personal key.
type FoundStrand struct {
	*wire.FoundStrands_Strand
	// Disputed says that their addresses lead to different voters. Anyone can have a host store a strand under another's id,
	// as a removed admin does with a recovery, so no address is better for being newer.
	Disputed bool
}

// add takes in one more host's answer. Word that the key has ended counts for most, since no history reopens one.
func (f FoundStrand) add(s *wire.FoundStrands_Strand) FoundStrand {
	switch {
	case f.FoundStrands_Strand == nil, s.GetAddress() == "" && f.GetUsedBy() == nil:
		return FoundStrand{FoundStrands_Strand: s}
	case f.GetAddress() != "":
		a, b := votersOf(f.GetAddress()), votersOf(s.GetAddress())
		f.Disputed = f.Disputed || council.History(a) != council.History(b) || !slices.Equal(council.Devices(a), council.Devices(b))
	}
	return f
}

func votersOf(address string) *wire.Council {
	l, ok := invite.ParseAddress(address)
	if voters := new(wire.Council); ok && wire.Unmarshal(l.View, voters) == nil {
		return voters
	}
	return nil
}

// FindStrands asks all of a pool's hosts for the strands that have had a personal key. It returns those that it has heard of
// even with an error, which says that there may be others.
func (n *Node) FindStrands(ctx context.Context, p placement.Pool, key ed25519.PrivateKey) ([]FoundStrand, error) {
	var hosts []ids.Device
	for _, h := range p.Hosts {
		hosts = append(hosts, h.Device)
	}
	errand := ids.NewStrand()
	n.device.Network.SetCircle(errand, link.Circle{Relays: p.Relays, Peers: hosts, Stores: hosts})
	defer n.device.Network.DropCircle(errand)
	var mu sync.Mutex
	var asking task.Group
	byID, unheard := map[string]FoundStrand{}, 0
	for _, host := range hosts {
		asking.Go(func() {
			found, err := n.askForStrands(link.Awaited(ctx), errand, host, p.Token, key)
			mu.Lock()
			defer mu.Unlock()
			if (err != nil || found.GetPartial()) && !p.Host(host).Failed { // the others have taken a failed host's guests
				unheard++
			}
			for _, s := range found.GetStrands() {
				byID[string(s.GetId())] = byID[string(s.GetId())].add(s)
			}
		})
	}
	asking.Wait()
	strands := slices.Collect(maps.Values(byID))
	if unheard > 1 || unheard == len(hosts) { // a key is on two of its strand's three hosts at least
		return strands, failure.New(failure.NoQuorum, "%d of the pool's %d hosts are off, starting or not upgraded, so there may be more strands", unheard, len(hosts))
	}
	return strands, nil
}

func (n *Node) askForStrands(ctx context.Context, errand ids.Strand, host ids.Device, token []byte, key ed25519.PrivateKey) (found *wire.FoundStrands, err error) {
	request := &wire.FindStrands{Token: token, Key: key[ed25519.SeedSize:], Proof: invite.ProveKey(key, n.device.Self, host)}
	for range 2 { // a host that has just restarted may never get the first
		attempt, cancel := context.WithTimeout(ctx, timing.Answer)
		reply, silence := n.device.Call(attempt, host, link.Urgent, errand, &wire.Call{Request: &wire.Call_FindStrands{FindStrands: request}}, nil)
		if cancel(); silence == nil {
			found = new(wire.FoundStrands)
			return found, wire.Unmarshal(reply.GetBody(), found)
		} else if err = silence; !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return nil, err
}

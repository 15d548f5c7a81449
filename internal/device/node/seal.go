package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/witness"
)

// answersFor reports whether this run may speak for a seat, or could if its strand had been opened.
func (n *Node) answersFor(m *wire.Membership) bool {
	w := n.device.Witness
	return m.GetSeat() != 0 && !m.GetRemoved() && !m.GetForgotten() && m.GetSeatDisk() == w.Disk() &&
		(m.GetSeatIncarnation() == w.Incarnation() || w.Inherits(m.GetSeatIncarnation()))
}

// relaysToSealAt returns the node's own relays, and then those that most of its strands list, if it has a seat to seal.
// A guest's are left out: a stranger could otherwise be trusted with the seats of every strand, or hold them all up.
func (n *Node) relaysToSealAt() []string {
	sealable, listed := map[ids.Strand][]string{}, map[string]int{}
	err := n.scanMemberships(func(id ids.Strand, m *wire.Membership) {
		if n.answersFor(m) && !council.IsOnly(m.GetCouncil(), n.device.Self) {
			sealable[id] = m.GetRelays()
		}
	})
	if err != nil || len(sealable) == 0 {
		return nil
	}
	for id, relays := range sealable {
		if n.config.Host == nil && n.host.recordedCreator(id).IsZero() {
			for _, address := range relays {
				listed[address]++
			}
		}
	}
	return append(slices.Clone(n.config.Relays), slices.SortedFunc(maps.Keys(listed), func(a, b string) int { return cmp.Or(listed[b]-listed[a], cmp.Compare(a, b)) })...)
}

// closeWitness follows the closing of the last strand. A suspended node wakes its network for the deposits, since an app
// is usually closed from the background, and a phone has no slate.
func (n *Node) closeWitness() {
	relays := n.relaysToSealAt()
	if len(relays) > 0 && n.Suspended() && !n.config.TrustDisk {
		n.device.Network.Resume()
	}
	n.device.Witness.Close(relays)
}

// seal ends a clean stop. An only voter's seat stays out of the seal, and passes to the next incarnation at once: no
// other voter would keep a claim against the sealed disk, so only the machine's memory or its witnesses can prove it.
func (n *Node) seal() {
	w := n.device.Witness
	err := w.Seal(func(batch *store.Batch, next uint64) error {
		return n.scanMemberships(func(id ids.Strand, m *wire.Membership) {
			alone, current := council.IsOnly(m.GetCouncil(), n.device.Self), m.GetSeatIncarnation() == w.Incarnation()
			switch {
			case !n.answersFor(m) || alone != current:
				return
			case alone:
				m.SeatIncarnation = next
			default: // the last seal has proved it, and the strand has not been opened since
				m.SeatIncarnation = w.Incarnation()
			}
			local.PutMembership(batch, id, m)
		})
	})
	if err != nil {
		n.device.Logger.Warn("this stop has left no seal, so the next start counts as one after a power cut", "error", err)
	}
}

// ExposedSeal returns the relays at which the node has yet to spend a seal that its operator's word has bypassed.
// One that neither the node nor a strand lists has been given up, and would otherwise be named for ever.
func (n *Node) ExposedSeal() (relays []string) {
	exposed, listed := n.device.Witness.Exposed(), slices.Clone(n.config.Relays)
	if exposed == nil {
		return nil
	}
	for _, s := range n.heldStrands() {
		listed = append(listed, s.membership.GetRelays()...)
	}
	used := witness.RelaysOf(listed)
	for _, address := range exposed {
		if slices.Contains(used, witness.RelaysOf([]string{address})[0]) {
			relays = append(relays, address)
		}
	}
	return relays
}

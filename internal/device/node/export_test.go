package node

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// CreateWith founds a strand whose id follows from a salt. Only a changed program uses one twice.
func (n *Node) CreateWith(ctx context.Context, name string, salt uint64) error {
	_, err := n.create(ctx, roster.Founding{Name: name, Salt: salt, Relays: n.config.Relays}, pages.Empty{}, ids.Device{})
	return err
}

// CreateFalsely founds a strand under another's id, and with any first council, as only a changed program does.
func (n *Node) CreateFalsely(ctx context.Context, name string, id ids.Strand, first *wire.Council) error {
	d := n.device
	f := roster.Founding{Strand: id, Name: name, Relays: n.config.Relays, Level: d.Level, Device: d.Self, Seat: ids.Nonce(), Consent: roster.SignConsent(d.Key, id), Now: d.Now()}
	p, err := d.Disk.Pages(id)
	if err != nil {
		return err
	}
	genesis := func(s programs.System) error { return errors.Join(roster.Genesis(s, f), sequencer.CreateTables(s)) }
	if err := (replica.Beginning{From: pages.Empty{}, Councils: []*wire.Council{first}, Seat: f.Seat, Change: genesis}).Install(ctx, d.Pool, p); err != nil {
		return err
	}
	d.Witness.AwaitAlert()
	n.changing.Lock()
	defer n.changing.Unlock()
	_, err = n.add(d.Disk.NewBatch(), id, &wire.Membership{
		Name: name, Relays: f.Relays, Council: first, Seat: f.Seat, SeatDisk: d.Witness.Disk(), SeatIncarnation: d.Witness.Incarnation(), VerifiedDisk: d.Witness.Disk(), JoinedAt: 1,
	}, ids.Device{})
	return err
}

// SignDeletion returns this device's word that it has applied a deletion as one of some voters.
func (n *Node) SignDeletion(id ids.Strand, voters *wire.Council) *wire.Signature {
	return council.SignDeletion(n.device.Key, id, []*wire.Council{voters}, nil, voters)
}

// AskForDeletion returns what another device signs when it is called as a fellow voter of a deleted strand.
func (n *Node) AskForDeletion(ctx context.Context, d ids.Device, id ids.Strand, voters *wire.Council) []*wire.Signature {
	reply, _ := n.device.Call(ctx, d, link.Urgent, id, &wire.Call{Request: &wire.Call_Deletion{Deletion: voters}}, nil)
	signed := new(wire.Deletion)
	_ = wire.Unmarshal(reply.GetBody(), signed) // a refusal has none
	return signed.GetSignatures()
}

// OpenStrands counts those that are not folded.
func (n *Node) OpenStrands() int { return len(n.openSlots()) }

// ShutDoor has every probe turned away, as behind an endless crowd, until reopen is called.
func (n *Node) ShutDoor() (reopen func()) {
	set := func(admit func(*slot, arrival)) {
		n.door.mu.Lock()
		defer n.door.mu.Unlock()
		n.door.admit = admit
	}
	usual := n.door.admit
	set(n.door.turnAway)
	return func() { set(usual) }
}

// FoldNow folds the strands that are idle, without waiting for them to have been so for long. It returns how many.
func (n *Node) FoldNow() (folded int) {
	for _, s := range n.openSlots() {
		for range foldAfter + 2 {
			if n.foldIfIdle(s) {
				folded++
			}
		}
	}
	return folded
}

// Panicked is what follows a panic in a strand.
func (n *Node) Panicked(id ids.Strand) { n.panicked(id, errFailed) }

// SpareTurns counts those that walks of the strands, and live queries, have taken.
func (n *Node) SpareTurns() uint64 { return n.device.Network.Loop().Usage()[loop.Queries].Steps }

// VotesBeside counts the strands that a fellow would be told of.
func (n *Node) VotesBeside(fellow ids.Device) (int, error) {
	strands, err := n.votesBeside(fellow)
	return len(strands), err
}

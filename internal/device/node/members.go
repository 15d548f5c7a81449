package node

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/strands/join"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

// CreateOptions describe a new strand.
type CreateOptions struct {
	// From is the database to start from, or nil for an empty one.
	From         pages.Source
	DefaultCaps  caps.Set
	MigrationKey migration.Key
	MemberName   string
	// Pool, unless nil, makes the strand a pool.
	Pool *pool.Table
}

// Create starts a strand with this device as its admin and only voter.
func (n *Node) Create(ctx context.Context, name string, o CreateOptions) (*strand.Strand, error) {
	if err := cmp.Or(checkName(name), n.checkNameFree(name)); err != nil {
		return nil, err
	}
	if o.Pool != nil && len(n.config.Relays) == 0 {
		return nil, failure.New(failure.Invalid, "a pool needs a relay at which apps and hosts can find it: start this node with --relay")
	}
	founding := roster.Founding{Pool: o.Pool, Name: name, MemberName: o.MemberName, DefaultCaps: o.DefaultCaps, MigrationKey: o.MigrationKey, Relays: n.config.Relays}
	return n.create(ctx, founding, cmp.Or[pages.Source](o.From, pages.Empty{}), ids.Device{})
}

func checkName(name string) error {
	if !validName(name) {
		return failure.New(failure.Invalid, "%.80q can't name a strand: use up to 64 letters, digits, '.', '_' and '-', starting with a letter or digit", name)
	}
	return nil
}

func (n *Node) checkNameFree(name string) error {
	if n.isTaken(name) {
		return failure.New(failure.Invalid, "this device is already in a strand called %q", name)
	}
	return nil
}

// create founds a guest if it is given a creator, and otherwise a strand of the device's own.
func (n *Node) create(ctx context.Context, f roster.Founding, from pages.Source, creator ids.Device) (*strand.Strand, error) {
	var id ids.Strand
	m, err := strand.Found(ctx, n.device, f, from, func(founded ids.Strand) error {
		id = founded
		return n.record(erasingKey(id), []byte{1}) // until the membership is saved
	})
	n.changing.Lock()
	defer n.changing.Unlock()
	n.naming.Lock()
	defer n.naming.Unlock()
	if err == nil && creator.IsZero() {
		err = n.checkNameFree(f.Name)
	} else if err == nil {
		m.Name = n.freeName(f.Name)
	}
	if err != nil {
		return nil, errors.Join(err, n.finishErasure(id))
	}
	batch := n.device.Disk.NewBatch()
	batch.Delete(erasingKey(id))
	return n.add(batch, id, m, creator)
}

// add saves a strand with the rest of a batch, and opens it. The caller holds n.changing.
func (n *Node) add(batch *store.Batch, id ids.Strand, m *wire.Membership, creator ids.Device) (*strand.Strand, error) {
	if n.ctx.Err() != nil {
		return nil, strand.ErrClosed
	}
	m.Outlived = n.outlived(id)
	putRecords(batch, id, m, creator)
	n.device.Witness.PutDisk(batch)
	if err := batch.Commit(true); err != nil {
		return nil, err
	}
	return n.open(n.hold(id, m))
}

// hold gives a strand whose membership has been saved a new slot.
func (n *Node) hold(id ids.Strand, m *wire.Membership) *slot {
	n.device.Network.SetCircle(id, discovery.CircleOf(m, n.device.Self))
	s := newSlot(id, m)
	n.insert(s)
	return s
}

// Join redeems an invitation, and returns once the device is a member. The copy follows in the background.
// A device that is one already only takes the link's relays as hints, and leaves it unused.
// After unknown_outcome the node keeps trying by itself, also across a restart.
func (n *Node) Join(ctx context.Context, l invite.Link, memberName string) (*strand.Strand, error) {
	return n.join(ctx, joining{link: l, memberName: memberName})
}

// JoinWithoutCopy is Join for a device that is to keep no replica. It leaves a strand that is already held as it is.
func (n *Node) JoinWithoutCopy(ctx context.Context, l invite.Link, memberName string) (*strand.Strand, error) {
	return n.join(ctx, joining{link: l, memberName: memberName, noCopy: true})
}

// joining is a request to join.
type joining struct {
	link       invite.Link
	memberName string
	noCopy     bool
	// creator is the device that has asked for this node as a host, if any.
	creator ids.Device
}

func (n *Node) join(ctx context.Context, j joining) (*strand.Strand, error) {
	j.memberName = strings.TrimSpace(j.memberName)
	m, err := join.Invited(j.link, "", j.memberName)
	if err != nil {
		return nil, err
	}
	unlock, err := n.joinLocks.lock(ctx, j.link.Strand)
	if err != nil {
		return nil, err
	}
	defer unlock()
	defer n.joins.Broadcast()
	m.NoCopy = j.noCopy
	n.recall(j.link.Strand)
	readmitted := false
	if held, err := n.StrandByID(j.link.Strand); err == nil {
		history := held.Admission().History()
		if isMember, err := held.Admission().Revisit(ctx, j.link, j.memberName, j.noCopy, j.creator.IsZero()); err != nil {
			switch hasMoved := held.Admission().History() != history; {
			case held.Deleted():
				err = roster.ErrDeleted
			case hasMoved && !held.Removed():
				err = failure.Unfinished(err, "this device has followed the recovery, but has not heard from its voters since: %v. Repeat the join to carry on", err)
			case hasMoved:
				err = failure.New(failure.From(err).Code, "this device has moved to the link's history, where it is no member, so its queued writes won't run, "+
					"and `strandline status` names any copy that it has saved. The link did not admit it: %v", err)
			}
			return nil, err
		} else if isMember {
			return held, nil
		}
		if readmitted = held.Admission().Joined(); readmitted {
			if err := held.Preserve(m.GetCouncil()); err != nil {
				return nil, errHalfReadmitted(err)
			}
		}
	}
	s, earlier, giveUp, err := n.invited(j, m)
	if err != nil && readmitted {
		return nil, errHalfReadmitted(err)
	} else if err != nil {
		return nil, err
	}
	defer n.settleName(j.link.Strand)
	switch err = s.Admission().Redeem(ctx, j.link, j.memberName, j.noCopy); {
	case err == nil:
		if j.creator.IsZero() { // a host's guests come in crowds, and their voters call on it anyway
			n.fileTicketsNow()
		}
		return s, nil
	case n.hasForgotten(s):
		if readmitted || errors.Is(err, failure.UnknownOutcome) {
			return nil, failure.New(failure.UnknownOutcome, "%v. If the link has been used, the member stays until an admin removes it", errForgotten)
		}
		return nil, errForgotten
	case readmitted && !errors.Is(err, failure.Removed):
		return nil, failure.New(failure.UnknownOutcome, "this device has been admitted again, and will finish joining by itself: %v", err)
	case s.Admission().Joined():
		return nil, err
	}
	return nil, join.Fail(err, j.link, earlier, func(resumed *wire.Membership) error {
		if resumed != nil {
			return s.Admission().Remember(func(m *wire.Membership) { join.PutBack(m, resumed) })
		}
		giveUp()
		return nil
	})
}

func errHalfReadmitted(cause error) error {
	return failure.Unfinished(cause, "this device has been admitted again, but has not started afresh: %v. Repeat the join with the same link", cause)
}

var errForgotten = failure.New(failure.Invalid, "the strand was forgotten on this device before the join had finished")

// hasForgotten reports whether a strand has closed because the device has given it up.
func (n *Node) hasForgotten(s *strand.Strand) bool {
	select {
	case <-s.Closed():
	default:
		return false
	}
	n.changing.Lock() // whoever closed it has then finished
	defer n.changing.Unlock()
	return n.hasLeft(s.ID())
}

// invited returns the strand in which to redeem a link. Unless it has begun that afresh, earlier is its membership so far.
func (n *Node) invited(j joining, m *wire.Membership) (s *strand.Strand, earlier *wire.Membership, giveUp func(), err error) {
	n.changing.Lock()
	defer n.changing.Unlock()
	id := j.link.Strand
	n.mu.RLock()
	slot, hadLeft := n.slots[id], n.left[id]
	n.mu.RUnlock()
	giveUp = func() { n.giveUp(s, hadLeft) }
	if slot == nil {
		// An outbox can outlast its membership on a damaged disk.
		if err := outbox.Disown(n.device.Disk.Records(), id, "", n.device.Logger); err != nil {
			return nil, nil, nil, err
		}
		n.naming.Lock()
		defer n.naming.Unlock()
		m.Name, m.SalvagedMs = n.freeName(j.link.Name), n.salvagedMs
		if s, err = n.add(n.device.Disk.NewBatch(), id, m, j.creator); err == nil {
			n.slotOf(id).provisional = true
		}
		return s, nil, giveUp, err
	}
	if s, err = n.open(slot); err != nil {
		return nil, nil, nil, err
	} else if !s.Removed() {
		return s, s.Membership(), giveUp, nil
	}
	// The name and the outbox stay, since the application goes by the one, and may not have seen the other's last rejections.
	err = n.erase(s, erasure{keepsOutbox: true, creator: j.creator, next: func(last *wire.Membership) *wire.Membership {
		m.Name, m.AbandonedCopy = last.GetName(), last.GetAbandonedCopy()
		if council.History(last.GetCouncil()) == council.History(m.GetCouncil()) {
			m.Notices = last.GetNotices() // or a former admin could keep a device by removing it and admitting it again
		}
		return m
	}})
	if err == nil {
		s, err = n.open(n.slotOf(id))
	}
	return s, nil, giveUp, err
}

var errWorthKeeping = errors.New("the strand has been joined, or has something to show")

// worthKeeping fails if a strand has an outbox or a saved copy that its user may not have seen.
func worthKeeping(s *strand.Strand) error {
	writes, err := s.Outbox().List()
	if len(writes) > 0 || s.Membership().GetAbandonedCopy() != "" {
		return errWorthKeeping
	}
	return err
}

// giveUp leaves no trace of a join that has failed, unless it has an outbox or a saved copy to show.
// It then stays, as a strand that the device was removed from.
func (n *Node) giveUp(s *strand.Strand, hadLeft bool) {
	n.changing.Lock()
	defer n.changing.Unlock()
	e := erasure{next: forgotten, refusal: func() error {
		if s.Admission().Joined() {
			return errWorthKeeping
		}
		return worthKeeping(s)
	}}
	if !hadLeft { // it may be a member that has lost its disk, and must still take its ticket
		e.next = func(*wire.Membership) *wire.Membership { return nil }
	}
	if err := n.erase(s, e); err != nil {
		n.device.Logger.Debug("a strand that was not joined stays", "cause", err)
		if kept, err := n.StrandByID(s.ID()); err == nil && !kept.Admission().Joined() {
			kept.NoteRemoval()
		}
	}
}

// Reopen closes a strand and opens it again, from its membership as that now stands.
func (n *Node) Reopen(s *strand.Strand) error {
	n.changing.Lock()
	defer n.changing.Unlock()
	slot := n.slotOf(s.ID())
	if slot == nil {
		return strand.ErrClosed
	}
	if slot.live() == s {
		_ = n.closeSlot(slot, func() error { return nil })
	}
	_, err := n.open(slot)
	return err
}

// restore takes back a strand that this device joined before it lost its disk. Its own signature proves that it did.
func (n *Node) restore(from ids.Device, id ids.Strand, t *wire.Ticket) {
	voters := council.FromTicket(id, t.GetCouncils(), n.device.Self, t.GetEndorsement())
	if voters == nil || !roster.CheckConsent(n.device.Self, id, t.GetConsent()) {
		return
	}
	relays := t.GetRelays()
	if n.device.Hidden { // a former voter could show the councils up to its own
		relays = n.inUse(relays)
	}
	n.recall(id)
	if n.hasLeft(id) && !n.host.mayReturn(id) { // a former fellow could say that it has joined again
		return
	}
	s, err := n.restored(id, &wire.Membership{Name: t.GetName(), Relays: relays, Council: voters, JoinedAt: max(t.GetJoinedAt(), 1)})
	if err != nil {
		n.device.Logger.Error("the strand could not be restored", "error", err)
	}
	if s != nil && !s.Status().Ready {
		s.Hint(from, relays) // the ticket may hold only the oldest councils
	}
}

func (n *Node) hasLeft(id ids.Strand) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.left[id]
}

// leftBefore reports whether the membership that the device is recorded to have left began before another.
// It has then joined again, and been restored from a backup that was made in between.
func (n *Node) leftBefore(id ids.Strand, m *wire.Membership) bool {
	left := n.recordOfLeaving(id)
	return left.GetJoinedAt() != 0 && left.GetJoinedAt() < m.GetJoinedAt()
}

// restored returns a strand, adding it if need be, or nil if this device has left it.
func (n *Node) restored(id ids.Strand, m *wire.Membership) (*strand.Strand, error) {
	n.changing.Lock()
	defer n.changing.Unlock()
	n.mu.RLock()
	slot, left := n.slots[id], n.left[id]
	n.mu.RUnlock()
	switch {
	case left && !n.leftBefore(id, m):
		return nil, nil //nolint:nilnil // leaving is no error
	case slot != nil:
		return n.open(slot)
	case n.host.isBarred(id): // the disk has lost its record of leaving
		return nil, nil //nolint:nilnil // as above
	}
	n.device.Logger.Warn("this device has lost a strand that it belongs to, and is fetching it again", "strand", m.GetName())
	n.naming.Lock()
	defer n.naming.Unlock()
	m.Name, m.SalvagedMs, m.RestoredMs = n.returningName(m.GetName(), id), n.salvagedMs, n.device.Now().UnixMilli()
	creator := n.host.recordedCreator(id)
	if left && !creator.IsZero() && n.device.Quota != nil { // its place was given up
		if err := n.device.Quota.Admit(id, creator, 0); err != nil {
			return nil, err
		}
	}
	return n.add(n.device.Disk.NewBatch(), id, m, creator)
}

package strand

import (
	"context"
	"errors"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/contact"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/strands/join"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Admission makes the device a member, or one again, by an invitation's link. It is safe for concurrent use.
type Admission struct {
	*local.Strand
	submitter *txn.Submitter
	contact   *contact.Contact
	circle    *circle
	device    *Device
	// made is nil until it is first needed, which in most strands of a host is never.
	made   *join.Joiner
	making sync.Once
}

func (a *Admission) joiner() *join.Joiner {
	rename := func(former string) error {
		return a.device.Rename(a.ID, former, func(name string) error { return a.Remember(func(m *wire.Membership) { m.Name = name }) })
	}
	a.making.Do(func() { a.made = a.contact.NewJoiner(rename, func() uint32 { return a.roomToName(a.KeepsNoCopy()) }) })
	return a.made
}

// Redeem uses an invitation. See [join.Joiner.Redeem].
func (a *Admission) Redeem(ctx context.Context, l invite.Link, memberName string, noCopy bool) error {
	ctx, done, err := a.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	return a.joiner().Redeem(ctx, l, memberName, noCopy)
}

// HoldLink is [join.Joiner.Hold].
func (a *Admission) HoldLink() (release func()) { return a.joiner().Hold() }

// Revisit takes a link to a strand that the device already holds, as a hint of where the strand now is and, if byUser, as
// consent to the history that the link comes from. It then asks a quorum whether the device is still a member.
// If it is, the link stays unused. If it has been removed, Revisit redeems the link.
// The caller then starts afresh, which deletes the old replica: a link that doesn't work must not cost the device its last copy.
func (a *Admission) Revisit(ctx context.Context, l invite.Link, memberName string, noCopy, byUser bool) (isMember bool, err error) {
	ctx, done, err := a.Bind(ctx)
	if err != nil {
		return false, err
	}
	defer done()
	invited, err := join.Invited(l, a.Membership().GetName(), memberName)
	if err != nil {
		return false, err
	}
	consent := arbiter.Consent{Overrule: l.Overrule, Invitation: l.ID()}
	if !byUser {
		consent.Vouch = func(ids.Device) bool { return false }
	}
	err = a.contact.FollowLink(ctx, invited, consent)
	if errors.Is(err, arbiter.ErrUnreached) && council.Compare(invited.GetCouncil(), a.Courier.Voters()) < 0 {
		err = nil // the link may only be old
	}
	if err != nil || !a.Joined() {
		return false, err
	}
	if !a.Removed() {
		// A strand that doesn't know the device has been recovered from before it joined.
		_, err := a.Courier.ReadIndex(ctx)
		if !errors.Is(err, failure.Removed) && !errors.Is(err, failure.Forbidden) && !a.Removed() {
			return err == nil, err
		}
		a.NoteRemoval()
	}
	if l.Replaces { // after a crash, the device may find by itself that it has been admitted
		if err := a.RememberWithin(ctx, func(m *wire.Membership) { m.Replacing = invited.GetReplacing() }); err != nil {
			return false, err
		}
	}
	errand := ids.NewStrand()
	a.Device.Network.SetCircle(errand, discovery.CircleOf(invited, a.Device.Self))
	defer a.Device.Network.DropCircle(errand)
	a.Courier.Adopt(invited.GetCouncil())
	_, err = a.contact.Redeem(ctx, roster.Redeem(l, a.Device.Key, memberName), a.roomToName(noCopy))
	return false, err
}

// FollowAsHost follows a recovery by a link that no user has opened: it came from whoever has the host's address,
// as every former admin may. So the host must itself know the founder for an admin, by all that it has stored.
// To go back from a recovery that the old voters reject, it must know the sender for one.
// A device that holds the strand for a member of its own leaves the choice to that member.
// An old voter stays if it holds more than the recovery, which whoever adds it can't have known.
func (a *Admission) FollowAsHost(ctx context.Context, l invite.Link, sender ids.Device, isGuest bool) error {
	ctx, done, err := a.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	invited, err := join.Invited(l, "", "")
	if err != nil {
		return err
	}
	mayFollow := isGuest || a.Removed()
	isAdmin := func(authority ids.Device) bool {
		if a.Replica.State().Roster == nil {
			// It has nothing to judge by, so it must have nothing to lose.
			return mayFollow && !a.KeepsNoCopy() && a.submitter.Outbox.Waiting() == 0
		}
		r, _ := a.stored()
		return r != nil && r.MayRecover(authority) && mayFollow
	}
	consent := arbiter.Consent{Vouch: isAdmin, Sender: sender}
	if !a.Removed() && council.History(invited.GetCouncil()) != a.History() {
		_, consent.Keeps = a.stored()
	}
	return a.contact.FollowLink(ctx, invited, consent)
}

// stored returns the roster and the position after all that the log holds, committed or not. They are zero if it can't be read.
func (a *Admission) stored() (*roster.Roster, uint64) {
	draft, err := a.Replica.Draft()
	if err != nil {
		return nil, 0
	}
	defer draft.Release()
	if draft.AddStored() != nil {
		return nil, 0
	}
	r, err := draft.Roster()
	if err != nil {
		return nil, 0
	}
	return r, draft.Position
}

// HintRelay has the device look for the strand at another relay too, until one that it lists leads to a majority, and
// again whenever none does.
func (a *Admission) HintRelay(address string) error {
	defer a.circle.presence.Lost()
	defer a.circle.update()
	return a.Remember(func(m *wire.Membership) { m.AddHints(address) })
}

// roomToName is the room for [contact.Contact.Redeem].
func (a *Admission) roomToName(noCopy bool) uint32 {
	if noCopy {
		return 0
	}
	return max(a.roomForCopy(), 1)
}

// roomForCopy returns how many pages the disk has room for in a copy of the strand, beside those that it holds already.
func (a *Admission) roomForCopy() uint32 {
	return uint32(min(a.Device.Disk.SpareForCopy()/pages.Size, sequencer.MaxStrandPages))
}

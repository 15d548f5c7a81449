package node

import (
	"errors"
	"fmt"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/changelog"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
)

// Erasing a strand is one batch, which replaces the membership, and with it any seat, and notes that the replica is
// to go. The log and pages are deleted afterwards, and by the next start if need be. Nothing opens them meanwhile.

// erasingPrefix is followed by the id of a strand whose replica is to be deleted. Such a note is never salvaged,
// since one that had been deleted could come back.
const erasingPrefix = 'e'

func erasingKey(id ids.Strand) []byte { return append([]byte{erasingPrefix}, id[:]...) }

// An erasure says what becomes of a strand's records.
type erasure struct {
	// next replaces the membership, given that as the strand left it. If it returns nil, none remains.
	next func(last *wire.Membership) *wire.Membership
	// keepsOutbox is for a device that joins again.
	keepsOutbox bool
	// dropsUnsaved gives up commits that only this device holds.
	dropsUnsaved bool
	// creator, unless zero, is recorded as the device that brought the strand to this host.
	creator ids.Device
	// refusal, if set, is a further reason to leave the strand as it is.
	refusal func() error
}

func forgotten(last *wire.Membership) *wire.Membership {
	return &wire.Membership{Forgotten: true, JoinedAt: last.GetJoinedAt()}
}

// recordOfLeaving returns what the device has kept of a strand that it deleted, or nil.
func (n *Node) recordOfLeaving(id ids.Strand) *wire.Membership {
	if last := n.savedMembership(id); last.GetForgotten() {
		return last
	}
	return nil
}

// outlived returns how far a strand had got whenever the device gave it up. An earlier release kept only the last council.
func (n *Node) outlived(id ids.Strand) council.Outlived {
	last := n.savedMembership(id)
	if last.GetForgotten() && last.GetOutlived() == nil && last.GetCouncil() != nil {
		return council.Outlived{last.GetCouncil()}
	}
	return last.GetOutlived()
}

func (n *Node) savedMembership(id ids.Strand) *wire.Membership {
	saved, err := n.device.Disk.Get(member.MembershipKey(id))
	last := new(wire.Membership)
	if err != nil || wire.Unmarshal(saved, last) != nil {
		return nil
	}
	return last
}

func (e erasure) check(s *strand.Strand) error {
	if waiting := s.Outbox().Waiting(); waiting > 0 && !e.keepsOutbox {
		return failure.New(failure.Invalid, "%d queued writes of %q have no outcome yet; try again once the outbox has settled", waiting, s.Name())
	}
	if s.HoldsUnsaved() && !e.dropsUnsaved {
		return failure.New(failure.CatchingUp, "this device holds commits that %q lacks, and has yet to save them to a file; try again", s.Name())
	}
	if e.refusal != nil {
		return e.refusal()
	}
	return nil
}

// Forget deletes a strand from this device. It first saves any commits that only this device holds, and refuses
// while queued writes have no outcome.
func (n *Node) Forget(s *strand.Strand) error { return n.forget(s, erasure{next: forgotten}) }

func (n *Node) forget(s *strand.Strand, e erasure) error {
	if !e.dropsUnsaved {
		if err := s.Preserve(nil); err != nil {
			return err
		}
	}
	if err := n.readyToErase(s, e); err != nil {
		return err
	}
	n.changing.Lock()
	defer n.changing.Unlock()
	return n.erase(s, e)
}

// ForgetUnjoined is Forget for a strand whose join has not finished. It refuses if that finishes first.
func (n *Node) ForgetUnjoined(s *strand.Strand) error {
	n.changing.Lock()
	defer n.changing.Unlock()
	return n.erase(s, erasure{next: forgotten, refusal: func() error {
		if s.Admission().Joined() {
			return failure.New(failure.Invalid, "this device has just joined %q: leave the strand first", s.Name())
		}
		return nil
	}})
}

// readyToErase fails if a strand can't be erased. On a full disk it deletes the pages at once, to make room for the records.
func (n *Node) readyToErase(s *strand.Strand, e erasure) error {
	if err := n.checkErasable(s, e); err != nil {
		return err
	}
	return s.MakeRoom()
}

func (n *Node) checkErasable(s *strand.Strand, e erasure) error {
	if slot := n.slotOf(s.ID()); slot == nil || slot.live() != s {
		return strand.ErrClosed
	}
	return erasure{dropsUnsaved: e.dropsUnsaved}.check(s)
}

// erase deletes a strand's replica, or changes nothing. The caller holds n.changing.
func (n *Node) erase(s *strand.Strand, e erasure) error {
	slot := n.slotOf(s.ID())
	if slot == nil || slot.live() != s || n.ctx.Err() != nil {
		return strand.ErrClosed // and whatever has taken its place is not the caller's to delete
	}
	if err := e.check(s); err != nil {
		return err
	}
	var next *wire.Membership
	err := n.closeSlot(slot, func() (err error) {
		// A write may have been queued until the strand closed, and closing leaves those in doubt there too.
		if err = e.check(s); err == nil && e.keepsOutbox {
			err = outbox.Disown(n.device.Disk.Records(), slot.id, s.Member(), n.device.Logger)
		}
		if err == nil {
			next = e.next(s.Membership())
			if next.GetForgotten() {
				next.Council = s.VotersNumber()
			}
			if next != nil {
				next.Outlived = s.Outlived()
			}
			err = n.commitErasure(slot.id, e, next)
		}
		if err == nil {
			slot.become(life{phase: phaseEnded})
		}
		return err
	})
	if err != nil {
		_, _ = n.open(slot) // which has logged a failure
		return err
	}
	s.Withdraw()
	n.notes.announce(slot.id)
	if e.creator.IsZero() || !e.keepsOutbox {
		n.device.Quota.Release(slot.id)
	}
	if e.keepsOutbox {
		n.hold(slot.id, next)
		return nil // opening it deletes the replica
	}
	n.remove(slot.id, next.GetForgotten())
	return n.finishErasure(slot.id)
}

// ForgetUnopened is Forget for a strand that can't be opened. It goes by the node's records alone.
func (n *Node) ForgetUnopened(u Unopened) error {
	return n.eraseUnopened(u.ID, func(last *wire.Membership) error {
		log, err := n.device.Disk.Log(u.ID)
		waiting, unread := outbox.CountWaiting(n.device.Disk.Records(), u.ID)
		switch {
		case err != nil || unread != nil:
			return errors.Join(err, unread)
		case !last.GetRemoved():
			return fmt.Errorf("this device must first leave, but %w", u.Err())
		case waiting > 0:
			return fmt.Errorf("%d queued writes have no outcome yet, and %w", waiting, u.Err())
		case log.State().GetDivergence() == wire.LogState_FOUND || last.GetAdopted() != 0:
			return fmt.Errorf("this device may hold commits that it has yet to save to a file, and %w", u.Err())
		}
		return n.device.Disk.MakeRoom(u.ID)
	})
}

// eraseUnopened forgets a strand that can't be opened, with whatever it holds. It refuses one that has since opened.
// It first calls prepare, while nothing can open it.
func (n *Node) eraseUnopened(id ids.Strand, prepare func(last *wire.Membership) error) error {
	n.changing.Lock()
	defer n.changing.Unlock()
	slot := n.slotOf(id)
	if slot == nil || n.ctx.Err() != nil {
		return strand.ErrClosed
	}
	slot.moving.Lock()
	err := errOpenedSince
	if slot.live() == nil {
		err = prepare(slot.membership)
	}
	if err == nil {
		next := forgotten(slot.membership)
		if voters := slot.membership.GetCouncil(); voters != nil {
			next.Council = council.Renumbered(voters, voters.GetNumber())
			next.Outlived = council.Outlived(slot.membership.GetOutlived()).With(voters)
		}
		err = n.commitErasure(id, erasure{}, next)
	}
	if err == nil && slot.life.Load().phase != phaseEnded {
		slot.become(life{phase: phaseEnded})
	}
	if slot.moving.Unlock(); err != nil {
		return err
	}
	n.device.Network.DropCircle(id)
	n.device.Witness.UseRelays(id, nil)
	n.device.Quota.Release(id)
	n.remove(id, true)
	return n.finishErasure(id)
}

var errOpenedSince error = failure.New(failure.Overloaded, "the strand has just opened after all; try again")

func (n *Node) commitErasure(id ids.Strand, e erasure, next *wire.Membership) error {
	batch := n.device.Disk.NewBatch()
	if !e.keepsOutbox {
		outbox.Erase(batch, id)
	}
	changelog.Erase(batch, id)
	batch.Delete(evictingKey(id))
	putRecords(batch, id, next, e.creator)
	batch.Set(erasingKey(id), []byte{1})
	return batch.Commit(true)
}

// putRecords sets or deletes a strand's membership, and the record of who brought it as a guest.
func putRecords(batch *store.Batch, id ids.Strand, m *wire.Membership, creator ids.Device) {
	if m == nil {
		batch.Delete(member.MembershipKey(id))
	} else {
		local.PutMembership(batch, id, m)
	}
	if creator.IsZero() {
		batch.Delete(hostKey(creatorPrefix, id[:]))
	} else {
		batch.Set(hostKey(creatorPrefix, id[:]), creator[:])
	}
}

// finishErasure deletes a closed strand's replica, if that is noted.
func (n *Node) finishErasure(id ids.Strand) error {
	if noted, err := n.device.Disk.Get(erasingKey(id)); noted == nil || err != nil {
		return err
	}
	if err := replica.Erase(n.device.Disk, id); err != nil {
		return fmt.Errorf("delete the replica, which the next start will try again: %w", err)
	}
	return n.record(erasingKey(id), nil)
}

func (n *Node) unfinishedErasures() (unfinished []ids.Strand, err error) {
	err = n.device.Disk.Scan([]byte{erasingPrefix}, []byte{erasingPrefix + 1}, func(key, _ []byte) bool {
		id, _ := ids.StrandFrom(key[1:])
		unfinished = append(unfinished, id)
		return true
	})
	return unfinished, err
}

// resumeErasures finishes those that the last run left. A strand that is held does so as it opens.
func (n *Node) resumeErasures(unfinished []ids.Strand) {
	n.changing.Lock()
	defer n.changing.Unlock()
	for _, id := range unfinished {
		if n.slotOf(id) != nil || n.ctx.Err() != nil {
			continue
		}
		if err := n.finishErasure(id); err != nil {
			n.device.Logger.Warn("a strand that was being deleted is still on the disk", "error", err)
		}
	}
}

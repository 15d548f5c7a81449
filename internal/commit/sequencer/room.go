package sequencer

import (
	"context"
	"fmt"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Room knows how far the voters' disks and quotas let the strand grow.
type Room interface {
	// MaxPages returns the largest size for which a majority of the voters last had room.
	MaxPages() uint32
	// Refresh asks the voters again, and returns once it is known whether they have room for a write. Those that do keep it for that.
	Refresh(ctx context.Context, w quota.Want)
	// Withdraw tells them that the write has been refused.
	Withdraw(w quota.Want)
	// OwnPages returns the size for which the leader last had room itself.
	OwnPages() uint32
	// MakeWay asks another voter to lead, and waits a moment for ctx, which is the tenure's, to end.
	// That voter must have the memory for the write, as [MemoryPages] counts it.
	MakeWay(ctx context.Context, memoryPages uint32)
}

const adminOverdraft = quota.AdminOverdraft

// leftOf returns what the creator's other strands have left of an overdraft. There is always enough for a small deletion or a cancellation.
func (s *Sequencer) leftOf(overdraft uint32) uint32 {
	const least = 2 * recordPages
	return overdraft - min(quota.Unlimited-s.Credits.MaxPages(), overdraft-least)
}

// roomFor returns the size to which the voters let a member bring the strand.
func (s *Sequencer) roomFor(allowed caps.Set) uint32 {
	room := min(s.Room.MaxPages(), MaxStrandPages)
	if allowed.Has(caps.Admin) {
		room += s.leftOf(adminOverdraft)
	}
	return room
}

// ownRoom returns the size past which another voter must lead. The leader holds whatever it proposes, majority or not.
func (s *Sequencer) ownRoom() uint32 { return min(s.Room.OwnPages(), MaxStrandPages) + adminOverdraft }

// A free page takes no disk until it is used again, and on a full disk the room follows the size, as an admin's overdraft
// then does. So only Disks keeps a strand from taking the space that its voters need to commit a deletion.

// inUse returns how many of the head's pages are not free.
func (h *head) inUse() uint32 { return h.writer.Size() - h.writer.FreePages() }

// disksHold reports whether a majority's disks and the leader's last had room for so many pages in use.
func (s *Sequencer) disksHold(used uint32) bool {
	return used <= min(s.Disks.MaxPages(), s.Disks.OwnPages())
}

// lacksDisk asks the voters whether they have room for a write's pages in use, unless they have just said that they do.
func (s *Sequencer) lacksDisk(t *trial, justAsked bool) bool {
	w := t.want
	if !justAsked || !s.disksHold(w.Used) {
		s.Disks.Refresh(s.ctx, w)
	}
	holds := s.disksHold(w.Used)
	if !holds && w.Used <= s.Disks.MaxPages() {
		s.Disks.MakeWay(s.ctx, t.memoryPages)
	}
	return !holds
}

// smallRewrite is the disk, in pages, that the voters' reserves always have for a write.
const smallRewrite = 4 << 20 / pages.Size

// tooWide reports whether the voters lack the disk to save a write, even one that adds nothing. A checkpoint writes each
// page afresh before it frees the old one, and the log holds the write's bytes twice meanwhile.
func (s *Sequencer) tooWide(t *trial, filled, logBytes int) bool {
	cost := uint32(filled + 2*logBytes/pages.Size)
	if cost <= smallRewrite {
		return false
	}
	s.Transients.Refresh(s.ctx, quota.Want{Transient: cost})
	majority, own := s.Transients.MaxPages(), s.Transients.OwnPages()
	if cost <= majority && cost > own {
		s.Transients.MakeWay(s.ctx, t.memoryPages)
	}
	return cost > min(majority, own)
}

// filledPages counts the pages that take disk.
func filledPages(changes pages.Changes) (filled int) {
	for _, page := range changes.Pages {
		if page != pages.Blank {
			filled++
		}
	}
	return filled
}

var errTooWide = failure.New(failure.DiskFull, "the strand's storage devices lack the disk to save so many changed pages at once: "+
	"change fewer rows in each write, or free some of their disk")

// refuseForRoom gives no verdict, so a queued write waits until there is room.
func (h *head) refuseForRoom(j *job) (*wire.Verdict, error) {
	if h.giveRoomBack(j); j.tried == nil { // so the voters have not been asked, and may have room by the next try
		h.beside(func() { h.Room.Refresh(h.ctx, quota.Want{}) })
	}
	room := min(h.Room.MaxPages(), h.Room.OwnPages(), h.Disks.MaxPages(), h.Disks.OwnPages())
	limit := fmt.Sprintf("their quotas or disks let it grow to %.1f MB, and ", float64(room)*pages.Size/1e6)
	if h.roster.HidesFrom(j.from) {
		limit = ""
	}
	h.refuse(failure.New(failure.DiskFull, "the strand's storage devices are full: %sthis write needs more. "+
		"Delete something to make room, or have an admin replace them with larger hosts", limit), j)
	return nil, errNoVerdict
}

// giveRoomBack follows a write that has been on trial, and will not commit.
func (h *head) giveRoomBack(j *job) {
	if j.tried != nil && j.tried.want != (quota.Want{}) {
		h.Room.Withdraw(j.tried.want)
	}
}

// invitationPages is enough for the largest invitation, and for the member that it admits.
const invitationPages = 16

// lacksRoomToInvite holds invitations to the limits on a member's writes, since their rows are never deleted.
// An admin's are exempt, and a pool's: it takes one to add a larger host.
func (h *head) lacksRoomToInvite(j *job) bool {
	_, allowed, _ := h.roster.Authority(j.from)
	return !allowed.Has(caps.Admin) && !h.roster.IsPools(j.from) && roster.IsInvite(j.tx.GetOp()) && h.writer.FreePages() < invitationPages &&
		h.writer.Size()+invitationPages > min(j.maxPages, h.roomFor(allowed))
}

// checkJoinersRoom undoes a redemption by a device that the strand doesn't fit. Only the holder of a good invitation
// gets so far as to learn the size, and the repeat of a redemption that has committed changes nothing and still succeeds.
func (h *head) checkJoinersRoom(j *job, done roster.Outcome) error {
	room, size := j.tx.GetRoomPages(), h.inUse()
	switch {
	case len(done.Touched) == 0, !roster.IsRedeem(j.tx.GetOp()), done.Roster.IsConfined(j.from): // which keeps no copy
		return nil
	case room == 0 && done.Roster.Devices.Get(j.from).Storage:
		return failure.New(failure.Invalid, "this device would store the strand, so it needs a copy. Nothing is used up: join again without --no-copy")
	case room == 0 || size <= room:
		return nil
	}
	return failure.New(failure.DiskFull, "the strand takes %.1f MB, and this device has room for %.1f MB. The invitation is not used up: "+
		"free some space, or join with --no-copy", float64(size)*pages.Size/1e6, float64(room)*pages.Size/1e6)
}

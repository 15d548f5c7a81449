package sequencer

import (
	"strings"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
)

// A strand with no room still grows by the leader's own records: of keys, queued writes, cancellations and incarnations.
// Its hosts allow for that, but only so far. So the records have an overdraft, and once that is spent, at the brim,
// a transaction that would leave one is refused unless it frees pages.

const (
	// memberOverdraft leaves some of adminOverdraft for an admin's deletions.
	memberOverdraft = 512 << 10 / pages.Size
	// lastOverdraft is for an admin's writes, and for cancellations, which may be what lets a queued deletion through.
	// It is well within the least grace that a host gives.
	lastOverdraft = adminOverdraft + 256<<10/pages.Size
	// recordPages is about the most that one record adds, by splitting pages of a table and its index.
	recordPages = 4
	// smallResults is the size of the results that a key may keep on the overdraft. Larger ones need room.
	smallResults = 1 << 10
)

// fullness is how little room there is for a job's records.
type fullness int

const (
	roomy fullness = iota
	// tight has no room for the largest results that a key keeps.
	tight
	brimful
)

// measureFullness sets j.fullness, and notes the size at which the strand ran out of room. The overdraft starts there and
// not at the room, since that may shrink, or on a full disk follow the size. last says that the job may use lastOverdraft.
// A change of membership is never short of room, since it may be the way out.
func (h *head) measureFullness(j *job, last bool) error {
	size, room, free := h.writer.Size(), h.Room.MaxPages(), h.writer.FreePages()
	if disks := h.Disks.MaxPages(); size-free >= disks { // then free pages are no room
		size, room, free = size-free, disks, 0
	}
	if j.fullness = roomy; room >= MaxStrandPages || j.tx.GetOp() != nil {
		return nil
	}
	s, err := h.memory.load(sessionName{device: j.from, incarnation: j.submit.GetIncarnation()})
	if err != nil {
		return err
	}
	mark, err := h.memory.load(sessionName{})
	if err != nil {
		return err
	}
	if full := size >= room; full != (mark.GetGrown() != 0) || full && size < mark.GetGrown() {
		if mark.Grown = 0; full {
			mark.Grown = size
		}
		h.memory.markDirty(mark)
	}
	overdraft := uint32(memberOverdraft)
	if last {
		overdraft = lastOverdraft
	}
	leavesRecord := j.tx.GetKey() != "" || j.submit.GetOrdered() || j.tx.GetCancel() || s.row == 0
	switch {
	case size < room || !leavesRecord:
	case free < recordPages && size >= mark.GetGrown()+h.leftOf(overdraft):
		j.fullness = brimful
	case free < maxKeptResults/pages.Size+recordPages && keepsResults(j.tx):
		j.fullness = tight
	}
	return nil
}

// keepsResults reports whether a transaction's key would store its results.
func keepsResults(tx *wire.Transaction) bool {
	return tx.GetKey() != "" && !strings.HasPrefix(tx.GetKey(), wire.AutomaticKey)
}

// lacksRoom judges what a program did in its trial, once the voters have said afresh how much room they have.
func (s *Sequencer) lacksRoom(j *job, allowed caps.Set, before pages.Source, changes pages.Changes, results []byte) bool {
	after := pages.Overlay{Base: before, Changes: changes}
	was, used := uint32(engine.UsedBytes(before)/pages.Size), uint32(engine.UsedBytes(after)/pages.Size)
	usable := min(engine.FreePages(after), max(s.Disks.MaxPages(), used)-used)
	resultsNeedRoom := j.fullness != roomy && keepsResults(j.tx) && len(results) > smallResults && len(results) <= maxKeptResults &&
		len(results)/pages.Size >= int(usable)
	recordsNeedRoom := j.fullness == brimful || resultsNeedRoom
	if used < was { // nothing may keep a member from deleting
		j.tried.noKeptResults, recordsNeedRoom = resultsNeedRoom, false
	}
	size, grows := changes.Count, changes.Count > before.Count()
	if j.tried.adds = max(used, was) - was; recordsNeedRoom {
		size, used = size+1, used+1
	}
	want := &j.tried.want
	if used > was {
		want.Used = used
	}
	if !grows && !recordsNeedRoom {
		if j.isLarge(results) && size+uint32(len(results)/pages.Size) > s.Unasked.MaxPages() {
			s.Room.Refresh(s.ctx, quota.Want{}) // they are stored only if there is room
		}
		return used > was && s.lacksDisk(j.tried, false)
	}
	want.Pages = size
	s.Room.Refresh(s.ctx, *want)
	switch {
	case grows && size > s.roomFor(allowed), recordsNeedRoom && size > s.Room.MaxPages():
		return true
	case grows && size > s.ownRoom():
		s.Room.MakeWay(s.ctx, j.tried.memoryPages) // the device then sends it to a voter that has room
		return true
	}
	return used > was && s.lacksDisk(j.tried, true)
}

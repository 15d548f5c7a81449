package strand

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/quota"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/wire"
)

// Every message between voters says how large the strand may grow on its sender. The leader lets the strand grow only
// as far as a majority has room, so that it never proposes an entry that can't be committed.

// roomPatience is how long a write waits for the voters to say afresh how much room they have.
const roomPatience = time.Second

// roomForCopy returns how many pages the disk has room for in a copy of the strand, beside those that it holds already.
func (s *Strand) roomForCopy() uint32 {
	return uint32(min(s.device.Disk.SpareForCopy()/pages.Size, sequencer.MaxStrandPages))
}

// redemption has the leader check that the strand fits on this device before the invitation is used up.
func (s *Strand) redemption(op []byte) *wire.Transaction {
	tx := &wire.Transaction{Op: op, Clock: s.device.Now().Unix()}
	if !s.KeepsNoCopy() {
		tx.RoomPages = max(s.roomForCopy(), 1)
	}
	return tx
}

// tellRoom adds this voter's room to a message. A leader also says whether it is keeping to the receiver's.
func (v *voter) tellRoom(to ids.Device, m *wire.Peer) {
	m.RoomPages = v.room()
	v.rooms.Note(v.device.Self, cmp.Or(m.GetRoomPages(), quota.Unlimited))
	if v.sequencer.Load() != nil {
		limit := v.rooms.Limit(council.Devices(v.replica.State().Council()))
		v.leaderless.Store(false)
		stopped := v.replica.Pages().Count() >= limit
		m.Curbed = new(stopped || v.rooms.Of(to) >= limit)
		v.device.Quota.Curb(v.id, stopped || v.rooms.Of(v.device.Self) >= limit)
	}
}

// hearRoom takes in what [voter.tellRoom] has added.
func (v *voter) hearRoom(from ids.Device, m *wire.Peer) {
	v.rooms.Note(from, cmp.Or(m.GetRoomPages(), quota.Unlimited))
	if m.Curbed != nil { // so it is from a leader
		v.leaderless.Store(false)
		v.device.Quota.Curb(v.id, m.GetCurbed())
	}
	if m.GetAskRoom() {
		v.Send(from, link.Urgent, new(wire.Peer))
	}
}

// MaxPages implements [sequencer.Room].
func (v *voter) MaxPages() uint32 {
	return v.rooms.Limit(council.Devices(v.replica.State().Council()))
}

// Refresh implements [sequencer.Room].
func (v *voter) Refresh(ctx context.Context, wanted uint32) {
	ctx, cancel := context.WithTimeout(ctx, roomPatience)
	defer cancel()
	voters, asked := council.Devices(v.replica.State().Council()), time.Now()
	for _, voter := range voters {
		v.Send(voter, link.Urgent, &wire.Peer{AskRoom: true}) // which notes this voter's own room too
	}
	v.rooms.Await(ctx, voters, asked, wanted)
}

// roomWarnings tells of a copy that doesn't fit here, and of voters that have lately said that they have little or no room left.
func (s *Strand) roomWarnings() (warnings []string) {
	if copying := s.copier.Progress(); copying != nil && copying.NoRoom != nil {
		warnings = append(warnings, fmt.Sprintf("this device's copy can't be brought up to date: %v. Make room, or go on without a copy", copying.NoRoom))
	}
	head, err := s.replica.Head()
	if err != nil {
		return warnings
	}
	defer head.Release()
	size, answers := head.Count(), s.courier.Vouched()
	used := size - engine.FreePages(head)
	for _, voter := range slices.SortedFunc(maps.Keys(answers), ids.Device.Compare) {
		room := answers[voter].GetRoomPages()
		switch {
		case room == 0:
		case size > room && !answers[voter].GetVoting():
			warnings = append(warnings, fmt.Sprintf("the strand has outgrown storage device %s, which has room for %s and takes no more commits. "+
				"Ask its owner for more room, or replace it", voter.Short(), megabytes(room)))
		case used > max(room, size)/5*4:
			warnings = append(warnings, fmt.Sprintf("storage device %s is nearly full: the strand uses %s, and its quota or disk has room for %s. "+
				"Writes that add data are refused once a majority is full: delete something, ask its owner for more room, or replace it",
				voter.Short(), megabytes(used), megabytes(room)))
		}
	}
	return warnings
}

func megabytes(count uint32) string { return fmt.Sprintf("%.1f MB", float64(count)*pages.Size/1e6) }

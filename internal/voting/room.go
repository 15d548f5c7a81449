package voting

import (
	"cmp"
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/quota"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// Every message between voters says how large the strand may grow on its sender. The leader lets the strand grow only
// as far as a majority has room, so that it never proposes an entry that can't be committed.

// roomPatience is how long a write waits for the voters to say afresh how much room they have.
const roomPatience = time.Second

// tellRoom adds this voter's room to a message. A leader also says whether it is keeping to the receiver's.
func (v *voter) tellRoom(to ids.Device, m *wire.Peer) {
	m.RoomPages = v.Room()
	v.rooms.Note(v.Device.Self, cmp.Or(m.GetRoomPages(), quota.Unlimited))
	if v.sequencer.Load() != nil {
		limit := v.rooms.Limit(council.Devices(v.Replica.State().Council()))
		v.leaderless.Store(false)
		stopped := v.Replica.Pages().Count() >= limit
		m.Curbed = new(stopped || v.rooms.Of(to) >= limit)
		v.Device.Quota.Curb(v.ID, stopped || v.rooms.Of(v.Device.Self) >= limit)
	}
}

// hearRoom takes in what [voter.tellRoom] has added.
func (v *voter) hearRoom(from ids.Device, m *wire.Peer) {
	v.rooms.Note(from, cmp.Or(m.GetRoomPages(), quota.Unlimited))
	if m.Curbed != nil { // so it is from a leader
		v.leaderless.Store(false)
		v.Device.Quota.Curb(v.ID, m.GetCurbed())
	}
	if m.GetAskRoom() {
		v.Send(from, link.Urgent, new(wire.Peer))
	}
}

// MaxPages implements [sequencer.Room].
func (v *voter) MaxPages() uint32 {
	return v.rooms.Limit(council.Devices(v.Replica.State().Council()))
}

// Refresh implements [sequencer.Room].
func (v *voter) Refresh(ctx context.Context, wanted uint32) {
	ctx, cancel := context.WithTimeout(ctx, roomPatience)
	defer cancel()
	voters, asked := council.Devices(v.Replica.State().Council()), time.Now()
	for _, voter := range voters {
		v.Send(voter, link.Urgent, &wire.Peer{AskRoom: true}) // which notes this voter's own room too
	}
	v.rooms.Await(ctx, voters, asked, wanted)
}

// OwnPages implements [sequencer.Room].
func (v *voter) OwnPages() uint32 { return v.rooms.Of(v.Device.Self) }

// MakeWay implements [sequencer.Room].
func (v *voter) MakeWay(ctx context.Context) {
	if v.group.Resign() {
		task.Sleep(ctx, 2*roomPatience)
	}
}

// Takes implements [consensus.Host].
func (v *voter) Takes(entries []*raftpb.Entry) bool {
	takes := v.Replica.Takes(entries)
	v.refusing.Store(!takes)
	return takes
}

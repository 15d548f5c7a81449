package voting

import (
	"cmp"
	"context"
	"slices"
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
// It does so in an append even before its tenure, which may begin only once the receiver has taken that.
func (v *voter) tellRoom(to ids.Device, m *wire.Peer, isAppend bool) {
	m.RoomPages = v.Room()
	v.rooms.Note(v.Device.Self, cmp.Or(m.GetRoomPages(), quota.Unlimited))
	if isAppend || v.sequencer.Load() != nil {
		limit := v.MaxPages()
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
	return v.rooms.Limit(council.Devices(v.Replica.State().Council()), v.shared.Liveness.Away)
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

// callOnCramped follows a device's failure to find a majority. If that is because one voter is gone and another has just
// been outgrown, an idle leader must find the first silent and tell the second that it is keeping to its room.
func (v *voter) callOnCramped() {
	if !slices.ContainsFunc(v.otherVoters(), v.Cramped) {
		return
	}
	v.Once(&v.calling, func(ctx context.Context) {
		v.Refresh(ctx, v.Replica.Pages().Count())
		for _, voter := range v.otherVoters() {
			v.Send(voter, link.Urgent, new(wire.Peer))
		}
		task.Sleep(ctx, roomPatience)
	})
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

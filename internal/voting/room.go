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
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

// Every message between voters says how large the strand may grow on its sender. The leader lets the strand grow only
// as far as a majority has room, so that it never proposes an entry that can't be committed.

// roomPatience is how long a write waits for the voters to say afresh how much room they have.
const roomPatience = time.Second

// tellRoom adds this voter's room to a message. A leader also says whether it is keeping to the receiver's.
// It does so in an append even before its tenure, which may begin only once the receiver has taken that.
func (v *voter) tellRoom(to ids.Device, m *wire.Peer, isAppend bool) {
	m.RoomPages, m.DiskPages = v.Room(), v.DiskRoom()
	v.noteRoom(v.Device.Self, m)
	if isAppend || v.sequencer.Load() != nil {
		limit := gauge{v, &v.rooms}.MaxPages()
		v.leaderless.Store(false)
		stopped := v.Replica.Pages().Count() >= limit
		m.Curbed = new(stopped || v.rooms.Of(to) >= limit)
		v.Device.Quota.Curb(v.ID, stopped || v.rooms.Of(v.Device.Self) >= limit)
	}
}

// hearRoom takes in what [voter.tellRoom] has added.
func (v *voter) hearRoom(from ids.Device, m *wire.Peer) {
	v.noteRoom(from, m)
	if m.Curbed != nil { // so it is from a leader
		v.leaderless.Store(false)
		v.Device.Quota.Curb(v.ID, m.GetCurbed())
	}
	if m.GetAskRoom() {
		v.Send(from, link.Urgent, new(wire.Peer))
	}
}

func (v *voter) noteRoom(of ids.Device, m *wire.Peer) {
	v.disks.Note(of, cmp.Or(m.GetDiskPages(), quota.Unlimited)) // first, so that whoever awaits the room has both
	v.rooms.Note(of, cmp.Or(m.GetRoomPages(), quota.Unlimited))
}

// gauge is a [sequencer.Room] for one of the two limits that voters report.
type gauge struct {
	*voter
	reports *quota.Rooms
}

// MaxPages implements [sequencer.Room].
func (g gauge) MaxPages() uint32 {
	voters := council.Devices(g.Replica.State().Council())
	if len(voters) == 1 { // an only voter sends no message that would note its room
		g.noteRoom(g.Device.Self, &wire.Peer{RoomPages: g.Room(), DiskPages: g.DiskRoom()})
	}
	return g.reports.Limit(voters, g.shared.Liveness.Away)
}

// OwnPages implements [sequencer.Room].
func (g gauge) OwnPages() uint32 { return g.reports.Of(g.Device.Self) }

// Refresh implements [sequencer.Room].
func (g gauge) Refresh(ctx context.Context, wanted uint32) {
	ctx, cancel := context.WithTimeout(ctx, roomPatience)
	defer cancel()
	voters, asked := council.Devices(g.Replica.State().Council()), time.Now()
	for _, voter := range voters {
		g.Send(voter, link.Urgent, &wire.Peer{AskRoom: true}) // which notes this voter's own room too
	}
	g.reports.Await(ctx, voters, asked, wanted)
}

// callOnCramped follows a device's failure to find a majority. If that is because one voter is gone and another has just
// been outgrown, an idle leader must find the first silent and tell the second that it is keeping to its room.
func (v *voter) callOnCramped() {
	if !slices.ContainsFunc(v.otherVoters(), v.Cramped) {
		return
	}
	v.Once(&v.calling, func(ctx context.Context) {
		gauge{v, &v.rooms}.Refresh(ctx, v.Replica.Pages().Count())
		for _, voter := range v.otherVoters() {
			v.Send(voter, link.Urgent, new(wire.Peer))
		}
		task.Sleep(ctx, roomPatience)
	})
}

// MakeWay implements [sequencer.Room]. The heir must have a majority's room, or two small voters would choose each other.
func (g gauge) MakeWay(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*roomPatience)
	defer cancel()
	limit := g.MaxPages()
	for ctx.Err() == nil && !g.group.ResignTo(func(d ids.Device) bool { return g.reports.Of(d) >= limit }) {
		task.Sleep(ctx, timing.FirstRetry)
	}
	<-ctx.Done()
}

// Takes implements [consensus.Host].
func (v *voter) Takes(entries []*raftpb.Entry) bool {
	takes := v.Replica.Takes(entries)
	v.refusing.Store(!takes)
	return takes
}

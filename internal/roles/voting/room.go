package voting

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/trust/council"
)

// Every message between voters says how large the strand may grow on its sender. The leader lets the strand grow only
// as far as a majority has room, so that it never proposes an entry that can't be committed.

// roomPatience is how long a write waits for the voters to say afresh how much room they have.
const roomPatience = time.Second

// tellRoom adds this voter's room to a message. A leader also says whether it is keeping to the receiver's.
// It does so in an append even before its tenure, which may begin only once the receiver has taken that.
func (v *voter) tellRoom(to ids.Device, m *wire.Peer, isAppend bool) {
	v.nameRoom(m)
	v.noteRoom(v.Device.Self, m, true)
	if isAppend || v.sequencer.Load() != nil {
		limit := gauge{v, quota.Size}.MaxPages()
		v.leaderless.Store(false)
		stopped := v.Replica.Pages().Count() >= limit
		m.Curbed = new(stopped || v.rooms.Of(quota.Size, to) >= limit)
		v.Device.Quota.Curb(v.ID, stopped || v.rooms.Of(quota.Size, v.Device.Self) >= limit)
	}
}

func (v *voter) nameRoom(m *wire.Peer) *wire.Peer {
	m.RoomPages, m.DiskPages, m.TransientPages = v.Room(), v.DiskRoom(), v.TransientRoom()
	m.MemoryPages, m.DebtPages, m.UnaskedPages = sequencer.MemoryPages(v.shared.Memory), v.Device.Quota.Debt(v.ID), v.UnaskedRoom()
	return m
}

// hearRoom takes in what [voter.tellRoom] has added.
func (v *voter) hearRoom(from ids.Device, m *wire.Peer) {
	v.noteRoom(from, m, m.GetAnswersRoom())
	if m.Curbed != nil { // so it is from a leader
		v.leaderless.Store(false)
		v.Device.Quota.Curb(v.ID, m.GetCurbed())
	}
	if v.heedWant(m); m.GetAskRoom() {
		v.Send(from, link.Urgent, &wire.Peer{AnswersRoom: true})
	}
}

func (v *voter) heedWant(m *wire.Peer) {
	switch w := (quota.Want{Pages: m.GetWantPages(), Used: m.GetWantUsed()}); {
	case w == quota.Want{}:
	case m.GetAskRoom():
		v.Grant(w)
	default:
		v.WithdrawGrant(w)
	}
}

// sendWant asks all the voters for room, or gives it back, and returns them. It notes this voter's own room too.
func (v *voter) sendWant(w quota.Want, ask bool) []ids.Device {
	message := func() *wire.Peer { return &wire.Peer{AskRoom: ask, WantPages: w.Pages, WantUsed: w.Used} }
	v.heedWant(message())
	voters := council.Devices(v.Replica.State().Council())
	for _, voter := range voters {
		v.Send(voter, link.Urgent, message())
	}
	return voters
}

func (v *voter) noteRoom(of ids.Device, m *wire.Peer, answers bool) {
	v.rooms.Note(of, quota.Named{
		quota.Size: quota.OrUnlimited(m.GetRoomPages()), quota.Used: quota.OrUnlimited(m.GetDiskPages()),
		quota.Transient: quota.OrUnlimited(m.GetTransientPages()), quota.Memory: quota.OrUnlimited(m.GetMemoryPages()),
		quota.Credit: quota.Unlimited - m.GetDebtPages(), quota.Unasked: quota.OrUnlimited(m.GetUnaskedPages()),
	}, answers)
}

// gauge is a [sequencer.Room] for one of the limits that voters report.
type gauge struct {
	*voter
	kind quota.Kind
}

// MaxPages implements [sequencer.Room].
func (g gauge) MaxPages() uint32 {
	voters := g.fellows().voters
	if len(voters) == 1 { // an only voter sends no message that would note its room
		g.noteRoom(g.Device.Self, g.nameRoom(new(wire.Peer)), true)
	}
	return g.rooms.Limit(g.kind, voters, g.shared.Liveness.Away)
}

// OwnPages implements [sequencer.Room].
func (g gauge) OwnPages() uint32 { return g.rooms.Of(g.kind, g.Device.Self) }

// Refresh implements [sequencer.Room].
func (g gauge) Refresh(ctx context.Context, w quota.Want) {
	ctx, cancel := context.WithTimeout(ctx, roomPatience)
	defer cancel()
	asked, wanted := time.Now(), w.Pages
	switch g.kind {
	case quota.Used:
		wanted = w.Used
	case quota.Transient:
		wanted = w.Transient
	default:
	}
	g.rooms.Await(ctx, g.kind, g.sendWant(w, true), asked, wanted)
}

// Withdraw implements [sequencer.Room].
func (g gauge) Withdraw(w quota.Want) { g.sendWant(w, false) }

// callOnCramped follows a device's failure to find a majority. If that is because one voter is gone and another has just
// been outgrown, an idle leader must find the first silent and tell the second that it is keeping to its room.
func (v *voter) callOnCramped() {
	if !slices.ContainsFunc(v.otherVoters(), v.Cramped) {
		return
	}
	v.Once(&v.calling, func(ctx context.Context) {
		gauge{v, quota.Size}.Refresh(ctx, quota.Want{Pages: v.Replica.Pages().Count()})
		for _, voter := range v.otherVoters() {
			v.Send(voter, link.Urgent, new(wire.Peer))
		}
		task.Sleep(ctx, roomPatience)
	})
}

// MakeWay implements [sequencer.Room]. The heir must have a majority's room, or two small voters would choose each other.
func (g gauge) MakeWay(ctx context.Context, memoryPages uint32) {
	ctx, cancel := context.WithTimeout(ctx, 2*roomPatience)
	defer cancel()
	limit := g.MaxPages()
	fit := func(d ids.Device) bool {
		return g.rooms.Of(g.kind, d) >= limit && g.rooms.Of(quota.Memory, d) >= memoryPages
	}
	for ctx.Err() == nil && !g.group.ResignTo(fit) {
		task.Sleep(ctx, timing.FirstRetry)
	}
	<-ctx.Done()
}

// Takes implements [consensus.Host].
func (v *voter) Takes(entries []*raftpb.Entry, commit uint64) bool {
	takes := v.Replica.Takes(entries)
	if v.refusing.Store(!takes); !takes {
		v.lacksDisk()
	} else if takes = v.Replica.HasTurn(entries, entries[len(entries)-1].GetIndex() <= commit); !takes {
		v.Halt(consensus.Behind, errNoTurn)
	}
	return takes
}

var errNoTurn = errors.New("the disk's room is lent to other strands that are catching up")

// othersHaveRoom reports whether the other voters could commit without this one, for all that they have said.
func (v *voter) othersHaveRoom() bool {
	roomy := 0
	for _, d := range v.otherVoters() {
		if !v.Cramped(d) && !v.shared.Liveness.Away(d) {
			roomy++
		}
	}
	return roomy > len(v.fellows().voters)/2
}

// lacksDisk reports whether the disk keeps this voter from taking entries, and if so has a host free what it can.
func (v *voter) lacksDisk() bool {
	full := v.Replica.DiskFull()
	if full {
		v.Device.Quota.LacksDisk()
	}
	return full
}

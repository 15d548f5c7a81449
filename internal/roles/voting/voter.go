package voting

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// voter is one spell of voting. It is the host of the Raft group.
type voter struct {
	*Seat
	*spell
	group     *consensus.Group
	halted    atomic.Pointer[halt]
	oversized sequencer.Oversized
	appends   appends
	// syncer is the group's task that asks what is durable.
	syncer atomic.Pointer[loop.Task]
	// appended says that the group has added entries to the log. An only voter loses nothing if it forgets a mere vote.
	appended atomic.Bool
	// unmarked says that some of those are durable, and wait for a relay to take a mark.
	unmarked atomic.Bool
	// heirAmong is the voters at the time when a leader last named this one its heir, or nil.
	heirAmong atomic.Pointer[wire.Council]
	// counted is the second in which it last compared the voters' levels.
	counted atomic.Int64
	// confirmed is the period in which the voter last checked that it still is one.
	confirmed atomic.Int64
	// refusing says that it had no room for the last entries that it was sent, so that it is falling behind.
	refusing atomic.Bool
	// askedForNews says that it has told its leader of a reader, and nobody since that it has none.
	askedForNews atomic.Bool
	// calling says that callOnCramped is at work.
	calling atomic.Bool
	// readAt is when it was last asked for a read index, in Unix nanoseconds.
	readAt atomic.Int64
	// searches counts those for results that are under way.
	searches atomic.Int32
	// shortages paces the handovers that a lack of room or memory causes, since every voter may lack the same.
	shortages rate.Sometimes
	// offering is set while offerToMoreMemory runs.
	offering atomic.Bool
}

func (v *voter) stop(h halt) {
	v.halted.CompareAndSwap(nil, &h)
	v.Changed()
}

// Halt implements [consensus.Host].
func (v *voter) Halt(why consensus.Trouble, err error) { v.stop(halt{trouble: why, err: err}) }

// stamp is the node's, with the claim under which this voter speaks.
func (v *voter) stamp() *wire.Stamp {
	stamp := v.Device.Witness.Stamp()
	stamp.Incarnation = v.claimedAs
	return stamp
}

// Send is Post for a message that has no deadline.
func (v *voter) Send(to ids.Device, lane link.Lane, m *wire.Peer) {
	v.Post(consensus.Message{To: to, Lane: lane, Peer: m})
}

// Post implements [consensus.Host]. A seat falls silent the moment that its disk is disowned.
func (v *voter) Post(out consensus.Message) {
	m := out.Peer
	v.tellRoom(out.To, m, out.Lane == link.Steady)
	v.gossip.tell(v.liveClaims(), out.To, m)
	if state := v.Replica.State(); out.Lane == link.Steady && state.Usable() {
		m.Applied, m.Checksum = state.Index, uint64(state.Checksum)
	}
	if q := v.sequencer.Load(); q != nil && out.After.Term != 0 {
		m.LongWork, m.Overhaul = q.Busy(), q.Overhauling()
	}
	v.tellAwaited(m)
	if out.To == v.Device.Self {
		return
	}
	if v.shared.Frames.add(poster{v.ID, v.History(), v.disk, v.claimedAs}, out) {
		v.Device.Metrics.SentInFrame(m)
		return
	}
	m.Stamp = v.stamp()
	if m.GetStamp().GetDisk() == v.disk {
		how := link.Message{Lane: out.Lane, Deadline: out.Deadline, Unhurried: out.Unhurried}
		v.appends.unlessCrossing(v.Device.Network, out, func() { v.Transmit(out.To, &wire.Envelope{Body: &wire.Envelope_Peer{Peer: m}}, how) })
		v.shared.Frames.sentAlone(out.To, out.Lane)
	}
}

// receive takes another storage member's message. Raft compares only terms, which a voter that was rolled back
// unnoticed can have given to two leaders. So a follower also compares its pages with its leader's.
func (v *voter) receive(from ids.Device, m *wire.Peer) {
	if v.claims().Oust(v.seat, &wire.Stamp{Disk: v.disk, Incarnation: v.claimedAs}) {
		v.Halt(consensus.Forgetful, errClaimed)
		return
	}
	v.hearRoom(from, m)
	if v.group.Receive(from, m); v.refusing.Load() {
		v.applied() // its subscribers must go elsewhere
	}
	if m.GetApplied() != 0 && v.group.Status().Leader == from {
		v.Replica.Expect(m.GetApplied(), pages.Checksum(m.GetChecksum()))
	}
	if ask := m.GetAskSynced(); ask != nil {
		v.hearAskSynced(from, ask)
	}
	v.yieldToNewer()
}

// Apply implements [consensus.Host].
func (v *voter) Apply(entries []*raftpb.Entry) (*wire.Config, error) {
	members := v.Replica.State().Roster
	if err := v.Replica.ApplyLazily(entries); err != nil {
		return nil, err
	}
	v.UseGrants()
	if q := v.sequencer.Load(); q != nil {
		if v.Replica.State().Roster != members {
			v.group.Announce() // every voter admits and refuses devices by the roster
		}
		q.Applied()
	}
	v.applied()
	v.lifetimes.Watch(v.Replica.State().Roster)
	v.Device.Metrics.Entries.Add(float64(len(entries)))
	return v.Replica.State().Config, nil
}

// Lead implements [consensus.Host].
func (v *voter) Lead(t consensus.Tenure) {
	v.refusing.Store(false)
	if v.ledTerm != t.Term {
		v.Device.Metrics.Elected(t.Cause)
	}
	var carried *sequencer.Dormant
	if d := v.resuming.Load(); d != nil && v.ledTerm == t.Term {
		carried = d.sequencer
	} else {
		v.ledTerm, v.ledSince = t.Term, v.Replica.State().Position
	}
	q := sequencer.New(sequencer.Options{
		Strand: v.ID, Level: v.Device.Level, Term: t.Term, Replica: v.Replica, Pool: v.Device.Pool, Cores: v.shared.Cores, Memory: v.shared.Memory, Intake: &v.shared.intake,
		Self:        v.Device.Self,
		Temp:        dbfile.TempSpace{Dir: v.Device.Pool.TempDir(), Room: v.Device.Disk.SpareForTemp},
		Waits:       v.shared.Waits,
		Panicked:    v.Panicked,
		Propose:     func(data []byte) (uint64, error) { return v.group.Propose(t, data) },
		RosterAhead: v.alone.ahead.Store,
		Abandon:     func() { v.group.Abandon(t) },
		NewTask:     v.NewTask,
		BackedUp:    v.backedUp,
		WakeUp:      v.shared.WakeUp,
		SeekResults: v.seekResults,
		Short:       v.short,
		CanGoOnWith: v.group.CanGoOnWith,
		Countdown:   v.lifetimes.Countdown(),
		Room:        gauge{v, quota.Size},
		Disks:       gauge{v, quota.Used},
		Transients:  gauge{v, quota.Transient},
		Credits:     gauge{v, quota.Credit},
		Unasked:     gauge{v, quota.Unasked},
		RelayClocks: v.relayClocks,
		LacksLeaps:  v.LacksLeaps,
		LevelOf:     v.Device.Network.Level,
		Incarnation: v.Device.Witness.Incarnation(), Unproven: v.excused.Load(), OldSeat: v.shared.OldSeats[v.Membership().GetSeat()],
		HasMostMemory: v.hasMostMemory,
		Oversized:     &v.oversized, Seated: v.group.Seated, Now: v.votersTime, SoleClock: v.soleClock(v.beganAt, v.ledSince), Send: v.Strand.Send, Logger: v.Log,
		SendEarly: func(index uint64, after pages.Checksum, wanted []sequencer.EarlyVerdicts) {
			v.sendEarly(consensus.Position{Term: t.Term, Index: index}, after, wanted)
		},
	})
	q.Resume(carried)
	v.sequencer.Store(q)
	if v.Replica.State().Roster.Level < v.Device.Level || v.hasParkedPages() {
		q.Warm() // which raises the level, and clears them
	}
	v.Device.Metrics.Tenures.Inc()
	v.Go(v.answerAskers)
}

func (v *voter) hasParkedPages() bool {
	head, err := v.Replica.Head()
	if err != nil {
		return false
	}
	defer head.Release()
	return engine.ProgressOf(head) != (engine.Progress{})
}

func (v *voter) backedUp() bool {
	open := slices.DeleteFunc(v.otherVoters(), func(d ids.Device) bool { return v.Device.Network.Unsent(d, link.Steady) > wire.MaxUrgentBytes })
	return 1+len(open) < council.Majority(v.Replica.State().Council())
}

// offerToMoreMemory waits for the voters of a quiet strand to answer. By the write's next try, their answers would be too old.
func (v *voter) offerToMoreMemory() {
	defer v.offering.Store(false)
	ctx, cancel := context.WithTimeout(v.Context(), timing.Answer)
	defer cancel()
	fit := func(d ids.Device) bool { return v.mayHaveMoreMemory(d) && !v.Cramped(d) }
	for !v.group.Offer(fit, timing.Complaint) && !v.hasMostMemory() && task.Sleep(ctx, timing.FirstRetry) {
	}
}

// short lets another voter try a transaction that this one can't run.
func (v *voter) short(cause error) {
	// The voters name their memory, so the lead need only go to one with more. That can't go round in a circle.
	named := cause == sequencer.ErrShortOfMemory //nolint:errorlint // any failure with its code would match
	if named && !v.offering.Swap(true) {
		v.Go(v.offerToMoreMemory)
	}
	v.shortages.Do(func() {
		if v.Log.Warn("a transaction was refused for want of room or memory", "cause", cause); !named {
			v.Go(func() { v.group.Resign() })
		}
	})
}

// mayHaveMoreMemory holds too for a voter that has yet to name its own.
func (v *voter) mayHaveMoreMemory(d ids.Device) bool {
	return v.rooms.Of(quota.Memory, d) > sequencer.MemoryPages(v.shared.Memory)
}

// hasMostMemory counts storage that doesn't vote yet too, since it may have been added for that very reason.
func (v *voter) hasMostMemory() bool {
	others := slices.AppendSeq(v.otherVoters(), maps.Keys(storageSeats(v.Replica.State().Roster)))
	return !slices.ContainsFunc(others, func(d ids.Device) bool { return d != v.Device.Self && v.mayHaveMoreMemory(d) })
}

// Yield implements [consensus.Host].
func (v *voter) Yield() {
	if q := v.sequencer.Swap(nil); q != nil {
		q.Stop()
		v.GoCleanUp(q.Wait)
	}
}

// Lonely implements [consensus.Host]. The group may have moved on without this seat.
func (v *voter) Lonely() {
	v.leaderless.Store(v.sequencer.Load() == nil)
	go task.Report(v.Panicked, v.ProbeSoon)
}

// DiskFull implements [consensus.Host].
func (v *voter) DiskFull() bool { return v.Replica.Full() }

// Cramped implements [consensus.Host].
func (v *voter) Cramped(d ids.Device) bool {
	return v.rooms.Of(quota.Size, d) <= v.Replica.Pages().Count()
}

// StandIn says that the device, often a phone, begins a history that others are to take over. If it has lately read the
// clock of a relay that the strand may not list yet, lead is how far its own was ahead of that.
func (s *Seat) StandIn(lead time.Duration) (cancel func()) {
	before := s.standInLead.Swap(&lead)
	return func() { s.standInLead.Store(before) }
}

// votersTime doubts a stand-in's clock that is far ahead of every relay's. A lag mends itself, where a lead would stay.
func (s *Seat) votersTime() (earliest, latest time.Time) {
	earliest, latest = s.Device.Witness.Time(s.fellows().others)
	lead := s.standInLead.Load()
	if lead == nil || s.Replica.State().Council().GetNumber() != 0 {
		return earliest, latest
	}
	outside := earliest.Add(-*lead)
	if clocks := s.relayClocks(); len(clocks) > 0 {
		outside = slices.MaxFunc(clocks, time.Time.Compare)
	}
	if earliest.Sub(outside) > time.Minute {
		return outside, latest
	}
	return earliest, latest
}

// soleClock returns the source of what an only voter knows of the time, in a tenure that begins at a position.
func (s *Seat) soleClock(votesSince, leadsSince uint64) func() roster.SoleClock {
	return func() (c roster.SoleClock) {
		if s.Device.Uptime != nil {
			c.Uptime = s.Device.Uptime()
		}
		if c.LeadsSince = leadsSince; len(s.fellows().others) > 0 {
			return c
		}
		c.Voter, c.Steady, c.VotesSince = s.Device.Self, s.Device.Witness.SteadyTime(), votesSince
		c.Relays = s.relayClocks()
		return c
	}
}

func (s *Seat) relayClocks() (clocks []time.Time) {
	for _, relay := range s.Device.Network.Relays(s.ID) {
		if !relay.Time.IsZero() {
			clocks = append(clocks, relay.Time)
		}
	}
	return clocks
}

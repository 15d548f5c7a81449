package strand

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/consensus"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/quota"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
	"github.com/strandline/strandline/internal/witness"
)

// voter is the strand as host to its Raft group.
type voter struct {
	*Strand
	group     *consensus.Group
	seat      uint64
	disk      uint64
	halted    atomic.Pointer[halt]
	oversized sequencer.Oversized
	rooms     quota.Rooms
	// distance is the round trip to this device's relay, as of the second in measured.
	distance atomic.Int64
	measured atomic.Int64
	// confirmed is the period in which the voter last checked that it still is one.
	confirmed atomic.Int64
	// shortages paces the handovers that a lack of room or memory causes, since every voter may lack the same.
	shortages rate.Sometimes
}

// meteredHandicap keeps the leader's traffic off a connection that someone pays for by the byte.
const meteredHandicap = time.Second

// halt is why a voter has stopped.
type halt struct {
	trouble  consensus.Trouble
	err      error
	unseated bool
}

// voting is what outlasts a strand's voters.
type voting struct {
	callingRoll atomic.Bool
	// vouchedFor says that a roll call has stood in for the relays' word on this run's disk, and seeking that one is being tried.
	vouchedFor, seeking atomic.Bool
	setback             atomic.Pointer[setback]
}

// setback is the latest of a run of failures, which ends once a voter has lasted for longestSetback.
type setback struct {
	cause error
	count int
	at    time.Time
}

// The pause after a failure doubles from firstSetback to longestSetback.
const firstSetback, longestSetback = 100 * time.Millisecond, 3 * time.Second

func (b *setback) pause() time.Duration { return task.Backoff(b.count, firstSetback, longestSetback) }

// failure returns the cause of a run of failures that has not ended.
func (v *voting) failure() error {
	if b := v.setback.Load(); b != nil && time.Since(b.at) < b.pause()+longestSetback {
		return b.cause
	}
	return nil
}

// vote starts the Raft group, unless the disk is still being checked or the last group has only just failed.
// Either way the steward is kicked when that is over.
func (s *Strand) vote(seat uint64) {
	if !s.diskChecked() {
		s.seekVouching()
		return
	}
	if b := s.voting.setback.Load(); b != nil && time.Since(b.at) < b.pause() {
		return
	}
	state, m := s.replica.State(), s.membership.Load()
	v := &voter{Strand: s, seat: seat, disk: m.GetSeatDisk(), shortages: rate.Sometimes{Interval: time.Minute}}
	var err error
	v.group, err = consensus.Open(consensus.Options{
		Strand: s.id, Key: s.device.Key, Seat: seat, Applied: state.Index, Config: state.Config,
		Floor: consensus.Position{Term: m.GetFloorTerm(), Index: m.GetFloorIndex()},
		Log:   witnessedLog{s.replica.Log(), s.device.Witness}, Host: v, Logger: s.log,
		Liveness: s.device.Liveness, Elections: &s.device.elections,
	})
	if err != nil {
		s.pauseVoting(err)
		return
	}
	v.group.SetStorage(storageSeats(state.Roster))
	s.voter.Store(v)
	if s.opened.Load() {
		s.probeSoon() // the others may have gone on without this voter
	}
}

// witnessedLog raises the node's counter whenever a vote or an entry has become durable.
type witnessedLog struct {
	*replica.Log
	witness *witness.Witness
}

func (l witnessedLog) SyncWithin(d time.Duration) error {
	defer l.witness.Worked()
	return l.Log.SyncWithin(d)
}

// recoverFrom deals with the reason for which a voter has stopped. Only proven loss costs the seat.
func (s *Strand) recoverFrom(v *voter) {
	switch h := v.halted.Load(); {
	case h.unseated:
		_ = s.remember(func(m *wire.Membership) { m.Seat = 0 }) // if this fails, the group ignores the seat anyway
	case h.trouble == consensus.Behind:
		s.fellBehind(s.replica.State().Index + 1)
	case h.trouble == consensus.Diverged:
		s.replica.Diverge(h.err)
	case h.trouble == consensus.Forgetful:
		s.log.Error("this device has lost commits that it had stored; it will catch up before it votes again", "cause", h.err)
		_ = s.remember(func(m *wire.Membership) { m.SeatDisk, m.VerifiedDisk = 0, 0 }) // if this fails, the next heartbeat finds it again
	default:
		s.pauseVoting(h.err)
	}
}

func (s *Strand) pauseVoting(cause error) {
	next := &setback{cause: cause, count: 1, at: time.Now()}
	if s.voting.failure() != nil {
		next.count += s.voting.setback.Load().count
	}
	s.voting.setback.Store(next)
	log := s.log
	if panicked, ok := errors.AsType[*consensus.PanicError](cause); ok {
		log = log.With("stack", string(panicked.Stack))
	}
	log.Error("this device has stopped voting, and will start again", "cause", cause, "after", next.pause())
	s.spawn(func() {
		if task.Sleep(s.ctx, next.pause()) {
			s.steward.Kick()
		}
	})
}

func (v *voter) stop(h halt) {
	v.halted.CompareAndSwap(nil, &h)
	v.steward.Kick()
}

// Halt implements [consensus.Host].
func (v *voter) Halt(why consensus.Trouble, err error) { v.stop(halt{trouble: why, err: err}) }

// Send is Post for a message that has no deadline.
func (v *voter) Send(to ids.Device, lane link.Lane, m *wire.Peer) {
	v.Post(consensus.Message{To: to, Lane: lane, Peer: m})
}

// Post implements [consensus.Host]. A seat falls silent the moment that its disk is disowned.
func (v *voter) Post(out consensus.Message) {
	m := out.Peer
	v.tellRoom(out.To, m)
	if state := v.replica.State(); out.Lane == link.Steady && state.Usable() {
		m.Applied, m.Checksum = state.Index, uint64(state.Checksum)
	}
	if m.Stamp = v.device.Witness.Stamp(); m.GetStamp().GetDisk() == v.disk && out.To != v.device.Self {
		how := link.Message{Lane: out.Lane, Deadline: out.Deadline, Unhurried: out.Unhurried}
		v.transmit(out.To, &wire.Envelope{Body: &wire.Envelope_Peer{Peer: m}}, how)
	}
}

// receive takes another storage member's message. Raft compares only terms, which a voter that was rolled back
// unnoticed can have given to two leaders. So a follower also compares its pages with its leader's.
func (v *voter) receive(from ids.Device, m *wire.Peer) {
	v.hearRoom(from, m)
	v.group.Receive(from, m)
	if m.GetApplied() != 0 && v.group.Status().Leader == from {
		v.replica.Expect(m.GetApplied(), pages.Checksum(m.GetChecksum()))
	}
}

// Apply implements [consensus.Host].
func (v *voter) Apply(entries []*raftpb.Entry) (*wire.Config, error) {
	if err := v.replica.Apply(entries); err != nil {
		return nil, err
	}
	if q := v.sequencer.Load(); q != nil {
		q.Applied()
	}
	v.source.Applied()
	v.device.Metrics.Entries.Add(float64(len(entries)))
	return v.replica.State().Config, nil
}

// Lead implements [consensus.Host].
func (v *voter) Lead(t consensus.Tenure) {
	v.sequencer.Store(sequencer.New(sequencer.Options{
		Strand: v.id, Term: t.Term, Replica: v.replica, Pool: v.device.Pool, Cores: v.device.Cores,
		Propose:   func(data []byte) (uint64, error) { return v.group.Propose(t, data) },
		Abandon:   func() { v.group.Abandon(t) },
		Short:     v.short,
		Room:      v,
		Oversized: &v.oversized, Seated: v.group.Seated, Now: v.votersTime, SoleClock: v.soleClock(v.replica.State().Position), Send: v.send, Logger: v.log,
	}))
	v.device.Metrics.Tenures.Inc()
	v.spawn(v.answerAskers)
}

// short lets another voter try a transaction that this one can't run.
func (v *voter) short(cause error) {
	v.shortages.Do(func() {
		v.log.Warn("a transaction was refused for want of room or memory", "cause", cause)
		v.spawn(func() { v.group.Resign() })
	})
}

// Yield implements [consensus.Host].
func (v *voter) Yield() {
	if q := v.sequencer.Swap(nil); q != nil {
		q.Stop()
		v.local.GoCleanUp(q.Wait)
	}
}

// Lonely implements [consensus.Host]. The group may have moved on without this seat.
func (v *voter) Lonely() {
	v.leaderless.Store(true)
	go v.probeSoon()
}

// Distance implements [consensus.Host].
func (v *voter) Distance() time.Duration {
	if now := time.Now().Unix(); v.measured.Swap(now) != now {
		var nearest time.Duration
		for _, relay := range v.device.Network.Relays(v.id) {
			if relay.Reserved && relay.RoundTrip > 0 && (nearest == 0 || relay.RoundTrip < nearest) {
				nearest = relay.RoundTrip
			}
		}
		// A relay is seldom timed, so its figure may date from an overload. No path through it can be shorter.
		var longest time.Duration
		for _, other := range v.otherVoters() {
			longest = max(longest, v.device.Network.Delay(other))
		}
		if longest > 0 {
			nearest = min(nearest, longest)
		}
		if v.device.Metered.Load() {
			nearest += meteredHandicap
		}
		v.distance.Store(int64(nearest))
	}
	return time.Duration(v.distance.Load())
}

// DiskFull implements [consensus.Host].
func (v *voter) DiskFull() bool { return v.replica.Full() }

// Cramped implements [consensus.Host].
func (v *voter) Cramped(d ids.Device) bool { return v.rooms.Of(d) <= v.replica.Pages().Count() }

func (s *Strand) votersTime() (earliest, latest time.Time) {
	return s.device.Witness.Time(s.otherVoters())
}

// soleClock returns the source of what an only voter knows of the time, in a tenure that begins at a position.
func (s *Strand) soleClock(leadsSince uint64) func() roster.SoleClock {
	return func() (c roster.SoleClock) {
		if len(s.otherVoters()) > 0 {
			return c
		}
		c.Steady, c.LeadsSince = s.device.Witness.SteadyTime(), leadsSince
		for _, relay := range s.device.Network.Relays(s.id) {
			if !relay.Time.IsZero() {
				c.Relays = append(c.Relays, relay.Time)
			}
		}
		return c
	}
}

func (s *Strand) otherVoters() []ids.Device {
	return slices.DeleteFunc(council.Devices(s.replica.State().Council()), func(d ids.Device) bool { return d == s.device.Self })
}

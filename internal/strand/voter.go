package strand

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/consensus"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/quota"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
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

func (s *Strand) vote(seat uint64) {
	state := s.replica.State()
	v := &voter{Strand: s, seat: seat, disk: s.membership.Load().GetSeatDisk(), shortages: rate.Sometimes{Interval: time.Minute}}
	var err error
	v.group, err = consensus.Open(consensus.Options{
		Strand: s.id, Key: s.device.Key, Seat: seat, Applied: state.Index, Config: state.Config,
		Log: s.replica.Log(), Host: v, Logger: s.log,
	})
	if err != nil {
		v.Halt(consensus.Forgetful, err)
		s.recoverFrom(v)
		return
	}
	v.group.SetStorage(storageSeats(state.Roster))
	s.voter.Store(v)
}

// recoverFrom deals with the reason for which a voter has stopped.
func (s *Strand) recoverFrom(v *voter) {
	switch h := v.halted.Load(); {
	case h.unseated:
		_ = s.remember(func(m *wire.Membership) { m.Seat = 0 }) // if this fails, the group ignores the seat anyway
	case h.trouble == consensus.Behind:
		s.fellBehind(s.replica.State().Index + 1)
	case h.trouble == consensus.Forgetful:
		s.log.Error("this device has lost commits that it had stored; it will catch up before it votes again", "cause", h.err)
		_ = s.remember(func(m *wire.Membership) { m.Seat, m.VerifiedDisk = 0, 0 }) // if this fails, the next heartbeat finds it again
	default:
		s.log.Error("the Raft group has stopped, and will start again", "cause", h.err)
		task.Sleep(s.ctx, firstRetry)
	}
}

func (v *voter) stop(h halt) {
	v.halted.CompareAndSwap(nil, &h)
	v.steward.Kick()
}

// Halt implements [consensus.Host].
func (v *voter) Halt(why consensus.Trouble, err error) { v.stop(halt{trouble: why, err: err}) }

// Send implements [consensus.Host]. A seat falls silent the moment that its disk is disowned.
func (v *voter) Send(to ids.Device, lane link.Lane, m *wire.Peer) {
	v.tellRoom(to, m)
	if m.Stamp = v.device.Witness.Stamp(); m.GetStamp().GetDisk() == v.disk && to != v.device.Self {
		v.send(to, lane, &wire.Envelope{Body: &wire.Envelope_Peer{Peer: m}})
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
	v.device.Witness.Worked()
	v.device.Metrics.entries.Add(float64(len(entries)))
	return v.replica.State().Config, nil
}

// Lead implements [consensus.Host].
func (v *voter) Lead(t consensus.Tenure) {
	v.sequencer.Store(sequencer.New(sequencer.Options{
		Strand: v.id, Term: t.Term, Replica: v.replica, Pool: v.device.Pool,
		Propose:   func(data []byte) (uint64, error) { return v.group.Propose(t, data) },
		Abandon:   func() { v.group.Abandon(t) },
		Short:     v.short,
		Room:      v,
		Oversized: &v.oversized, Seated: v.group.Seated, Now: v.votersTime, Send: v.send, Logger: v.log,
	}))
	v.device.Metrics.tenures.Inc()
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
		v.busy.Go(q.Wait)
	}
}

// Lonely implements [consensus.Host]. The group may have moved on without this seat.
func (v *voter) Lonely() { go v.probeSoon() }

// Distance implements [consensus.Host].
func (v *voter) Distance() time.Duration {
	if now := time.Now().Unix(); v.measured.Swap(now) != now {
		var nearest time.Duration
		for _, relay := range v.device.Network.Relays(v.id) {
			if relay.Reserved && relay.RoundTrip > 0 && (nearest == 0 || relay.RoundTrip < nearest) {
				nearest = relay.RoundTrip
			}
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

// Heard implements [consensus.Host].
func (v *voter) Heard(d ids.Device) time.Time { return v.device.Witness.Heard(d) }

func (s *Strand) votersTime() (earliest, latest time.Time) {
	return s.device.Witness.Time(s.otherVoters())
}

func (s *Strand) otherVoters() []ids.Device {
	return slices.DeleteFunc(council.Devices(s.replica.State().Council()), func(d ids.Device) bool { return d == s.device.Self })
}

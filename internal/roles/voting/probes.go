package voting

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/trust/council"
)

const (
	maxAskers = 1024
)

type asker struct {
	from    ids.Device
	probe   *wire.Probe
	history uint64
	at      time.Time
	// turnedAway says that the leader has too many strands waiting, and has readied nothing for this one.
	turnedAway bool
}

// ReceiveProbe answers a probe from a device on the given history, and readies the group for what that device needs.
func (s *Seat) ReceiveProbe(from ids.Device, history uint64, p *wire.Probe) {
	a := asker{from: from, probe: p, history: history}
	a.turnedAway = p.GetWriting() && p.GetNeed() == wire.Probe_EXPECTANT && s.sequencer.Load() != nil && s.shared.intake.Crowded()
	if v := s.voter.Load(); v != nil && p.GetNeed() != wire.Probe_CURIOUS && !a.turnedAway {
		switch {
		case p.GetNeed() == wire.Probe_INSISTENT:
			// A new leader has no tenure until a majority takes its first entry, which a cramped voter may be refusing.
			v.group.Wake()
			if v.group.Status().Leader == s.Device.Self {
				v.callOnCramped()
			}
		case p.GetReading() && !p.GetWriting():
			v.group.WarmForReading()
		default:
			v.group.Warm()
		}
		if p.GetReading() {
			v.readAt.Store(time.Now().UnixNano())
			v.group.Announce() // the reader may be a follower, or fed by one
		}
		if q := s.sequencer.Load(); q == nil || !v.group.Status().Leading {
			s.askers.note(a)
		} else if p.GetWriting() {
			defer q.Warm()
		}
	} else if v != nil {
		v.group.Recall()
	} else {
		// The seat may be taken, and an election won, long before the device asks again.
		if p.GetNeed() != wire.Probe_CURIOUS && s.IsStorage(s.Device.Self) {
			s.askers.note(a)
		}
		s.reclaimSoon()
	}
	s.answerProbe(from, a)
}

// askers are the devices that wait for the end of an election, or for this node to look for a clone. The zero value is empty.
type askers struct {
	mu sync.Mutex
	// waiting has the oldest first. Every probe that a follower gets is noted, so it must not outlast the probe.
	waiting []asker
}

func (a asker) isLive() bool { return time.Since(a.at) < courier.ProbeLife }

func (w *askers) note(a asker) {
	w.mu.Lock()
	defer w.mu.Unlock()
	a.at = time.Now()
	for len(w.waiting) >= maxAskers || len(w.waiting) > 0 && !w.waiting[0].isLive() { // any that are dropped probe again
		w.waiting[0], w.waiting = asker{}, w.waiting[1:]
	}
	if i := slices.IndexFunc(w.waiting, func(other asker) bool { return other.from == a.from }); i >= 0 {
		w.waiting = slices.Delete(w.waiting, i, i+1)
	}
	w.waiting = append(w.waiting, a)
}

// anyLive reports whether some device may still be waiting.
func (w *askers) anyLive() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.waiting, asker.isLive)
}

func (w *askers) take() []asker {
	w.mu.Lock()
	defer w.mu.Unlock()
	taken := w.waiting
	w.waiting = nil
	return taken
}

func (s *Seat) answerAskers() {
	for _, a := range s.askers.take() {
		if a.isLive() {
			s.answerProbe(a.from, a)
		}
	}
}

// answerProbe says how this device stands. Fresh reads rest on the term, seat, voters and read index being
// those of one moment after the probe came: see package courier.
func (s *Seat) answerProbe(to ids.Device, a asker) {
	if a.probe.GetReading() && s.Occupied() && !s.Device.Witness.Alert() {
		s.askers.note(a)
		if !s.waking.Swap(true) {
			s.Go(func() {
				s.Device.Witness.AwaitAlert()
				s.waking.Store(false)
				s.answerAskers()
			})
		}
		return
	}
	standing, readIndex := s.standingFor(to, a), uint64(0)
	if v := s.voter.Load(); v != nil {
		status := v.group.Status()
		standing.Term, standing.Leading, standing.Seat, readIndex = status.Term, status.Leading, v.seat, status.ReadIndex
		for _, seat := range status.Seats {
			if seat.GetVoting() && status.Leading {
				standing.Voters = append(standing.Voters, seat.GetId())
			}
			// A voter that has no room for commits is no part of a majority.
			standing.Voting = standing.GetVoting() || seat.GetId() == v.seat && seat.GetVoting() && !s.Device.Quota.Over(s.ID) && !v.refusing.Load()
		}
		standing.Full = s.Replica.Full()
		// One that has refused nothing yet can still vouch for a read. A leader refuses the write itself, and says why,
		// or gives way if its disk hangs.
		if (status.Hung || a.probe.GetWriting() && v.lacksDisk()) && !status.Leading && len(status.Seats) > 1 {
			standing.Voting = false
		}
		v.showDisks(standing, a.probe)
		if a.probe.GetNeed() == wire.Probe_INSISTENT {
			standing.Follows = s.liveLeader(status.Leader)
		}
	}
	standing.Disowned = s.isDisownedAlone()
	if !standing.GetLeading() && !standing.GetDisowned() {
		waits, inVain := s.relayWait()
		standing.AwaitsRelay, standing.Unwitnessed = waits && !inVain, waits && inVain
	}
	if q := s.sequencer.Load(); q != nil {
		standing.TimeMs, standing.ClockMs = q.Time().UnixMilli(), q.ClockMs()
		standing.Crowded = a.turnedAway
		if to != s.Device.Self && s.Replica.State().Admits(to) {
			standing.Upload = s.shared.uploads.offer(uploader{s.ID, to})
			standing.SameOutline = s.hasOutline(to, a.probe.GetOutline())
		}
	}
	// The deadline is fixed now, so that an answer that has to wait can't replace the answer to a later probe.
	deadline := time.Now().Add(courier.ProbeLife)
	send := func() {
		s.Transmit(to, &wire.Envelope{Body: &wire.Envelope_Standing{Standing: standing}}, link.Message{
			Lane: link.Urgent, Reply: true, Spare: !standing.GetLeading() && a.probe.GetWide(),
			Deadline: deadline, Key: binary.BigEndian.Uint64(s.ID[:]) | 1, // a newer answer replaces an older one
		})
	}
	if !standing.GetLeading() || !a.probe.GetReading() {
		send()
		return
	}
	s.whenNameable(readIndex, func(index uint64) {
		s.giveReadIndex(to, standing, index)
		send()
	})
}

// liveLeader names a leader to a device that can't find it, unless that is this device or may have died. It is never nil.
func (s *Seat) liveLeader(leader ids.Device) []byte {
	if leader.IsZero() || leader == s.Device.Self || time.Since(s.Device.Network.Heard(leader)) > timing.Search {
		return []byte{}
	}
	return leader[:]
}

// showDisks lets a reader refuse the word of a voter that was rolled back or ousted, as the other voters would.
func (v *voter) showDisks(standing *wire.Standing, p *wire.Probe) {
	own := v.stamp()
	standing.Voting = standing.GetVoting() && own.GetDisk() == v.disk
	if !p.GetReading() {
		return
	}
	standing.Stamp = &wire.Stamp{Disk: own.GetDisk(), Incarnation: own.GetIncarnation(), Run: own.GetRun(), StartedFrom: own.GetStartedFrom()}
	standing.Claims = v.liveClaims()
	if standing.GetLeading() {
		standing.Witnessed = v.Device.Witness.Seen(v.otherVoters())
	}
}

// standingFor returns what any device can say, voter or not.
func (s *Seat) standingFor(to ids.Device, a asker) *wire.Standing {
	state, known := s.Replica.State(), s.Courier.Voters()
	standing := &wire.Standing{ProbeSent: a.probe.GetSent(), Term: known.GetEpoch() << council.EpochShift}
	current := state.History() == council.History(known) && !state.Diverged
	if current {
		standing.Term = max(standing.GetTerm(), state.Term)
		standing.Councils = council.Page(council.Since(state.Config.GetCouncils(), a.history, a.probe.GetNumber()))
	}
	if current && state.Removed(to) {
		standing.RemovedAt = state.Roster.Devices.Get(to).Since
	} else if current && state.Usable() && state.Admits(to) {
		standing.Applied, standing.RoomPages, standing.DiskPages = state.Index, s.Room(), s.DiskRoom()
		standing.Level, standing.ReadLevel = uint32(state.Roster.Level), uint32(state.Roster.ReadLevel)
		standing.RestoredAt = state.Roster.Restores.Latest()
		standing.Sleeps = s.Device.Sleeps()
		for _, d := range s.Awaited() {
			standing.Awaited = append(standing.Awaited, d[:])
		}
	}
	for _, seat := range state.Config.GetSeats() {
		if bytes.Equal(seat.GetDevice(), to[:]) {
			standing.Seats = append(standing.Seats, seat.GetId())
		}
	}
	return standing
}

// giveReadIndex adds an index that the replica has applied, unless the asker is no member there.
func (s *Seat) giveReadIndex(to ids.Device, standing *wire.Standing, index uint64) {
	if state := s.Replica.State(); !state.Admits(to) {
		_, _, denial := state.Roster.Authority(to)
		standing.Denial = wire.FailureOf(denial)
		return
	}
	standing.Index = index
	if sum, known := s.Replica.ChecksumAt(index); known {
		standing.Checksum = new(uint64(sum))
	}
}

// whenNameable calls fn once the replica can give the checksum at an index, or at the later one that fn is given.
func (s *Seat) whenNameable(index uint64, fn func(index uint64)) {
	if _, known := s.Replica.ChecksumAt(index); known {
		fn(index)
		return
	}
	s.Go(func() {
		if s.WaitBriefly(s.Context(), local.LongestCatchUp, index) {
			fn(s.Replica.State().Index)
		}
	})
}

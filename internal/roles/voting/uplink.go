package voting

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// A leader that has lost every relay can keep its followers over direct paths, while no remote member can find it.
// A follower that has a relay volunteers when a member insists on a leader. A leader that has none then keeps asking
// for volunteers, and hands over to one that has gone on answering. So nothing moves unless someone has been waiting,
// and the heir had a relay for the whole time that the leader had none.
//
// A volunteer answers only while a majority has relays. A remote member needs one, and a move that can't help it would
// only strand those with a direct path to this leader. The volunteer does the counting, since the leader may not reach them all.

const (
	// volunteerFor is how long that time is. It is more than it takes to notice that a relay has gone, or has come back,
	// so that a relay which does so for everyone moves no lead.
	volunteerFor = 25 * time.Second
	// volunteerGap separates the leader's questions. A volunteer that is silent for volunteerLapse begins again.
	volunteerGap, volunteerLapse = time.Second, 3500 * time.Millisecond
	// heirPause is how long a volunteer that was handed the lead is passed over, in case it couldn't take it or keep it.
	heirPause = 5 * time.Minute
)

// uplink is a seat's part in moving the lead to a voter that has a relay.
type uplink struct {
	// unasked paces a follower's volunteering, and asking says that a leader's askForVolunteers is at work.
	unasked rate.Sometimes
	asking  atomic.Bool

	mu         sync.Mutex
	volunteers map[ids.Device]volunteer
	// heirs says when each was last handed the lead, if that was lately.
	heirs map[ids.Device]time.Time
	// seconders says when each other voter last told this follower that it has a relay.
	seconders map[ids.Device]time.Time
}

// volunteer is an unbroken run of one voter's answers.
type volunteer struct{ first, last time.Time }

func (u *uplink) note(d ids.Device) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.volunteers == nil {
		u.volunteers = map[ids.Device]volunteer{}
	}
	now, run := time.Now(), u.volunteers[d]
	if now.Sub(run.last) > volunteerLapse {
		run.first = now
	}
	u.volunteers[d] = volunteer{run.first, now}
}

// steady returns the volunteers that may be handed the lead.
func (u *uplink) steady() (devices []ids.Device) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.heirs, func(_ ids.Device, at time.Time) bool { return time.Since(at) > heirPause })
	for d, run := range u.volunteers {
		if run.last.Sub(run.first) >= volunteerFor && time.Since(run.last) <= volunteerLapse && u.heirs[d].IsZero() {
			devices = append(devices, d)
		}
	}
	return devices
}

func (u *uplink) noteSeconder(d ids.Device) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.seconders == nil {
		u.seconders = map[ids.Device]time.Time{}
	}
	u.seconders[d] = time.Now()
}

// seconded counts the voters that have lately said that they have a relay.
func (u *uplink) seconded(voters *wire.Council) int {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.seconders, func(d ids.Device, at time.Time) bool {
		return time.Since(at) > volunteerLapse || !council.Has(voters, d)
	})
	return len(u.seconders)
}

// lapsed reports whether nobody volunteers any more.
func (u *uplink) lapsed() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.volunteers, func(_ ids.Device, run volunteer) bool { return time.Since(run.last) > volunteerLapse })
	return len(u.volunteers) == 0
}

func (u *uplink) handedTo(d ids.Device) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.heirs == nil {
		u.heirs = map[ids.Device]time.Time{}
	}
	u.heirs[d] = time.Now()
}

func (u *uplink) forgetVolunteers() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.volunteers = nil
}

func (s *Seat) hasRelay() bool {
	return slices.ContainsFunc(s.Device.Network.Relays(s.ID), func(r link.RelayState) bool { return r.Reserved })
}

// stranded reports whether the strand has relays, and none of them serves this device or has told it to wait its turn.
func (s *Seat) stranded() bool {
	relays := s.Device.Network.Relays(s.ID)
	return len(relays) > 0 && !slices.ContainsFunc(relays, func(r link.RelayState) bool { return r.Reserved || r.Crowded })
}

// volunteerUnasked follows a member's failure to find the leader that this voter knows.
func (v *voter) volunteerUnasked(leader ids.Device) {
	v.uplink.unasked.Do(func() {
		if v.couldLead() {
			v.Send(leader, link.Urgent, &wire.Peer{Volunteer: true})
		}
	})
}

// couldLead reports whether this voter has a relay, and nothing that would make it give the lead back.
func (v *voter) couldLead() bool {
	status := v.Status()
	return status.Voting && !status.Hung && v.Current() && !v.Replica.Full() && v.hasRelay()
}

// volunteerAsked answers the leader if a majority has relays and is within this voter's reach. If it couldn't win an election,
// a handover would only depose the leader.
func (v *voter) volunteerAsked(leader ids.Device) {
	if !v.couldLead() {
		return
	}
	for _, voter := range v.otherVoters() {
		if voter != leader { // for the next time that it is asked
			v.Send(voter, link.Urgent, &wire.Peer{AskVolunteers: true})
		}
	}
	if voters := v.Courier.Voters(); 1+v.uplink.seconded(voters) >= council.Majority(voters) {
		v.Send(leader, link.Urgent, &wire.Peer{Volunteer: true, Electable: true})
	}
}

// hearUplink takes a question for volunteers, or an answer.
func (v *voter) hearUplink(from ids.Device, m *wire.Peer) {
	switch {
	case m.GetAskVolunteers() && from == v.group.Status().Leader:
		v.volunteerAsked(from)
	case m.GetAskVolunteers():
		if v.Status().Voting && v.hasRelay() {
			v.Send(from, link.Urgent, &wire.Peer{Volunteer: true})
		}
	case m.GetVolunteer() && v.leadsStranded():
		if m.GetElectable() {
			v.uplink.note(from)
		}
		v.Once(&v.uplink.asking, v.askForVolunteers)
	case m.GetVolunteer() && council.Has(v.Courier.Voters(), from):
		v.uplink.noteSeconder(from)
	}
}

func (v *voter) leadsStranded() bool {
	return v.voter.Load() == v && v.group.Status().Leader == v.Device.Self && v.stranded()
}

// askForVolunteers goes on until the lead has moved, a relay is back, or nobody answers.
func (v *voter) askForVolunteers(ctx context.Context) {
	defer v.uplink.forgetVolunteers()
	for began := time.Now(); v.leadsStranded() && (time.Since(began) < volunteerLapse || !v.uplink.lapsed()); {
		v.Device.Network.RetryRelays(v.ID) // it may only be resting one that works again
		for _, voter := range v.otherVoters() {
			v.Send(voter, link.Urgent, &wire.Peer{AskVolunteers: true})
		}
		if v.handToVolunteer(ctx) || !task.Sleep(ctx, volunteerGap) {
			return
		}
	}
}

func (v *voter) handToVolunteer(ctx context.Context) bool {
	for _, heir := range v.uplink.steady() {
		if v.Cramped(heir) {
			continue
		}
		// In an idle strand the first try only calls the followers.
		resign := func() bool { return v.group.ResignTo(func(d ids.Device) bool { return d == heir }) }
		if resign() || task.Sleep(ctx, volunteerGap/2) && resign() {
			v.uplink.handedTo(heir)
			v.Log.Warn("this device reaches none of the strand's relays, so it passes the lead on", "to", heir.Short())
			return true
		}
	}
	return false
}

package consensus

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// participant is what a group knows of one seat, which may be its own.
type participant struct {
	seat uint64
	// seated says that it is in the applied configuration. Any other has left, or has spoken before this member heard of it.
	seated, votes bool
	ballot        ballot
	device        ids.Device
	// heard is when it last spoke in this group.
	heard time.Time
	progress
	heldNews
}

// participants lie side by side, since every message looks through them. The seated come first, in the configuration's order.
// A pointer to one lasts until the next is added.
type participants []participant

func (g *Group) participant(seat uint64) *participant {
	for i := range g.participants {
		if g.participants[i].seat == seat {
			return &g.participants[i]
		}
	}
	return nil
}

// device is zero for an unknown seat.
func (g *Group) device(seat uint64) (d ids.Device) {
	if p := g.participant(seat); p != nil {
		d = p.device
	}
	return d
}

// seated yields the voters and learners.
func (g *Group) seated(yield func(*participant) bool) {
	for i := 0; i < len(g.participants) && g.participants[i].seated; i++ {
		if !yield(&g.participants[i]) {
			return
		}
	}
}

// others is seated without this member.
func (g *Group) others(yield func(*participant) bool) {
	for p := range g.seated {
		if p.seat != g.Seat && !yield(p) {
			return
		}
	}
}

// noteSeats brings the participants in line with the configuration.
func (g *Group) noteSeats() {
	next := make(participants, 0, len(g.Config.GetSeats()))
	for _, seat := range g.Config.GetSeats() {
		p := participant{seat: seat.GetId()}
		if known := g.participant(p.seat); known != nil {
			p = *known
		}
		if !p.seated {
			p.ballot, p.progress = unanswered, progress{next: max(g.last, 1), probing: true, answered: true}
		}
		p.seated, p.votes = true, seat.GetVoting()
		p.device, _ = ids.DeviceFrom(seat.GetDevice())
		next = append(next, p)
	}
	for _, p := range g.participants {
		stays := slices.ContainsFunc(next, func(other participant) bool { return other.seat == p.seat })
		if !stays && (p.seat == g.Seat || p.seat == g.leader || p.seat == g.suspect || time.Since(p.heard) < lastRecall) {
			p.seated, p.votes = false, false
			next = append(next, p)
		}
	}
	g.participants, g.voterCount = next, len(g.council().GetDevices())
	g.seatsDiffer = g.compareSeats()
}

func (g *Group) voters() int { return g.voterCount }

func (g *Group) isSeated(seat uint64) bool {
	p := g.participant(seat)
	return p != nil && p.seated
}

func (g *Group) votes(seat uint64) bool {
	p := g.participant(seat)
	return p != nil && p.votes
}

func (g *Group) countVoters(counts func(seat uint64) bool) (n int) {
	for p := range g.seated {
		if p.votes && counts(p.seat) {
			n++
		}
	}
	return n
}

// majority reports whether most voters agree. Elections and commits are counted here and nowhere else.
func (g *Group) majority(agrees func(*participant) bool) bool {
	lead := 0
	for p := range g.seated {
		switch {
		case !p.votes:
		case agrees(p), g.seconds(p.seat) && agrees(g.participant(g.Seat)):
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

// present reports whether a member has spoken in this group lately.
func (g *Group) present(seat uint64) bool {
	p := g.participant(seat)
	return seat == g.Seat || p != nil && time.Since(p.heard) < g.overdueFrom(seat)
}

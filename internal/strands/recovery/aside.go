package recovery

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/trust/council"
)

// The newest history that a device has heard of needn't be the one to go on from. An admin may have given it up, or it may
// have died before anybody in reach had copied it. So a survey keeps the answers from other histories too.

// aside is the answer of a device on such a history.
type aside struct {
	// Its replica is at point in history. Both are zero if it won't say.
	history uint64
	point   council.Point
	// way leads there. It is nil if nothing shows that history to be an admin's, or if the device is said to be lost.
	way *arbiter.Move
	// chosen says that the replica holds an admin's choice against the survivor's history.
	chosen bool
}

func (s Survivor) asideOf(d ids.Device, reply *wire.Reply, way *arbiter.Move) *aside {
	a := &aside{history: reply.GetHistory(), point: council.Point{Index: reply.GetIndex(), Term: reply.GetTerm()}}
	if slices.Contains(s.Lost, d) {
		return a
	}
	closure := new(wire.Closure)
	a.way, a.chosen = way, wire.Unmarshal(reply.GetBody(), closure) == nil && slices.ContainsFunc(closure.GetKept(), s.GivesUpOwnHistory)
	// A thief with the old storage can choose too. If this history doesn't know the chooser for an admin, a person must judge.
	if a.chosen && !slices.ContainsFunc(closure.GetKept(), func(c *wire.Choice) bool {
		return s.GivesUpOwnHistory(c) && s.state().Roster.CheckChoice(s.Strand, c) == nil
	}) {
		a.way = nil
	}
	return a
}

// betterHistory returns the answer from the latest history that the recovery should rather go on from, or the zero one.
func (s Survivor) betterHistory(surveyed, answers []progress) (better progress) {
	isOffered := len(surveyed) > 0 || slices.ContainsFunc(answers, func(p progress) bool { return p.index != 0 })
	own := s.state()
	isGone := !isOffered && own.History() != council.History(s.Voters.Voters())
	for _, p := range answers {
		a := p.aside
		if a != nil && a.way != nil && (a.chosen || isGone && a.isBeyond(own)) && (better.aside == nil || council.Compare(a.way.To, better.aside.way.To) > 0) {
			better = p
		}
	}
	return better
}

// isBeyond reports whether the device is further than a replica in the same history, or on a later one. It must have a way.
func (a *aside) isBeyond(own *replica.State) bool {
	if a.history == own.History() {
		return a.point.Index > own.Index
	}
	return council.Compare(a.way.To, own.Council()) > 0
}

// isWithin reports whether a draft is known to hold every commit of the device's.
func (a *aside) isWithin(draft *replica.Draft) bool {
	councils := draft.Config.GetCouncils()
	if a.point.Index == 0 {
		return false
	}
	if a.history == council.History(councils[len(councils)-1]) {
		return a.point.Index <= draft.Index
	}
	return slices.ContainsFunc(councils, func(c *wire.Council) bool { return council.Continues(c, a.history, a.point) })
}

func (s Survivor) errGivenUp(witness progress) error {
	names, flags := s.name([]progress{witness})
	return failure.New(failure.Invalid, "the strand was not recovered, since %s says that this device's history was given up for the one that it holds. "+
		"If that was an admin's doing, recover on that device, with a recovery key if it is no admin's. To go on from here in spite of it, add %s", names, flags)
}

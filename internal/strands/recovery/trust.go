package recovery

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/trust/council"
)

// Pages bear no signature, so a member's copy that is ahead of all the storage in reach looks the same whether or not it has been
// altered. Taking it could give that member any balance, and leaving it could lose commits. Only a person may choose between those.

// isTrusted reports whether a device's copy may be adopted. The strand trusts its storage and its admins anyway.
func (s Survivor) isTrusted(p progress) bool {
	r := s.state().Roster
	if _, isRemoved := s.witnessAgainst(r, p.device); isRemoved {
		return s.Trusts(p.device)
	}
	if s.Trusts(p.device) || slices.Contains(s.voters(), p.device) || p.move != nil && !p.unproven && council.Has(p.move.To, p.device) {
		return true
	}
	if !r.Admits(p.device) {
		return false
	}
	d := r.Devices.Get(p.device)
	return d.Storage || r.MayRecover(p.device) || d.Member == r.Devices.Get(s.Self).Member
}

// furthestTrusted returns those of a survey's furthest answers that may be adopted. If there are none, it fails, and names
// every device that is ahead of the trusted ones.
func (s Survivor) furthestTrusted(answers []progress) (trusted []progress, _ error) {
	isAsFar := func(a, b progress) bool { return council.Compare(a.voters(), b.voters()) == 0 && a.index == b.index }
	ahead := answers
	if i := slices.IndexFunc(answers, s.isTrusted); i >= 0 {
		if isAsFar(answers[i], answers[0]) {
			return slices.DeleteFunc(slices.Clone(answers), func(a progress) bool { return !isAsFar(a, answers[0]) || !s.isTrusted(a) }), nil
		}
		ahead = answers[:slices.IndexFunc(answers, func(a progress) bool { return isAsFar(a, answers[i]) })]
	}
	others := slices.DeleteFunc(slices.Clone(ahead[1:]), func(a progress) bool { return a.move == nil && !s.lacks(a) })
	return nil, s.errUntrusted(append([]progress{ahead[0]}, others...))
}

// errUntrusted is given the furthest device first.
func (s Survivor) errUntrusted(ahead []progress) error {
	names, flags := s.name(ahead)
	return failure.New(failure.Invalid, "the strand was not recovered, since the latest copies in reach are on devices without storage, whose users could have altered them: %s. "+
		"To take the first one's, add --trust %s. To give up what only they hold, add %s", names, ahead[0].device, flags)
}

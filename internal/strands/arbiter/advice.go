package arbiter

import (
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

const (
	// rumourLife is how long the user is told of a rumour. Each search for the voters renews one whose bearer is online.
	rumourLife = 10 * time.Minute
	// warningLife is how long the user is told that the old voters have said nothing of a recovery.
	warningLife = 24 * time.Hour

	haltedAdvice = "the former storage members reject the recovery that this device follows, so it commits nothing until you choose. " +
		"Either that recovery was a former admin's or has been turned down, or the former storage was stolen. Ask someone you trust, " +
		"and open the true strand's address with `strandline join`. To stay, that is the one that `strandline address` prints here"
	rejectedWarning = "the former storage members reject the recovery that this device follows. " +
		"Unless they were stolen, open a link from their strand with `strandline join` to go back. A host also goes back at `strandline hosts add`"
	frozenWarning = "the former storage members have come back with commits that the recovery lacks, and their history is frozen. " +
		"An admin sees the difference with `strandline histories`, and says which goes on with `strandline choose`"
)

// Advice tells the user of a choice that the device waits for, or of a recovery that it has been shown and not followed,
// or is empty. Anyone can claim a recovery, so that only explains why no majority answers.
func (a *Arbiter) Advice() string {
	if a.Membership().Halted() {
		return haltedAdvice
	}
	c := a.rumour.Load()
	if c == nil || time.Since(c.at) > rumourLife {
		return ""
	}
	recovery, r := c.recovery, a.State().Roster
	if history := council.History(recovery); a.isOnOrPast(history) || history == council.History(a.refuted.Load()) || a.checkRight(recovery) != nil {
		return ""
	}
	founder := council.Founder(recovery).Short()
	if r != nil {
		founder = r.Describe(council.Founder(recovery))
	}
	return fmt.Sprintf("device %s says that it has recovered the strand, which the storage members have not confirmed. "+
		"Ask someone you trust whether that is an admin's doing, and if so open a link from the recovered strand with `strandline join`", founder)
}

// Shut says why the device's history takes no writes, as far as it knows, or returns nil.
func (a *Arbiter) Shut() error {
	if a.closure() == nil {
		return nil
	}
	return a.State().Roster.Shut()
}

// Warnings tells the user of two histories that have yet to become one.
func (a *Arbiter) Warnings() []string {
	switch shut := a.Shut(); {
	case a.Membership().Halted(): // the advice says it all
		return nil
	case shut != nil:
		return []string{shut.Error()}
	case a.hasHeard(frozen):
		return []string{frozenWarning}
	case a.hasHeard(rejected):
		return []string{rejectedWarning}
	}
	r := a.State().Roster
	saved, _ := a.notices()
	for _, n := range slices.Backward(saved) {
		founder := council.Founder(n.GetRecovery())
		if r != nil && founder != a.Self && a.Now().Sub(time.UnixMilli(n.GetSinceMs())) < warningLife {
			return []string{fmt.Sprintf("this device follows a recovery by %q that the former storage members have not confirmed. "+
				"If they come back and reject it, the device stops committing until you have chosen between the two", r.Members.Get(r.Devices.Get(founder).Member).Name)}
		}
	}
	return nil
}

// hasHeard reports whether any notice had a ruling at its last delivery.
func (a *Arbiter) hasHeard(ruling wire.Ruling) bool {
	for _, last := range a.rulings.Range {
		if last == ruling {
			return true
		}
	}
	return false
}

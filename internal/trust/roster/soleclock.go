package roster

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/uptime"
)

// SoleClock is what a strand's only voter knows of the time besides its wall clock, which no other voter can outvote.
// It can end an invitation, and never prolong one. With other voters, only LeadsSince and Uptime are set.
type SoleClock struct {
	// Voter is whose clocks these are.
	Voter ids.Device
	// Steady is by a clock that never goes back, across restarts too.
	Steady time.Time
	// LeadsSince is the position at which the voter last began to lead, which it does at each start.
	LeadsSince uint64
	// VotesSince is the position at which it last began to vote. Its monotonic clock times every later invitation.
	VotesSince uint64
	// Uptime is the leader's. It is zero in a simulation.
	Uptime uptime.Reading
	// Relays holds what the clocks of the strand's relays say.
	Relays []time.Time
}

var errExpiredOutside = failure.New(failure.InviteExpired, "the invitation has expired by the clocks of the strand's relays or of this device, "+
	"though not by that of its only storage device: check those clocks, and ask for a new one")

// endedBySteadyClock reports whether an invitation has run out by the only voter's steady clock. That stays ahead for
// good once the wall clock has been, so it gives way to the monotonic clock and the relays' for an invitation
// that other voters timed. After a restart it can't: the lead may then be a wall clock that has been set back.
func (c *change) endedBySteadyClock(v Invitation) bool {
	timedElsewhere := v.timedBy != "" && v.timedBy != string(c.Sole.Voter[:])
	givesWay := timedElsewhere && v.position > c.Sole.VotesSince && len(c.Sole.Relays) > 0
	return !givesWay && !c.Sole.Steady.Before(v.byClocks)
}

// mayHaveMissedTime reports whether the only voter has been stopped since an invitation was made, or has had its clock
// set back. Time may then have passed that none of its own clocks has counted.
func (c *change) mayHaveMissedTime(v Invitation) bool {
	const slack = 2 * time.Second
	return v.position <= c.Sole.LeadsSince || c.Sole.Steady.After(c.Latest.Add(slack))
}

// endedByOutsideClocks reports whether the only voter may have missed the end of an invitation, which other clocks show.
// The joiner has an interest in the answer, so its clock counts only where there is no relay's.
func (c *change) endedByOutsideClocks(v Invitation) bool {
	if c.Sole.Steady.IsZero() || !c.mayHaveMissedTime(v) {
		return false
	}
	others := c.Sole.Relays
	if len(others) == 0 {
		others = []time.Time{c.ActorsClock}
	}
	early, late, timedByTwo := earlyMedian(c.Latest, others...), median(c.Latest, others...), !v.byMost.Equal(oneClock)
	// Clocks that are as far apart as when it was made agree on its age, whatever the time is.
	asThen := timedByTwo && len(c.Sole.Relays) > 0 && late.Sub(early) > inStep && (late.Sub(early)-v.byWall.Sub(v.byMost)).Abs() <= inStep
	return !asThen && !median(c.Now, others...).Before(v.Expires) || !late.Before(v.byWall) || timedByTwo && !early.Before(v.byMost)
}

// inStep is how far two measures of one span may differ, since relays and invitations count whole seconds.
const inStep = 3 * time.Second

// oneClock stands in for byMost if no second clock saw the invitation made.
var oneClock = time.Unix(1, 0).UTC()

var errUntimed = failure.New(failure.InviteExpired, "the invitation was made while the strand's only storage device reached no relay, "+
	"and that device has since restarted or stopped leading, so nothing can tell its age: ask for a new one")

// untimed reports whether an invitation's age can't be known. The only wall clock that saw it made may have been fast by
// any amount, and corrected since. So it lasts only as long as a count that began then goes on.
func (c *change) untimed(v Invitation) bool {
	return v.byMost.Equal(oneClock) && !c.sameBoot(v) && v.position <= c.Sole.LeadsSince
}

func (c *change) sameBoot(v Invitation) bool {
	return v.byUptime.Boot != 0 && v.byUptime.Boot == c.Sole.Uptime.Boot
}

// endedByUptime is exact, whatever the wall clocks have done, until the machine that made the invitation reboots.
func (c *change) endedByUptime(v Invitation) bool {
	return c.sameBoot(v) && c.Sole.Uptime.Elapsed >= v.byUptime.Elapsed
}

// endedByMost is for several voters. They may all have slept, and Expires carries any lead that the strand's time had.
// It is not needed if their clocks and the maker's uptime agree on what is left.
func (c *change) endedByMost(v Invitation) bool {
	agreed := c.sameBoot(v) && (v.byWall.Sub(c.Latest)-(v.byUptime.Elapsed-c.Sole.Uptime.Elapsed)).Abs() <= inStep
	return c.Sole.Steady.IsZero() && !v.byMost.Equal(oneClock) && !agreed && !c.Earliest.Before(v.byMost)
}

// median takes the later of two.
func median(own time.Time, others ...time.Time) time.Time {
	return inOrder(own, others)[(len(others)+1)/2]
}

// earlyMedian takes the earlier of two.
func earlyMedian(own time.Time, others ...time.Time) time.Time {
	return inOrder(own, others)[len(others)/2]
}

func inOrder(own time.Time, others []time.Time) []time.Time {
	clocks := append([]time.Time{own}, others...)
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks
}

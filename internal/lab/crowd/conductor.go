package crowd

import (
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/lab/rig"
)

// meetingLead is the time that every part has to hear of a meeting's moment.
const meetingLead = time.Second

// Conductor times a run and sums it up. It holds no node.
type Conductor struct {
	Crowd
	// Levelling is set if the plan is Settled.
	Levelling Levelling
	// Formed is how long it took until all were ready.
	Formed time.Duration
	// verdict holds the violations from before the script.
	verdict rig.Verdict
	failed  map[int]bool // relays
	outages map[PartID]int
	// stages counts those that have been announced.
	stages int
	// meeting lists the roles that come to meetings. While the script runs, those are the ones that it has a function for.
	meeting []Role
}

// Meet is the conductor's side of Part.Meet.
func (c *Conductor) Meet(ctx context.Context, name string) (time.Time, error) {
	if _, err := Gather[bool](ctx, &c.Crowd, "at/"+name, c.Layout.Parts(c.meeting...)); err != nil {
		return time.Time{}, err
	}
	moment := time.Now().Add(meetingLead)
	return moment, Post(ctx, &c.Crowd, "met/"+name, moment)
}

// Living lists the parts that have any of the roles, without the relays that were failed.
func (c *Conductor) Living(roles ...Role) []PartID {
	return slices.DeleteFunc(c.Layout.Parts(roles...), func(id PartID) bool { return id.Role == Relay && c.failed[id.Index] })
}

// CapLinks restarts the relays with Layout.Cap as their bandwidth. Servers are told nothing.
// In a lab on one machine, it also caps the uplinks of both.
func (c *Conductor) CapLinks(ctx context.Context) error { return Post(ctx, &c.Crowd, "cap", true) }

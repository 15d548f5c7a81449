package roster

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestAPoolCanInviteAHostAtTheLimitOfInvitations(t *testing.T) {
	w := newPooledWorld(t)
	full := *w.roster()
	full.Invitations = make([]Invitation, maxInvitations)
	c := &change{Roster: &full, member: full.Devices.Get(device("a")).Member}
	w.is(c.roomForInvitation(NewMember), failure.TooLarge)
	w.ok(c.roomForInvitation(PoolHost))
}

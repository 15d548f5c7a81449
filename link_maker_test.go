package strandline_test

import (
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/invite"
)

// A newcomer follows only the recovery of the admin that its link names.
func TestAVotingAdminsLinkNamesItsMaker(t *testing.T) {
	n := newNetwork(t)
	l := must(invite.Parse(must(n.root.Invite(n.ctx, strandline.InviteOptions{})).Link))
	if got, want := l.Admin.String(), must(n.root.Status(n.ctx)).Device; got != want {
		t.Errorf("the link names %s, want %s", got, want)
	}
}

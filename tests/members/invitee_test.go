package members_test

import (
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAMemberCannotTakeItsRolesRightsOutOfTheRole(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.SetRole(n.Ctx, "member", "invite,update:accounts"))
	ben := n.Join("ben", "")
	for can, want := range map[string]error{"": nil, "read": nil, "update:accounts": strandline.ErrForbidden, "invite": strandline.ErrForbidden} {
		n.Is(errOf(ben.Invite(n.Ctx, strandline.InviteOptions{Can: can})), want)
	}
	n.Is(errOf(n.Join("cy", "invite,write").Invite(n.Ctx, strandline.InviteOptions{Can: "write"})), nil)
}

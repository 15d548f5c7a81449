package consensus

import "testing"

// Until a change of voters has been applied, the leader can't say which majority will commit the entries behind it.
func TestNoMajorityIsNamedWhileAChangeOfVotersIsPending(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		g := c.members[0].group
		var entry Position
		g.do(func() { entry = Position{g.term, g.last} })
		if followers := g.MajorityWith([]uint64{2}, entry); len(followers) != 1 || followers[0] != c.members[1].device {
			t.Fatalf("with no change, the majority's followers are %v", followers)
		}
		g.do(func() { g.changeIndex = g.Applied + 1 })
		if followers := g.MajorityWith([]uint64{2}, entry); followers != nil {
			t.Errorf("during a change, the majority's followers are %v", followers)
		}
	})
}

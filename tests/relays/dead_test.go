package relays_test

import (
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAMajorityMovesToANewRelayWithoutRestarting(t *testing.T) {
	n := testkit.NewNetwork(t)
	ben, cy := n.Join("ben", "write,storage"), n.Join("cy", "write,storage")
	n.AwaitVoters(n.Root, 3)
	n.AwaitVoters(ben, 3)
	n.Is(cy.Node.Close(), nil)
	n.Is(n.Relay.Close(), nil)
	next := n.StartRelay().Address()
	n.Eventually("the majority is missed", func() bool { return errOf(ben.Query(n.Ctx, strandline.SQL("SELECT 1"))) != nil })
	n.Is(errOf(ben.AddRelay(n.Ctx, next)), strandline.ErrNoQuorum)
	n.Eventually("the relay is added", func() bool { return errOf(n.Root.AddRelay(n.Ctx, next)) == nil })
	n.Eventually("ben commits", func() bool { return errOf(ben.Exec(n.Ctx, "DELETE FROM notes")) == nil })
}

// Another strand keeps the two together, as it would two hosts, so they never miss their majority.
func TestStorageThatStillHasAMajorityMeetsItsAdminAtANewRelay(t *testing.T) {
	n := testkit.NewNetwork(t)
	ben, cy := n.Join("ben", "write,storage"), n.Join("cy", "write,storage")
	n.AwaitVoters(n.Root, 3)
	owner := n.Open(strandline.Config{Relays: []string{n.StartRelay().Address()}})
	other := must(owner.Node.Create(n.Ctx, "other", strandline.CreateOptions{}))
	for _, p := range []*testkit.Peer{ben, cy} {
		n.AwaitVoters(p, 3)
		must(p.Node.Join(n.Ctx, must(other.Invite(n.Ctx, strandline.InviteOptions{Can: "write,storage"})).Link, strandline.JoinOptions{}))
	}
	n.Is(n.Relay.Close(), nil)
	n.Eventually("the admin misses the majority", func() bool { return errOf(n.Root.Query(n.Ctx, strandline.SQL("SELECT 1"))) != nil })
	next := n.StartRelay().Address()
	for _, p := range []*testkit.Peer{ben, cy} {
		n.Eventually("it commits", func() bool { return errOf(p.Exec(n.Ctx, "DELETE FROM notes")) == nil })
		n.Is(errOf(p.AddRelay(n.Ctx, next)), strandline.ErrForbidden)
	}
	n.Eventually("the relay is added", func() bool { return errOf(n.Root.AddRelay(n.Ctx, next)) == nil })
}

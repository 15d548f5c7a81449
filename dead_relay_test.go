package strandline_test

import (
	"testing"

	"github.com/strandline/strandline"
)

func TestAMajorityMovesToANewRelayWithoutRestarting(t *testing.T) {
	n := newNetwork(t)
	ben, cy := n.join("ben", "write,storage"), n.join("cy", "write,storage")
	n.awaitVoters(n.root, 3)
	n.awaitVoters(ben, 3)
	n.is(cy.node.Close(), nil)
	n.is(n.relay.Close(), nil)
	next := n.startRelay().Address()
	n.eventually("the majority is missed", func() bool { return errOf(ben.Query(n.ctx, strandline.SQL("SELECT 1"))) != nil })
	n.is(errOf(ben.AddRelay(n.ctx, next)), strandline.ErrNoQuorum)
	n.eventually("the relay is added", func() bool { return errOf(n.root.AddRelay(n.ctx, next)) == nil })
	n.eventually("ben commits", func() bool { return errOf(ben.Exec(n.ctx, "DELETE FROM notes")) == nil })
}

// Another strand keeps the two together, as it would two hosts, so they never miss their majority.
func TestStorageThatStillHasAMajorityMeetsItsAdminAtANewRelay(t *testing.T) {
	n := newNetwork(t)
	ben, cy := n.join("ben", "write,storage"), n.join("cy", "write,storage")
	n.awaitVoters(n.root, 3)
	owner := n.open(strandline.Config{Relays: []string{n.startRelay().Address()}})
	other := must(owner.node.Create(n.ctx, "other", strandline.CreateOptions{}))
	for _, p := range []*peer{ben, cy} {
		n.awaitVoters(p, 3)
		must(p.node.Join(n.ctx, must(other.Invite(n.ctx, strandline.InviteOptions{Can: "write,storage"})).Link, strandline.JoinOptions{}))
	}
	n.is(n.relay.Close(), nil)
	n.eventually("the admin misses the majority", func() bool { return errOf(n.root.Query(n.ctx, strandline.SQL("SELECT 1"))) != nil })
	next := n.startRelay().Address()
	for _, p := range []*peer{ben, cy} {
		n.eventually("it commits", func() bool { return errOf(p.Exec(n.ctx, "DELETE FROM notes")) == nil })
		n.is(errOf(p.AddRelay(n.ctx, next)), strandline.ErrForbidden)
	}
	n.eventually("the relay is added", func() bool { return errOf(n.root.AddRelay(n.ctx, next)) == nil })
}

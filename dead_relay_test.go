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

package strandline_test

import (
	"slices"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/relayaddr"
)

func TestAWorkingRelayIsNotGivenUpForAnAddressThatLeadsNowhere(t *testing.T) {
	n := newNetwork(t)
	listed, other := must(relayaddr.ParseAddress(n.relay.Address())), n.startRelay()
	gone := n.startRelay()
	dead := must(relayaddr.ParseAddress(gone.Address()))
	gone.Close()

	wrongPort, othersPort, wrongPass := listed, listed, listed
	wrongPort.HostPort, othersPort.HostPort = dead.HostPort, must(relayaddr.ParseAddress(other.Address())).HostPort
	wrongPass.Pass[0]++
	for _, mistyped := range []relayaddr.Address{wrongPort, othersPort, wrongPass} {
		n.is(errOf(n.root.AddRelay(n.ctx, mistyped.String())), strandline.ErrInvalid)
	}
	must(n.root.AddRelay(n.ctx, dead.String()))
	n.is(errOf(n.root.RemoveRelay(n.ctx, listed.HostPort)), strandline.ErrInvalid)
	if got := must(n.root.Relays()); !slices.Equal(got, []string{listed.String(), dead.String()}) {
		t.Fatal("the strand lists", got)
	}

	must(n.root.AddRelay(n.ctx, other.Address()))
	must(n.root.RemoveRelay(n.ctx, listed.HostPort))
	must(n.root.RemoveRelay(n.ctx, dead.HostPort))
}

func TestAnAdminThatMissedAChangeOfRelaysKeepsTheLastThatWorks(t *testing.T) {
	n := newNetwork(t)
	admin, gone := n.joinWithoutCopy("bob", "admin"), n.startRelay()
	admin.node.Close()
	must(n.root.AddRelay(n.ctx, gone.Address()))
	gone.Close()
	n.root.restart() // which ends its calls about the change
	admin.restart()
	n.is(errOf(admin.RemoveRelay(n.ctx, n.relay.Address())), strandline.ErrInvalid)
}

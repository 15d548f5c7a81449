package relays_test

import (
	"slices"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAWorkingRelayIsNotGivenUpForAnAddressThatLeadsNowhere(t *testing.T) {
	n := testkit.NewNetwork(t)
	listed, other := must(relayaddr.ParseAddress(n.Relay.Address())), n.StartRelay()
	gone := n.StartRelay()
	dead := must(relayaddr.ParseAddress(gone.Address()))
	gone.Close()

	wrongPort, othersPort, wrongPass := listed, listed, listed
	wrongPort.HostPort, othersPort.HostPort = dead.HostPort, must(relayaddr.ParseAddress(other.Address())).HostPort
	wrongPass.Pass[0]++
	for _, mistyped := range []relayaddr.Address{wrongPort, othersPort, wrongPass} {
		n.Is(errOf(n.Root.AddRelay(n.Ctx, mistyped.String())), strandline.ErrInvalid)
	}
	must(n.Root.AddRelay(n.Ctx, dead.String()))
	n.Is(errOf(n.Root.RemoveRelay(n.Ctx, listed.HostPort)), strandline.ErrInvalid)
	if got := must(n.Root.Relays()); !slices.Equal(got, []string{listed.String(), dead.String()}) {
		t.Fatal("the strand lists", got)
	}

	must(n.Root.AddRelay(n.Ctx, other.Address()))
	must(n.Root.RemoveRelay(n.Ctx, listed.HostPort))
	must(n.Root.RemoveRelay(n.Ctx, dead.HostPort))
}

func TestAnAdminThatMissedAChangeOfRelaysKeepsTheLastThatWorks(t *testing.T) {
	n := testkit.NewNetwork(t)
	admin, gone := n.JoinWithoutCopy("bob", "admin"), n.StartRelay()
	admin.Node.Close()
	must(n.Root.AddRelay(n.Ctx, gone.Address()))
	gone.Close()
	n.Root.Restart() // which ends its calls about the change
	admin.Restart()
	n.Is(errOf(admin.RemoveRelay(n.Ctx, n.Relay.Address())), strandline.ErrInvalid)
}

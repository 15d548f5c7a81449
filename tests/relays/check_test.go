package relays_test

import (
	"slices"
	"sync"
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

func TestAnAddressThatWorksForBrowsersIsNotGivenUpForNone(t *testing.T) {
	n := testkit.NewNetwork(t)
	config := strandline.RelayConfig{Dir: t.TempDir(), Listen: "127.0.0.1:0"}
	config.Web.Listen = "127.0.0.1:0"
	web := must(strandline.StartRelay(config))
	defer web.Close()
	must(n.Root.AddRelay(n.Ctx, web.Address()))
	must(n.Root.RemoveRelay(n.Ctx, web.Address())) // no member can be a browser yet
	must(n.Root.AddRelay(n.Ctx, web.Address()))
	n.JoinWithoutCopy("bob", "write")

	mistyped := must(relayaddr.ParseAddress(web.Address()))
	for _, mistyped.Web = range []string{"ws:" + mistyped.HostPort, ""} {
		n.Is(errOf(n.Root.AddRelay(n.Ctx, mistyped.String())), strandline.ErrInvalid)
	}
	n.Is(errOf(n.Root.RemoveRelay(n.Ctx, web.Address())), strandline.ErrInvalid)
	must(n.Root.RemoveRelay(n.Ctx, n.Relay.Address()))
}

func TestTwoAdminsWhoEachRemoveARelayLeaveOneThatWorks(t *testing.T) {
	n := testkit.NewNetwork(t)
	admins, gone := []*testkit.Peer{n.Join("ann", "admin"), n.Join("bob", "admin")}, n.StartRelay()
	working := []string{n.Relay.Address(), n.StartRelay().Address()}
	must(n.Root.AddRelay(n.Ctx, gone.Address()))
	gone.Close()
	for range 3 {
		for _, address := range working {
			must(n.Root.AddRelay(n.Ctx, address))
		}
		var removals sync.WaitGroup
		var errs [2]error
		for i, admin := range admins {
			removals.Go(func() { errs[i] = errOf(admin.RemoveRelay(n.Ctx, working[i])) })
		}
		if removals.Wait(); errs[0] == nil && errs[1] == nil {
			t.Fatal("both were removed, and the strand lists", must(n.Root.Relays()))
		}
	}
}

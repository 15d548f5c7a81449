package hosts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAHostRefusesAStrandWhoseFreePagesPassItsQuota(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Exec(n.Ctx, "INSERT INTO notes(body) VALUES (zeroblob(8000000))"))
	must(n.Root.Exec(n.Ctx, "DELETE FROM notes"))
	host := n.Open(strandline.Config{Relays: []string{n.Relay.Address()}, Host: true, HostQuota: strandline.HostQuota{Bytes: 5_000_000}})
	n.Is(n.Root.AddHost(n.Ctx, host.Node.HostAddress()), strandline.ErrOverloaded)
}

func TestAnAdminWithNoCopyCannotAddAHostThatIsTooSmall(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Exec(n.Ctx, "INSERT INTO notes(body) VALUES (zeroblob(8000000))"))
	host := n.Open(strandline.Config{Relays: []string{n.Relay.Address()}, Host: true, HostQuota: strandline.HostQuota{Bytes: 5_000_000}})
	n.Is(n.JoinWithoutCopy("ada", "admin").AddHost(n.Ctx, host.Node.HostAddress()), strandline.ErrOverloaded)
}

func TestALinkNamesTheRelayThatWorksAmongManyThatDoNot(t *testing.T) {
	n := testkit.NewNetwork(t)
	voter, live := must(ids.ParseDevice(must(n.Root.Status(n.Ctx)).Device)), must(relayaddr.ParseAddress(n.Relay.Address()))
	for added := 0; added < 4; {
		gone := n.StartRelay()
		dead := must(relayaddr.ParseAddress(gone.Address()))
		gone.Close()
		dead.Weight = relayaddr.MaxWeight
		if relayaddr.Rank(voter, []relayaddr.Address{live, dead})[0].Key == dead.Key {
			must(n.Root.AddRelay(n.Ctx, dead.String()))
			added++
		}
	}
	n.Eventually("a link names the relay that works", func() bool {
		time.Sleep(100 * time.Millisecond) // the open links are limited
		return slices.Contains(must(invite.Parse(must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link)).Relays, live.String())
	})
}

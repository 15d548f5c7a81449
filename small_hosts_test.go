package strandline_test

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/relayaddr"
)

func TestAnAdminWithNoCopyCannotAddAHostThatIsTooSmall(t *testing.T) {
	n := newNetwork(t)
	must(n.root.Exec(n.ctx, "INSERT INTO notes(body) VALUES (zeroblob(8000000))"))
	host := n.open(strandline.Config{Relays: []string{n.relay.Address()}, Host: true, HostQuota: strandline.HostQuota{Bytes: 5_000_000}})
	n.is(n.joinWithoutCopy("ada", "admin").AddHost(n.ctx, host.node.HostAddress()), strandline.ErrOverloaded)
}

func TestALinkNamesTheRelayThatWorksAmongManyThatDoNot(t *testing.T) {
	n := newNetwork(t)
	voter, live := must(ids.ParseDevice(must(n.root.Status(n.ctx)).Device)), must(relayaddr.ParseAddress(n.relay.Address()))
	for added := 0; added < 4; {
		gone := n.startRelay()
		dead := must(relayaddr.ParseAddress(gone.Address()))
		gone.Close()
		dead.Weight = relayaddr.MaxWeight
		if relayaddr.Rank(voter, []relayaddr.Address{live, dead})[0].Key == dead.Key {
			must(n.root.AddRelay(n.ctx, dead.String()))
			added++
		}
	}
	n.eventually("a link names the relay that works", func() bool {
		time.Sleep(100 * time.Millisecond) // the open links are limited
		return slices.Contains(must(invite.Parse(must(n.root.Invite(n.ctx, strandline.InviteOptions{})).Link)).Relays, live.String())
	})
}

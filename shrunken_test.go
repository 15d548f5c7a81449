package strandline_test

import (
	"testing"

	"github.com/strandline/strandline"
)

func TestAHostRefusesAStrandWhoseFreePagesPassItsQuota(t *testing.T) {
	n := newNetwork(t)
	must(n.root.Exec(n.ctx, "INSERT INTO notes(body) VALUES (zeroblob(8000000))"))
	must(n.root.Exec(n.ctx, "DELETE FROM notes"))
	host := n.open(strandline.Config{Relays: []string{n.relay.Address()}, Host: true, HostQuota: strandline.HostQuota{Bytes: 5_000_000}})
	n.is(n.root.AddHost(n.ctx, host.node.HostAddress()), strandline.ErrOverloaded)
}

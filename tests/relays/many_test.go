package relays_test

import (
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestANodeUsesTwelveOfALongListOfRelays(t *testing.T) {
	n := testkit.NewNetwork(t)
	var all []string
	for range 14 {
		all = append(all, n.StartRelay().Address())
	}
	host := n.Open(strandline.Config{Relays: all})
	listed := must(must(host.Node.Create(n.Ctx, "village", strandline.CreateOptions{})).Relays())
	if used := must(host.Node.Status(n.Ctx)).Relays; len(listed) != 12 || len(used) != 12 {
		t.Errorf("the strand lists %d relays, and the node uses %d", len(listed), len(used))
	}
}

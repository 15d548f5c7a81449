package discovery_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestOnlyTheRecordOfLastResortIsAtEveryRelay(t *testing.T) {
	var relays []string
	for i := range byte(12) {
		relays = append(relays, address(fmt.Sprint("relay", i, ":1"), i+1))
	}
	p, n := start()
	p.Update(view(roster.Device{Storage: true}, relays...))
	keepers := n.published[key]
	if delete(n.published, key); len(keepers) != 3 || len(n.published) != 1 {
		t.Fatalf("the discovery key's record is at %v, and the others at %v", keepers, n.published)
	}
	for _, at := range n.published {
		want(t, "the last resort", at, relays...)
	}
	for known := range slices.Chunk(relays, 4) { // as many as a link names
		asked := relayaddr.First(known, key, 3)
		for _, keeper := range keepers {
			if slices.Contains(known, keeper) && !slices.Contains(asked, keeper) {
				t.Errorf("a device that knows %v doesn't ask %s", known, keeper)
			}
		}
	}
}

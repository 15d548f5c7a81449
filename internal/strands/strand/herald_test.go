package strand

import (
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestNamedRelaysAreHintsOnlyUntilTheReplicaHasCaughtUp(t *testing.T) {
	m := &wire.Membership{RelayHints: []string{"linked"}, NamedRelays: []string{"named"}, NamedAt: 7}
	state := new(replica.State)
	state.Roster = &roster.Roster{Relays: []string{"listed"}}
	for i, want := range [][]string{{"linked", "named"}, {"linked"}} {
		state.Index = m.GetNamedAt() - 1 + uint64(i)
		if noteRelays(m, state, false); !slices.Equal(m.Hints(), want) {
			t.Errorf("at index %d the hints are %v", state.Index, m.Hints())
		}
	}
}

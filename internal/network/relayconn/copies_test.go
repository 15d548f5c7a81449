package relayconn

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/relayaddr"
)

// Two connections that both reserved at one relay would each take the other for a clone.
func TestARetiredRelayLeadsToItsSuccessorsPresentConnection(t *testing.T) {
	s, retired, successor := newSet(), addressOf(1), addressOf(2)
	s.Conn(retired).noteSuccessor(successor.String())
	heir := &Conn{set: s}
	s.Conn(successor).giveWay(time.Now(), heir)
	if got := s.Conns([]relayaddr.Address{retired, successor}); !slices.Equal(got, []*Conn{s.Conn(retired), heir}) {
		t.Error("two relays have", len(got), "connections")
	}
}

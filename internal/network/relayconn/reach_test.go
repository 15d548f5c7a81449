package relayconn

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/relayaddr"
)

func addressesOfOneRelay(firstPort, n int) (addresses []relayaddr.Address) {
	for i := range n {
		a := addressOf(1)
		a.HostPort, a.Weight = fmt.Sprint("127.0.0.1:", firstPort+i), 2
		addresses = append(addresses, a)
	}
	return addresses
}

func TestChoosingHomesEndsHoweverManyAddressesADeadRelayHas(t *testing.T) {
	for _, n := range []int{5, maxHints + 1, 100} {
		s, now, listed := newSet(), time.Now(), addressesOfOneRelay(1, n)
		s.SetNeeds([]Need{{Relays: listed, Count: 1}}, false, false)
		s.Conn(listed[0]).fail(now, "dead")
		s.chooseHomes(now)
		s.rehome = false
		if s.chooseHomes(now); s.rehome {
			t.Errorf("with %d addresses, each choice calls for another", n)
		}
	}
}

func TestHintsAreBoundedAndDisplaceNoAddressThatIsNeededOrInUse(t *testing.T) {
	s, listed, hints := newSet(), addressesOfOneRelay(1, 3), addressesOfOneRelay(100, 100)
	s.SetNeeds([]Need{{Relays: listed, Count: 1}}, false, false)
	c := s.Conns(slices.Concat(hints[:2], listed))[0]
	c.useAddress(1)
	s.Conns(hints)
	if len(c.addresses) != len(listed)+1+maxHints || c.Address().HostPort != hints[1].HostPort {
		t.Errorf("it uses %s of %d addresses", c.Address().HostPort, len(c.addresses))
	}
	for _, a := range listed {
		if a.Weight = 1; !slices.Contains(c.addresses, a) {
			t.Error("it has forgotten", a.HostPort)
		}
	}
}

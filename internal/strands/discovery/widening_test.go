package discovery_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/roster"
)

// sparing is a network that is content with the first relay's record, and offers a replacement for the first relay.
type sparing struct {
	*network
	publishers  map[string]ids.Device // by relay
	replacement relayaddr.Address
}

func (n sparing) Lookup(_ context.Context, _ [32]byte, relays []string, found func(ids.Device, []byte)) error {
	found(n.publishers[relays[0]], wire.Marshal(new(wire.Whereabouts)))
	return nil
}

func (n sparing) Relays(ids.Strand) []link.RelayState {
	return []link.RelayState{{Address: n.replacement.Public(), Replacement: n.replacement.String()}}
}

func (n sparing) start(own ...string) (*discovery.Presence, *[]ids.Device) {
	_, n.network = start()
	introduced := new([]ids.Device)
	return discovery.New(discovery.Options{
		Strand: strand, Self: self, Network: n, OwnRelays: own, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
		Introduce: func(d ids.Device) { *introduced = append(*introduced, d) }, Changed: func(link.Circle) {},
	}), introduced
}

func TestLookUpsThatFindOnlyADeadVoterGoOnToEveryRelay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		relays := []string{address("a:1", 1), address("b:1", 2), address("c:1", 3)}
		p, introduced := sparing{publishers: map[string]ids.Device{relays[0]: voter, relays[1]: voter, relays[2]: other}}.start()
		p.Update(view(roster.Device{}, relays...))
		for range relays {
			p.LookUp(t.Context())
		}
		if !slices.Contains(*introduced, other) {
			t.Error("it found only", *introduced)
		}
	})
}

func TestAStrandTakesOnlyAPassThatItOrTheNodeWasGiven(t *testing.T) {
	renewed := relayaddr.Address{HostPort: "a:1", Key: ids.Device{1}, Pass: hop.Pass{7}, Weight: 1}
	for given, own := range [][]string{nil, {renewed.String()}} {
		p, _ := sparing{replacement: renewed}.start(own...)
		p.Update(view(roster.Device{Storage: true}, address("a:1", 1)))
		if got := p.Replacements(); len(got) != given {
			t.Errorf("with its own relays %v, it would list %v", own, got)
		}
	}
}

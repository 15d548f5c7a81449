package discovery_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

var (
	strand             = ids.Strand{1}
	self, voter, other = ids.Device{1}, ids.Device{2}, ids.Device{3}
	key                = [32]byte{9}
)

func address(hostPort string, key byte) string {
	return relayaddr.Address{HostPort: hostPort, Key: ids.Device{key}, Weight: 1}.String()
}

// network remembers what it is told. Only the relays in working give reservations and records.
type network struct {
	circles    map[ids.Strand]link.Circle
	published  map[[32]byte][]string
	working    []string
	records    map[ids.Device][]string
	introduced []ids.Device
}

func (n *network) SetCircle(id ids.Strand, c link.Circle) { n.circles[id] = c }
func (n *network) DropCircle(id ids.Strand)               { delete(n.circles, id) }

func (n *network) Publish(secret [32]byte, relays []string, record []byte) {
	if n.published[secret] = relays; record == nil {
		delete(n.published, secret)
	}
}

func (n *network) Lookup(_ context.Context, _ [32]byte, relays []string, found func(ids.Device, []byte)) error {
	if slices.ContainsFunc(relays, func(r string) bool { return slices.Contains(n.working, r) }) {
		for publisher, at := range n.records {
			found(publisher, wire.Marshal(&wire.Whereabouts{Relays: at}))
		}
	}
	return nil
}

func (n *network) Relays(id ids.Strand) (states []link.RelayState) {
	for _, r := range n.circles[id].Relays {
		states = append(states, link.RelayState{Address: r, Reserved: slices.Contains(n.working, r)})
	}
	return states
}

// hinted returns the relays of the circle that isn't the strand's own.
func (n *network) hinted() []string {
	for id, c := range n.circles {
		if id != strand && slices.Contains(c.Peers, voter) {
			return c.Relays
		}
	}
	return nil
}

func start(own ...string) (*discovery.Presence, *network) {
	n := &network{circles: map[ids.Strand]link.Circle{}, published: map[[32]byte][]string{}}
	return discovery.New(discovery.Options{
		Strand: strand, Self: self, Network: n, OwnRelays: own, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
		Introduce: func(d ids.Device) { n.introduced = append(n.introduced, d) }, Changed: func(link.Circle) {},
	}), n
}

func view(me roster.Device, listed ...string) discovery.View {
	me.ID = self
	return discovery.View{
		Membership: &wire.Membership{Relays: listed}, Voters: council.New(0, 0, voter),
		Roster: &roster.Roster{Devices: roster.DevicesFrom(me, roster.Device{ID: voter}), DiscoveryKeys: [][32]byte{key}},
	}
}

func want[T comparable](t *testing.T, what string, got []T, wanted ...T) {
	t.Helper()
	if !slices.Equal(got, wanted) {
		t.Fatalf("%s: got %v, want %v", what, got, wanted)
	}
}

func TestHintsServeOnlyWhileTheListedRelaysDoNot(t *testing.T) {
	old, own, linked := address("old:1", 1), address("own:1", 2), address("linked:1", 3)
	p, n := start(own, old)
	v := view(roster.Device{Storage: true}, old)
	v.Membership.RelayHints = []string{linked, "not an address", own}
	p.Update(v)
	want(t, "hints of a healthy strand", n.hinted())

	n.working = []string{own}
	p.Lost()
	want(t, "hints", n.hinted(), linked, own)
	want(t, "the strand's circle", n.circles[strand].Relays, old)
	want(t, "where it publishes", n.published[key], old, linked, own)
	p.Reached(10, 10)
	if len(n.hinted()) == 0 || len(p.Warnings()) != 1 {
		t.Fatal("with no listed relay working, the hints are", n.hinted(), "and the warnings", p.Warnings())
	}

	p.Update(view(roster.Device{Storage: true}, old, own))
	p.Reached(20, 11)
	want(t, "hints after the list was mended", n.hinted())
	want(t, "warnings", p.Warnings())
	if p.Withdraw(); len(n.circles)+len(n.published) > 0 {
		t.Fatal("left behind:", n.circles, n.published)
	}
}

func TestHintsLastUntilTheReplicaHasThePresentList(t *testing.T) {
	retired, own := address("retired:1", 1), address("own:1", 2)
	p, n := start(own)
	n.working = []string{retired, own}
	p.Update(view(roster.Device{}, retired))
	p.Lost()
	p.Reached(10, 3)
	want(t, "hints", n.hinted(), own)
}

func TestAnotherAddressOfAListedRelayIsAlwaysUsedWithItsWeight(t *testing.T) {
	listed, moved := address("old:1", 1)+"/5", address("new:1", 1)
	p, n := start(moved, address("old:1", 1))
	p.Update(view(roster.Device{}, listed))
	want(t, "the strand's circle", n.circles[strand].Relays, listed, moved+"/5")
}

func TestALookUpAtAHintFindsNewVotersAtTheirRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		old, own, theirs := address("old:1", 1), address("own:1", 2), address("theirs:1", 3)
		p, n := start(own)
		n.working, n.records = []string{own}, map[ids.Device][]string{other: {theirs}}
		p.Update(view(roster.Device{}, old))
		p.LookUp(t.Context())
		want(t, "introduced", n.introduced, other)
		want(t, "peers", n.circles[strand].Peers, voter, other)
		want(t, "hints", n.hinted(), own, theirs)
	})
}

func TestARemovedDeviceLeavesTheCircleAndIsReportedOnce(t *testing.T) {
	p, n := start()
	before, after := view(roster.Device{}), view(roster.Device{})
	before.Roster.Devices.Put(roster.Device{ID: other})
	after.Roster.Devices.Put(roster.Device{ID: other, Removed: true})
	p.Update(before)
	want(t, "removed", p.Update(after), other)
	want(t, "removed again", p.Update(after))
	want(t, "peers", n.circles[strand].Peers, voter)
}

func TestAPresenceThatWasFoldedTellsTheNetworkOnlyOfChanges(t *testing.T) {
	p, n := start()
	v := view(roster.Device{Storage: true}, address("a:1", 1))
	v.Roster.Devices.Put(roster.Device{ID: other})
	p.Update(v)
	p = p.Fold().Resume(p.Options)
	clear(n.circles)
	if p.Update(v); len(n.circles) > 0 {
		t.Error("it announced", n.circles)
	}
	p.Lost()
	want(t, "the peers", n.circles[strand].Peers, voter, other)
	if p.Withdraw(); len(n.published) > 0 {
		t.Error("its records stay filed")
	}
}

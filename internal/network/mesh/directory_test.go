package mesh

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

func TestMembersOfOneStrandShareTheirTies(t *testing.T) {
	peers := make([]ids.Device, 200)
	for i := range peers {
		peers[i] = ids.Device{1, byte(i)}
	}
	set := func() { newDirectory(ids.Device{}, nil).set(ids.Strand{1}, &link.Circle{Peers: peers}) }
	if allocations := testing.AllocsPerRun(3, set); allocations > 50 {
		t.Errorf("%d members took %v allocations", len(peers), allocations)
	}
}

func TestTiesFollowTheCircles(t *testing.T) {
	random, d, model := rand.New(rand.NewPCG(1, 1)), newDirectory(ids.Device{}, nil), map[ids.Strand]link.Circle{}
	for step := range 2000 {
		id, c := ids.Strand{byte(random.IntN(4))}, link.Circle{Storage: random.IntN(4) == 0}
		for peer := range byte(6) {
			if random.IntN(3) == 0 {
				c.Peers = append(c.Peers, ids.Device{1, peer})
			}
		}
		d.set(id, &c)
		model[id] = c
		for peer := range byte(6) {
			var want, got [2]int // circles, and those that are stored
			for _, c := range model {
				if slices.Contains(c.Peers, ids.Device{1, peer}) {
					if want[0]++; c.Storage {
						want[1]++
					}
				}
			}
			for _, t := range d.ties[ids.Device{1, peer}] {
				got[0], got[1] = got[0]+len(t.circles), got[1]+int(t.storing)
			}
			if got != want {
				t.Fatalf("step %d: peer %d has %v, and not %v", step, peer, got, want)
			}
		}
	}
}

package pool

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Guests are placed by copysets. The hosts stand on a ring, with the sites taking turns, and a guest goes to three
// neighbours. So n hosts make about n trios, and two hosts that die together seldom share a guest.
// The ring only guides each choice: when it shifts, because a host has come or gone, no guest moves for that.

const (
	// uneven is how much fuller than another a host may be, and keep its guests.
	uneven = 1.15
	// A host is passed over for a less near one once it is so much fuller, and by crowdSlack guests more. That is well short
	// of uneven, or a repair's guests would be moved on again. With less slack, chance alone would break up the trios.
	crowding, crowdSlack = 1.05, 12
)

// Guest is a strand as its pool sees it. The three lists hold only the pool's hosts, present or former.
type Guest struct {
	ID, Pool ids.Strand
	Bytes    int64
	// Joining hosts have storage and no vote yet. Leaving ones have lost their storage, and are still members.
	Voting, Joining, Leaving []ids.Device
	// Barred lists any other devices that the pool may not add.
	Barred []ids.Device
}

func (g Guest) stores() []ids.Device { return slices.Concat(g.Voting, g.Joining) }

func (h *Host) fullness(more int) float64 { return float64(h.Strands+more) / float64(h.Capacity) }

// takes reports whether a host could be given a guest now. It leaves the guest room to grow.
func (t *Table) takes(h *Host, g Guest) bool {
	listed := slices.ContainsFunc([][]ids.Device{g.Voting, g.Joining, g.Leaving, g.Barred}, func(list []ids.Device) bool { return slices.Contains(list, h.Device) })
	return !listed && !unwanted(h) && t.Well(h) && h.Strands < h.Capacity && h.Room >= g.Bytes+g.Bytes/4
}

// sharing counts the other hosts that are at h's site.
func sharing(h *Host, others []*Host) (n int) {
	for _, other := range others {
		if other != h && h.Site != "" && other.Site == h.Site {
			n++
		}
	}
	return n
}

// staying returns the hosts that keep a guest, if one more leaves it.
func (t *Table) staying(g Guest, leaver ids.Device) (hosts []*Host) {
	for _, d := range g.stores() {
		if h := t.Host(d); d != leaver && !unwanted(h) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// ring returns each host's place on a circle of length 1. Each site's hosts are spread evenly around it.
func (t *Table) ring() map[*Host]float64 {
	var sites []string
	for _, h := range t.Hosts {
		if !slices.Contains(sites, h.Site) {
			sites = append(sites, h.Site)
		}
	}
	places := map[*Host]float64{}
	for turn, site := range sites {
		hosts := t.where(func(h *Host) bool { return h.Site == site && !unwanted(h) })
		for i, h := range hosts {
			places[h] = (float64(i) + float64(turn)/float64(len(sites))) / float64(len(hosts))
		}
	}
	return places
}

// rank orders the hosts that could join those which keep a guest, best first.
func (t *Table) rank(g Guest, candidates, staying []*Host) (ranked []ids.Device) {
	if len(candidates) == 0 {
		return nil
	}
	near, places := staying, t.ring()
	if len(near) == 0 { // a new guest starts at the emptier of two hosts that its id picks
		pick := func(id []byte) *Host { return candidates[binary.BigEndian.Uint64(id)%uint64(len(candidates))] }
		near = []*Host{slices.MinFunc([]*Host{pick(g.ID[:8]), pick(g.ID[8:])}, byFullness)}
	}
	cost := map[*Host][]float64{}
	for _, h := range candidates {
		// A new guest keeps to its first host's trio. When many are made at once, the loads are too old to go by.
		crowded := (len(staying) == 0 || len(g.stores()) >= Replicas) && slices.ContainsFunc(candidates, func(other *Host) bool {
			return other.Probation == 0 && sharing(other, staying) <= sharing(h, staying) && h.fullness(-crowdSlack) > crowding*other.fullness(0)
		})
		distance := 0.0
		for _, other := range near {
			distance += math.Abs(math.Remainder(places[h]-places[other], 1))
		}
		cost[h] = []float64{one(h.Probation > 0), float64(sharing(h, staying)), one(crowded), math.Round(distance * 1e6), float64(draw(g.ID, h.Device))}
	}
	slices.SortFunc(candidates, func(a, b *Host) int { return slices.Compare(cost[a], cost[b]) })
	for _, h := range candidates {
		ranked = append(ranked, h.Device)
	}
	return ranked
}

// better returns the hosts at which a settled guest would be better off than at one of its own: because it would be at
// more sites, or because they are clearly emptier. Each such move lessens one of those two, so they come to an end.
func (t *Table) better(g Guest, than *Host) []*Host {
	staying := t.staying(g, than.Device)
	return t.where(func(h *Host) bool {
		gain := sharing(than, staying) - sharing(h, staying)
		return (gain > 0 || gain == 0 && relieves(h, than)) && h.Probation == 0 && t.takes(h, g)
	})
}

func relieves(h, of *Host) bool {
	return of.fullness(-1) >= uneven*h.fullness(0) && of.fullness(-1) >= h.fullness(1)
}

// Unevenness returns how many guests a host may give up for the sake of an even load, before it looks at the table again.
// All hosts may be doing the same, so each fills only its own part of the gap.
func (t *Table) Unevenness(h *Host) (guests int) {
	for _, other := range t.where(func(other *Host) bool { return t.State(other) == OK && relieves(other, h) }) {
		gap := (h.fullness(0) - other.fullness(0)) * float64(min(h.Capacity, other.Capacity))
		guests = max(guests, int(gap)/len(t.Hosts))
	}
	return max(guests, 1)
}

func byFullness(a, b *Host) int { return cmp.Compare(a.fullness(0), b.fullness(0)) }

// draw orders hosts by chance, but alike on every device.
func draw(guest ids.Strand, d ids.Device) uint64 { return xxh3.Hash(append(guest[:], d[:]...)) }

func one(is bool) float64 {
	if is {
		return 1
	}
	return 0
}

package mesh

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/relay"
)

// maxRelays bounds the relays of one circle.
const maxRelays = 64

// pool is a list of relays. All the strands that use the same list share one pool, and so one reservation.
type pool struct {
	key    string
	relays []relay.Address
	// homes is the relays in this device's own order, without weights.
	homes []relay.Address

	// The directory guards these counts of circles.
	circles, storing int
}

type circle struct {
	pool    *pool
	peers   []ids.Device
	storage bool
}

// tie counts the circles of one pool that hold a device, and how many of those this device stores.
type tie struct {
	pool             *pool
	circles, storing int32
}

// directory knows which devices are in circles, and through which relays. A change costs time in proportion to that
// circle alone.
type directory struct {
	self ids.Device

	mu      sync.RWMutex
	pools   map[string]*pool
	circles map[ids.Strand]circle
	ties    map[ids.Device][]tie
	storing int
	// hubs are the devices in circles that last said they were. This outlives sleep, when it matters most.
	hubs map[ids.Device]struct{}
}

func newDirectory(self ids.Device, standing []string) *directory {
	d := &directory{
		self: self, pools: map[string]*pool{}, circles: map[ids.Strand]circle{},
		ties: map[ids.Device][]tie{}, hubs: map[ids.Device]struct{}{},
	}
	d.count(circle{pool: d.pool(standing)}, 1)
	return d
}

func poolKey(relays []string) string {
	return strings.Join(slices.Sorted(slices.Values(relays)), " ")
}

// pool finds or makes the pool of the given relays. A new one is kept once a circle is counted in it.
func (d *directory) pool(relays []string) *pool {
	key := poolKey(relays)
	if p := d.pools[key]; p != nil {
		return p
	}
	p := &pool{key: key}
	for _, text := range slices.Sorted(slices.Values(relays)) {
		a, err := relay.ParseAddress(text)
		repeated := slices.ContainsFunc(p.relays, func(b relay.Address) bool { return unweighted(a) == unweighted(b) })
		if err == nil && !repeated && len(p.relays) < maxRelays {
			p.relays = append(p.relays, a)
		}
	}
	p.homes = p.rank(d.self)
	return p
}

func (p *pool) rank(device ids.Device) []relay.Address {
	ranked := relay.Rank(device, p.relays)
	for i, a := range ranked {
		ranked[i] = unweighted(a)
	}
	return ranked
}

// unweighted is the form in which an address names a station. Strands may weigh one relay differently.
func unweighted(a relay.Address) relay.Address {
	a.Weight = 1
	return a
}

// set replaces a strand's circle, or drops it given nil. It reports whether the reservations needed have changed.
func (d *directory) set(strand ids.Strand, c *link.Circle) (rehome bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	old, existed := d.circles[strand]
	delete(d.circles, strand)
	if c != nil {
		fresh := circle{d.pool(c.Relays), slices.Clone(c.Peers), c.Storage}
		d.circles[strand] = fresh
		rehome = d.count(fresh, 1)
	}
	return (existed && d.count(old, -1)) || rehome
}

func (d *directory) count(c circle, change int) (rehome bool) {
	p, storing := c.pool, 0
	if c.storage {
		storing = change
	}
	before, wasHub := p.reservations(), d.storing >= hubStrands
	d.storing += storing
	p.circles, p.storing = p.circles+change, p.storing+storing
	if d.pools[p.key] = p; p.circles == 0 {
		delete(d.pools, p.key)
	}
	for _, device := range c.peers {
		ties := d.ties[device]
		i := slices.IndexFunc(ties, func(t tie) bool { return t.pool == p })
		if i < 0 {
			i, ties = len(ties), append(ties, tie{pool: p})
		}
		ties[i].circles += int32(change)
		ties[i].storing += int32(storing)
		if ties[i].circles == 0 {
			ties = slices.Delete(ties, i, i+1)
		}
		if d.ties[device] = ties; len(ties) == 0 {
			delete(d.ties, device)
			delete(d.hubs, device)
		}
	}
	return p.reservations() != before || wasHub != (d.storing >= hubStrands)
}

// reservations is how many this device should hold in the pool: a home, and for storage a standby.
func (p *pool) reservations() int { return min(p.circles, 1) + min(p.storing, 1) }

// need is a number of reservations to hold, among relays in order of preference.
type need struct {
	homes []relay.Address
	count int
}

func (d *directory) needs(hub bool) []need {
	d.mu.RLock()
	defer d.mu.RUnlock()
	needs := make([]need, 0, len(d.pools))
	for _, p := range d.pools {
		count := p.reservations()
		if hub && p.storing > 0 {
			count = len(p.homes)
		}
		needs = append(needs, need{p.homes, count})
	}
	return needs
}

// knows reports whether a device is in any circle.
func (d *directory) knows(device ids.Device) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return len(d.ties[device]) > 0
}

// stored counts the strands that this device stores.
func (d *directory) stored() int {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.storing
}

// storesFor reports whether this device stores a strand that the other is in.
func (d *directory) storesFor(device ids.Device) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.ContainsFunc(d.ties[device], func(t tie) bool { return t.storing > 0 })
}

// whereabouts returns the relays at which a device may be, likeliest first, and how many pools they come from.
func (d *directory) whereabouts(device ids.Device) (relays []relay.Address, pools int) {
	const maxPools = 4
	d.mu.RLock()
	defer d.mu.RUnlock()
	var ranked [][]relay.Address
	for _, t := range slices.Backward(d.ties[device]) {
		if len(t.pool.relays) > 0 && len(ranked) < maxPools {
			ranked = append(ranked, t.pool.rank(device))
		}
	}
	for place := range maxRelays {
		for _, homes := range ranked {
			if place < len(homes) && !slices.Contains(relays, homes[place]) {
				relays = append(relays, homes[place])
			}
		}
	}
	return relays, len(ranked)
}

// parse returns relays without weights. The slice is shared with any circle that has the same list.
func (d *directory) parse(relays []string) []relay.Address {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.pool(relays).homes
}

// relaysOf returns a strand's relays in this device's order of preference, or every relay for the zero strand.
func (d *directory) relaysOf(strand ids.Strand) []relay.Address {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if strand != (ids.Strand{}) {
		if c, ok := d.circles[strand]; ok {
			return c.pool.homes
		}
		return nil
	}
	all := map[relay.Address]bool{}
	for _, p := range d.pools {
		for _, a := range p.homes {
			all[a] = true
		}
	}
	return slices.SortedFunc(maps.Keys(all), func(a, b relay.Address) int { return cmp.Compare(a.String(), b.String()) })
}

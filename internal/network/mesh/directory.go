package mesh

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/relayconn"
)

// maxRelays bounds the relays of one circle.
const maxRelays = 64

// pool is a list of relays. All the strands that use the same list share one pool, and so one reservation.
type pool struct {
	key string
	// relays has one address for each key, and others the rest.
	relays, others []relayaddr.Address
	// homes is the relays in this device's own order, without weights.
	homes []relayaddr.Address

	// These count circles.
	circles, storing, former, awaiting int
	// own is 1 if one of them is that of the node's own relays.
	own int
}

type circle struct {
	pool                    *pool
	peers, stores, unproven []ids.Device
	storage, lost, former   bool
	awaitsCalls             bool
	// only is the ties of every device that is in no other circle. Most of a host's members are, and so need no memory of their own.
	only []tie
}

// tie lists the circles of one pool that hold a device. It counts those that this device stores, and those that are lost.
type tie struct {
	pool          *pool
	circles       []*circle
	storing, lost int32
}

// directory knows which devices are in circles, and through which relays. A change costs time in proportion to that
// circle alone.
type directory struct {
	self ids.Device
	// webOnly leaves out the relays that take no browsers. Every device ranks the rest in the same order as before.
	webOnly bool

	pools   map[string]*pool
	circles map[ids.Strand]*circle
	ties    map[ids.Device][]tie
	storing int
	// stores counts the circles that each device stores.
	stores map[ids.Device]int
	// unproven counts the circles in which a device only claims to.
	unproven map[ids.Device]int
	// inUse is the last list of all relays. Each comparison of voters asks for that, and sorting it is slow.
	inUse []relayaddr.Address
	// version rises with every change.
	version uint64
}

func newDirectory(self ids.Device, standing []string) *directory {
	d := &directory{
		self: self, pools: map[string]*pool{}, circles: map[ids.Strand]*circle{},
		ties: map[ids.Device][]tie{}, stores: map[ids.Device]int{}, unproven: map[ids.Device]int{},
	}
	p := d.pool(relayaddr.First(standing, self, relayaddr.PerNode))
	p.own = 1
	d.count(&circle{pool: p}, 1)
	return d
}

// pool finds or makes the pool of the given relays. A new one is kept once a circle is counted in it.
func (d *directory) pool(relays []string) *pool {
	key := strings.Join(relays, " ")
	if p := d.pools[key]; p != nil {
		return p
	}
	p := &pool{key: key}
	for _, text := range relays[:min(len(relays), maxRelays)] {
		if a, err := relayaddr.ParseAddress(text); err != nil || d.webOnly && a.Web == "" {
			continue
		} else if slices.ContainsFunc(p.relays, func(b relayaddr.Address) bool { return a.Key == b.Key }) {
			p.others = append(p.others, a)
		} else {
			p.relays = append(p.relays, a)
		}
	}
	p.homes = p.rank(d.self)
	return p
}

func (p *pool) rank(device ids.Device) []relayaddr.Address {
	ranked := relayaddr.Rank(device, p.relays)
	for i, a := range ranked {
		ranked[i] = unweighted(a)
	}
	return ranked
}

// unweighted is the form in which an address names a relay to the publisher of records. Strands may weigh one relay differently.
func unweighted(a relayaddr.Address) relayaddr.Address {
	a.Weight = 1
	return a
}

// set replaces a strand's circle, or drops it given nil. It reports whether the reservations needed have changed.
func (d *directory) set(strand ids.Strand, c *link.Circle) (rehome bool) {
	old, existed := d.circles[strand]
	delete(d.circles, strand)
	if c != nil {
		fresh := &circle{d.pool(c.Relays), c.Peers, c.Stores, c.Unproven, c.Storage, c.Lost, c.Former, c.AwaitsCalls, nil}
		if existed && old.differsOnlyInPeers(fresh) {
			d.circles[strand] = old
			d.replacePeers(old, fresh.peers)
			return false
		}
		d.circles[strand] = fresh
		rehome = d.count(fresh, 1)
	}
	return (existed && d.count(old, -1)) || rehome
}

func (c *circle) differsOnlyInPeers(from *circle) bool {
	rest := *from
	rest.peers, rest.only = c.peers, c.only // DeepEqual doesn't walk a slice that both have
	return c.pool == from.pool && reflect.DeepEqual(c, &rest)
}

// replacePeers leaves alone those with which both lists begin or end, so one who joins a large strand costs little.
func (d *directory) replacePeers(c *circle, peers []ids.Device) {
	gone, come := c.peers, peers
	for len(gone) > 0 && len(come) > 0 && gone[0] == come[0] {
		gone, come = gone[1:], come[1:]
	}
	for len(gone) > 0 && len(come) > 0 && gone[len(gone)-1] == come[len(come)-1] {
		gone, come = gone[:len(gone)-1], come[:len(come)-1]
	}
	d.tie(c, come, 1)
	d.tie(c, gone, -1)
	c.peers = peers
	d.version++
}

func (d *directory) count(c *circle, change int) (rehome bool) {
	p, storing := c.pool, 0
	if c.storage {
		storing = change
	}
	before := p.uses()
	d.storing += storing
	d.version++
	p.circles, p.storing = p.circles+change, p.storing+storing
	if c.former {
		p.former += change
	}
	if c.awaitsCalls {
		p.awaiting += change
	}
	if d.pools[p.key] = p; p.circles == 0 {
		delete(d.pools, p.key)
	}
	tally(d.stores, c.stores, change)
	tally(d.unproven, c.unproven, change)
	d.tie(c, c.peers, change)
	return p.uses() != before
}

// tie adds devices to a circle's ties, or takes them away.
func (d *directory) tie(c *circle, devices []ids.Device, change int) {
	if c.only == nil {
		c.only = c.tied(nil, 1)
	}
	for _, device := range devices {
		ties := d.ties[device]
		if len(ties) == 0 {
			d.ties[device] = c.only
			continue
		} else if len(ties) == 1 && len(ties[0].circles) == 1 { // they may be shared
			ties = ties[0].circles[0].tied(nil, 1)
		}
		if d.ties[device] = c.tied(ties, change); len(d.ties[device]) == 0 {
			delete(d.ties, device)
		}
	}
}

// tied adds the circle to a device's ties, or takes it away, in place.
func (c *circle) tied(ties []tie, change int) []tie {
	i := slices.IndexFunc(ties, func(t tie) bool { return t.pool == c.pool })
	if i < 0 {
		i, ties = len(ties), append(ties, tie{pool: c.pool})
	}
	if change > 0 {
		ties[i].circles = append(ties[i].circles, c)
	} else {
		place := slices.Index(ties[i].circles, c)
		ties[i].circles = slices.Delete(ties[i].circles, place, place+1)
	}
	if c.storage {
		ties[i].storing += int32(change)
	}
	if c.lost {
		ties[i].lost += int32(change)
	}
	if len(ties[i].circles) == 0 {
		return slices.Delete(ties, i, i+1)
	}
	return ties
}

// uses is all that decides the pool's [relayconn.Need].
func (p *pool) uses() [4]bool {
	return [...]bool{p.circles > 0, p.storing > 0, p.awaiting > 0, p.isIncidental()}
}

func (p *pool) isIncidental() bool { return p.circles == p.former+p.own }

func tally(counts map[ids.Device]int, devices []ids.Device, change int) {
	for _, device := range devices {
		if counts[device] += change; counts[device] == 0 {
			delete(counts, device)
		}
	}
}

// reservations is how many this device should hold in the pool: a home, and a standby if others must reach it.
func (p *pool) reservations() int { return min(p.circles, 1) + min(p.storing+p.awaiting, 1) }

func (d *directory) needs(hub bool) (needs []relayconn.Need) {
	for _, p := range d.pools {
		count := p.reservations()
		if hub && p.storing > 0 {
			count = len(p.homes)
		}
		needs = append(needs, relayconn.Need{
			Relays: slices.Concat(p.homes, p.others), Count: count, Spares: p.storing > 0, AwaitsCalls: p.awaiting > 0, Incidental: p.isIncidental(),
		})
	}
	return needs
}

// expectsCalls reports whether others must be able to reach this device.
func (d *directory) expectsCalls() bool {
	for _, p := range d.pools {
		if p.storing+p.awaiting > 0 {
			return true
		}
	}
	return false
}

// awaitsCallsFrom reports whether a device votes in a strand whose news this one waits for.
func (d *directory) awaitsCallsFrom(device ids.Device) bool {
	return slices.ContainsFunc(d.ties[device], func(t tie) bool {
		return t.pool.awaiting > 0 && slices.ContainsFunc(t.circles, func(c *circle) bool { return c.awaitsCalls && c.isVoter(device) })
	})
}

// knows reports whether a device is in any circle.
func (d *directory) knows(device ids.Device) bool {
	return len(d.ties[device]) > 0
}

// trusts reports whether a device is in any circle by more than its own claim.
func (d *directory) trusts(device ids.Device) bool {
	circles := 0
	for _, t := range d.ties[device] {
		circles += len(t.circles)
	}
	return circles > d.unproven[device]
}

// mayForward reports whether one device votes in a strand of which two others are members, and one of them a voter too.
// This device is one of the three, but not the sender.
func (d *directory) mayForward(forwarder, sender, receiver ids.Device) bool {
	if sender == receiver || sender == forwarder || receiver == forwarder {
		return false
	}
	// A member is in a few circles, where a fellow host may be in thousands.
	rarer := sender
	if receiver != d.self && d.stores[receiver] < d.stores[sender] {
		rarer = receiver
	}
	for _, t := range d.ties[rarer] {
		for _, c := range t.circles {
			if c.isVoter(forwarder) && (c.isVoter(sender) || c.isVoter(receiver)) && d.isMember(c, sender) && d.isMember(c, receiver) {
				return true
			}
		}
	}
	return false
}

func (c *circle) isVoter(device ids.Device) bool { return slices.Contains(c.stores, device) }

func (d *directory) isMember(c *circle, device ids.Device) bool {
	return device == d.self || (slices.Contains(c.peers, device) && !slices.Contains(c.unproven, device))
}

// fellowVoters returns the other voters of the newest few strands in which a device votes.
func (d *directory) fellowVoters(device ids.Device) (voters []ids.Device) {
	const few = 8
	if d.stores[device] == 0 {
		return nil
	}
	for _, t := range d.ties[device] {
		for _, c := range t.circles[max(len(t.circles)-few, 0):] {
			for _, voter := range c.stores {
				if c.isVoter(device) && voter != device && voter != d.self && !slices.Contains(voters, voter) {
					voters = append(voters, voter)
				}
			}
		}
	}
	return voters
}

// relation is what another device is to this one.
type relation struct {
	// known says that it is in a circle, voter that it votes in one, and served that it is in one which this device stores.
	known, voter, served bool
	trusted              bool
	// version is the directory's when this was so.
	version uint64
}

// refresh brings a relation up to date. Every packet asks, and a server's maps are too large for the processor's cache.
func (d *directory) refresh(r *relation, device ids.Device) {
	if r.version != d.version {
		ties := d.ties[device]
		*r = relation{len(ties) > 0, d.stores[device] > 0, slices.ContainsFunc(ties, func(t tie) bool { return t.storing > 0 }), d.trusts(device), d.version}
	}
}

// isSought reports whether a device is a voter or may be one, and is in a circle that is lost.
func (d *directory) isSought(device ids.Device) bool {
	return d.stores[device]+d.unproven[device] > 0 && slices.ContainsFunc(d.ties[device], func(t tie) bool { return t.lost > 0 })
}

// likelyPools returns the pools in which to look for a device: those of the circles that are lost, and the newest few
// of the rest. A pool in which no relay works comes after those in which one does.
func (d *directory) likelyPools(device ids.Device, works func(relayaddr.Address) bool) []*pool {
	const few = 4
	var lost, working, dead []*pool
	for _, t := range slices.Backward(d.ties[device]) {
		switch {
		case len(t.pool.relays) == 0:
		case t.lost > 0:
			lost = append(lost, t.pool)
		case len(working) == few:
		case slices.ContainsFunc(t.pool.relays, works):
			working = append(working, t.pool)
		case len(dead) < few:
			dead = append(dead, t.pool)
		}
	}
	rest := slices.Concat(working, dead)
	return append(lost, rest[:min(len(rest), few)]...)
}

// whereabouts returns the relays of some pools. They are in the order of another device, or of a pair, which is how
// the choice of a relay is spread.
func (d *directory) whereabouts(pools []*pool, orderOf ids.Device) (relays []relayaddr.Address) {
	var ranked [][]relayaddr.Address
	longest := 0
	for _, p := range pools {
		order := p.homes
		if orderOf != d.self {
			order = p.rank(orderOf)
		}
		ranked, longest = append(ranked, order), max(longest, len(order))
	}
	for place := range longest {
		for _, homes := range ranked {
			if place < len(homes) {
				relays = append(relays, homes[place])
			}
		}
	}
	for _, p := range pools {
		relays = append(relays, p.others...) // these add a relay only while two copies of one run
	}
	return relays
}

// parse returns relays without weights. The slice is shared with any circle that has the same list.
func (d *directory) parse(relays []string) []relayaddr.Address {
	return d.pool(relays).homes
}

// relaysOf returns a strand's relays in this device's order of preference, or those of all for the zero strand.
func (d *directory) relaysOf(strand ids.Strand) []relayaddr.Address {
	if strand != (ids.Strand{}) {
		if c, ok := d.circles[strand]; ok {
			return c.pool.homes
		}
		return nil
	}
	all := map[relayaddr.Address]bool{}
	for _, p := range d.pools {
		if p.former == p.circles {
			continue
		}
		for _, a := range p.homes {
			all[a] = true
		}
	}
	if len(all) != len(d.inUse) || slices.ContainsFunc(d.inUse, func(a relayaddr.Address) bool { return !all[a] }) {
		d.inUse = slices.SortedFunc(maps.Keys(all), func(a, b relayaddr.Address) int { return cmp.Compare(a.String(), b.String()) })
	}
	return d.inUse
}

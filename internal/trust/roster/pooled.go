package roster

import (
	"cmp"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// An admin may leave the choice of a strand's hosts to a pool. A host that the pool has given it may then invite another,
// and dismiss one of the pool's. It gains no other right. Which hosts are in the pool it reads there, and like all storage
// it is trusted not to lie. The leader holds it to the rest, however many hosts act at once and whatever they believe:
//
//   - The pool never has more than one host over its number.
//   - It takes a voter away only if that number of its others vote.
//   - It never brings back a host that anyone else has taken away.

// Pooled is a strand's record of its pool. It is never changed.
type Pooled struct {
	// Pool is zero unless an admin has handed the strand to one.
	Pool ids.Strand
	// Hosts are the devices that the pool is in charge of: its hosts, and those that a pool has dismissed.
	Hosts []ids.Device
}

// SetPool hands the strand to a pool, with those of its present hosts that are among the given ones. The zero id takes it back.
func SetPool(id ids.Strand, hosts []ids.Device) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_SetPool{SetPool: &rosterpb.Pooled{Pool: id[:], Hosts: ids.BytesOf(hosts)}}})
}

// Dismiss is a pool's [Unseat] and, once that is done, its [Remove]. Either may fail with failure.Overloaded for a while.
// In the pool's own strand it only takes the storage of a voter that is spare.
func Dismiss(host ids.Device) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Dismiss{Dismiss: host[:]}})
}

// PoolID returns the pool that chooses the strand's hosts, and whether one does.
func (r *Roster) PoolID() (id ids.Strand, pooled bool) {
	if r.Pooled != nil {
		id = r.Pooled.Pool
	}
	return id, id != ids.Strand{}
}

// IsPools reports whether the strand's pool is in charge of a device. It never is of one that can do more than store the
// strand, whatever that once was.
func (r *Roster) IsPools(d ids.Device) bool {
	_, pooled := r.PoolID()
	return pooled && slices.Contains(r.Pooled.Hosts, d) && r.Devices.Get(d).Host && caps.Of(caps.Read).Covers(r.Members.Get(r.Devices.Get(d).Member).Caps)
}

// PoolMayAdd reports whether a device is new to the strand, or was last removed by a pool.
func (r *Roster) PoolMayAdd(id ids.Device) bool {
	d, known := r.Devices.Find(id)
	return !known || d.Removed && r.IsPools(id)
}

func (r *Roster) mayActForPool(d ids.Device, holds caps.Set) error {
	if _, pooled := r.PoolID(); !pooled {
		return failure.New(failure.Forbidden, "no pool chooses the strand's hosts")
	}
	if r.IsPools(d) && holds.Has(caps.Storage) {
		return nil
	}
	return need(holds, caps.Admin, "changing the hosts that a pool has chosen")
}

func (c *change) setPool(m *rosterpb.Pooled) error {
	next := decodePooled(m)
	switch err := need(c.holds, caps.Admin, "choosing the strand's pool"); {
	case err != nil:
		return err
	case next == nil:
		return errUnknownOp
	case c.Pool != nil:
		return failure.New(failure.Invalid, "a pool is stored by its own hosts, and can't be handed to a pool")
	}
	before := cmp.Or(c.Pooled, new(Pooled)).Hosts
	next.Hosts = slices.DeleteFunc(next.Hosts, func(id ids.Device) bool {
		d := c.Devices.Get(id)
		return !d.Host || d.Removed || !d.Storage && !slices.Contains(before, id) // someone has begun to remove it
	})
	for _, d := range before {
		if c.Devices.Get(d).Removed {
			next.Hosts = append(next.Hosts, d)
		}
	}
	return cmp.Or(c.savePooled(next.Pool, next.Hosts), c.closeWhere(stateCancelled, func(v Invitation) bool { return v.Kind == PoolHost }))
}

func (c *change) savePooled(id ids.Strand, hosts []ids.Device) error {
	c.Pooled = &Pooled{id, slices.Compact(slices.SortedFunc(slices.Values(hosts), ids.Device.Compare))}
	return c.saveSettings(c.db)
}

// admitForPool puts the pool in charge of a host that redeems its invitation. Any other that is open was made for the
// hosts as they were, so it is cancelled.
func (c *change) admitForPool(used Invitation) error {
	if !c.PoolMayAdd(c.Actor) {
		return failure.New(failure.InviteInvalid, "this host has left the strand, or an admin has removed it, so only an admin can add it again")
	}
	if len(c.Active(func(d Device) bool { return d.Storage && c.IsPools(d.ID) })) > pool.Replicas {
		return failure.New(failure.InviteInvalid, "the strand has enough of the pool's hosts")
	}
	return cmp.Or(
		c.savePooled(c.Pooled.Pool, append(slices.Clone(c.Pooled.Hosts), c.Actor)),
		c.closeWhere(stateCancelled, func(v Invitation) bool { return v.Kind == PoolHost && v.ID != used.ID }),
	)
}

func (c *change) dismiss(host []byte) error {
	id, _ := ids.DeviceFrom(host)
	if c.Pool != nil && !c.IsPools(id) {
		return c.dropOwnVoter(id)
	}
	if id != c.Actor { // a host that has given up its own storage must still finish leaving
		if err := c.mayActForPool(c.Actor, c.holds); err != nil {
			return err
		}
	}
	if !c.IsPools(id) {
		return failure.New(failure.Forbidden, "that device is not one of the hosts that the strand's pool has chosen")
	}
	d := c.Devices.Get(id)
	t := Target{Member: d.Member}
	if len(c.DevicesOf(d.Member)) != 1 || d.Removed { // an admin has given the host's member another device
		t.Device = id
	}
	stays := func(other ids.Device) bool { return other != id && c.Devices.Get(other).Storage }
	voters := c.Active(func(other Device) bool { return stays(other.ID) && c.IsPools(other.ID) && c.votes(other.ID) })
	switch err := c.keepsAnAdmin(t); {
	case err != nil || c.gone(t):
		return err
	case !d.Storage:
		return c.expel(t)
	case c.votes(id) && len(voters) < pool.Replicas:
		return failure.New(failure.Overloaded, "no other host has taken the place of %s yet", id.Short())
	default:
		return c.takeStorage(t.has)
	}
}

// release ends a pool's say over hosts that someone else takes away: those of a guest, or the pool's own.
func (c *change) release(t Target) error {
	isMeant := func(d ids.Device) bool { return t.has(c.Devices.Get(d)) }
	if c.Pooled == nil || !slices.ContainsFunc(c.Pooled.Hosts, isMeant) {
		return c.unlist(t)
	}
	return c.savePooled(c.Pooled.Pool, slices.DeleteFunc(slices.Clone(c.Pooled.Hosts), isMeant))
}

func (p *Pooled) String() string { return p.encode().String() }

func (p *Pooled) encode() *rosterpb.Pooled {
	if p == nil {
		return nil
	}
	return &rosterpb.Pooled{Pool: p.Pool[:], Hosts: ids.BytesOf(p.Hosts)}
}

func decodePooled(m *rosterpb.Pooled) *Pooled {
	if m == nil {
		return nil
	}
	id, _ := ids.StrandFrom(m.GetPool())
	return &Pooled{id, ids.DevicesFrom(m.GetHosts())}
}

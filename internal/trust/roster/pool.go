package roster

import (
	"cmp"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// These are the Ops of a strand that is a pool. Those of its guests are in pooled.go.

// JoinPool lists the acting device among the pool's hosts. One that is listed stops draining, and takes the site unless that is empty.
func JoinPool(site string, consent []byte, load pool.Load) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_JoinPool{JoinPool: &rosterpb.PoolHost{Site: text(site), Consent: consent, Load: load.Encode()}}})
}

// Report tells the pool that the acting host is there, and how it is doing.
func Report(load pool.Load) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Report{Report: load.Encode()}})
}

// Drain says whether the acting host is to be emptied.
func Drain(draining bool) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Drain{Drain: draining}})
}

// ErrNoPool refuses what only a pool can do.
var ErrNoPool = failure.New(failure.Invalid, "that is an ordinary strand, and no pool")

var errNoHost = failure.New(failure.Forbidden, "this device is not one of the pool's hosts")

func (c *change) joinPool(m *rosterpb.PoolHost) error {
	site, err := tidyName(m.GetSite())
	switch listed := c.Pool.Host(c.Actor) != nil; {
	case err != nil:
		return err
	case c.Pool == nil:
		return ErrNoPool
	case !c.Devices.Get(c.Actor).Host && !c.holds.Has(caps.Admin):
		return failure.New(failure.Forbidden, "this device was not invited as a host: ask a keeper for a link from `strandline pool invite`")
	case c.Devices.Get(c.Actor).NoCopy:
		return failure.New(failure.Invalid, "a host needs a copy of its pool: fetch one first")
	case !listed && len(c.Pool.Hosts) >= pool.MaxHosts:
		return failure.New(failure.TooLarge, "a pool may have %d hosts", pool.MaxHosts)
	case !listed:
		c.Pool = c.Pool.Clone()
		c.Pool.Hosts = append(c.Pool.Hosts, pool.Host{Device: c.Actor, Consent: m.GetConsent()})
	}
	if !c.Pool.Host(c.Actor).Consents(c.Strand) {
		return errUnknownOp
	}
	// A keeper that is a host too votes, or doesn't, as any other does.
	return cmp.Or(c.chooseStorage(c.Actor), c.changeOwnRow(func(h *pool.Host) {
		h.Site, h.Draining = cmp.Or(site, h.Site), false
		c.Pool.Report(h, pool.DecodeLoad(m.GetLoad()), c.Earliest)
	}))
}

func (c *change) report(m *rosterpb.PoolLoad) error {
	return c.changeOwnRow(func(h *pool.Host) { c.Pool.Report(h, pool.DecodeLoad(m), c.Earliest) })
}

func (c *change) drain(draining bool) error {
	return c.changeOwnRow(func(h *pool.Host) { h.Draining = draining })
}

func (c *change) changeOwnRow(edit func(*pool.Host)) error {
	if c.Pool.Host(c.Actor) == nil || c.Devices.Get(c.Actor).NoCopy {
		return errNoHost
	}
	c.Pool = c.Pool.Clone()
	edit(c.Pool.Host(c.Actor))
	return c.savePool()
}

// savePool also keeps the pool's own strand on hosts that are well, which so needs no keeper.
func (c *change) savePool() error {
	add, drop := c.OwnVoters(c.votes)
	err := c.saveSettings(c.db)
	for _, id := range add {
		if !c.Devices.Get(id).NoCopy {
			c.Devices.update(id, func(d *Device) { d.Storage = true })
			err = cmp.Or(err, c.addStorage(id))
		}
	}
	if !drop.IsZero() && c.Changelog.Keep == 0 { // or a host must first check who has the history, and send [Dismiss]
		err = cmp.Or(err, c.setStorage(drop, 0))
	}
	return err
}

// OwnVoters is [pool.Table.OwnVoters] for a strand that is a pool.
func (r *Roster) OwnVoters(votes func(ids.Device) bool) (add []ids.Device, drop ids.Device) {
	return r.Pool.OwnVoters(func(d ids.Device) bool { return r.Devices.Get(d).Storage }, votes, r.Level)
}

// dropOwnVoter does nothing unless the pool can still spare that host.
func (c *change) dropOwnVoter(host ids.Device) error {
	if c.Pool.Host(c.Actor) == nil {
		return errNoHost
	}
	if _, drop := c.OwnVoters(c.votes); drop.IsZero() || drop != host {
		return nil
	}
	return c.setStorage(host, 0)
}

// unlist takes hosts out of a pool's table. Their guests are then moved.
func (c *change) unlist(t Target) error {
	isMeant := func(h pool.Host) bool { return t.has(c.Devices.Get(h.Device)) }
	if c.Pool == nil || !slices.ContainsFunc(c.Pool.Hosts, isMeant) {
		return nil
	}
	c.Pool = c.Pool.Clone()
	c.Pool.Hosts = slices.DeleteFunc(c.Pool.Hosts, isMeant)
	return c.savePool()
}

// votes reports whether a device is among the voters that the leader has applied.
func (c *change) votes(d ids.Device) bool {
	chain := c.History.Councils
	return len(chain) > 0 && council.Has(chain[len(chain)-1], d)
}

package roster

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/pool"
)

// Founding describes a new strand and its first member.
type Founding struct {
	Strand ids.Strand
	// MemberName is "founder" if empty.
	Name, MemberName string
	Device           ids.Device
	Seat             uint64
	Consent          []byte
	// DefaultCaps is write if zero.
	DefaultCaps  caps.Set
	MigrationKey migration.Key
	Relays       []string
	Now          time.Time
	Level        level.Level
	// Pool, unless nil, makes the strand a pool.
	Pool *pool.Table
	// Salt, unless 0, fixes the strand's id.
	Salt uint64
	// For, unless nil, is the first member's device, for which Device founds the strand as a pool's host.
	For *Client
}

// Client is a device that keeps no copy, and has a pool found a strand.
type Client struct {
	Pool    ids.Strand
	Device  ids.Device
	Consent []byte
}

// Genesis creates the system tables. The founder is an admin, and the founding device the only storage device.
func Genesis(s programs.System, f Founding) error {
	if f.DefaultCaps.Has(caps.Storage) {
		return failure.New(failure.Invalid, "storage is granted device by device, so it can't be a default capability")
	}
	c := &change{
		Context: Context{Now: f.Now},
		Roster:  &Roster{Name: f.Name, DefaultCaps: cmp.Or(f.DefaultCaps, caps.Of(caps.Write)), Pool: f.Pool, defaultStorage: f.Device},
		db:      s,
	}
	c.Level, c.ReadLevel, c.Migrations.Key = f.Level, f.Level.Form(level.SQLite), f.MigrationKey
	if f.DefaultCaps.IsMarked() {
		c.beginConfining()
	}
	for _, address := range f.Relays {
		if err := c.listRelay(address); err != nil {
			return err
		}
	}
	for _, table := range schema {
		if err := s.Exec(table); err != nil {
			return err
		}
	}
	if err := c.Migrations.takeCount(s, 0); err != nil {
		return err
	}
	c.rotateDiscoveryKey()
	if err := c.saveSettings(s); err != nil {
		return err
	}
	founder := Member{ID: memberID(f.Strand[:]), Name: cmp.Or(f.MemberName, "founder"), Caps: caps.Of(caps.Admin)}
	if err := c.admitMember(founder, Invitation{}); err != nil {
		return err
	}
	storage := Device{ID: f.Device, Member: founder.ID, Storage: true, Seat: f.Seat, Consent: f.Consent}
	if f.For == nil {
		return c.admitDevice(storage)
	}
	return c.admitClient(*f.For, storage)
}

// admitClient gives the founding member to a client, and leaves the founding device as any host that a pool has chosen.
func (c *change) admitClient(client Client, host Device) error {
	founder := host.Member
	host.Member, host.Host, host.AddedBy = memberID(host.ID[:]), true, founder
	c.Actor, c.defaultStorage = client.Device, ids.Device{}
	return cmp.Or(
		c.admitDevice(Device{ID: client.Device, Member: founder, Consent: client.Consent}), c.setNoCopy(true),
		c.admitMember(Member{ID: host.Member, Name: hostPrefix + host.ID.Short(), Caps: caps.Of(caps.Read)}, Invitation{Kind: PoolHost, Issuer: founder}),
		c.admitDevice(host), c.savePooled(client.Pool, []ids.Device{host.ID}),
	)
}

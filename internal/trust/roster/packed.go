package roster

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Packed is a roster in a third of the memory, with next to nothing for the collector to follow. It never leaves the process.
type Packed struct {
	// rest has no members or devices. Those are in rows, which names each member's capabilities by their place in sets.
	rest Roster
	rows []byte
	sets []caps.Set
}

// Pack returns the roster, packed.
func (r *Roster) Pack() Packed {
	p := Packed{rest: *r}
	p.rest.Members, p.rest.Devices = nil, nil
	c := packer{Packed: &p}
	for _, m := range r.Members {
		c.flag(new(true))
		c.member(&m)
	}
	for _, d := range r.Devices {
		c.flag(new(false))
		c.device(&d)
	}
	p.rows = slices.Clone(p.rows)
	return p
}

// Unpack reverses [Roster.Pack].
func (p *Packed) Unpack() *Roster {
	r := p.rest
	r.Members, r.Devices = map[string]Member{}, map[ids.Device]Device{}
	for c := (packer{p, &programs.Decoder{Rest: p.rows}}); len(c.from.Rest) > 0; {
		var isMember bool
		var m Member
		var d Device
		if c.flag(&isMember); isMember {
			c.member(&m)
			r.Members[m.ID] = m
		} else {
			c.device(&d)
			r.Devices[d.ID] = d
		}
	}
	return &r
}

// packer goes through the fields of a row. It reads them if it has something to read from, and otherwise writes them.
type packer struct {
	*Packed
	from *programs.Decoder
}

func (c packer) member(m *Member) {
	c.texts(&m.ID, &m.Name, &m.Role)
	c.flag(&m.Removed)
	if c.from == nil && !slices.Contains(c.sets, m.Caps) {
		c.sets = append(c.sets, m.Caps)
	}
	m.Caps = c.sets[c.number(int64(slices.Index(c.sets, m.Caps)))]
}

func (c packer) device(d *Device) {
	d.ID, d.Consent, d.Endorsement = ids.Device(c.bytes(d.ID[:])), c.bytes(d.Consent), c.bytes(d.Endorsement)
	c.texts(&d.Member, &d.Name, &d.AddedBy, &d.Alias)
	for _, flag := range [...]*bool{&d.Storage, &d.Removed, &d.Host, &d.NoCopy} {
		c.flag(flag)
	}
	for _, n := range [...]*uint64{&d.Seat, &d.Since, &d.LogFrom} {
		*n = uint64(c.number(int64(*n)))
	}
	d.Drops, d.era, d.Joined = c.number(d.Drops), c.number(d.era), time.Unix(c.number(d.Joined.Unix()), 0).UTC()
}

func (c packer) texts(texts ...*string) {
	for _, s := range texts {
		if c.from != nil {
			*s = string(c.from.Bytes())
		} else {
			c.rows = programs.AppendBytes(c.rows, *s)
		}
	}
}

func (c packer) flag(set *bool) {
	if c.from != nil {
		*set = c.from.Byte() != 0
	} else {
		c.rows = programs.AppendBool(c.rows, *set)
	}
}

func (c packer) bytes(b []byte) []byte {
	if c.from != nil {
		return append([]byte(nil), c.from.Bytes()...)
	}
	c.rows = programs.AppendBytes(c.rows, b)
	return b
}

func (c packer) number(n int64) int64 {
	if c.from != nil {
		return c.from.Varint()
	}
	c.rows = binary.AppendVarint(c.rows, n)
	return n
}

package roster

import (
	"encoding/binary"
	"iter"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
)

// Members is a roster's members. The zero value is empty, and a copy is not affected by changes to the original.
type Members struct{ rows rows }

// Len counts them.
func (t Members) Len() int { return t.rows.count }

// Get returns a member, or the zero one.
func (t Members) Get(id string) Member {
	m, _ := t.Find(id)
	return m
}

// Find is Get, and reports whether there is one.
func (t Members) Find(id string) (m Member, found bool) {
	if row, found := t.rows.find(id); found {
		return unpackMember(id, fields(row)), true
	}
	return m, false
}

// All visits them in the order of their ids.
func (t Members) All() iter.Seq[Member] {
	return func(visit func(Member) bool) {
		t.rows.all(func(id, row string) bool { return visit(unpackMember(id, fields(row))) })
	}
}

// Put adds or replaces a member.
func (t *Members) Put(m Member) {
	row := binary.AppendUvarint(make([]byte, 0, 64), packFlags(m.Removed))
	t.rows.put(m.ID, m.Caps.Pack(appendField(appendField(row, m.Name), m.Role)))
}

func unpackMember(id string, row fields) Member {
	m := Member{ID: id, Removed: row.number() != 0, Name: row.text(), Role: row.text()}
	m.Caps = caps.Unpack(string(row))
	return m
}

// Devices is a roster's devices. The zero value is empty, and a copy is not affected by changes to the original.
type Devices struct{ rows rows }

// DevicesFrom gathers devices.
func DevicesFrom(devices ...Device) (t Devices) {
	t.rows.gather()
	for _, d := range devices {
		t.Put(d)
	}
	t.rows.pack()
	return t
}

// Len counts them.
func (t Devices) Len() int { return t.rows.count }

// Get returns a device, or the zero one.
func (t Devices) Get(id ids.Device) Device {
	d, _ := t.Find(id)
	return d
}

// Find is Get, and reports whether there is one.
func (t Devices) Find(id ids.Device) (d Device, found bool) {
	row, found := t.rows.find(string(id[:]))
	if found {
		d.ID = id
		d.unpack(fields(row))
	}
	return d, found
}

// All visits them in the order of their ids.
func (t Devices) All() iter.Seq[Device] {
	return func(visit func(Device) bool) {
		t.rows.all(func(id, row string) bool {
			var d Device
			copy(d.ID[:], id)
			d.unpack(fields(row))
			return visit(d)
		})
	}
}

// mentioning visits those whose rows hold some text. It unpacks no other, since a stranger can have it called.
func (t Devices) mentioning(text string) iter.Seq[Device] {
	return func(visit func(Device) bool) {
		t.rows.all(func(id, row string) bool { return !strings.Contains(row, text) || visit(t.Get(ids.Device([]byte(id)))) })
	}
}

// Put adds or replaces a device. It keeps only the seconds of Joined, as the strand does.
func (t *Devices) Put(d Device) {
	row, flags := make([]byte, 0, 256), packFlags(d.Storage, d.Removed, d.Host, d.NoCopy)
	for _, n := range [...]uint64{flags, d.Seat, d.Since, d.LogFrom, uint64(d.Drops), uint64(d.era), uint64(d.Joined.Unix())} {
		row = binary.AppendUvarint(row, n)
	}
	for _, text := range [...]string{d.Member, d.Name, d.AddedBy, d.Alias} {
		row = appendField(row, text)
	}
	t.rows.put(string(d.ID[:]), appendField(appendField(appendField(row, d.Consent), d.Endorsement), d.Keys))
}

func (t *Devices) update(id ids.Device, change func(*Device)) {
	d := t.Get(id)
	d.ID = id
	change(&d)
	t.Put(d)
}

// findFlags is Find for a caller that needs only the four flags, as a feed does of every subscriber.
func (t Devices) findFlags(id ids.Device, d *Device) (found bool) {
	row, found := t.rows.find(string(id[:]))
	if found {
		d.unpackFlags(row[0])
	}
	return found
}

func (d *Device) unpackFlags(flags byte) {
	d.Storage, d.Removed, d.Host, d.NoCopy = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0
}

func (d *Device) unpack(row fields) {
	d.unpackFlags(byte(row.number()))
	d.Seat, d.Since, d.LogFrom = row.number(), row.number(), row.number()
	d.Drops, d.era, d.Joined = int64(row.number()), int64(row.number()), time.Unix(int64(row.number()), 0).UTC()
	d.Member, d.Name, d.AddedBy, d.Alias = row.text(), row.text(), row.text(), row.text()
	d.Consent, d.Endorsement, d.Keys = row.bytes(), row.bytes(), row.bytes()
}

func packFlags(flags ...bool) (packed uint64) {
	for i, set := range flags {
		if set {
			packed |= 1 << i
		}
	}
	return packed
}

// SameDevices reports whether two rosters are known to have the same, without comparing any. Either may be nil.
func SameDevices(a, b *Roster) bool {
	return a == b || a != nil && b != nil && a.Devices.rows.same(b.Devices.rows)
}

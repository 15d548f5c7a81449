package discovery

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/trust/roster"
)

// An admin who recovers a strand may never have heard of the device that holds its last commits, and an idle one calls
// nobody. So each storage device leaves every admin's device a list of those that joined after it. The secret is
// the pair's alone, since a removed member may learn nothing that came after it, and could crowd out a shared one.

const (
	// MaxAdmissions is how many devices a record lists. One that has a copy knows all that came before it.
	MaxAdmissions = rendezvous.MaxRecord / len(ids.Device{})
	// maxReaders bounds the records that a storage device files for one strand.
	maxReaders = 16
)

// Admissions names the record that a storage device leaves for an admin's.
type Admissions struct {
	Strand          ids.Strand
	Storage, Reader ids.Device
	// Kept is false for a host's, since it has more strands than a relay keeps records for one device.
	Kept bool
}

func (a Admissions) secret(key *noisekey.Key) ([32]byte, error) {
	peer := a.Storage
	if peer == key.Device {
		peer = a.Reader
	}
	secret, err := key.Share(peer, "admissions", slices.Concat(a.Strand[:], a.Storage[:]))
	return keptIf(a.Kept, secret), err
}

// Read returns the devices that are listed at a relay, given the reader's key.
func (a Admissions) Read(ctx context.Context, n Network, key *noisekey.Key, relay string) (devices []ids.Device, _ error) {
	secret, err := a.secret(key)
	if err != nil {
		return nil, err
	}
	err = n.Lookup(ctx, secret, []string{relay}, func(publisher ids.Device, record []byte) {
		for id := range slices.Chunk(record, len(ids.Device{})) {
			if d, ok := ids.DeviceFrom(id); ok && publisher == a.Storage {
				devices = append(devices, d)
			}
		}
	})
	return devices, err
}

// listAdmissions returns the records that this device owes to the admins' devices.
func (p *Presence) listAdmissions() map[[32]byte][]byte {
	r, records := p.view.Roster, map[[32]byte][]byte{}
	if r == nil || !p.circle.Storage || p.Key == nil || !p.view.Verified {
		return records
	}
	devices := slices.SortedFunc(maps.Values(r.Devices), func(a, b roster.Device) int { return cmp.Or(cmp.Compare(b.Since, a.Since), a.ID.Compare(b.ID)) })
	var key *noisekey.Key
	for _, reader := range slices.Backward(devices) {
		if len(records) == maxReaders || !r.MayRecover(reader.ID) {
			continue
		}
		var record []byte
		for _, d := range devices {
			if d.Since <= reader.Since || len(record) == MaxAdmissions*len(d.ID) {
				break
			} else if !d.Removed && !d.NoCopy && d.ID != p.Self {
				record = append(record, d.ID[:]...)
			}
		}
		if record == nil {
			continue
		} else if key == nil {
			key = noisekey.New(p.Key)
		}
		if secret, err := (Admissions{p.Strand, p.Self, reader.ID, !r.Devices[p.Self].Host}).secret(key); err == nil {
			records[secret] = record
		}
	}
	return records
}

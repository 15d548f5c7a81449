package discovery

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/sql/caps"
)

// An admin who recovers a strand may never have heard of the device that holds its last commits, and an idle one calls
// nobody. So each storage device leaves a list of the devices with copies at the relays, for whoever may recover.
// The records are gated, since a removed member knows every secret that an old roster has, and may learn of nobody new.

const (
	// copiesPerPage fill a record. The oldest come first, so a join changes only the last page.
	copiesPerPage = (rendezvous.MaxGated - 1) / (len(ids.Device{}) + binary.MaxVarintLen64)
	// endOfList follows the last copy, so that a list which is empty or has lost a page can be told from one that isn't there or whole.
	endOfList = 0
	// A gate names only so many keys, so each group of them has its own pages. These bound what a reader asks for.
	maxGroups, maxPages = 16, 1 << 13
)

// Copy is a device that a storage device has listed as having one.
type Copy struct {
	Device ids.Device
	// Since is the position of its admission.
	Since   uint64
	Storage bool
}

func (c Copy) append(page []byte) []byte {
	number := c.Since << 1
	if c.Storage {
		number++
	}
	return binary.AppendUvarint(append(page, c.Device[:]...), number)
}

func decodeCopies(page []byte) (copies []Copy, isLast bool) {
	for len(page) > len(ids.Device{}) {
		number, size := binary.Uvarint(page[len(ids.Device{}):])
		if size <= 0 {
			break
		}
		copies, page = append(copies, Copy{ids.Device(page), number >> 1, number&1 != 0}), page[len(ids.Device{})+size:]
	}
	return copies, bytes.Equal(page, []byte{endOfList})
}

func pageSecret(strand ids.Strand, group, page int) rendezvous.Secret {
	b := append(slices.Concat([]byte("strandline copies\x00"), strand[:]), byte(group))
	return rendezvous.Gated(sha256.Sum256(binary.BigEndian.AppendUint16(b, uint16(page))))
}

// KeepersOfCopies returns those of a strand's relays that have its lists.
func KeepersOfCopies(strand ids.Strand, relays []string) []string {
	return relayaddr.First(relays, LastResort(strand), keepers)
}

// ReadCopies returns the list that a storage device has left at a relay, as far as it could be read, and whether that was to its end.
// The key is an admin's device's own, or a recovery key.
func ReadCopies(ctx context.Context, n link.Network, strand ids.Strand, relay string, storage ids.Device, key ed25519.PrivateKey) (copies []Copy, isWhole bool, _ error) {
	for group := 0; group < maxGroups && copies == nil; group++ {
		for page := 0; page < maxPages && len(copies) == page*copiesPerPage; page++ {
			content, err := n.Read(ctx, pageSecret(strand, group, page), relay, storage, key)
			listed, isLast := decodeCopies(content)
			if copies = append(copies, listed...); isLast || err != nil {
				return copies, isLast, err
			}
		}
	}
	return copies, false, nil
}

// BeginCopies files a list of nobody, which only this device can read, unless it is filing its true list already.
// That replaces it once the device has a seat.
func (p *Presence) BeginCopies(relays []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	first := pageSecret(p.Strand, 0, 0)
	if _, isFiling := p.published[first]; !isFiling {
		p.Network.Publish(first, relays, first.Gate([]rendezvous.Secret{rendezvous.SecretOf(slices.Clone(p.Self[:]))}, []byte{endOfList}))
	}
}

// copyRecords returns this device's list.
func (p *Presence) copyRecords() map[[32]byte][]byte {
	r := p.view.Roster
	var readers []rendezvous.Secret
	for _, key := range r.RecoveryKeys() {
		readers = append(readers, key.Secret)
	}
	// Looking each device's member up would take several times as long as all the rest.
	admins, confined := map[string]bool{}, map[string]bool{}
	for m := range r.Members.All() {
		if m.Caps.Has(caps.Admin) {
			admins[m.ID] = true
		} else if m.Caps.Confined() {
			confined[m.ID] = true
		}
	}
	copies := make([]Copy, 0, r.Devices.Len())
	for d := range r.Devices.All() {
		if !d.Removed && admins[d.Member] {
			readers = append(readers, rendezvous.SecretOf(slices.Clone(d.ID[:])))
		}
		if !d.Removed && !d.NoCopy && !confined[d.Member] && d.ID != p.Self {
			copies = append(copies, Copy{d.ID, d.Since, d.Storage})
		}
	}
	slices.SortFunc(copies, func(a, b Copy) int {
		if a.Since != b.Since {
			return cmp.Compare(a.Since, b.Since)
		}
		return a.Device.Compare(b.Device)
	})
	records, groups := map[[32]byte][]byte{}, slices.Collect(slices.Chunk(readers, rendezvous.MaxReaders))
	for page := 0; page < maxPages && (page == 0 || len(copies) > 0); page++ {
		content, listed := make([]byte, 0, rendezvous.MaxGated), copies[:min(len(copies), copiesPerPage)]
		for _, c := range listed {
			content = c.append(content)
		}
		if copies = copies[len(listed):]; len(copies) == 0 {
			content = append(content, endOfList)
		}
		for group, named := range groups[:min(len(groups), maxGroups)] {
			secret := pageSecret(p.Strand, group, page)
			records[secret] = secret.Gate(named, content)
		}
	}
	return records
}

// publishCopies files the pages that have changed, and adds all their secrets to those in use.
// Every list of a strand is at the same relays, so a reader can go through one at each.
func (p *Presence) publishCopies(secrets map[[32]byte]bool, moved bool) {
	if moved {
		p.copies, p.areCopiesDue = nil, true
	}
	if !p.areCopiesDue || !p.view.Seated { // an old disk's list must not replace a later one
		for secret := range p.published {
			if rendezvous.Gated(secret) == secret {
				secrets[secret] = false
			}
		}
		return
	}
	records, relays := p.copyRecords(), p.keepersOf(LastResort(p.Strand))
	for secret, record := range records {
		if secrets[secret] = false; !bytes.Equal(record, p.copies[secret]) {
			p.Network.Publish(secret, relays, record)
		}
	}
	p.copies, p.areCopiesDue = records, false
}

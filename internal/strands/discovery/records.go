package discovery

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// The small record of last resort is at every relay of the strand, so any one of them leads to the voters. The others
// are for when strangers have crowded that out, and each is filed only at the keepers that its secret ranks first.
// A finder with fewer or older relays ranks a keeper behind none but other keepers, and relays that have been removed.
const keepers = 3

// LastResort is the secret that every device which was ever invited can work out: one that slept before it had a copy,
// or was removed in its sleep, or has lost all but its tickets. So its records say only who has filed them, and a pool's its latest voters.
func LastResort(strand ids.Strand) [32]byte {
	return sha256.Sum256(append([]byte("strandline storage\x00"), strand[:]...))
}

// secretsToPublish returns each secret by which a member or an invited device may look for this one, and whether its
// record may name relays. It may not if a removed device knows the secret, as it does all that the strand had before its removal.
func (p *Presence) secretsToPublish() map[[32]byte]bool {
	namesRelays := map[[32]byte]bool{}
	if slices.ContainsFunc(p.view.Membership.GetDeletedAt(), func(d []byte) bool { return bytes.Equal(d, p.Self[:]) }) {
		namesRelays[LastResort(p.Strand)] = false // it has the note
	} else if r := p.view.Roster; r != nil && p.circle.Storage {
		namesRelays[LastResort(p.Strand)] = false
		for i, key := range r.DiscoveryKeys {
			namesRelays[key] = i == 0
		}
		lastRemoval := max(r.LastRemoval(), p.view.Voters.GetOrigin()) // a recovery removes those whose admission it lacks
		for _, invitation := range r.Invitations {
			if invitation.Expires.After(p.Now()) && invitation.Kind != roster.Recovery { // a recovery shows relays that key
				namesRelays[invitation.Secret] = invitation.MadeAfter(lastRemoval)
			}
		}
	}
	return namesRelays
}

// relaysFor returns where the records under a secret are filed, and so where to look first.
func (p *Presence) relaysFor(secret [32]byte) []string {
	if secret == LastResort(p.Strand) {
		return p.allRelays()
	}
	return p.keepersOf(secret)
}

func (p *Presence) keepersOf(secret [32]byte) []string {
	return slices.Concat(relayaddr.First(p.circle.Relays, secret, keepers), p.hinted.Relays)
}

// publish files the device's whereabouts under these secrets, and under no others. Unless the relays have moved,
// it leaves alone those that are filed already, of which a strand with many open invitations has thousands.
func (p *Presence) publish(secrets map[[32]byte]bool, moved bool) {
	tips, line := p.lineRecords(secrets)
	for secret := range line {
		secrets[secret] = false
	}
	if len(secrets) == 0 {
		p.copies, p.areCopiesDue = nil, true
	} else {
		p.publishCopies(secrets, moved)
	}
	for secret := range p.published {
		if _, wanted := secrets[secret]; !wanted {
			p.Network.Publish(secret, nil, nil)
		}
	}
	var record []byte
	for secret, namesRelays := range secrets {
		switch {
		case line[secret] != nil:
			if !p.published[secret] || moved || !bytes.Equal(tips, p.tips) {
				p.Network.Publish(secret, p.allRelays(), line[secret])
			}
		case p.published[secret] && !moved, rendezvous.Gated(secret) == secret:
		case !namesRelays:
			p.Network.Publish(secret, p.relaysFor(secret), wire.Marshal(new(wire.Whereabouts)))
		default:
			if record == nil {
				record = p.whereabouts()
			}
			p.Network.Publish(secret, p.relaysFor(secret), record)
		}
	}
	p.published, p.tips = secrets, tips
}

// whereabouts names only listed relays, since the passes of the node's own are not the strand's to know.
// Its first few are enough to reach this device.
func (p *Presence) whereabouts() (record []byte) {
	for named := maxNamed; record == nil || len(record) > rendezvous.MaxRecord; named-- { // three very long names don't fit
		record = wire.Marshal(&wire.Whereabouts{Relays: relayaddr.Hints(p.view.Membership.GetRelays(), []ids.Device{p.Self}, named)})
	}
	return record
}

func (p *Presence) allRelays() []string { return slices.Concat(p.circle.Relays, p.hinted.Relays) }

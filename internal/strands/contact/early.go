package contact

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// Synced takes a voter's word that it has synced an entry. If that completes a majority, it returns their leader, and the
// messages that this will send when it learns as much. The feed's is nil unless the device is contended.
func (c *Contact) Synced(from ids.Device, e *wire.Envelope) (leader ids.Device, feed, verdicts *wire.Envelope) {
	if e.GetHistory() != c.History() || !council.Has(c.Courier.Voters(), from) {
		return leader, nil, nil
	}
	leader, opened := c.tally.Add(from, e.GetSynced())
	if opened.GetVerdicts() == nil {
		return leader, nil, nil
	}
	var checksum *uint64
	if opened.GetChecksum() != 0 { // it is withheld from a confined member
		checksum = &opened.Checksum
	}
	verdicts = &wire.Envelope{History: e.GetHistory(), Checksum: checksum, Body: &wire.Envelope_Verdicts{Verdicts: opened.GetVerdicts()}}
	if entries := opened.GetEntries(); len(entries) > 0 {
		last := entries[len(entries)-1]
		fed := &wire.Feed{Entries: entries, Applied: last.GetIndex(), LedTerm: last.GetTerm()}
		feed = &wire.Envelope{History: e.GetHistory(), Checksum: checksum, Body: &wire.Envelope_Feed{Feed: fed}}
	}
	return leader, feed, verdicts
}

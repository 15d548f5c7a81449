package voting

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/commit/early"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/feed"
)

// This is the voters' side of early verdicts. Package early says why they are safe.

// sendEarly implements [sequencer.Options.SendEarly].
func (v *voter) sendEarly(entry consensus.Position, after pages.Checksum, wanted []sequencer.EarlyVerdicts) {
	// A write gains half a trip between the voters, and each fresh read that comes meanwhile loses about as much.
	trip := v.nearestVoter()
	if trip < timing.HostDelay || v.backedUp() {
		return
	}
	muchRead := time.Since(time.Unix(0, v.readAt.Load())) < trip
	asks, keys := map[ids.Device]*wire.AskSynced{}, map[ids.Device][][]byte{}
	for _, w := range wanted {
		followers := v.group.MajorityWith(w.From, entry)
		if len(followers) == 0 || muchRead && !w.Contended || proto.Size(w.Verdicts) > early.MaxBytes/4 || !v.Replica.State().Admits(w.To) {
			continue
		}
		if w.To == v.Device.Self { // it hears of the commit first anyway
			continue
		}
		keys[w.To] = early.NewKey(len(followers))
		for i, follower := range followers {
			if asks[follower] == nil {
				asks[follower] = &wire.AskSynced{Term: entry.Term, Index: entry.Index, Seat: w.From[i]}
			}
			ask := asks[follower]
			ask.Devices, ask.KeyParts = append(ask.Devices, w.To[:]), append(ask.KeyParts, keys[w.To][i])
		}
	}
	for follower, ask := range asks {
		for _, accepted := range v.Device.Witness.Seen([]ids.Device{follower}) {
			ask.Run = accepted.GetRun()
			v.Send(follower, link.Steady, &wire.Peer{AskSynced: wire.Marshal(ask)}) // the entry's lane, so that they share a frame
		}
	}
	v.tellWhenSynced(entry, v.sealWords(entry, after, wanted, keys)) // these have a hop less to go, so they are made last
}

// sealWords returns what the leader itself tells each device that has a key.
func (v *voter) sealWords(entry consensus.Position, after pages.Checksum, wanted []sequencer.EarlyVerdicts, keys map[ids.Device][][]byte) map[ids.Device]*wire.Synced {
	words := map[ids.Device]*wire.Synced{}
	var entries []*wire.Entry
	for _, w := range wanted {
		if keys[w.To] == nil {
			continue
		}
		m := &wire.Early{Verdicts: w.Verdicts, Checksum: uint64(after)}
		if v.Replica.State().Roster.HidesFrom(w.To) {
			m.Checksum = 0
		}
		if w.Contended && feed.MayGetAhead(v.Replica, w.To, v.Device.Network) {
			if entries == nil {
				entries = feed.Ahead(v.Replica, entry.Index, early.MaxBytes/2)
			}
			m.Entries = entries
		}
		words[w.To] = &wire.Synced{Index: entry.Index, Sealed: early.Seal(m, keys[w.To])}
	}
	return words
}

// hearAskSynced takes a leader's request.
func (v *voter) hearAskSynced(from ids.Device, encoded []byte) {
	ask := new(wire.AskSynced)
	if wire.Unmarshal(encoded, ask) != nil || len(ask.GetDevices()) != len(ask.GetKeyParts()) {
		return
	}
	if ask.GetSeat() != v.seat || ask.GetRun() != v.stamp().GetRun() || v.group.Status().Leader != from {
		return
	}
	words := map[ids.Device]*wire.Synced{}
	for i, id := range ask.GetDevices() {
		if device, ok := ids.DeviceFrom(id); ok {
			words[device] = &wire.Synced{Index: ask.GetIndex(), KeyPart: ask.GetKeyParts()[i]}
		}
	}
	v.tellWhenSynced(consensus.Position{Term: ask.GetTerm(), Index: ask.GetIndex()}, words)
}

func (v *voter) tellWhenSynced(entry consensus.Position, words map[ids.Device]*wire.Synced) {
	if len(words) == 0 {
		return
	}
	v.group.WhenSynced(entry, func() {
		if v.Device.Witness.Disk() != v.disk { // as in Post
			return
		}
		// The ordinary verdicts would overtake a word that had to be sent again.
		how := link.Message{Lane: link.Urgent, Unhurried: true, Deadline: time.Now().Add(timing.StandingWait)}
		for device, word := range words {
			v.Transmit(device, &wire.Envelope{Body: &wire.Envelope_Synced{Synced: word}}, how)
		}
	})
}

package exact

import (
	"maps"
	"slices"
)

// plants are bugs that the simulation must catch, as edits relative to the repository.
var plants = map[string][]edit{
	"unsynced-log":             {{"internal/commit/consensus/writes.go", "g.await(w)", "_ = w"}},
	"read-without-quorum":      {{"internal/commit/courier/quorum.go", "m.answerQueries(confirmed, claim)", "m.answerQueries(claim.round, claim)"}},
	"read-of-an-earlier-round": {{"internal/commit/courier/query.go", "q.needs = m.issued + 1\n\tcase forLeader", "if q.needs = m.issued + 1; m.asked > m.confirmed { q.needs = m.asked }\n\tcase forLeader"}},
	"read-past-a-later-term":   {{"internal/commit/courier/quorum.go", "a.GetVoting() && a.GetTerm() <= term", "a.GetVoting() && term > 0"}},
	"verdict-before-commit":    {{"internal/commit/sequencer/batch.go", "h.flights.proposed(b, index)", "h.flights.proposed(b, index); h.announce(b, index)"}},
	"early-before-synced":      {{"internal/commit/consensus/synced.go", "g.synced.Term != o.entry.Term || g.synced.Index < o.entry.Index", "false"}},
	"read-behind-early":        {{"internal/commit/consensus/synced.go", "return max(g.commit, g.told.Index)", "return g.commit"}},
	"forgotten-verdicts":       {{"internal/commit/sequencer/memory.go", "s.find(sequence); found {", "s.find(sequence); found && false {"}},
	"forgotten-keys":           {{"internal/commit/ledger/book.go", "err != nil || !b.slot.Taken {", "true {"}},
	"doubt-as-refusal":         {{"internal/commit/courier/deliver.go", "p.Verdict == nil && p.copies > 0", "false"}},
	"shown-before-synced":      {{"internal/disk/store/log.go", "l.node.flush()\n\treturn l.node.await(mark)", "return nil"}},
	"unsynced-outbox":          {{"internal/commit/outbox/outbox.go", "err := o.Disk.Sync()", "var err error"}},
	"feed-to-removed":          {{"internal/replication/feed/source.go", "!serving || !t.Admits(device)", "!serving"}, {"internal/replication/feed/source.go", "sub.sent < t.LogFrom(device) || ", ""}},
	"rollback-unwitnessed":     {{"internal/trust/witness/witness.go", "w.announce(o.Slate, o.TrustDisk)", "w.announce(nil, true)"}, {"internal/network/wire/stamp.go", "s.GetStartedFrom() < seen.GetCounter()", "false"}, {"internal/trust/witness/lineage.go", "if mark.GetRun() == w.run {", "if true {"}},
	"only-voter-unwitnessed":   {{"internal/roles/voting/alone.go", "> 0 || s.Device.Witness.Trusted()", "> 0 || true"}, {"internal/roles/voting/alone.go", "if s.Device.Witness.Trusted()", "if true"}},
	"seal-spent-twice":         {{"internal/trust/witness/seal.go", "held == own,", "held != 0,"}},
	"seal-of-one-relay":        {{"internal/trust/witness/seal.go", "len(s.spent) == len(s.state.GetDeposits())", "true"}},
	"slate-proves-sealed":      {{"internal/trust/witness/seal.go", "w.disk.NewBatch(), ids.Nonce()", "w.disk.NewBatch(), w.Incarnation()"}},
	"never-seals":              {{"internal/trust/witness/seal.go", "len(relays) == 0 ||", "true ||"}},
	"choice-readmits":          {{"internal/strands/arbiter/removals.go", "if err != nil || by.Readmit {", "if err != nil || true {"}},
	"direct-write-ahead": {
		{"internal/commit/courier/ahead.go", "m.parked.Len() == 0", "m.line.Len() == 0"},
		{"internal/commit/courier/ahead.go", "m.parked.Front()", "m.line.Front()"},
		{"internal/commit/courier/ahead.go", "!d.submit.GetOrdered() || ", ""},
		{"internal/commit/courier/ahead.go", "replayable = true", "replayable = false"},
		{"internal/network/wire/letter.go", "e.GetSubmit().GetOrdered() && ", ""},
	},
	"never-rests": {
		{"internal/commit/consensus/leader.go", "if done && !g.unsettled()", "if false && !g.unsettled()"},
		{"internal/commit/consensus/leader.go", "g.callMembers()\n", "g.callMembers(); g.lookIn(beat); for p := range g.others { g.heartbeat(p.seat) }\n"},
	},
}

// Plants lists the bugs that [Build] can plant.
func Plants() []string { return slices.Sorted(maps.Keys(plants)) }

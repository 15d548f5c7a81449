package sim

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// recoverRepeatedly destroys most voters of a settled strand, and continues it from one backup several times, while the
// other devices are away. Each recovery abandons commits that they hold, so each history is judged by itself.
func (w *world) recoverRepeatedly(backedUp *check.Record) {
	founder := w.memberBut(nil)
	voters := len(w.all(isStorage))
	spared := (voters - 1) / 2
	var others, lost []*machine
	for _, m := range w.all(isMember, func(m *machine) bool { return m != founder }) {
		if !isStorage(m) || spared > 0 {
			others = append(others, m)
		} else {
			lost = append(lost, m)
		}
		if isStorage(m) {
			spared--
		}
	}
	founder.backUp()
	sound := w.useAndAudit(w.all(isMember))
	old := w.histories[len(w.histories)-1]
	for round := 0; round < 3 && sound; round++ {
		w.note(founder.name, "fault: recovery from a backup")
		for _, m := range w.all() {
			m.stop()
		}
		w.recorder.Rewind(backedUp)
		if err := errors.Join(founder.restoreBackup(), founder.syncFolder()); err != nil {
			panic(err) // a disk in memory
		}
		time.Sleep(w.between(0, longestAbsence))
		founder.start()
		if !w.eventually(founder.name+" recovers", founder.recovers) {
			w.endHistory(check.Audit{})
			return
		}
		for range oneOf(w.dice, 0, 2, 40) {
			founder.client().payNothing()
		}
		// A device that stays away misses a whole history.
		back := slices.DeleteFunc(slices.Clone(others), func(*machine) bool { return round < 2 && w.oneIn(4) })
		for _, m := range back {
			m.start()
		}
		for _, m := range back {
			w.eventually(m.name+" follows the recovery", func() bool { return m.follows(founder) })
		}
		sound = w.useAndAudit(append(back, founder))
	}
	if sound && len(lost) > voters/2 {
		w.chooseHistory(founder, lost, old)
	}
}

// chooseHistory brings back a majority that was taken for lost. It holds more than the backup, so its history must freeze.
// Whichever the admin then chooses, every device must come to it unasked, and find all its commits.
func (w *world) chooseHistory(admin *machine, lost []*machine, old *check.Record) {
	records := []*check.Record{old, w.histories[len(w.histories)-1]}
	kept := oneOf(w.dice, 0, 1)
	chooser := &check.Chooser{Report: w.report}
	if kept == 0 && w.oneIn(2) { // the old history will need the voter that this one removes
		removed := oneOf(w.dice, lost...).id
		chooser.Removed = removed.Short()
		w.commit(admin, "remove", roster.Remove(removed.String()))
	}
	w.note(admin.name, "fault: the lost voters return", "removed", chooser.Removed)
	w.recorder.Rewind(records[kept])
	for _, m := range lost {
		m.start()
	}
	var histories []strand.History
	c := admin.client()
	settled := w.eventually("their history is frozen", func() bool {
		histories, _ = c.strand.Histories(c.ctx) // an error shows none
		return len(histories) == len(records)
	})
	settled = settled && w.eventually(admin.name+" chooses", func() bool {
		return chooser.Try(func(readmit bool) error {
			return c.strand.ChooseWith(c.ctx, arbiter.Chooser{Readmit: readmit}, histories[kept].Name)
		}) == nil
	})
	for _, m := range w.all(isMember) {
		settled = settled && w.eventually(m.name+" is on the chosen history", func() bool { return m.history() == admin.history() })
	}
	if settled {
		w.useAndAudit(w.all(isMember))
	} else {
		w.endHistory(check.Audit{})
	}
}

func (m *machine) history() uint64 { return council.History(m.strand().Membership().GetCouncil()) }

func (m *machine) recovers() bool {
	c := m.client()
	if c.strand == nil {
		return false
	}
	o := strand.RecoverOptions{Trusts: func(ids.Device) bool { return false }}
	_, err := c.strand.RecoverWith(c.ctx, o)
	if slices.Equal(check.AskedToGiveUp(err), []string{m.id.String()}) { // its relays have gone back to before its list
		o.Lost = []ids.Device{m.id}
		_, err = c.strand.RecoverWith(c.ctx, o)
	}
	if check.AskedToTrust(err) != "" {
		m.world.report(check.Converges, "%s is asked to trust a device, though all are stopped: %v", m.name, err)
	}
	// A sole voter may not have noticed its loss, which the other devices still must.
	return err == nil || errors.Is(err, failure.Invalid) && c.read(check.Fresh).Code == ""
}

// follows has a machine's user open a link from a recovered strand.
func (m *machine) follows(founder *machine) bool {
	from, c := founder.client(), m.client()
	if from.strand == nil || c.strand == nil {
		return false
	}
	unknown := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) // a member leaves the link unused
	_, err := c.node.Join(c.ctx, invite.Link{Strand: from.strand.ID(), Key: unknown, View: from.strand.View()}, m.name)
	return err == nil
}

// useAndAudit has each machine work, from its first fresh read on, and ends the history.
func (w *world) useAndAudit(machines []*machine) bool {
	var clients []client
	for _, m := range machines {
		if w.eventually(m.name+" reads", func() bool { return m.strand() != nil && m.client().read(check.Fresh).Code == "" }) {
			clients = append(clients, m.client())
		}
	}
	for _, c := range clients {
		c.pay()
		c.payInteractively()
		c.queue()
		c.read(check.Stale)
		w.eventually(c.name+" has a verdict on every write", func() bool { return c.strand.Outbox().Waiting() == 0 })
		c.takeVerdicts(1) // a commit that isn't dismissed would be sent again in the next history
	}
	var audit check.Audit
	if len(clients) > 0 {
		audit = w.audit(clients, nil)
	}
	return len(w.endHistory(audit).Findings) == 0
}

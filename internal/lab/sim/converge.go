package sim

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/feed"
	"github.com/strandline/strandline/internal/strands/strand"
)

// converge demands that the healed strand settles by itself, and then audits it.
func (w *world) converge() check.Audit {
	time.Sleep(2 * longestStray)
	var members, removed []client
	for _, m := range w.all() {
		l, s := m.life.Load(), m.strand()
		switch {
		case l == nil:
			continue
		case s == nil:
			w.report(check.Converges, "%s has lost the strand", m.name)
			continue
		case m.member.Load():
			members = append(members, client{l, s})
		case m.removed.Load():
			removed = append(removed, client{l, s})
		}
		w.eventually(m.name+" has a verdict on every write", func() bool { return s.Outbox().Waiting() == 0 })
		client{l, s}.collectVerdicts()
	}
	if len(members) == 0 {
		return check.Audit{}
	}
	mayNotWrite := func(c client) bool { return c.node.Host().IsGuest(c.strand) }
	op := oneOf(w.dice, slices.DeleteFunc(slices.Clone(members), mayNotWrite)...).payNothing()
	if op.Code != "" {
		w.report(check.Converges, "%s could not commit after the faults: %s", op.Node, op.Message)
	}
	w.demandAgreement(members, op.Position)
	w.demandSilence(members[0].strand, len(members)-len(w.all(isStorage)))
	return w.audit(members, removed)
}

// demandAgreement asks nothing of any node, since asking would wake it. An idle device checks its feed only rarely.
func (w *world) demandAgreement(members []client, position uint64) {
	time.Sleep(2*feed.IdleCheck + patience)
	first := members[0].strand.Status()
	for _, c := range members {
		status := c.strand.Status()
		if status.Position < position || status.Checksum != first.Checksum || !c.seesVoters(status) {
			w.report(check.Converges, "%s is left at %+v after a commit at %d", c.name, status, position)
		}
	}
}

// demandSilence allows only each follower's rare check of its feed, for which its source checks with the other voters.
func (w *world) demandSilence(s *strand.Strand, followers int) {
	const checks = 3
	since := w.now()
	time.Sleep(checks * feed.IdleCheck)
	messages := w.messagesSince(since)
	if r, err := s.Roster(); err == nil && r.Pooled != nil { // the pool's own strand looks for the voters that were stopped
		messages = slices.DeleteFunc(messages, func(e *wire.Envelope) bool { id, _ := ids.StrandFrom(e.GetStrand()); return id != s.ID() })
	}
	feeds, probes := 2*(checks+1)*followers, 2*(checks+1)*followers*(len(w.all(isStorage))-1)
	for _, e := range messages {
		switch {
		case e.GetFollow() != nil || e.GetFeed() != nil:
			feeds--
		case e.GetProbe() != nil && e.GetProbe().GetNeed() == wire.Probe_CURIOUS || e.GetStanding() != nil:
			probes--
		default:
			feeds = -1
		}
		if feeds < 0 || probes < 0 {
			w.report(check.Converges, "an idle strand sent %d messages in an hour, such as %.100v", len(messages), e.String())
			return
		}
	}
}

func (w *world) audit(members, removed []client) (audit check.Audit) {
	for _, c := range members {
		read := c.read(check.Fresh)
		ledger, err := c.ledger()
		if read.Code != "" || err != nil {
			w.report(check.Converges, "%s could not be audited: %s %v", c.name, read.Message, err)
			continue
		}
		audit.Ledger = ledger
		audit.Replicas = append(audit.Replicas, check.Replica{Node: c.name, State: read.State, Ledger: check.Digest(ledger)})
	}
	r, err := members[0].strand.Roster()
	if err != nil {
		return audit
	}
	for d := range r.Devices.All() {
		audit.Devices = append(audit.Devices, d.ID.String())
	}
	for _, c := range removed {
		if device, held := r.Devices.Get(c.id), c.strand.Status().Position; device.Removed && held >= device.Since {
			w.report(check.RemovedReads, "%s was removed at %d, and holds position %d", c.name, device.Since, held)
		}
	}
	return audit
}

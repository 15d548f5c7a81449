package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/strandline/strandline/internal/basics/failure"
)

// ExpirySlack allows for expiry times that are kept in whole seconds, and for the voters' clock being an estimate.
const ExpirySlack = 2 * time.Second

// checkRemovals uses the removal's position where a reply has one, and real time where it has none.
func (c *checker) checkRemovals() {
	removals, demotions := c.firstSuccesses(Remove), c.firstSuccesses(Demote)
	beyond := func(op, removal *Op) bool { return removal.Position > 0 && op.Position > removal.Position }
	for _, op := range c.ops {
		if removal := removals[op.Device]; removal != nil && slices.Contains([]Kind{Read, Look, Live, Glance, LiveGlance}, op.Kind) && op.End > removal.Start {
			leaked := op.succeeded() && (beyond(op, removal) || c.beganAfter(c.committedIn(op), removal.End))
			c.expect(!leaked, RemovedReads, "a removed device read something ordered after its removal", removal, op)
		}
	}
	for _, w := range c.writes {
		if removal := cmp.Or(demotions[w.first().Device], removals[w.first().Device]); removal != nil {
			late := c.beganAfter(w.seq, removal.End) || slices.ContainsFunc(w.acknowledgements(), func(ack *Op) bool { return beyond(ack, removal) })
			c.expect(!late, RemovedWrites, "a device committed after it had lost the right to", append(w.evidence(), removal)...)
		}
	}
}

// committedIn returns how much of the ledger a read is known to have shown. A provisional state's last rows are the
// device's own, and others may have taken their places since. checkLooks verifies that it has nothing else beyond its position.
func (c *checker) committedIn(read *Op) (seq int64) {
	if !read.Provisional {
		return read.State.Seq
	}
	least, _ := c.seqsAt(read.Position)
	return max(least, read.State.Seq-int64(len(read.Tail)))
}

// firstSuccesses returns, by subject, the first request of a kind that succeeded.
func (c *checker) firstSuccesses(kind Kind) map[string]*Op {
	found := map[string]*Op{}
	for _, op := range slices.Backward(c.ops) {
		if op.Kind == kind && op.succeeded() {
			found[op.Subject] = op
		}
	}
	return found
}

// beganAfter reports whether the transfer at seq was first asked for after t.
func (c *checker) beganAfter(seq int64, t time.Duration) bool {
	if seq < 1 || seq > int64(len(c.record.Audit.Ledger)) {
		return false
	}
	w := c.byID[c.record.Audit.Ledger[seq-1].Transfer.ID]
	return w != nil && w.first().Start > t
}

// checkInvitations has no witness of the order, and few requests to each invitation, so it lets Porcupine search for one.
func (c *checker) checkInvitations() {
	uses := map[string][]*Op{}
	for _, op := range c.ops {
		if op.Kind == Join || op.Kind == Revoke {
			uses[op.Subject] = append(uses[op.Subject], op)
		}
	}
	for _, invite := range c.ops {
		if invite.Kind != Invite || !invite.succeeded() {
			continue
		}
		ops := uses[invite.Subject]
		var history []porcupine.Operation
		for _, op := range ops {
			end := op.End
			if !op.decisive() {
				end = Forever
			}
			history = append(history, porcupine.Operation{Input: op, Call: int64(op.Start), Return: int64(end)})
		}
		c.expect(porcupine.CheckOperations(invitationModel(invite), history), SingleUse,
			"no order of these requests explains their replies", append([]*Op{invite}, ops...)...)
	}
	c.checkAdmitted()
}

// decisive reports whether a join or revocation was answered in a way that says what became of it.
func (o *Op) decisive() bool {
	return o.succeeded() || o.Code == failure.InviteUsed || o.Code == failure.InviteExpired || o.Code == failure.InviteInvalid
}

type invitation struct {
	holder  string
	revoked bool
}

func invitationModel(invite *Op) porcupine.Model {
	m := porcupine.NondeterministicModel{
		Init: func() []any { return []any{invitation{}} },
		Step: func(state, input, _ any) (next []any) {
			s, op := state.(invitation), input.(*Op)
			if after, possible := s.accept(invite, op); possible && (op.succeeded() || !op.decisive()) {
				next = append(next, after)
			}
			if !op.succeeded() && s.mayRefuse(invite, op) {
				next = append(next, s)
			}
			return next
		},
	}
	return m.ToModel()
}

// accept returns the state after op has succeeded, if it can.
func (s invitation) accept(invite, op *Op) (after invitation, possible bool) {
	switch {
	case op.Kind == Revoke:
		return invitation{revoked: true}, s.holder == ""
	case s.holder != "":
		return s, s.holder == op.Device
	default:
		return invitation{holder: op.Device}, !s.revoked && op.Start < invite.End+invite.Lifetime+ExpirySlack
	}
}

// mayRefuse reports whether op's error is true of the invitation.
func (s invitation) mayRefuse(invite, op *Op) bool {
	switch {
	case !op.decisive():
		return true
	case op.Kind == Revoke:
		return s != invitation{}
	case s.holder == op.Device:
		return false // the device that redeemed it can always resume
	case op.Code == failure.InviteUsed:
		return s.holder != ""
	case op.Code == failure.InviteExpired:
		return invite.MayLapse || op.End > invite.Start+invite.Lifetime-ExpirySlack
	default:
		return s != invitation{} || op.End > invite.Start+invite.Lifetime-ExpirySlack
	}
}

// checkAdmitted compares joins with the final roster, which also shows those whose reply was lost.
// It relies on each device trying only one invitation.
func (c *checker) checkAdmitted() {
	if len(c.record.Audit.Replicas) == 0 {
		return
	}
	admitted := map[string]*Op{}
	for _, op := range c.ops {
		if op.Kind != Join {
			continue
		}
		listed := slices.Contains(c.record.Audit.Devices, op.Device)
		if op.succeeded() {
			c.expect(listed, Durable, "a device that joined is not in the roster", op)
		}
		if listed {
			other := admitted[op.Subject]
			c.expect(other == nil || other.Device == op.Device, SingleUse, "one invitation put two devices in the roster", other, op)
			c.expect(op.succeeded() || !op.decisive(), SingleUse, "a device that was turned away is in the roster", op)
			admitted[op.Subject] = op
		}
	}
}

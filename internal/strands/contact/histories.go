package contact

import (
	"context"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// NewArbiter adds the options that are alike on every device to State, CatchUp, Commit and Move.
func (c *Contact) NewArbiter(o arbiter.Options) *arbiter.Arbiter {
	d := c.Device
	o.Self, o.Network, o.Now, o.Hidden, o.Awake = d.Self, d.Network, d.Now, d.Hidden, d.Awake
	o.Strand, o.Voters, o.Membership, o.Remember = c.ID, c.Courier, c.Membership, c.Remember
	o.Go, o.Call = c.Once, c.Call
	o.Send = func(to ids.Device, e *wire.Envelope) { c.Send(to, link.Urgent, e) }
	commit := o.Commit
	o.Commit = func(ctx context.Context, op []byte) error { // a choice may take storage away
		_, err := c.submitBy(ctx, op, func(op []byte) (txn.Receipt, error) { return txn.Receipt{}, commit(ctx, op) })
		return err
	}
	return arbiter.New(o)
}

// Meet takes a message from another history, and reports whether it may be acted on all the same.
func (c *Contact) Meet(from ids.Device, e *wire.Envelope) bool {
	if standing := e.GetStanding(); standing != nil {
		c.Arbiter.Shown(from, standing.GetCouncils())
		return false
	}
	// A refusal is true on any history, and probes and summonses are how histories meet.
	return member.IndexNamedBy(e) == 0
}

// Switch has the device talk to the voters of another history. The move must be on disk, and the outbox held for a
// recheck, so that nothing is sent there too early, after a crash either.
func (c *Contact) Switch(m arbiter.Move) {
	c.Submitter.Renumber()
	c.Courier.Switch(m.To)
	c.Log.Info("this device has moved to another history of the strand", "epoch", m.To.GetEpoch(), "going_back", len(m.Steps) == 0)
	c.Courier.Probe(wire.Probe_EXPECTANT)
	c.Arbiter.Moved()
}

package txn

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A device that keeps no copy has an empty replica, and runs its SQL on voters. In place of the roster it keeps
// an outline of that, which it renews when it is in touch with the voters anyway.

// AskOutline asks a voter for the part of the present roster that this device needs, or for all of it.
func (c *RemoteClient) AskOutline(ctx context.Context, whole bool) (_ *roster.Roster, encoded []byte, _ error) {
	encoded = c.Membership().GetOutline()
	request := &wire.Outline{Whole: whole, Known: roster.OutlineDigest(encoded)}
	reply, _, err := c.askAny(ctx, func(ids.Device) *wire.Call {
		return &wire.Call{Request: &wire.Call_Outline{Outline: request}, History: c.History()}
	})
	if err != nil {
		return nil, nil, err
	}
	if !bytes.Equal(reply.GetBody(), request.GetKnown()) {
		encoded = reply.GetBody()
	}
	r, err := roster.FromOutline(encoded)
	return r, encoded, err
}

// RenewOutline is what catching up means for a device that keeps no copy.
func (c *RemoteClient) RenewOutline(ctx context.Context) error {
	history, relays := c.History(), c.Membership().GetRelays()
	r, encoded, err := c.AskOutline(ctx, false)
	if err != nil {
		return err
	} else if c.History() != history { // so either may have answered
		return c.RenewOutline(ctx)
	}
	err = c.RememberWithin(ctx, func(m *wire.Membership) {
		if m.Outline, m.OutlineHistory, m.Link = encoded, history, ""; slices.Equal(m.GetRelays(), relays) { // or the leader has named a later list meanwhile
			m.SetRelays(r.Relays)
		}
		if me := r.Devices.Get(c.Device.Self); history == council.History(m.GetCouncil()) {
			m.SettleJoining(me.Since, me.Member)
		}
	})
	c.NoteOutlineCurrent()
	c.SetOutline(r, history)
	return err
}

// RenewOutlineIfOld is called when a leader has just answered.
func (c *RemoteClient) RenewOutlineIfOld() {
	if !c.KeepsNoCopy() || c.Outline() == nil {
		return
	}
	current := c.OutlineOf(c.History()) != nil
	for _, answer := range c.Courier.Vouched() {
		current = current && !c.lacksRestore(answer.GetRestoredAt())
	}
	if !current || c.OutlineIsOld() {
		c.renewOutlineSoon()
	}
}

// HeardOfRestore takes a voter's word for the position of the last restore.
func (c *RemoteClient) HeardOfRestore(position uint64) {
	if c.lacksRestore(position) {
		c.renewOutlineSoon()
	}
}

// lacksRestore reports whether the device goes by an outline from before the restore at a position.
func (c *RemoteClient) lacksRestore(position uint64) bool {
	outline := c.Outline()
	return outline != nil && outline.Restores.Latest() < position && c.KeepsNoCopy()
}

func (c *RemoteClient) renewOutlineSoon() {
	c.Once(&c.renewing, func(ctx context.Context) {
		if c.RenewOutline(ctx) != nil {
			task.Sleep(ctx, timing.BackgroundRetry)
		}
	})
}

// AskOfChangelog puts a query of the changelog to a voter. Once the leader knows of leaps, one that doesn't could wrongly say that a part is gone.
func (c *RemoteClient) AskOfChangelog(ctx context.Context, call *wire.Call) (*wire.Reply, error) {
	targets := func() []ids.Device {
		all := c.targets()
		if c.LacksLeaps(all[0]) {
			return all
		}
		return slices.DeleteFunc(all, c.LacksLeaps)
	}
	reply, _, err := c.askAmong(ctx, targets, func(ids.Device) *wire.Call { return proto.CloneOf(call) })
	return reply, err
}

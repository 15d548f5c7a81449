package follow

import (
	"context"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/catchup"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Mend repairs a damaged replica from other members' copies, trying one of them first. It is for when no voter is left to copy,
// and this replica may hold commits that no other does.
func (c *Copier) Mend(ctx context.Context, first ids.Device) error {
	const maxDonors = 8
	state, donors := c.Replica.State(), []ids.Device{first}
	if !state.Mendable() {
		return nil
	}
	// A confined member may never have said that its copy has gone, and a call would show it this device.
	hasCopy := func(d roster.Device) bool { return !d.NoCopy && !state.Roster.IsConfined(d.ID) }
	for _, d := range state.Roster.Active(func(d roster.Device) bool { return d.ID != c.Device.Self && d.ID != first && hasCopy(d) }) {
		if len(donors) < maxDonors && !c.Device.Network.Path(d.ID).Offline {
			donors = append(donors, d.ID)
		}
	}
	err := catchup.Mend(ctx, c.Replica.Pages(), donors, func(ctx context.Context, to ids.Device, lane link.Lane, request []byte) ([]byte, error) {
		reply, err := c.Call(ctx, to, lane, &wire.Call{Request: &wire.Call_Pages{Pages: request}, History: state.History()})
		return reply.GetBody(), err
	})
	if err != nil {
		return err
	}
	return c.Replica.Replaced()
}

package txn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// LongestHold is the longest that a voter holds a read back. That bounds how long one which is cut off from the others,
// and so hears of no commit, can keep a live query standing still.
const LongestHold = 15 * time.Second

func liveCall(program []byte, live *wire.Live) callFor {
	return func(ids.Device) *wire.Call {
		return &wire.Call{Request: &wire.Call_RemoteRead{RemoteRead: program}, Live: live}
	}
}

// RunLive is [RemoteClient.Run] for live queries. It also returns the voter that answered.
func (c *RemoteClient) RunLive(ctx context.Context, program []byte, live *wire.Live) (*wire.Reply, ids.Device, error) {
	reply, answered, err := c.askAny(ctx, liveCall(program, live))
	return reply, answered.voter, err
}

// RunHeld is RunLive at one voter, which may hold the read back. It fails if that falls silent.
func (c *RemoteClient) RunHeld(ctx context.Context, voter ids.Device, program []byte, live *wire.Live) (*wire.Reply, error) {
	reply, _, err := c.ask(ctx, liveCall(program, live), []ids.Device{voter}, 0)
	c.noteReply(reply, err)
	return reply, err
}

package txn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// LongestHold is the longest that a voter holds a read back. That bounds how long one which is cut off from the others,
// and so hears of no commit, can keep a live query standing still.
const LongestHold = 15 * time.Second

// HoldBeat is how often a device hears that its read is still held, and so about how soon it notices a voter's death.
const HoldBeat = 2 * time.Second

// LongestRest bounds the pause after a live query has run, here or on a voter. Most of the time that it took may have been
// a frozen process's, or a hung disk's.
const LongestRest = 2 * time.Second

// Every round sends every query, so both their number and the size of each are bounded.
const (
	MaxLiveQueries    = 256
	MaxLiveQueryBytes = 64 << 10
)

// MaxLiveReply bounds the results in one answer to live queries, in bytes.
const MaxLiveReply = programs.MaxResult + 4<<20

// ErrNotOneQuery ends a live query that gives no result, or several.
var ErrNotOneQuery = failure.New(failure.Invalid, "a live query must be one statement, with one result")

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

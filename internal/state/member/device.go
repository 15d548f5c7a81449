package member

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/uptime"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// Device is what any device has, and shares among its strands.
type Device struct {
	Key     ed25519.PrivateKey
	Self    ids.Device
	Level   level.Level
	Records kv.Disk
	Network link.Network
	Now     func() time.Time
	Logger  *slog.Logger
	Counts  Counts
	// Uptime is nil in a browser, and in a simulation, whose clock the machine's doesn't follow.
	Uptime func() uptime.Reading
	// Hidden says that members must not learn the device's address, so that it calls no relay on a mere member's word.
	Hidden bool
	// TellsUnsent says that the application can ask which queued writes have never left, so that none leaves without proof of a quorum.
	TellsUnsent bool
	// CallSelf serves a voter's calls to itself. It is nil on a device that never votes.
	CallSelf func(ctx context.Context, strand ids.Strand, call *wire.Call, promised Promise) (*wire.Reply, error)
	// Panicked, unless nil, is told of a panic in a strand's tasks or background work, which otherwise ends the process. It must not block.
	Panicked func(strand ids.Strand, cause error)

	// KeyForAll is the public half of the device's recovery key for all its strands, if it has one.
	KeyForAll atomic.Pointer[ed25519.PublicKey]

	Suspended, Metered atomic.Bool
	// NetworkChanged is broadcast after either of those has changed.
	NetworkChanged task.Signal

	calls calls
}

// Counts is told what a device does, for its metrics.
type Counts interface {
	// Observe counts a transaction that has ended.
	Observe(err error, wait time.Duration)
	// Sent counts a message to another device.
	Sent(e *wire.Envelope)
}

// Awake returns once the device is not suspended.
func (d *Device) Awake(ctx context.Context) error {
	return d.NetworkChanged.Until(ctx, func() bool { return !d.Suspended.Load() })
}

// Send sends a message that belongs to no history of a strand, such as a call or its reply.
func (d *Device) Send(to ids.Device, lane link.Lane, strand ids.Strand, e *wire.Envelope) {
	e.Strand = strand[:]
	d.Counts.Sent(e)
	d.Network.Send(to, link.Message{Lane: lane, Data: wire.Marshal(e), Flow: link.FlowOf(strand, lane), Letter: e.MayBeLetter()})
}

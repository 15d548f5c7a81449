package local

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/catchup"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/level"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/quota"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
	"github.com/strandline/strandline/internal/witness"
)

// Device is what all the strands of one node share.
type Device struct {
	Key     ed25519.PrivateKey
	Self    ids.Device
	Level   level.Level
	Disk    *store.Store
	Pool    *engine.Pool
	Witness *witness.Witness
	Donor   *catchup.Donor
	Quota   *quota.Quota
	Network link.Network
	Now     func() time.Time
	Logger  *slog.Logger
	Metrics *Metrics
	// Hidden says that members must not learn the device's address, so that it calls no relay on a mere member's word.
	Hidden bool
	// Recalls paces the read indexes that stale reads ask for after a crash. Each may need an election, and a scan of all
	// a server's strands would otherwise put thousands of those ahead of the ones that commits wait for.
	Recalls *task.Turns[ids.Strand]
	// Call sends one request and waits for its reply. Only a remote read is promised anything.
	Call func(ctx context.Context, to ids.Device, lane link.Lane, strand ids.Strand, call *wire.Call, promised Promise) (*wire.Reply, error)

	Suspended, Metered atomic.Bool
	// NetworkChanged is broadcast after either of those has changed.
	NetworkChanged task.Signal

	ledger ledger
}

// MaxRecalls is half of the elections that a node runs at once.
const MaxRecalls = 16

// Promise tells a caller to expect its reply, or another promise, within a time.
type Promise func(within time.Duration)

// Awake returns once the device is not suspended.
func (d *Device) Awake(ctx context.Context) error {
	return d.NetworkChanged.Until(ctx, func() bool { return !d.Suspended.Load() })
}

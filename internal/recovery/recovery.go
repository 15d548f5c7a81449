// Package recovery continues a strand whose majority is gone for good, and decides which recoveries a device believes.
//
// A recovery rests on one admin's signature, and that admin may have been removed while the device slept. Only the voters
// would know, and their silence proves nothing. So a device follows a recovery if most of them confirm it, or else if its
// user consents. It then keeps an appeal to them open, and goes back should they return and dispute the recovery.
package recovery

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// Voters is a device's contact with the voters that it believes in. Package courier provides it.
type Voters interface {
	Voters() *wire.Council
	Leader() ids.Device
	Adopt(next *wire.Council) bool
	Introduce(d ids.Device)
	Forget()
}

// Options connect an [Arbiter] to its strand.
type Options struct {
	Strand  ids.Strand
	Self    ids.Device
	Network link.Network
	Voters  Voters
	Now     func() time.Time
	// Hidden says that members must not learn the device's address, as one could by naming a relay of its own.
	Hidden bool

	State func() *replica.State
	// AtLastCommit is [replica.Replica.AtLastCommit].
	AtLastCommit func() *replica.State
	Membership   func() *wire.Membership
	// Remember changes the membership, durably.
	Remember func(change func(*wire.Membership)) error
	Send     func(to ids.Device, e *wire.Envelope)
	Call     func(ctx context.Context, to ids.Device, call *wire.Call) (*wire.Reply, error)
	// CatchUp returns once the replica holds every commit acknowledged before the call.
	CatchUp func(ctx context.Context) error
	// Move puts the device on another history.
	Move func(ctx context.Context, m Move) error
	// Go runs a job in the background until the strand closes, unless running says that one of its kind is.
	Go func(running *atomic.Bool, job func(context.Context))
	// Awake returns once the device is not suspended.
	Awake func(ctx context.Context) error
}

// Arbiter decides which history of a strand a device is on. It is safe for concurrent use.
type Arbiter struct {
	Options
	checking, appealing, pursuing, reopening, summoning, telling atomic.Bool
	moved, shown                                                 task.Signal
	// told has a key for each history whose former voters have answered this one's.
	told sync.Map
	// contested says that an open appeal had that ruling at its last hearing.
	contested atomic.Bool
	// claim is the recovery that was last shown to the device, and refuted the last that the voters disputed.
	claim   atomic.Pointer[claim]
	refuted atomic.Pointer[wire.Council]
}

// NewArbiter returns an Arbiter, which does nothing until it is shown a recovery or started.
func NewArbiter(o Options) *Arbiter { return &Arbiter{Options: o} }

// Start tells others of a recovery that this device made, appeals against those that it believes, and follows one that
// it has confirmed. It doesn't block, and may be called again.
func (a *Arbiter) Start() {
	a.summon()
	a.reopenAppeal()
	a.appeal()
	a.pursue()
}

// Moved is Start, for a device that has just moved to another history.
func (a *Arbiter) Moved() {
	a.claim.Store(nil)
	a.contested.Store(false)
	a.moved.Broadcast()
	a.Start()
}

// MayRecover reports whether a roster lets a device or recovery key authorize a recovery.
func MayRecover(r *roster.Roster, authority ids.Device) bool {
	return r != nil && r.MayRecover(authority)
}

// hadRight is [MayRecover] for a recovery that has been made. An earlier release's appeal may not say which, and it is then nil.
func hadRight(r *roster.Roster, authority ids.Device, recovery *wire.Council) bool {
	return r != nil && r.MayRecoverFrom(authority, cmp.Or(recovery.GetAdopted(), math.MaxUint64))
}

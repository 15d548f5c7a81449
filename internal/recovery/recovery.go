// Package recovery continues a strand whose majority is gone for good, and decides which recoveries a device believes.
//
// A recovery rests on one admin's signature, and that admin may have been removed while the device slept. So before the
// device believes one, it holds an inquiry among the voters that are said to be lost. If they stay silent it believes
// the recovery, but keeps an appeal to them open. Should they return and dispute it, the device goes back.
package recovery

import (
	"context"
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
	Probe(need wire.Probe_Need)
	Introduce(d ids.Device)
	MajorityAnswers() bool
	ExpectVoters()
}

// Options connect an [Arbiter] to its strand.
type Options struct {
	Strand  ids.Strand
	Self    ids.Device
	Network link.Network
	Voters  Voters
	Now     func() time.Time

	State      func() *replica.State
	Membership func() *wire.Membership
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
	inquiring, appealing, summoning atomic.Bool
	moved                           task.Signal
	// claim is the recovery that was last shown to the device, and that it might believe.
	claim atomic.Pointer[claim]
	// unproven is when a recovery was last shown that this device, having no roster, can't check.
	unproven atomic.Pointer[time.Time]
}

// NewArbiter returns an Arbiter, which does nothing until it is shown a recovery or started.
func NewArbiter(o Options) *Arbiter { return &Arbiter{Options: o} }

// Start tells others of a recovery that this device made, and appeals against those that it believes. It doesn't block,
// and may be called again.
func (a *Arbiter) Start() {
	a.summon()
	a.appeal()
}

// Moved is Start, for a device that has just moved to another history.
func (a *Arbiter) Moved() {
	a.moved.Broadcast()
	a.Start()
}

// MayRecover reports whether a roster lets a device or recovery key authorize a recovery.
func MayRecover(r *roster.Roster, authority ids.Device) bool {
	return r != nil && r.MayRecover(authority)
}

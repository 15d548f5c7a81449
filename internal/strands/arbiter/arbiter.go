// Package arbiter decides which history of a strand a device is on. It needs no replica.
//
// A recovery rests on one admin's signature, and that admin may have been removed while the device slept. Only the voters
// would know, and their silence proves nothing. So it is put to them as a transaction, which rejects it, closes their history,
// or freezes that until an admin has chosen: see [roster.Close]. A device leaves a history only if most of its voters say
// that it is closed, on its own user's word, or if that leaves nothing behind: see [Arbiter.withdraw].
package arbiter

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Voters is a device's contact with the voters that it believes in. Package courier provides it.
type Voters interface {
	Voters() *wire.Council
	Adopt(next *wire.Council) bool
	Introduce(d ids.Device)
	Forget()
}

// State is what a device holds of a strand. One that keeps no copy has only an outline for its Roster.
type State struct {
	Roster *roster.Roster
	// Councils is the copy's chain of voters, and Point its place in History.
	Councils []*wire.Council
	History  uint64
	Point    council.Point
	// Usable says that the copy is a whole, sound database.
	Usable bool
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

	State      func() State
	Membership func() *wire.Membership
	// Remember changes the membership, durably.
	Remember func(change func(*wire.Membership)) error
	Send     func(to ids.Device, e *wire.Envelope)
	Call     func(ctx context.Context, to ids.Device, lane link.Lane, call *wire.Call) (*wire.Reply, error)
	// CatchUp returns once the replica holds every commit acknowledged before the call.
	CatchUp func(ctx context.Context) error
	// Commit sends the leader an Op, and returns once the replica has applied it. Only [Arbiter.ServeClose] needs it.
	Commit func(ctx context.Context, op []byte) error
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
	checking, delivering, pursuing, summoning atomic.Bool
	// added is signalled when there may be a new notice, and shown when there is a new rumour.
	added, shown task.Signal
	// told has a key for each recovered history whose notice needs no more delivering in this run.
	told sync.Map
	// rulings has, for each history that a notice is for, the [wire.Ruling] of its last delivery.
	rulings sync.Map
	// rumour is the recovery that was last shown to the device, and refuted the last that its history rejected.
	rumour  atomic.Pointer[rumour]
	refuted atomic.Pointer[wire.Council]
}

// New returns an Arbiter, which does nothing until it is shown a recovery or started.
func New(o Options) *Arbiter { return &Arbiter{Options: o} }

// Start tells others of a recovery that this device made or followed, and follows one that has closed its history.
// It doesn't block, and may be called again.
func (a *Arbiter) Start() {
	a.summon()
	a.Review()
}

// Review starts what a change of the replica or the membership calls for. It doesn't block.
func (a *Arbiter) Review() {
	a.deliver()
	a.pursue()
}

// Moved is Start, for a device that has just moved to another history.
func (a *Arbiter) Moved() {
	a.rumour.Store(nil)
	a.rulings.Clear()
	a.added.Broadcast()
	a.Start()
}

// history names the one that the device is on. Its replica may have yet to copy that.
func (a *Arbiter) history() uint64 { return council.History(a.Voters.Voters()) }

// accepts is [roster.Roster.Accepts], by what the device knows.
func (a *Arbiter) accepts(recovery *wire.Council) bool {
	r := a.State().Roster
	return r != nil && r.Accepts(a.Strand, recovery)
}

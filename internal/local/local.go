// Package local holds what every part of a device's work in one strand starts from: the replica, the record of its
// membership, the way to the voters, and a lifetime. It plays no role, and knows none of the parts that do.
package local

import (
	"context"
	"log/slog"
	"math"
	"sync/atomic"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

// ErrClosed ends whatever is waiting on a strand when its node stops.
var ErrClosed = store.ErrClosed

// Strand is safe for concurrent use.
type Strand struct {
	*task.Scope
	Device  *Device
	ID      ids.Strand
	Log     *slog.Logger
	Replica *replica.Replica
	Courier *courier.Courier
	Own     OwnCommits

	hooks  Hooks
	record record
	// outline is the part of the roster that a device with no copy knows.
	outline atomic.Pointer[roster.Roster]
	// mustReach, unless 0, is an index that only a copy can bring the replica to.
	mustReach atomic.Uint64
	probing   atomic.Bool
	grants    grants
}

// Hooks are how a [Strand] tells its owner of events. None may block.
type Hooks struct {
	// Changed is called when any of the [Strand.Facts] may have changed, which can be before Open returns.
	Changed func()
	// Receive takes a message that the device has sent to itself.
	Receive func(from ids.Device, e *wire.Envelope)
	// Heard, LookUp and Advice are as in [courier.Options].
	Heard  func(from ids.Device, s *wire.Standing)
	LookUp func()
	Advice func() string
}

// Open loads a strand's replica. The caller must close that after cancelling the scope and waiting for it.
func Open(d *Device, id ids.Strand, m *wire.Membership, hooks Hooks) (*Strand, error) {
	s := &Strand{Scope: task.NewScope(), Device: d, ID: id, Log: d.Logger.With("strand", m.GetName()), hooks: hooks}
	s.record.current.Store(m)
	s.Own.open(s)
	err := s.prepareWithoutCopy(m)
	if err == nil {
		s.Replica, err = replica.Open(replica.Options{
			Strand: id, Disk: d.Disk, Quota: d.Quota, Pool: d.Pool, Logger: s.Log, KeepLog: s.keepLog, Changed: hooks.Changed,
			Unpin: func(before uint64) { d.Donor.Unpin(id, before) },
		})
	}
	if err != nil {
		s.Cancel(err)
		return nil, err
	}
	s.Courier = courier.New(courier.Options{
		Paths: d.Network, Now: d.Now, Mismatch: s.mismatch,
		Strand: id, Send: s.Post, Council: m.GetCouncil(), JoinedAt: func() uint64 { return s.Membership().GetJoinedAt() },
		Removed: s.Removed, Learned: s.learned, Heard: hooks.Heard, Crowded: s.isCrowded, LookUp: hooks.LookUp, Advice: s.advice,
	})
	return s, nil
}

func (s *Strand) advice() string {
	if s.Device.Suspended.Load() {
		return "this device is suspended"
	}
	return s.hooks.Advice()
}

// Changed says that the device's role may have to change.
func (s *Strand) Changed() { s.hooks.Changed() }

func (s *Strand) keepLog(state *replica.State) (keep bool, pinned uint64) {
	pinned, isPinned := s.Device.Donor.OldestPin(s.ID)
	if !isPinned {
		pinned = math.MaxUint64
	}
	// A device whose storage has been taken away votes, and may lead, until the others can do without it.
	return state.Roster == nil || state.Roster.Devices[s.Device.Self].Storage || council.Has(state.Council(), s.Device.Self), pinned
}

// prepareWithoutCopy runs before the replica is opened. It finishes the deletion of a copy, which a crash may have cut short.
func (s *Strand) prepareWithoutCopy(m *wire.Membership) error {
	if r, err := roster.FromOutline(m.GetOutline()); err == nil { // otherwise it is fetched again
		s.outline.Store(r)
	}
	if !m.GetEraseCopy() {
		return nil
	}
	if err := replica.Erase(s.Device.Disk, s.ID); err != nil {
		return err
	}
	m.EraseCopy, m.MeteredBytes = false, 0
	return SaveMembership(s.Device.Disk, s.ID, m)
}

// Chore repeats fn until it succeeds, and then calls Changed. One runs at a time for each flag.
func (s *Strand) Chore(running *atomic.Bool, fn func(context.Context) error) {
	if !running.CompareAndSwap(false, true) {
		return
	}
	s.Go(func() {
		defer s.Changed()
		defer running.Store(false)
		for failures := 1; !s.Removed(); failures++ {
			history := council.History(s.Membership().GetCouncil())
			err := s.Device.Awake(s.Context())
			if err == nil {
				err = fn(s.Context())
			}
			if err == nil {
				return
			}
			// Failures from before a recovery say nothing of the strand after it.
			pause, cancel := context.WithTimeout(s.Context(), task.Backoff(failures, timing.FirstRetry, timing.BackgroundRetry))
			if s.Replica.Advanced().Until(pause, func() bool { return council.History(s.Membership().GetCouncil()) != history }) == nil {
				failures = 0
			}
			if cancel(); s.Context().Err() != nil {
				return
			}
			s.Log.Debug("trying again", "after", err)
		}
	})
}

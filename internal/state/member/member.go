// Package member holds what a device needs to belong to a strand, whether or not it has a replica: the record of its
// membership, the way to the voters, and a lifetime.
package member

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// ErrClosed ends whatever is waiting on a strand when its device stops.
var ErrClosed = kv.ErrClosed

// Strand is safe for concurrent use.
type Strand struct {
	task.Scope
	Device  *Device
	ID      ids.Strand
	Log     *slog.Logger
	Courier *courier.Courier

	hooks            Hooks
	keeper           Keeper
	record           record
	outline          atomic.Pointer[outline]
	outlinedAt       atomic.Int64 // in Unix seconds
	probing, hinting atomic.Bool
	tasks            loop.Owner
	// neededAt is the Unix second of the last call of NoteNeed.
	neededAt atomic.Int64
}

// Hooks are how a [Strand] tells its owner of events. None may block.
type Hooks struct {
	// Changed is called when anything that the device's role depends on may have changed, which can be before Open returns.
	Changed func()
	// Receive takes a message that the device has sent to itself.
	Receive func(from ids.Device, e *wire.Envelope)
	// Heard, LookUp and Advice are as in [courier.Options].
	Heard  func(from ids.Device, s *wire.Standing)
	LookUp func()
	Advice func() string
}

// Open starts from a membership as it was saved. The keeper is nil for a device that has no replica, and is not yet used.
func Open(d *Device, id ids.Strand, m *wire.Membership, hooks Hooks, keeper Keeper) *Strand {
	if keeper == nil {
		keeper = &recordsOnly{records: d.Records, strand: id}
	}
	s := &Strand{Device: d, ID: id, Log: d.Logger.With("strand", m.GetName()), hooks: hooks, keeper: keeper}
	s.BeginScope()
	if report := d.PanicsOf(id); report != nil {
		s.Panicked = func(cause error) {
			s.Freeze()
			report(cause)
		}
	}
	s.tasks.Strand, s.tasks.Panicked = id, s.Panicked
	s.record.saving = task.NewLongLock()
	s.record.current.Store(m)
	if r, err := roster.FromOutline(m.GetOutline()); err == nil { // otherwise it is fetched again
		s.outline.Store(&outline{r, m.GetOutlineHistory()})
	}
	s.Courier = courier.New(courier.Options{
		Paths: d.Network, Now: d.Now, Mismatch: s.mismatch, MayWrite: s.mayWrite, Panicked: s.Panicked,
		Hint: m.GetLeaderHint(), Hinted: s.noteHint, MaySendAhead: s.maySendAhead, Level: d.Network.Level,
		Strand: id, Send: s.Post, Repeat: d.Network.Repeat, Council: m.GetCouncil(), JoinedAt: func() uint64 { return s.Membership().GetJoinedAt() },
		Removed: s.Removed, Learned: s.learned, Heard: hooks.Heard, LookUp: hooks.LookUp, Advice: s.advice, Settle: s.settle,
	})
	if s.Deleted() {
		s.Courier.End(roster.ErrDeleted)
	}
	return s
}

func (s *Strand) advice() string {
	if s.Device.Suspended.Load() {
		return "this device is suspended"
	}
	return s.hooks.Advice()
}

// Changed says that the device's role may have to change.
func (s *Strand) Changed() { s.hooks.Changed() }

// Chore repeats fn until it succeeds, and then calls Changed. One runs at a time for each flag.
// A removed device starts none, or that call would ask for it again for ever.
func (s *Strand) Chore(running *atomic.Bool, fn func(context.Context) error) {
	if s.Removed() || !running.CompareAndSwap(false, true) {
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
			if s.Advanced().Until(pause, func() bool { return council.History(s.Membership().GetCouncil()) != history }) == nil {
				failures = 0
			}
			if cancel(); s.Context().Err() != nil {
				return
			}
			s.Log.Debug("trying again", "after", err)
		}
	})
}

// KnownRoster is the replica's roster, or the outline until the device has a copy. It may be nil.
func (s *Strand) KnownRoster() *roster.Roster { return cmp.Or(s.Held().Roster, s.Outline()) }

// NoteNeed says that the device reads or writes the strand, and so wants new commits without delay.
func (s *Strand) NoteNeed() { s.neededAt.Store(time.Now().Unix()) }

// Needed reports whether it has lately.
func (s *Strand) Needed() bool {
	at := s.neededAt.Load()
	return at != 0 && time.Since(time.Unix(at, 0)) < timing.InUse
}

// Held describes the device's copy.
func (s *Strand) Held() Held { return s.keeper.Held() }

// Advanced is broadcast when the copy, the membership or the outline has changed.
func (s *Strand) Advanced() *task.Signal { return s.keeper.Advanced() }

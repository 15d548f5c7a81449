package strand

import (
	"context"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// holdsDeletion reports whether a state has applied the deletion, on the history that the device follows.
// A false strand's is none, or its voters would sign for the true one.
func holdsDeletion(l *local.Strand, state *replica.State) bool {
	return state.Roster != nil && state.Roster.Deleted && !state.Diverged && state.History() == l.History() &&
		!council.Forged(l.ID, state.Config.GetCouncils())
}

// Delete is [contact.Contact.Delete].
func (s *Strand) Delete(ctx context.Context) error { return s.contact.Delete(ctx) }

// Deleted reports whether this device knows that an admin has deleted the strand.
func (s *Strand) Deleted() bool { return s.local.Deleted() }

// ErrNotDeleted is the answer of a voter that has yet to hear of a deletion.
var ErrNotDeleted error = failure.New(failure.Overloaded, "this device has not applied the strand's deletion")

// SignDeletion answers another voter that has applied it. If this one hasn't, it asks the rest how things stand.
func (s *Strand) SignDeletion(ctx context.Context, asker ids.Device, voters *wire.Council) (*wire.Deletion, error) {
	if !holdsDeletion(s.local, s.local.Replica.State()) && !s.Deleted() {
		if s.local.Courier.Introduce(asker); slices.Contains(s.Voters(), asker) {
			brief, cancel := context.WithTimeout(ctx, timing.TryElsewhere)
			defer cancel()
			_ = s.Refresh(brief) // it looks again below
		}
	}
	switch state := s.local.Replica.State(); {
	case holdsDeletion(s.local, state):
		return new(wire.Deletion).With(council.SignDeletion(s.local.Device.Key, s.ID(), state.Config.GetCouncils(), s.Membership().GetOutlived(), voters)), nil
	case s.Deleted():
		return new(wire.Deletion), nil
	}
	return nil, ErrNotDeleted
}

// Bury follows [Device.Deleted]. A voter gathers a majority's signatures, and gives its note to keep. Then the device records the deletion.
func (s *Strand) Bury(ctx context.Context, keep func(*wire.Note, *wire.Remains) error) error {
	ctx, done, err := s.local.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	head, err := s.local.Replica.Head()
	if err != nil {
		return err
	}
	defer head.Release()
	self, voters := s.local.Device.Self, head.Council()
	if !holdsDeletion(s.local, head.State) {
		return nil
	} else if council.Has(voters, self) {
		note := &wire.Note{Councils: head.Config.GetCouncils(), Relays: head.Roster.Relays}
		for _, d := range head.Roster.Active(func(d roster.Device) bool { return d.ID != self && (d.Storage || d.Host || council.Has(voters, d.ID)) }) {
			note.Untold = append(note.Untold, d.ID[:])
		}
		if note.Deletion = s.gatherSignatures(ctx, voters); council.ProveDeletion(s.ID(), voters, note.GetDeletion()) == nil {
			return failure.New(failure.NoQuorum, "no majority of the voters has applied the deletion yet")
		}
		var remains *wire.Remains
		err := s.local.Device.Pool.System(head.Base(), func(db programs.System) (err error) {
			remains, err = sequencer.ReadRemains(ctx, db, head.State)
			return err
		})
		if err != nil {
			return err
		} else if err := keep(note, remains); err != nil {
			return err
		}
	}
	defer s.submitter.Outbox.Kick()
	return s.local.NoteDeletion(ctx, council.Devices(voters))
}

// gatherSignatures waits for every voter that answers, so that each has applied the deletion while there is a group, and keeps a note too.
func (s *Strand) gatherSignatures(ctx context.Context, voters *wire.Council) *wire.Deletion {
	ctx, cancel := context.WithTimeout(link.Awaited(ctx), timing.Answer)
	defer cancel()
	all := new(wire.Deletion).With(council.SignDeletion(s.local.Device.Key, s.ID(), []*wire.Council{voters}, s.Membership().GetOutlived(), voters))
	var mu sync.Mutex
	var asking task.Group
	for _, d := range slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return d == s.local.Device.Self }) {
		asking.Go(func() {
			reply, err := s.local.Device.Call(ctx, d, link.Urgent, s.ID(), &wire.Call{Request: &wire.Call_Deletion{Deletion: voters}}, nil)
			if theirs := new(wire.Deletion); err == nil && wire.Unmarshal(reply.GetBody(), theirs) == nil {
				task.Locked(&mu, func() { all = all.With(theirs.GetSignatures()...) })
			}
		})
	}
	asking.Wait()
	return all
}

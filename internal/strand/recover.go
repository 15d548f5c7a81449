package strand

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/recovery"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// Recovery says where a recovered strand went on from.
type Recovery struct {
	// Adopted is the last position that was kept, and Position the first of the new epoch.
	Adopted, Position uint64
	// Unvouched names the other member whose replica was adopted, unless that was a storage device's.
	// Nothing is left to check its pages against, so the name is from the roster as it was before.
	Unvouched string
}

// Recover continues a strand whose majority is gone for good, from the most advanced replica within reach,
// with this device as its only voter. Commits that no such replica holds are lost.
func (s *Strand) Recover(ctx context.Context) (Recovery, error) {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return Recovery{}, err
	}
	defer done()
	if err := s.checkRecoverable(ctx); err != nil {
		return Recovery{}, err
	}
	if !s.exclusive.LockWithin(courier.GiveUpAfter) { // the steward holds it for moments, and a copy for long
		return Recovery{}, replica.ErrCopying
	}
	defer s.steward.Kick()
	defer s.exclusive.Unlock()
	s.dropRole()
	answers, unvouched, err := s.adoptCommitted(ctx)
	if err != nil {
		return Recovery{}, err
	}
	draft, err := s.replica.Draft()
	if err != nil {
		return Recovery{}, err
	}
	defer draft.Release()
	if err := s.adoptStored(ctx, draft, answers); err != nil {
		return Recovery{}, err
	}
	result, err := s.refound(ctx, draft)
	result.Unvouched = unvouched
	return result, err
}

var errNotAdmin = failure.New(failure.Forbidden, "only an admin can recover a strand")

func checkAdmin(r *roster.Roster, d ids.Device) error {
	if _, allowed, err := r.Authority(d); err != nil || !allowed.Has(caps.Admin) {
		return errNotAdmin
	}
	return nil
}

// checkStillAdmin looks beyond what has been applied: a removal that is only stored may have been acknowledged.
func checkStillAdmin(draft *replica.Draft, d ids.Device) error {
	r, err := draft.Roster()
	if err != nil {
		return err
	}
	return checkAdmin(r, d)
}

func (s *Strand) checkRecoverable(ctx context.Context) error {
	r, err := s.Roster()
	if err != nil {
		return err
	}
	if s.Removed() || checkAdmin(r, s.device.Self) != nil {
		return errNotAdmin
	}
	switch _, err := s.courier.ReadIndex(ctx); {
	case err == nil:
		return failure.New(failure.Invalid, "the strand has a working majority, so it needs no recovery")
	case errors.Is(err, failure.NoQuorum):
		return nil
	default:
		return err
	}
}

func (s *Strand) refound(ctx context.Context, head *replica.Draft) (Recovery, error) {
	if err := checkStillAdmin(head, s.device.Self); err != nil {
		return Recovery{}, err
	}
	seat, disk := ids.Nonce(), s.device.Witness.Disk()
	known, councils := s.courier.Voters(), head.Config.GetCouncils()
	from := council.Point{Index: head.Index, Term: head.Term, Position: head.Position}
	next := council.NewRecovery(s.device.Key, s.id, councils[len(councils)-1], known, from, s.device.Now())
	// The seat is saved first: after a crash in between, the recovery has either not happened or is whole.
	if err := s.remember(func(m *wire.Membership) { m.Seat, m.SeatDisk, m.VerifiedDisk = seat, disk, disk }); err != nil {
		return Recovery{}, err
	}
	chain, before := append(slices.Clone(councils), next), s.replica.State()
	err := s.device.beginEpoch(ctx, s.replica.Pages(), head, seat, chain, func(sys engine.System) error { return roster.Recover(sys, s.device.Self, seat) })
	if err == nil {
		err = s.replica.Replaced()
	}
	if err == nil {
		// The admin may have been removed without knowing it, so it appeals against its own recovery as others do.
		err = s.enterHistory(recovery.Move{From: known, To: next, Steps: []*wire.Council{next}}, before)
	}
	if err != nil {
		return Recovery{}, err
	}
	s.mustCopy.Store(false)
	s.takeRole()
	s.summon()
	return Recovery{Adopted: head.Position, Position: s.replica.State().Position}, nil
}

// summon keeps telling the other devices of a recovery made here, for some hours after each start,
// so that old voters that return don't carry on by themselves.
func (s *Strand) summon() {
	const rounds = 100
	if own := council.SinceRecovery(s.replica.State().Config.GetCouncils()); len(own) == 0 || council.Founder(own[0]) != s.device.Self {
		return
	}
	s.chore(&s.chores.summon, func(ctx context.Context) error {
		for round := 1; round <= rounds; round++ {
			for _, d := range s.replica.State().Roster.Active(func(d roster.Device) bool { return d.ID != s.device.Self }) {
				s.send(d.ID, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Summons{Summons: new(wire.Summons)}})
			}
			if !task.Sleep(ctx, task.Backoff(round/4, time.Second, 5*time.Minute)) {
				break
			}
		}
		return nil
	})
}

package strand

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/catchup"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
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

// surveyTime is how long a recovery waits for other replicas to say how far they have got.
const surveyTime = 3 * time.Second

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
	if !s.exclusive.TryLock() {
		return Recovery{}, replica.ErrCopying
	}
	defer s.steward.Kick()
	defer s.exclusive.Unlock()
	s.dropRole()
	if err := s.replica.AdoptLog(); err != nil {
		return Recovery{}, err
	}
	var unvouched string
	if best, index := s.survey(ctx); index > s.replica.State().Index {
		if r := s.replica.State().Roster; !r.Devices[best].Storage && r.Devices[best].Member != s.Member() {
			unvouched = r.Members[r.Devices[best].Member].Name
		}
		defer s.copying.Store(nil)
		if err := s.fetch(ctx, catchup.Options{Trusted: func() []ids.Device { return []ids.Device{best} }, AtLeast: index}); err != nil {
			return Recovery{}, err
		}
		if err := s.replica.Reload(); err != nil {
			return Recovery{}, err
		}
	}
	recovery, err := s.refound(ctx)
	recovery.Unvouched = unvouched
	return recovery, err
}

func (s *Strand) checkRecoverable(ctx context.Context) error {
	r, err := s.Roster()
	if err != nil {
		return err
	}
	if _, allowed, err := r.Authority(s.device.Self); err != nil || !allowed.Has(caps.Admin) || s.Removed() {
		return failure.New(failure.Forbidden, "only an admin can recover a strand")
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

// survey finds the device whose replica is furthest along, and among equals a storage device.
func (s *Strand) survey(ctx context.Context) (best ids.Device, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	type progress struct {
		device roster.Device
		index  uint64
	}
	others := s.replica.State().Roster.Active(func(d roster.Device) bool { return d.ID != s.device.Self })
	answers := make(chan progress, len(others))
	for _, d := range others {
		go func() {
			reply, _ := s.device.Call(ctx, d.ID, link.Urgent, s.id, &wire.Call{Request: &wire.Call_Progress{Progress: true}}, nil) // silence counts as 0
			answers <- progress{d, reply.GetIndex()}
		}()
	}
	for range others {
		if a := <-answers; a.index > index || a.index == index && a.device.Storage {
			best, index = a.device.ID, a.index
		}
	}
	return best, index
}

func (s *Strand) refound(ctx context.Context) (Recovery, error) {
	head, err := s.replica.Head()
	if err != nil {
		return Recovery{}, err
	}
	defer head.Release()
	seat, disk := ids.Nonce(), s.device.Witness.Disk()
	next := council.New(max(head.Epoch(), s.courier.Voters().GetEpoch())+1, 0, s.device.Self)
	next.Adopted = head.Index
	next.Signatures = []*wire.Signature{council.Sign(s.device.Key, s.id, next)}
	// The seat is saved first: after a crash in between, the recovery has either not happened or is whole.
	if err := s.remember(func(m *wire.Membership) { m.Seat, m.SeatDisk, m.VerifiedDisk = seat, disk, disk }); err != nil {
		return Recovery{}, err
	}
	chain := append(append([]*wire.Council{}, head.Config.GetCouncils()...), next)
	err = s.device.beginEpoch(ctx, s.replica.Pages(), head, seat, chain, func(sys engine.System) error { return roster.Recover(sys, s.device.Self, seat) })
	if err == nil {
		err = s.replica.Reload()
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
	state := s.replica.State()
	founder := func(c *wire.Council) bool {
		return c.GetEpoch() == state.Epoch() && c.GetNumber() == 0 && council.Has(c, s.device.Self)
	}
	if state.Epoch() == 0 || !slices.ContainsFunc(state.Config.GetCouncils(), founder) {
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

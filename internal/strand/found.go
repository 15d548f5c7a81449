package strand

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/recovery"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// Found writes a new strand whose only voter is this device, starting from the given database, and returns its
// id and its membership for the caller to save.
func Found(ctx context.Context, d *Device, f roster.Founding, from pages.Source) (ids.Strand, *wire.Membership, error) {
	if from.Count() > sequencer.MaxStrandPages {
		return ids.Strand{}, nil, failure.New(failure.TooLarge, "a strand holds at most %d GiB", sequencer.MaxStrandPages*pages.Size>>30)
	}
	var first *wire.Council
	f.Strand, first = council.First(d.Self)
	f.Device, f.Seat, f.Consent, f.Now = d.Self, ids.Nonce(), roster.SignConsent(d.Key, f.Strand), d.Now()
	p, err := d.Disk.Pages(f.Strand)
	if err == nil {
		err = d.beginEpoch(ctx, p, from, f.Seat, []*wire.Council{first}, func(s engine.System) error {
			return errors.Join(roster.Genesis(s, f), sequencer.CreateTables(s))
		})
	}
	if err != nil {
		return ids.Strand{}, nil, errors.Join(err, d.Disk.DropPages(f.Strand))
	}
	disk := d.Witness.Disk()
	return f.Strand, &wire.Membership{Name: f.Name, Relays: f.Relays, Council: first, Seat: f.Seat, SeatDisk: disk, VerifiedDisk: disk, JoinedAt: 1}, nil
}

// beginEpoch installs from, with one change by the system, as the first state of the last council's epoch.
func (d *Device) beginEpoch(ctx context.Context, p *store.Pages, from pages.Source, seat uint64, chain []*wire.Council, change func(engine.System) error) error {
	writer, err := d.Pool.NewWriter(from)
	if err != nil {
		return err
	}
	defer writer.Close()
	if err := writer.System(change); err != nil {
		return err
	}
	changes, _ := writer.Cut()
	whole := pages.Overlay{Base: from, Changes: changes}
	staging, err := p.Stage()
	if err != nil {
		return err
	}
	var page pages.Page
	for n := range whole.Count() {
		if err := errors.Join(ctx.Err(), whole.Read(n, &page), staging.Write(n, &page)); err != nil {
			return err
		}
	}
	sum, err := pages.Sum(whole)
	if err != nil {
		return err
	}
	voters := chain[len(chain)-1]
	first := voters.GetEpoch()<<council.EpochShift + 1
	config := &wire.Config{Seats: []*wire.Seat{{Id: seat, Device: voters.GetDevices()[0], Voting: true}}, Councils: chain}
	return staging.Install(store.Mark{Index: first, Term: first, Position: max(voters.GetOrigin(), first), Checksum: sum, Meta: wire.Marshal(config)}, whole.Count())
}

// Invited returns the membership of a device that is about to redeem a link.
func Invited(l invite.Link, name, memberName string) (*wire.Membership, error) {
	voters := new(wire.Council)
	if wire.Unmarshal(l.View, voters) != nil || len(council.Devices(voters)) == 0 {
		return nil, failure.New(failure.InviteInvalid, "the link names no storage members")
	}
	return &wire.Membership{Name: name, Relays: l.Relays, Council: voters, Link: l.String(), MemberName: wire.Text(memberName)}, nil
}

// Joined reports whether the device has been admitted.
func (s *Strand) Joined() bool { return s.membership.Load().GetJoinedAt() != 0 }

// errJoining holds back a device's writes until it knows when it joined. The leader would take them for a removed device's.
var errJoining = failure.New(failure.CatchingUp, "this device has not finished joining the strand")

// ReturnIfRemoved asks a quorum whether the device was removed, and if so redeems the link. The caller then starts
// afresh, which deletes the old replica: a link that doesn't work must not cost the device its last copy.
func (s *Strand) ReturnIfRemoved(ctx context.Context, l invite.Link, memberName string) error {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	if !s.Joined() {
		return nil
	}
	invited, err := Invited(l, s.Name(), memberName)
	if err != nil {
		return err
	}
	// An emptied device may be stuck before a recovery that it can't check. It has no more to lose than a newcomer.
	if voters := invited.GetCouncil(); s.replica.State().Roster == nil && council.History(voters) != s.history() && council.Compare(voters, s.courier.Voters()) > 0 {
		if err := s.move(ctx, recovery.Move{From: s.courier.Voters(), To: voters, Steps: []*wire.Council{voters}}); err != nil {
			return err
		}
		s.Hint(council.Devices(voters)[0], l.Relays)
	}
	if !s.Removed() {
		if _, err := s.courier.ReadIndex(ctx); !errors.Is(err, failure.Removed) && !s.Removed() {
			return err
		}
		s.NoteRemoval()
	}
	errand := ids.NewStrand()
	s.device.Network.SetCircle(errand, CircleOf(invited, s.device.Self))
	defer s.device.Network.DropCircle(errand)
	s.courier.Adopt(invited.GetCouncil())
	_, err = s.deliver(ctx, &wire.Transaction{Op: roster.Redeem(l, s.device.Key, memberName)}, false)
	return err
}

// Anyone can claim a recovery, so this only explains a join that has failed anyway.
var errLinkPredatesRecovery = failure.New(failure.InviteInvalid,
	"the storage members that the link names don't answer, and the strand seems to have been recovered since it was made: ask for a new one")

// Redeem uses an invitation. Repeating it from the same device does no harm, so a joiner that crashed can resume.
func (s *Strand) Redeem(ctx context.Context, l invite.Link) error {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	s.redeeming.Add(1)
	defer s.redeeming.Add(-1)
	receipt, err := s.awaitTurn(ctx, roster.Redeem(l, s.device.Key, s.membership.Load().GetMemberName()))
	if errors.Is(err, failure.NoQuorum) && s.arbiter.Unproven() {
		return errLinkPredatesRecovery
	}
	if err != nil {
		return err
	}
	member, err := roster.Redeemed(receipt.Results)
	if err != nil {
		return err
	}
	defer s.outbox.Kick()
	return s.remember(func(m *wire.Membership) {
		if m.GetJoinedAt() == 0 {
			m.JoinedAt, m.Member = receipt.Position, member
		}
	})
}

// joinPatience is how long a joiner goes on trying. Voters serve strangers last, so in a crowd they are as silent as if cut off.
const joinPatience = 20 * time.Second

// awaitTurn sends a redemption until it has a verdict. Its pauses are long and random, to thin a crowd out.
func (s *Strand) awaitTurn(ctx context.Context, op []byte) (Receipt, error) {
	var doubt error
	for deadline, tries := time.Now().Add(joinPatience), 1; ; tries++ {
		receipt, err := s.submit(ctx, &wire.Transaction{Op: op}, false)
		if errors.Is(err, failure.UnknownOutcome) {
			doubt = err
		}
		passing := errors.Is(err, failure.UnknownOutcome) || errors.Is(err, failure.NoQuorum) || errors.Is(err, failure.Overloaded)
		judged := receipt.Index != 0
		if err == nil || judged && !passing {
			return receipt, err
		}
		pause := min(rand.N(task.Backoff(tries, 2*time.Second, joinPatience/2)), time.Until(deadline))
		if judged || !passing || pause < 0 || s.device.Suspended.Load() || s.votersAreOffline() || !task.Sleep(ctx, pause) {
			return receipt, cmp.Or(doubt, err) // an earlier try may still commit
		}
	}
}

// votersAreOffline reports whether the relays have ruled a majority out.
func (s *Strand) votersAreOffline() bool {
	voters := s.courier.Voters()
	present := slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return s.device.Network.Path(d).Offline })
	return len(present) < council.Majority(voters)
}

// resumeJoining finishes a redemption whose caller has gone.
func (s *Strand) resumeJoining(ctx context.Context) error {
	if !task.Sleep(ctx, time.Second) || s.redeeming.Load() > 0 {
		return replica.ErrCopying
	}
	if s.Joined() {
		return nil
	}
	l, err := invite.Parse(s.membership.Load().GetLink())
	if err == nil {
		err = s.Redeem(ctx, l)
	}
	if errors.Is(err, failure.InviteUsed) || errors.Is(err, failure.InviteExpired) || errors.Is(err, failure.InviteInvalid) {
		s.log.Error("the strand could not be joined", "error", err)
		s.NoteRemoval()
	}
	return err
}

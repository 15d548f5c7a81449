// Package join brings a device into a strand by redeeming an invitation.
package join

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	// patience is how long a joiner goes on trying. Voters serve strangers last, so in a crowd they are as silent as if cut off.
	patience = 20 * time.Second
	// firstPause is the most that a joiner waits after its first try.
	firstPause = 2 * time.Second
	// resumeAfter leaves the first try to the caller that brought the link.
	resumeAfter = time.Second
)

// Verdict is what became of one try at a redemption.
type Verdict struct {
	// Judged says that the leader ordered it, whether it was accepted or not.
	Judged   bool
	Position uint64
	Results  []byte
}

// Options connect a Joiner to its strand.
type Options struct {
	Key    ed25519.PrivateKey
	Logger *slog.Logger

	Membership func() *wire.Membership
	// Remember changes the membership, durably.
	Remember func(change func(*wire.Membership)) error
	// Rename gives the strand back the name that it had before the device lost its disk.
	Rename func(former string) error
	// Submit sends an operation on the roster to the leader, once.
	Submit func(ctx context.Context, op []byte) (Verdict, error)
	// Hopeless reports whether the voters are known to be out of reach, so that waiting for a turn is of no use.
	Hopeless func() bool
	// Recovered reports whether someone has just claimed a recovery that this device can't check.
	Recovered func() bool
}

// Joiner redeems one device's invitation to one strand. It is safe for concurrent use.
type Joiner struct {
	Options
	// callers counts the calls of Redeem in progress.
	callers atomic.Int32
}

// New returns a Joiner.
func New(o Options) *Joiner { return &Joiner{Options: o} }

// Invited returns the membership of a device that is about to redeem a link.
func Invited(l invite.Link, name, memberName string) (*wire.Membership, error) {
	voters := new(wire.Council)
	if wire.Unmarshal(l.View, voters) != nil || len(council.Devices(voters)) == 0 {
		return nil, failure.New(failure.InviteInvalid, "the link names no storage members")
	}
	m := &wire.Membership{Name: name, Relays: l.Relays, Council: voters}
	noteLink(m, l, memberName)
	return m, nil
}

func noteLink(m *wire.Membership, l invite.Link, memberName string) {
	if m.Link, m.MemberName = l.String(), wire.Text(memberName); l.Replaces {
		m.Replacing = l.ID()
	}
}

// mayHaveStorage reports whether an unfinished join may have made the device a storage device, which must keep a copy.
func mayHaveStorage(m *wire.Membership) bool {
	l, err := invite.Parse(m.GetLink())
	can, _ := caps.Parse(l.Caps) // they are for show, and may be anything
	return err == nil && !m.GetNoCopy() && (l.Replaces || can.Has(caps.Storage))
}

// Anyone can claim a recovery, so this only explains a join that has failed anyway.
var errLinkPredatesRecovery = failure.New(failure.InviteInvalid,
	"the storage members that the link names don't answer, and the strand seems to have been recovered since it was made: ask for a new one")

// Redeem uses an invitation. Repeating it from the same device does no harm, so a joiner that crashed can resume.
// The link, the name and the wish for a copy replace those of an earlier try.
func (j *Joiner) Redeem(ctx context.Context, l invite.Link, memberName string, noCopy bool) error {
	defer j.Hold()()
	if m := j.Membership(); m.GetJoinedAt() == 0 && (m.GetLink() != l.String() || m.GetMemberName() != wire.Text(memberName) || m.GetNoCopy() != noCopy) {
		err := j.Remember(func(m *wire.Membership) {
			if m.GetJoinedAt() == 0 && !mayHaveStorage(m) {
				m.NoCopy = noCopy
			}
			noteLink(m, l, memberName)
		})
		if err != nil {
			return err
		}
	}
	return j.redeem(ctx, l, memberName)
}

// Hold keeps the link from being redeemed in the background, until release is called.
func (j *Joiner) Hold() (release func()) {
	j.callers.Add(1)
	return func() { j.callers.Add(-1) }
}

func (j *Joiner) redeem(ctx context.Context, l invite.Link, memberName string) error {
	verdict, err := j.awaitTurn(ctx, roster.Redeem(l, j.Key, wire.Text(memberName)))
	if errors.Is(err, failure.NoQuorum) && j.Recovered() {
		return errLinkPredatesRecovery
	}
	if err != nil {
		return err
	}
	if err := j.record(verdict); err != nil {
		return failure.Unfinished(err, "this device has been admitted, but can't record that: %v. Repeat the join with the same link", err)
	}
	return nil
}

// record notes a redemption that has committed.
func (j *Joiner) record(verdict Verdict) error {
	member, formerName, err := roster.Redeemed(verdict.Results)
	if m := j.Membership(); formerName != "" && formerName != m.GetName() && m.GetJoinedAt() == 0 {
		err = j.Rename(formerName) // first, or the strand would be told of the name that the link gave
	}
	if err != nil {
		return err
	}
	return j.Remember(func(m *wire.Membership) {
		if m.GetJoinedAt() == 0 {
			m.JoinedAt, m.Member, m.JoinedElsewhere = verdict.Position, member, false
			m.NoCopy = m.GetNoCopy() || roster.RedeemedConfined(verdict.Results)
		}
	})
}

// awaitTurn sends a redemption until it has a verdict. Its pauses are long and random, to thin a crowd out.
func (j *Joiner) awaitTurn(ctx context.Context, op []byte) (Verdict, error) {
	var doubt error
	for deadline, tries := time.Now().Add(patience), 1; ; tries++ {
		verdict, err := j.Submit(ctx, op)
		if errors.Is(err, failure.UnknownOutcome) {
			doubt = err
		}
		passing := errors.Is(err, failure.UnknownOutcome) || errors.Is(err, failure.NoQuorum) || errors.Is(err, failure.Overloaded)
		if err == nil || verdict.Judged && !passing {
			return verdict, err
		}
		pause := min(rand.N(task.Backoff(tries, firstPause, patience/2)), time.Until(deadline))
		worthRetrying := passing && !verdict.Judged && time.Now().Before(deadline) && !j.Hopeless()
		if !worthRetrying || !task.Sleep(ctx, pause) {
			return verdict, cmp.Or(doubt, err) // an earlier try may still commit
		}
	}
}

var errCallerIsTrying = errors.New("the caller that brought the link is still trying")

// Resume finishes a redemption whose caller has gone. A link that can never work leaves the device removed.
func (j *Joiner) Resume(ctx context.Context) error {
	if !task.Sleep(ctx, resumeAfter) || j.callers.Load() > 0 {
		return errCallerIsTrying
	}
	tried := j.Membership()
	if tried.GetJoinedAt() != 0 {
		return nil
	}
	l, err := invite.Parse(tried.GetLink())
	if err == nil {
		err = j.redeem(ctx, l, tried.GetMemberName())
	}
	if errors.Is(err, failure.InviteUsed) || errors.Is(err, failure.InviteExpired) || errors.Is(err, failure.InviteInvalid) || errors.Is(err, failure.Removed) {
		if j.callers.Load() > 0 { // it came meanwhile, and would be told of a removal in place of what is wrong with its link
			return errCallerIsTrying
		}
		j.Logger.Error("the strand could not be joined", "error", err)
		return j.Remember(func(m *wire.Membership) {
			if m.GetJoinedAt() == 0 && m.GetLink() == tried.GetLink() { // a caller may have brought a better link meanwhile
				m.Removed, m.Link = true, ""
			}
		})
	}
	return err
}

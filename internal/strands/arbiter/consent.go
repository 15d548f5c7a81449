package arbiter

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// ErrUnreached says that nobody has shown the recovery that a link names.
var ErrUnreached = failure.New(failure.NoQuorum, "the link is from a recovery of the strand whose storage members don't answer; try again, or ask for a newer link")

const overruleHint = "Only if someone you trust says that the storage was stolen, open the link with `strandline join --overrule`"

var (
	errRejected = failure.New(failure.Forbidden, "the link is from a recovery that the strand's storage members reject, so this device stays with them. "+overruleHint)
	errNeeded   = failure.New(failure.Frozen, "this device stores commits that the recovery lacks, so it stays until an admin has seen them with "+
		"`strandline histories`, and said which history goes on with `strandline choose`")
)

// Consent is the word on which a device follows a link. The zero value is that of its user, who has opened it.
type Consent struct {
	// Overrule says that the user knows the old voters to reject the recovery, and takes them for a thief's.
	Overrule bool
	// Invitation is the id of the one that the device will redeem, if the link's history doesn't know it.
	Invitation string
	// Vouch is set if no user has opened the link. Each recovery's authority must pass it, and for a move back, Sender.
	Vouch  council.MayRecover
	Sender ids.Device
	// Keeps, unless 0, is a position whose commits a voter must not leave behind, since no person has chosen to give them up.
	Keeps uint64
}

// Follow moves to the history whose voters a link names, or stays on it. A user's link also ends a halt.
func (a *Arbiter) Follow(ctx context.Context, named *wire.Council, consent Consent) error {
	history, from, wasHalted := council.History(named), a.Voters.Voters(), a.Membership().Halted()
	byUser := consent.Vouch == nil
	left := slices.Concat(a.notices())
	if i := slices.IndexFunc(left, isTo(history)); i >= 0 && (byUser || consent.Vouch(consent.Sender)) {
		// Most links from a history that the device has left are merely old.
		if h := a.hear(ctx, left[i], nil); h.ruling == rejected {
			return a.goBack(ctx, from, h)
		}
	} else if byUser && len(a.State().Councils) == 0 && history != a.history() && council.Compare(named, from) < 0 {
		// A newcomer with no copy knows no earlier voters. It has only the link's word for them, so they must show an admin's choice.
		h := a.hear(ctx, a.noticeTo(named, from), nil)
		choice, r := h.choice(), a.State().Roster
		if h.ruling == rejected && a.GivesUpOwnHistory(choice) && (consent.Overrule || r == nil || r.CheckChoice(a.Strand, choice) == nil) {
			return a.goBack(ctx, from, h)
		}
	}
	if err := a.followTo(ctx, named, consent); err != nil {
		return err
	}
	if byUser && wasHalted && history == a.history() {
		return a.stay()
	}
	return nil
}

// followTo does nothing if the device is on the named history already, or past it.
func (a *Arbiter) followTo(ctx context.Context, named *wire.Council, consent Consent) error {
	m, err := a.awaitRumour(ctx, named)
	if err != nil || a.isOnOrPast(council.History(named)) {
		return err
	}
	// Old voters that moved one by one would never form the majority that freezes their history, and so shows an admin those commits.
	if council.Has(m.From, a.Self) && consent.Keeps > m.Holds(council.History(m.From)) {
		return failure.New(failure.Forbidden, "%s. If the rest of the old storage is gone for good, have its operator open the strand's address with "+
			"`strandline join`, which first saves those commits in a file", errNeeded.Message)
	}
	m.Overruled = consent.Overrule && consent.Vouch == nil
	if !m.Overruled {
		if err := a.checkMove(ctx, m, consent.Vouch); err != nil {
			return err
		}
	}
	if consent.Vouch == nil && a.Membership().GetJoinedAt() != 0 {
		if err := cmp.Or(a.checkWelcome(ctx, m.To, consent.Invitation), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return a.goOn(ctx, m)
}

// goOn makes a move, unless the device has got there by itself meanwhile.
func (a *Arbiter) goOn(ctx context.Context, m Move) error {
	if err := a.Move(ctx, m); err != nil && !a.isOnOrPast(council.History(m.To)) {
		return err
	}
	return nil
}

// checkMove refuses a link where the device or its voters know better than whoever opened it.
func (a *Arbiter) checkMove(ctx context.Context, m Move, vouch council.MayRecover) error {
	for _, recovery := range m.Recoveries() {
		if err := a.checkRight(recovery); err != nil {
			return err
		}
		if vouch != nil && !vouch(council.Authority(recovery)) {
			return failure.New(failure.Forbidden, "the host doesn't know that an admin recovered the strand. "+
				"If one did, have the host's operator open a link from the recovered strand with `strandline join`")
		}
	}
	// A move that the voters reject would soon end in a halt, but by then the queued writes would have left.
	first := m.Recoveries()[0]
	n, own := a.noticeTo(m.From, first), a.Membership()
	if i := noticeFor(own, first.GetParent()); i >= 0 {
		n.Former = own.GetNotices()[i].GetFormer()
	}
	asking, cancel := context.WithTimeout(ctx, HearingTime)
	defer cancel()
	switch h := a.hear(asking, n, nil); {
	case h.ruling == rejected:
		return errRejected
	case h.ruling == frozen && council.Has(h.voters, a.Self): // without its voters, the frozen history could never be chosen
		return errNeeded
	default:
		return context.Cause(ctx)
	}
}

// awaitRumour asks a link's voters for the signed councils that lead to its history, unless the device gets there by itself.
func (a *Arbiter) awaitRumour(ctx context.Context, named *wire.Council) (Move, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*timing.Search, ErrUnreached)
	defer cancel()
	history, began := council.History(named), time.Now()
	if !a.isOnOrPast(history) { // the roster may have them as mere members, for whom a full relay makes no room
		errand := ids.NewStrand()
		a.Visit(errand, a.Membership().GetRelays(), council.Devices(named))
		defer a.Network.DropCircle(errand)
	}
	for !a.isOnOrPast(history) {
		shown := a.shown.Next()
		if c := a.rumour.Load(); c != nil && !c.at.Before(began) {
			if m, ok := a.MoveAlong(council.Through(c.chain, history), anyone); ok && council.History(m.To) == history {
				return m, nil
			}
		}
		select {
		case <-shown:
		case <-time.After(timing.Answer / 6):
			for _, d := range council.Devices(named) {
				a.Voters.Introduce(d)
			}
		case <-ctx.Done():
			return Move{}, context.Cause(ctx)
		}
	}
	return Move{}, nil
}

// checkRight refuses a recovery that went on from before the replica's state, by a founder that is no admin in that state.
func (a *Arbiter) checkRight(recovery *wire.Council) error {
	s := a.State()
	if !s.Usable || !council.IsChildOf(recovery, s.History) || council.Continues(recovery, s.History, s.Point) ||
		s.Roster.Accepts(a.Strand, recovery) {
		return nil
	}
	return failure.New(failure.Forbidden, "the link is from a recovery by device %s, which had lost the right to make one, or that an admin has "+
		"turned down: this device holds a later state of the strand. "+overruleHint, s.Roster.Describe(council.Founder(recovery)))
}

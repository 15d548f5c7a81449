package sim

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	invitationLife = 24 * time.Hour
	maxMachines    = 9
)

// found makes the strand on a healthy network. Every member is an admin, so that any can change the others.
func (w *world) found() bool {
	w.calm.Store(true)
	defer w.calm.Store(false)
	founder := w.newMachine()
	l := founder.life.Load()
	s, err := l.node.Create(l.ctx, strandName, node.CreateOptions{})
	if err == nil {
		schema := append(check.Schema(), check.Statement{SQL: `CREATE TABLE ballast(id INTEGER PRIMARY KEY, pad BLOB)`})
		_, err = s.Submit(l.ctx, strand.Request{Program: program(schema...)})
	}
	if err != nil {
		w.report(check.Answered, "the strand could not be made: %v", err)
		return false
	}
	founder.member.Store(true)
	founder.storage.Store(true)
	founder.process.release()
	founder.role.release()
	for i := range w.minVoters + w.IntN(2) {
		if !w.admit(i+1 < w.minVoters, 1) {
			return false
		}
	}
	return true
}

// changeMembers makes one change or harms one disk at a time, and waits until the strand is whole again.
// That keeps it inside the fault model, while the other faults go on around it.
func (w *world) changeMembers() {
	changes := []func() bool{w.inviteOne, w.raceInvitation, w.removeOne, w.removeOne, w.grantStorage, w.withdrawStorage,
		w.restoreDisk, w.restoreDisk, w.rollDiskBack, w.rollBackUnwitnessed, w.cloneUnwitnessed, w.emptyDisk, w.outlast, w.outlast, w.outlastKills,
		w.outlastReboots, w.useSealTwice, w.useSealTwice}
	if w.minVoters == 1 { // for which most of those do nothing
		changes = append(changes, slices.Repeat([]func() bool{w.rollOnlyVoterBack}, 8)...)
	}
	gap := oneOf(w.dice, 2*time.Second, 10*time.Second, time.Minute)
	for w.wait(0, gap) {
		if (!w.idle.Load() || w.oneIn(4)) && !oneOf(w.dice, changes...)() {
			return // a violation has been reported
		}
	}
}

// awaitWhole waits for the given machines and all the voters to agree on who votes.
func (w *world) awaitWhole(also ...*machine) bool {
	for _, m := range append(also, w.all(isStorage)...) {
		if !w.eventually(m.name+" is whole", m.whole) {
			return false
		}
	}
	return true
}

// commit has a member commit a change of roster exactly once, through whatever happens to it.
func (w *world) commit(actor *machine, name string, op []byte) (receipt strand.Receipt, ok bool) {
	key := fmt.Sprint(w.Uint64())
	var err error
	ok = w.eventually(actor.name+" commits: "+name, func() bool {
		l, s := actor.life.Load(), actor.strand()
		if l == nil || s == nil {
			return false
		}
		receipt, err = s.Submit(l.ctx, strand.Request{Op: op, Key: key})
		w.add(event{who: actor.name, what: name, details: []any{err}})
		if receipt.Index != 0 && errors.Is(err, failure.Overloaded) {
			key += "+" // that was a verdict, and the key would only repeat it
			return false
		}
		return receipt.Index != 0 && !errors.Is(err, failure.UnknownOutcome)
	})
	if ok && err != nil {
		w.report(check.Answered, "%s was refused: %s: %v", actor.name, name, err)
	}
	return receipt, ok && err == nil
}

func (w *world) memberBut(not *machine) *machine {
	return oneOf(w.dice, w.all(isMember, func(m *machine) bool { return m != not })...)
}

func (w *world) inviteOne() bool      { return w.admit(w.oneIn(2), 1) }
func (w *world) raceInvitation() bool { return w.admit(w.oneIn(2), 2) }

// admit gives one invitation to some new machines, of which exactly one must get in.
func (w *world) admit(storage bool, racers int) bool {
	if len(w.all())+racers > maxMachines {
		return true
	}
	w.note("", fmt.Sprint("invitation for ", racers), "storage", storage)
	link, mayExpire, ok := w.invite(storage)
	if !ok {
		return false
	}
	var race sync.WaitGroup
	var entrants []*machine
	for range racers {
		entrants = append(entrants, w.newMachine())
	}
	for _, m := range entrants {
		defer w.suffer(m, check.Copying)()
		race.Go(func() { w.join(m, link, mayExpire) })
	}
	race.Wait()
	winners := 0
	for _, m := range entrants {
		if !m.member.Load() {
			m.stop()
			continue
		}
		winners++
		m.storage.Store(storage)
		m.process.release()
		defer m.role.release()
		ok = ok && w.awaitWhole(m)
	}
	if winners == 0 && mayExpire {
		return w.admit(storage, racers)
	}
	if winners != 1 {
		w.report(check.SingleUse, "an invitation admitted %d of %d devices", winners, racers)
	}
	return ok && winners == 1
}

// invite also says whether an only voter's clock may have been slow by the link's whole life. After a restart, such a
// link looks just like one that has run out.
func (w *world) invite(storage bool) (link invite.Link, mayExpire, ok bool) {
	offer := roster.Offer{Kind: roster.NewMember, Caps: caps.Of(caps.Admin), Lifetime: invitationLife}
	if storage {
		offer.Caps = offer.Caps.With(caps.Storage)
	}
	offer.Key, link.Key, _ = ed25519.GenerateKey(nil) // never fails
	inviter, start, ended := w.memberBut(nil), w.now(), w.longJumpsEnded.Load()
	voted := w.badClock != nil && isStorage(w.badClock) // the clock of a device that doesn't vote excuses nothing
	if _, ok := w.commit(inviter, "invite", roster.Invite(offer)); !ok {
		return link, false, false
	}
	mayExpire = w.longJumpsBegun.Load() > ended && (voted || isStorage(w.badClock))
	w.recorder.Add(check.Op{Kind: check.Invite, Node: inviter.name, Start: start, End: w.now(), Subject: invite.IDOf(offer.Key), Lifetime: invitationLife, MayLapse: mayExpire})
	return link, mayExpire, w.eventually("the inviter runs", func() bool {
		s := inviter.strand()
		if s != nil {
			link.Strand, link.Name, link.View = s.ID(), strandName, s.View()
		}
		return s != nil
	})
}

// join tries until the answer is final. The joiner may crash on the way, and may queue a write before it knows.
func (w *world) join(m *machine, link invite.Link, mayExpire bool) {
	subject := invite.IDOf(link.Key.Public().(ed25519.PublicKey))
	w.eventually(m.name+" hears whether it has joined", func() bool {
		l := m.life.Load()
		var crash sync.WaitGroup
		if !w.calm.Load() && w.faulting.Err() == nil && w.oneIn(3) {
			crash.Go(func() {
				w.wait(0, 10*w.network.latency)
				m.takeDown((*machine).crash, func() {})
			})
		}
		op := l.ask(check.Op{Kind: check.Join, Subject: subject}, func(ctx context.Context, _ *check.Op) error {
			_, err := l.node.Join(ctx, link, m.name)
			return err
		})
		crash.Wait()
		m.member.Store(op.Code == "")
		return op.Code == "" || op.Code == failure.InviteUsed || mayExpire && op.Code == failure.InviteExpired
	})
}

// claimRole picks a member whose role no fault holds, or returns nil.
func (w *world) claimRole(match func(*machine) bool) *machine {
	if m := w.victim(); m.member.Load() && match(m) && m.role.try() {
		return m
	}
	return nil
}

func (w *world) canSpare(m *machine) bool {
	return !isStorage(m) || len(w.all(isStorage)) > w.minVoters
}

func (w *world) removeOne() bool {
	m := w.claimRole(func(*machine) bool { return true })
	if m == nil {
		return true
	}
	defer m.role.release()
	if !w.canSpare(m) && !w.admit(true, 1) {
		return false
	}
	if !w.canSpare(m) {
		return true
	}
	w.note(m.name, "removal", "storage", isStorage(m))
	actor := w.memberBut(m)
	op := check.Op{Kind: check.Remove, Node: actor.name, Subject: m.id.String(), Start: w.now(), Code: check.NoReply}
	defer func() { op.End = w.now(); w.recorder.Add(op) }()
	m.removed.Store(true)
	m.member.Store(false)
	m.storage.Store(false)
	if _, ok := w.commit(actor, "unseat", roster.Unseat(op.Subject)); !ok {
		return false
	}
	receipt, ok := w.commit(actor, "remove", roster.Remove(op.Subject))
	if ok {
		op.Code, op.Position = "", receipt.Position
	}
	return ok && w.awaitWhole()
}

func (w *world) grantStorage() bool {
	return w.setStorage(true, func(m *machine) bool { return !isStorage(m) })
}

// regrantStorage takes a voter's storage away and gives it back, before, during or just after the removal of its seat.
func (w *world) regrantStorage() bool {
	m := w.claimRole(isStorage)
	if m == nil {
		return true
	}
	defer m.role.release()
	w.note(m.name, "storage granted again at once")
	actor := w.memberBut(m)
	for range 1 + w.IntN(2) {
		m.storage.Store(false)
		if _, ok := w.commit(actor, "unseat", roster.Unseat(m.id.String())); !ok {
			return false
		}
		w.wait(0, 6*w.network.latency)
		m.storage.Store(true)
		if _, ok := w.commit(actor, "grant", roster.Grant(m.id.String(), caps.Of(caps.Storage))); !ok {
			return false
		}
	}
	return w.awaitWhole(m)
}

func (w *world) withdrawStorage() bool {
	if len(w.all(isStorage)) >= 3 && !w.oneIn(3) && !w.regrantStorage() {
		return false
	}
	return w.setStorage(false, func(m *machine) bool { return isStorage(m) && w.canSpare(m) })
}

func (w *world) setStorage(storage bool, match func(*machine) bool) bool {
	m := w.claimRole(match)
	if m == nil {
		return true
	}
	defer m.role.release()
	name, op := "storage withdrawn", roster.Unseat(m.id.String())
	if storage {
		name, op = "storage granted", roster.Grant(m.id.String(), caps.Of(caps.Storage))
	}
	w.note(m.name, name)
	m.storage.Store(storage)
	_, ok := w.commit(w.memberBut(nil), "grant", op)
	return ok && w.awaitWhole(m)
}

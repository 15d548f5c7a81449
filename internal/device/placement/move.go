// Package placement keeps strands on the hosts of a pool, by the steps that package pool chooses.
//
// An admin's device finds a pool by its address and hands it a strand. From then on each host's [Tender] reports to the
// pool, and moves its own guests off hosts that have failed, are draining or have more than their share.
package placement

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	// offerTime is how long one host gets to take a guest, before the next is asked.
	offerTime = 2 * timing.Answer
	// invitationLife outlasts the offers, on clocks that differ.
	invitationLife = 10 * time.Minute
	// A new host is given up if it doesn't vote after leastCopyTime, and the time that a copy takes at slowestCopy bytes a second.
	// It gets that time again whenever it has fetched more of the guest's history.
	leastCopyTime, slowestCopy = 2 * time.Minute, 20_000
	// maxSetbacks bounds the steps of one move that are refused for the moment, or are overtaken by another host's.
	maxSetbacks = 8
)

// Enlist asks one of a pool's hosts to redeem an invitation to a strand of so many bytes, and returns once it has.
// If the link has no key, the host only says whether it would.
type Enlist func(ctx context.Context, p poolclient.Pool, host ids.Device, l invite.Link, bytes int64) error

// move takes the steps that one guest needs. It keeps nothing that matters: one that is cut short is finished by the next.
type move struct {
	guest  *strand.Strand
	bytes  int64
	self   ids.Device
	enlist Enlist
	// read returns the pool as it is now.
	read func(context.Context) (poolclient.Pool, error)
	// shed is as in [pool.Table.Next].
	shed ids.Device
	// hasty ends the move once all that is left is to wait for copies.
	hasty bool
	// passedOver holds the hosts that have failed it.
	passedOver []ids.Device
	// refusal is set once all that could be asked have.
	refusal error
}

func (m *move) run(ctx context.Context) error {
	var awaited newcomer
	// A guest's leader could otherwise keep a host at work for ever, by accepting steps that change nothing.
	for steps, setbacks := 0, 0; steps < pool.MaxHosts; steps++ {
		p, step, err := m.next(ctx)
		switch {
		case err != nil:
		case step.None() || m.hasty && !step.Await.IsZero():
			return nil
		case len(step.Appoint) > 0:
			err = m.appoint(ctx, p, step.Appoint)
		case !step.Dismiss.IsZero():
			err = m.dismiss(ctx, step.Dismiss)
		case !p.Well(p.Host(step.Await)):
			return errors.New("the new host has fallen silent or slow")
		case step.Await == awaited.host && m.hasStalled(ctx, &awaited):
			m.passedOver = append(m.passedOver, awaited.host)
			err = m.dismiss(ctx, awaited.host)
		default:
			if step.Await == awaited.host {
				steps--
			} else {
				awaited = newcomer{step.Await, time.Now(), math.MaxUint64}
			}
			m.awaitVote(ctx, awaited.host, true, timing.Patience)
		}
		if err == nil {
			continue
		} else if m.guest.Removed() || errors.Is(err, failure.Removed) {
			return nil // this is the host that has left
		}
		passing := errors.Is(err, failure.Overloaded) || isOvertaken(err)
		if setbacks++; !passing || setbacks > maxSetbacks || !task.Retry(ctx, setbacks, timing.FirstRetry, time.Second) {
			return err
		}
	}
	return errors.New("the strand's hosts keep changing")
}

// newcomer is a host whose vote is awaited. It lacked so many positions of the history at the time since.
type newcomer struct {
	host    ids.Device
	since   time.Time
	lacking uint64
}

// hasStalled reports whether a new host has had its time. It fetches the guest's history before it votes, which may be
// far the larger, and another host would have to start again. So it is kept for as long as that gets anywhere.
func (m *move) hasStalled(ctx context.Context, n *newcomer) bool {
	allowed := leastCopyTime + time.Duration(m.bytes/slowestCopy)*time.Second
	if time.Since(n.since) <= allowed {
		return false
	}
	lacking, err := m.guest.ChangelogLacking(ctx, n.host)
	if err != nil { // its link may be full, so one silence proves nothing
		return time.Since(n.since) > allowed+leastCopyTime/2
	} else if lacking == 0 || lacking >= n.lacking { // 0 says that it has no archive
		return true
	}
	n.since, n.lacking = time.Now(), lacking
	return false
}

// next reads the guest and then the pool, both fresh. That also wakes an idle guest, and has it replace a dead leader.
func (m *move) next(ctx context.Context) (p poolclient.Pool, step pool.Step, err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Pursuit)
	defer cancel()
	if err = m.guest.Refresh(ctx); err == nil {
		p, err = m.read(ctx)
	}
	if g := m.guest.AsGuest(); err == nil && g.Pool == p.ID {
		g.Bytes, g.Barred = m.bytes, append(g.Barred, m.passedOver...)
		step = p.Next(g, m.shed)
	}
	return p, step, err
}

// appoint offers one invitation to each host in turn, so at most one of them joins, however late it answers.
// It commits that only once a host has said that it would, so that refusals leave an idle strand as it is.
func (m *move) appoint(ctx context.Context, p poolclient.Pool, hosts []ids.Device) error {
	r, err := m.guest.Roster()
	if err != nil {
		return err
	}
	question := invite.Link{Strand: m.guest.ID()}
	l := invite.Link{Strand: m.guest.ID(), Name: r.Name, Relays: r.Relays, View: m.guest.View()}
	for _, host := range hosts {
		if err = m.offer(ctx, p, host, question); err != nil && !errors.Is(err, failure.InviteInvalid) { // as an older program answers
			m.passedOver = append(m.passedOver, host)
			continue
		}
		if l.Key == nil {
			l.Key = invite.NewKey()
			if err := m.commit(ctx, roster.Invite(roster.Offer{Key: l.PublicKey(), Kind: roster.PoolHost, Lifetime: invitationLife})); err != nil {
				return err
			}
		}
		if err = m.offer(ctx, p, host, l); err == nil || isOvertaken(err) {
			return err
		}
		m.passedOver = append(m.passedOver, host)
	}
	if l.Key != nil {
		if unrevoked := m.commit(ctx, roster.Revoke(l.ID())); isOvertaken(unrevoked) {
			return unrevoked
		}
	}
	if m.isSupplied(ctx, p) {
		return nil
	}
	m.refusal = failure.New(failure.NoQuorum, "none of the pool's hosts has taken the strand: %v", err)
	return m.refusal
}

// isSupplied reports whether the guest needs no further host. The offers to silent hosts take long enough for another
// device's move to have found it some, and no invitation fails for that while none is redeemed.
func (m *move) isSupplied(ctx context.Context, p poolclient.Pool) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Patience)
	defer cancel()
	if m.guest.Refresh(ctx) != nil {
		return false
	}
	g := m.guest.AsGuest()
	g.Bytes = m.bytes
	return g.Pool == p.ID && len(p.Next(g, m.shed).Appoint) == 0
}

func (m *move) offer(ctx context.Context, p poolclient.Pool, host ids.Device, l invite.Link) error {
	ctx, cancel := context.WithTimeoutCause(ctx, offerTime, errSilentHost)
	defer cancel()
	return m.enlist(ctx, p, host, l, m.bytes)
}

var errSilentHost = failure.New(failure.NoQuorum, "the host did not answer")

// isOvertaken reports whether an invitation has failed because some other host has joined meanwhile.
func isOvertaken(err error) bool {
	return errors.Is(err, failure.InviteUsed) || errors.Is(err, failure.InviteInvalid)
}

// dismiss takes one of the two steps by which a host leaves.
func (m *move) dismiss(ctx context.Context, host ids.Device) error {
	r, err := m.guest.Roster()
	if err = cmp.Or(err, m.commit(ctx, roster.Dismiss(host))); err != nil {
		return err
	}
	if m.shed = (ids.Device{}); r.Devices.Get(host).Storage {
		m.awaitVote(ctx, host, false, time.Second)
	} else if host == m.self {
		m.guest.NoteRemoval() // which has the node delete its copy
	}
	return nil
}

// awaitVote waits a while for a host to gain its vote, or to lose it.
func (m *move) awaitVote(ctx context.Context, host ids.Device, votes bool, while time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, while)
	defer cancel()
	_ = m.guest.Until(ctx, func() bool { return slices.Contains(m.guest.Voters(), host) == votes }) // the next step looks again
}

func (m *move) commit(ctx context.Context, op []byte) error { return commit(ctx, m.guest, op) }

// commit is for Ops that may be repeated, and whose outcome the roster shows.
func commit(ctx context.Context, s *strand.Strand, op []byte) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Pursuit)
	defer cancel()
	_, err := s.Submit(ctx, strand.Request{Op: op, Harmless: true})
	return err
}

package recovery

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// inquiryTime is how long the voters must stay silent while the bearer of a claim can be heard.
	inquiryTime  = 3 * timing.Search
	inquiryPause = 250 * time.Millisecond
)

// claim is a chain of councils that leads to another history.
type claim struct {
	bearer ids.Device
	chain  []*wire.Council
	at     time.Time
}

// Shown takes the councils that a device on another history has answered a probe with. It doesn't block.
func (a *Arbiter) Shown(bearer ids.Device, chain []*wire.Council) {
	if !slices.ContainsFunc(chain, council.IsRecovery) {
		return
	}
	if _, ok := a.judge(chain); ok {
		a.claim.Store(&claim{bearer, chain, time.Now()})
		a.Go(&a.inquiring, a.inquire)
	} else if a.State().Roster == nil {
		a.unproven.Store(new(time.Now()))
	}
}

// Unproven reports whether the device has just been shown a recovery that it can't check for want of a roster.
func (a *Arbiter) Unproven() bool {
	at := a.unproven.Load()
	return at != nil && time.Since(*at) < timing.Search
}

// later returns the move to a later history that a chain proves by the roster as it is, with no inquiry.
// It is for a device that has itself found the voters gone.
func (a *Arbiter) later(chain []*wire.Council) (Move, bool) {
	m, ok := a.judge(chain)
	return m, ok && council.Compare(m.To, m.From) > 0
}

// judge returns the move that a chain calls for, going by what the device knows now.
func (a *Arbiter) judge(chain []*wire.Council) (m Move, ok bool) {
	state := a.State()
	// A device with no roster takes a voter's word, or that of the admin who invited it. If that one has since been
	// removed, so has the invitation, and the device had no true history to join.
	l, _ := invite.Parse(a.Membership().GetLink()) // a device that has its roster has no link
	mayRecover := func(d ids.Device, votes bool) bool {
		return MayRecover(state.Roster, d) || state.Roster == nil && (votes || d == l.Admin && !d.IsZero())
	}
	m.From = a.Voters.Voters()
	m.Steps = council.Proved(a.Strand, m.From, chain, mayRecover)
	if !slices.ContainsFunc(m.Steps, council.IsRecovery) {
		// It may be a rival that was started earlier, or by a slower clock.
		m.Steps = council.Proved(a.Strand, nil, council.SinceRecovery(chain), mayRecover)
	}
	if len(m.Steps) == 0 {
		return m, false
	}
	m.To = m.Steps[len(m.Steps)-1]
	to := council.History(m.To)
	isAncestor := state.History() == council.History(m.From) && council.Includes(state.Config.GetCouncils(), to)
	return m, to != council.History(m.From) && !isAncestor
}

// inquire ends once the claim has been believed or rejected, or is no longer being made.
func (a *Arbiter) inquire(ctx context.Context) {
	for silentSince := time.Now(); ; {
		c := a.claim.Load()
		// The bearer must still be heard: a device that has merely gone offline must conclude nothing.
		if _, stands := a.judge(c.chain); !stands || time.Since(c.at) > timing.Search {
			return
		}
		if a.State().Roster == nil {
			a.conclude(ctx, c, false)
			return
		}
		a.Voters.ExpectVoters()
		a.Voters.Probe(wire.Probe_INSISTENT)
		var err error = failure.NoQuorum
		if a.Voters.MajorityAnswers() {
			err = a.CatchUp(ctx) // which brings the founder's removal, if there has been one
		}
		if !errors.Is(err, failure.NoQuorum) {
			silentSince = time.Now()
		}
		if err == nil || time.Since(silentSince) > inquiryTime && time.Since(a.claim.Load().at) < timing.Search {
			a.conclude(ctx, c, err == nil)
			return
		}
		a.Voters.Introduce(c.bearer) // which repeats the claim
		if !task.Sleep(ctx, inquiryPause) {
			return
		}
	}
}

// conclude acts on a claim, once the roster is as current as it can be made. votersLive says that the voters made it so.
func (a *Arbiter) conclude(ctx context.Context, c *claim, votersLive bool) {
	m, stands := a.judge(c.chain)
	switch {
	case !stands:
		return
	case votersLive && a.Voters.Leader() == council.Founder(council.SinceRecovery(m.Steps)[0]):
		return // two copies of one device are running, and this one would dispute the other's recovery
	case council.Compare(m.To, m.From) < 0 && !a.rivalDisputes(ctx, m.To):
		return // of two true recoveries, the later stands
	}
	if a.Move(ctx, m) == nil {
		a.Voters.Introduce(c.bearer) // it may know of later councils than fitted in its answer
	}
}

// rivalDisputes asks the voters of an earlier recovery whether they dispute the one that this device believes.
func (a *Arbiter) rivalDisputes(ctx context.Context, rival *wire.Council) bool {
	own := council.SinceRecovery(a.State().Config.GetCouncils())
	if len(own) == 0 {
		return false
	}
	founder := council.Authority(own[0])
	return a.hear(ctx, &wire.OpenAppeal{Former: rival, Founder: founder[:], Relays: a.Membership().GetRelays()}).ruling == disputed
}

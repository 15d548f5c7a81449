// Package contact keeps a device in touch with its strand, with or without a replica. It redeems the link, and follows
// changes of voters, of relays and of history.
package contact

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/early"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/transactions/txn/live"
	"github.com/strandline/strandline/internal/trust/council"
)

// Contact is safe for concurrent use, once its exported fields are set.
type Contact struct {
	*member.Strand
	Submitter *txn.Submitter
	Remote    *txn.RemoteClient
	Presence  *discovery.Presence
	Arbiter   *arbiter.Arbiter
	// Update passes the membership on to Presence.
	Update func()
	// Offers keeps an earlier key for all strands from overtaking a later one.
	Offers task.LongLock
	// WaitApplied returns once the known roster shows the commit at a log index.
	WaitApplied func(context.Context, uint64) error
	// Shelf may be nil. See [live.New].
	Shelf live.Shelf

	tally                                       early.Tally
	lookingUp, relisting, reoutlining           atomic.Bool
	droppingFallbacks, offering, notingDeletion atomic.Bool
	// live is made when it is first needed, which on a host is never.
	live       *live.Queries
	makingLive sync.Once
}

// Live returns the live queries of a device that keeps no copy.
func (c *Contact) Live() *live.Queries {
	c.makingLive.Do(func() { c.live = live.New(c.Remote, c.Shelf) })
	return c.live
}

// LookUp asks the relays for the strand's storage members, in the background.
func (c *Contact) LookUp() { c.Once(&c.lookingUp, c.Presence.LookUp) }

// Heard acts on what a voter says of this device.
func (c *Contact) Heard(standing *wire.Standing) {
	if m := c.Membership(); !m.GetRemoved() && m.GetJoinedAt() != 0 && showRemoval(c.Courier.Vouched(), m.GetJoinedAt()) {
		c.Go(c.NoteRemoval)
	}
	c.Submitter.Outbox.NoteTime() // any voter's answer may be the one that confirms the leader's
	if standing.GetLeading() {
		if state := c.Held(); state.Usable && standing.GetApplied() > 0 {
			c.Presence.Reached(standing.GetApplied(), state.Index)
		} else if c.KeepsNoCopy() && c.Outline() != nil && c.Presence.IsLost() {
			c.Once(&c.reoutlining, c.endSearchByOutline)
		}
		c.dropFallbacks()
		c.Submitter.Outbox.Retry()
		if standing.GetSameOutline() {
			c.NoteOutlineCurrent()
		}
		c.Remote.RenewOutlineIfOld()
	}
}

// showRemoval reports whether a majority's answers show that a device has been removed since a position. A voter that
// lags may know of a removal, but not of a return that the device's restored folder has forgotten too. So where they
// disagree, only the leader's word counts.
func showRemoval(answers map[ids.Device]*wire.Standing, joinedAt uint64) bool {
	var term uint64
	var admitted bool
	for _, a := range answers {
		term, admitted = max(term, a.GetTerm()), admitted || a.GetApplied() > 0 // which only a member is told
	}
	for _, a := range answers {
		if a.GetRemovedAt() > joinedAt && (!admitted || a.GetLeading() && a.GetTerm() == term) {
			return true
		}
	}
	return false
}

// Verdicts takes the leader's answers, which may be all that a device hears while it writes without a pause.
func (c *Contact) Verdicts(from ids.Device, list *wire.Verdicts) {
	c.Courier.Verdicts(from, list)
	if !council.Has(c.Courier.Voters(), from) {
		return
	}
	c.tally.Forget(list.GetIndex())
	if at := list.GetRestoredAt(); at != 0 {
		c.Remote.HeardOfRestore(at)
	}
}

// endSearchByOutline has a device with no copy learn the present relays, after which it needs no hints.
func (c *Contact) endSearchByOutline(ctx context.Context) {
	if c.Remote.RenewOutline(ctx) == nil && task.Sleep(ctx, timing.Answer) { // the device takes a place at those relays
		c.Presence.Reached(0, 0)
	}
	task.Sleep(ctx, timing.ConnIdle)
}

package strandline

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/operations/admin"
	"github.com/strandline/strandline/internal/operations/handle"
)

// Guests describes what a host stores for others.
type Guests struct {
	Guests []Guest `json:"guests"`
	// Quota holds the limits in force, and Bytes what counts against them: every strand on the node.
	Quota HostQuota `json:"quota"`
	Bytes int64     `json:"bytes"`
	// Barred holds the ids of the strands and creators that have been evicted.
	Barred []string `json:"barred"`
}

// Guest is a strand that this node stores as a host.
type Guest struct {
	Strand string `json:"strand"`
	ID     string `json:"id"`
	// Creator is the id of the device that added this host, if that is known.
	Creator string `json:"creator,omitempty"`
	Bytes   int64  `json:"bytes"`
	// Majority says that a majority of the strand's storage devices has just answered.
	Majority bool `json:"majority"`
	// Voters counts those devices, and Degraded says that a commit can't count on all of them.
	Voters   int  `json:"voters"`
	Degraded bool `json:"degraded"`
	// Removed says that the strand no longer uses this host, which keeps its copy until it needs the room.
	// It deletes a copy at once if two voters remain. That of a recovery which an admin has given up stays until it is evicted.
	Removed bool `json:"removed,omitempty"`
	// Error says why the strand can't be opened, if it can't.
	Error string `json:"error,omitempty"`
}

// pollTurn is how long one guest's poll holds up the next. A poll that finds no majority takes seconds, and in an outage all do.
const pollTurn = 250 * time.Millisecond

// Guests lists the strands that this node stores as a host. It takes a few seconds if some have no majority, and wakes none.
func (n *Node) Guests(ctx context.Context) (Guests, error) {
	inner, guests := n.node(), []Guest{}
	for _, u := range inner.Unopened() {
		if !u.Creator.IsZero() {
			guests = append(guests, Guest{Strand: u.Name, ID: u.ID.String(), Creator: u.Creator.String(), Bytes: u.Bytes, Degraded: true, Error: u.Cause.Error()})
		}
	}
	absent := inner.AbsentFellows(ctx)
	var polls sync.WaitGroup
	listed := eachStrand(n, func(s *Strand) *Guest {
		part := s.strand().Strand
		if !inner.Host().IsGuest(part) {
			return nil
		}
		g := &Guest{Strand: s.Name(), ID: s.ID(), Bytes: part.Status().Bytes, Removed: part.Removed() || part.Orphaned()}
		if creator := inner.Host().Creator(part); !creator.IsZero() {
			g.Creator = creator.String()
		}
		turn, done := context.WithTimeout(ctx, pollTurn)
		polls.Go(func() {
			defer done()
			g.Majority = !g.Removed && part.Poll(ctx) == nil
			turnout := part.Turnout(absent[part.ID()])
			g.Voters, g.Degraded = turnout.Voters, !g.Removed && (!g.Majority || turnout.Degraded())
		})
		<-turn.Done()
		return g
	})
	polls.Wait()
	for _, g := range listed {
		if g != nil {
			guests = append(guests, *g)
		}
	}
	limits, usage := inner.Host().HostUsage()
	barred, err := inner.Host().Barred()
	return Guests{
		Guests: guests, Quota: HostQuota(limits), Bytes: usage.Bytes, Barred: append([]string{}, barred...),
	}, err
}

// Eviction is what [Node.Evict] did with one strand.
type Eviction struct {
	Strand string `json:"strand"`
	ID     string `json:"id"`
	// Told says that the host has left the strand. Otherwise the strand counts it as down until an admin removes it.
	Told bool `json:"told"`
	// SavedCopy is a file that stays, since it may have the only record of commits that a recovery gave up.
	SavedCopy string `json:"saved_copy,omitempty"`
}

// EvictOption changes what [Node.Evict] does.
type EvictOption func(*evictOptions)

type evictOptions struct{ force bool }

// Force has [Node.Evict] delete a strand even if that loses its data or stops its commits.
func Force() EvictOption { return func(o *evictOptions) { o.force = true } }

// Evict deletes a guest, given its name or id, or all that a creator has brought, given that device's id.
// Without [Force] it fails with [ErrForbidden] unless the host can leave the strand, since it may hold the last copy of a commit.
// If it has only begun to leave, the error is [ErrUnknownOutcome].
//
// If one of a creator's strands stays, the others are still deleted, and are returned with [ErrUnknownOutcome]. A repeat
// that changes nothing gives [ErrForbidden]. Even [Force] leaves a guest that has no recorded creator, as after a restore.
//
// The strand or the creator can't use this host again until [Node.Unbar].
func (n *Node) Evict(ctx context.Context, what string, opts ...EvictOption) ([]Eviction, error) {
	var options evictOptions
	for _, set := range opts {
		set(&options)
	}
	evicted, err := n.admin().Evict(ctx, what, options.force)
	if evicted == nil {
		return nil, err
	}
	return lists.Map(evicted, func(e admin.Eviction) Eviction { return Eviction(e) }), err
}

// Unbar lets an evicted strand or creator use this host again, given its id.
func (n *Node) Unbar(id string) error {
	id = strings.TrimSpace(id)
	barred, err := n.node().Host().Barred()
	if err != nil {
		return err
	}
	raw, err := ids.Encoding.DecodeString(id)
	if err != nil || !slices.Contains(barred, id) {
		return failure.New(ErrNotFound, "this host has barred nothing with the id %.64q", id)
	}
	inner := n.node()
	return handle.ChangeOnDisk(context.Background(), inner, true, func() error { return inner.Host().Bar(raw, false) })
}

// RenewHostAddress gives the host a new address, and returns it. The old one can bring no more strands. Guests stay.
//
// It fails with [ErrUnknownOutcome] unless over half of the host's relays take the change, which then might not outlast a restore.
func (n *Node) RenewHostAddress() (string, error) {
	if n.HostAddress() == "" {
		return "", failure.New(ErrInvalid, "this node is not a host")
	}
	inner := n.node()
	if err := handle.ChangeOnDisk(context.Background(), inner, true, inner.Host().RenewHostAddress); err != nil {
		return "", err
	}
	if err := inner.Host().AwaitAddressFiled(); err != nil {
		return "", err
	}
	return n.HostAddress(), nil
}

package strandline

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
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
	inner, what := n.node(), strings.TrimSpace(what)
	creator, err := ids.ParseDevice(what)
	var named ids.Strand
	var barred []string // before this call
	bar := func() error {
		before, err := onDisk(ctx, inner, true, func() ([]string, error) {
			before, err := inner.Host().Barred()
			if err != nil {
				return nil, err
			}
			return before, inner.Host().Bar(creator[:], true)
		})
		barred = before
		return err
	}
	var unbarred error
	if err == nil { // an id comes first, since a guest chooses its own name
		if err = bar(); options.force && errors.Is(err, ErrDiskFull) { // a full host takes no strand meanwhile
			unbarred, err = err, nil
		}
	} else {
		named, err = inner.Find(what)
	}
	if err != nil {
		return nil, err
	}
	evicted, failures := n.evictGuests(ctx, named, creator, options.force)
	if unbarred != nil {
		if err := bar(); err != nil && len(evicted)+len(failures) == 0 {
			return nil, err
		} else if err != nil {
			return evicted, failure.Unfinished(err, "this host has deleted %d of the creator's strands, but has not barred it: %v. Repeat the eviction",
				len(evicted), errors.Join(append(failures, err)...))
		}
	}
	switch {
	case creator.IsZero() && len(evicted)+len(failures) == 0:
		return nil, failure.New(ErrOverloaded, "the strand is being deleted or reopened; try again")
	case len(failures) == 0:
		return evicted, nil
	case creator.IsZero():
		return nil, failures[0]
	}
	return evicted, partlyEvicted(evicted, failures, slices.Contains(barred, ids.Encoding.EncodeToString(creator[:])))
}

// evictGuests deletes the named strand, or those of a creator.
func (n *Node) evictGuests(ctx context.Context, named ids.Strand, creator ids.Device, force bool) (_ []Eviction, failures []error) {
	type outcome struct {
		evicted []Eviction
		err     error
	}
	inner, evicted := n.node(), []Eviction{}
	var unopened []outcome
	for _, u := range inner.Unopened() {
		if !creator.IsZero() && u.Creator.IsZero() {
			unopened = append(unopened, outcome{err: failure.New(ErrForbidden, "%q (%s) was not deleted: that device may have brought it, "+
				"but it can't be opened, and this host has no record of who did", u.Name, u.ID)})
		} else if u.ID == named || !creator.IsZero() && u.Creator == creator {
			err := changeOnDisk(ctx, inner, false, func() error { return inner.Host().EvictUnopened(u, force) })
			unopened = append(unopened, outcome{[]Eviction{{Strand: u.Name, ID: u.ID.String()}}, err})
		}
	}
	for _, o := range slices.Concat(unopened, eachStrand(n, func(s *Strand) outcome {
		part := s.strand().Strand
		if !creator.IsZero() && inner.Host().MayHaveBrought(creator, part) {
			return outcome{err: failure.New(ErrForbidden, "%q (%s) was not deleted: that device may have brought it, "+
				"but this host has no record of who did. Evict it by its name or id", s.Name(), s.ID())}
		}
		if part.ID() != named && (creator.IsZero() || inner.Host().Creator(part) != creator) {
			return outcome{}
		}
		told, err := onDisk(ctx, inner, false, func() (bool, error) { return inner.Host().Evict(ctx, part, force) })
		return outcome{[]Eviction{{Strand: s.Name(), ID: s.ID(), Told: told, SavedCopy: part.Membership().GetAbandonedCopy()}}, err}
	})) {
		if o.err != nil {
			failures = append(failures, o.err)
		} else {
			evicted = append(evicted, o.evicted...)
		}
	}
	return evicted, failures
}

// partlyEvicted says all that became of a creator's strands.
func partlyEvicted(evicted []Eviction, failures []error, wasBarred bool) error {
	deleted := "none of its strands"
	if len(evicted) > 0 {
		names := make([]string, len(evicted))
		for i, e := range evicted {
			names[i] = strconv.Quote(e.Strand)
		}
		deleted = strings.Join(names, ", ")
	}
	// Any code but unknown_outcome says that the call has done nothing, and will do nothing.
	cause, all := failures[0], errors.Join(failures...)
	if i := slices.IndexFunc(failures, func(err error) bool { return !errors.Is(err, ErrForbidden) }); i >= 0 {
		cause = failures[i]
	} else if wasBarred && len(evicted) == 0 {
		return failure.New(ErrForbidden, "the creator was barred already, and this host has deleted no more of its strands. %v", all)
	}
	return failure.Unfinished(cause, "the creator is barred, and this host has deleted %s. %v", deleted, all)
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
	return changeOnDisk(context.Background(), inner, true, func() error { return inner.Host().Bar(raw, false) })
}

// RenewHostAddress gives the host a new address, and returns it. The old one can bring no more strands. Guests stay.
//
// It fails with [ErrUnknownOutcome] unless over half of the host's relays take the change, which then might not outlast a restore.
func (n *Node) RenewHostAddress() (string, error) {
	if n.HostAddress() == "" {
		return "", failure.New(ErrInvalid, "this node is not a host")
	}
	inner := n.node()
	if err := changeOnDisk(context.Background(), inner, true, inner.Host().RenewHostAddress); err != nil {
		return "", err
	}
	if err := inner.Host().AwaitAddressFiled(); err != nil {
		return "", err
	}
	return n.HostAddress(), nil
}

// dismissalFinding is all that the doctor says of a guest that has removed this host.
func (s *Strand) dismissalFinding() Finding {
	saved := s.strand().Membership().GetAbandonedCopy()
	if saved == "" {
		return Finding{Strand: s.Name(), Severity: Healthy, Summary: "The strand has removed this host, which will delete it when it needs the room."}
	}
	return Finding{
		Strand: s.Name(), Severity: Warning, Summary: "The strand has removed this host, which has saved commits that it gave up in " + saved + ".",
		Advice: "Offer the file to the strand's admin. Then delete it, and evict the guest.",
	}
}

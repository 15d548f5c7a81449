package admin

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/operations/handle"
)

// Eviction is what became of one guest. The public type of that name explains its fields.
type Eviction struct {
	Strand, ID string
	Told       bool
	SavedCopy  string
}

// Evict deletes and bars a guest, or all that a creator has brought.
func (n Node) Evict(ctx context.Context, what string, force bool) ([]Eviction, error) {
	inner, what := n.Inner(), strings.TrimSpace(what)
	creator, err := ids.ParseDevice(what)
	var named ids.Strand
	var barred []string // before this call
	bar := func() error {
		before, err := handle.OnDisk(ctx, inner, true, func() ([]string, error) {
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
		if err = bar(); force && errors.Is(err, failure.DiskFull) { // a full host takes no strand meanwhile
			unbarred, err = err, nil
		}
	} else {
		named, err = inner.Find(what)
	}
	if err != nil {
		return nil, err
	}
	evicted, failures := n.evictGuests(ctx, named, creator, force)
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
		return nil, failure.New(failure.Overloaded, "the strand is being deleted or reopened; try again")
	case len(failures) == 0:
		return evicted, nil
	case creator.IsZero():
		return nil, failures[0]
	}
	return evicted, partlyEvicted(evicted, failures, slices.Contains(barred, ids.Encoding.EncodeToString(creator[:])))
}

// evictGuests deletes the named strand, or those of a creator.
func (n Node) evictGuests(ctx context.Context, named ids.Strand, creator ids.Device, force bool) (_ []Eviction, failures []error) {
	type outcome struct {
		evicted []Eviction
		err     error
	}
	inner, evicted := n.Inner(), []Eviction{}
	var unopened []outcome
	for _, u := range inner.Unopened() {
		if !creator.IsZero() && u.Creator.IsZero() {
			unopened = append(unopened, outcome{err: failure.New(failure.Forbidden, "%q (%s) was not deleted: that device may have brought it, "+
				"but it can't be opened, and this host has no record of who did", u.Name, u.ID)})
		} else if u.ID == named || !creator.IsZero() && u.Creator == creator {
			err := handle.ChangeOnDisk(ctx, inner, false, func() error { return inner.Host().EvictUnopened(u, force) })
			unopened = append(unopened, outcome{[]Eviction{{Strand: u.Name, ID: u.ID.String()}}, err})
		}
	}
	for _, o := range slices.Concat(unopened, handle.Each(n.Node, func(s *handle.Strand) outcome {
		part := s.Part().Strand
		if !creator.IsZero() && inner.Host().MayHaveBrought(creator, part) {
			return outcome{err: failure.New(failure.Forbidden, "%q (%s) was not deleted: that device may have brought it, "+
				"but this host has no record of who did. Evict it by its name or id", s.Name(), part.ID().String())}
		}
		if part.ID() != named && (creator.IsZero() || inner.Host().Creator(part) != creator) {
			return outcome{}
		}
		told, err := handle.OnDisk(ctx, inner, false, func() (bool, error) { return inner.Host().Evict(ctx, part, force) })
		return outcome{[]Eviction{{Strand: s.Name(), ID: part.ID().String(), Told: told, SavedCopy: part.Membership().GetAbandonedCopy()}}, err}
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
	if i := slices.IndexFunc(failures, func(err error) bool { return !errors.Is(err, failure.Forbidden) }); i >= 0 {
		cause = failures[i]
	} else if wasBarred && len(evicted) == 0 {
		return failure.New(failure.Forbidden, "the creator was barred already, and this host has deleted no more of its strands. %v", all)
	}
	return failure.Unfinished(cause, "the creator is barred, and this host has deleted %s. %v", deleted, all)
}

package strandline

import (
	"context"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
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
	// Removed says that the strand no longer uses this host, which deletes it when it needs the room.
	Removed bool `json:"removed,omitempty"`
}

// Guests lists the strands that this node stores as a host. It takes a few seconds if some have no majority, and wakes none.
func (n *Node) Guests(ctx context.Context) (Guests, error) {
	inner := n.node()
	listed := eachStrand(n, func(s *Strand) []Guest {
		part := s.strand().Strand
		if !inner.IsGuest(part) {
			return nil
		}
		g := Guest{Strand: s.Name(), ID: s.ID(), Bytes: part.Status().Bytes, Removed: part.Removed()}
		if creator := inner.Creator(part); !creator.IsZero() {
			g.Creator = creator.String()
		}
		g.Majority = !g.Removed && part.Poll(ctx) == nil
		return []Guest{g}
	})
	limits, usage := inner.HostUsage()
	barred, err := inner.Barred()
	return Guests{
		Guests: append([]Guest{}, slices.Concat(listed...)...), Quota: HostQuota(limits), Bytes: usage.Bytes, Barred: append([]string{}, barred...),
	}, err
}

// Eviction is what [Node.Evict] did with one strand.
type Eviction struct {
	Strand string `json:"strand"`
	ID     string `json:"id"`
	// Told says that the host has left the strand. Otherwise the strand counts it as down until an admin removes it.
	Told bool `json:"told"`
}

// Evict deletes a guest, given its name or id, or all that a creator has brought, given that device's id.
// It needs no majority. If the strand has one only with this host, the first call fails, and a second deletes it.
// The strand or the creator can't use this host again until [Node.Unbar].
func (n *Node) Evict(ctx context.Context, what string) ([]Eviction, error) {
	inner, what := n.node(), strings.TrimSpace(what)
	creator, err := ids.ParseDevice(what)
	var named ids.Strand
	if err == nil { // an id comes first, since a guest chooses its own name
		err = changeOnDisk(ctx, inner, true, func() error { return inner.Bar(creator[:], true) })
	} else if s, missing := inner.Strand(what); missing != nil {
		err = missing
	} else {
		named, err = s.ID(), nil
	}
	if err != nil {
		return nil, err
	}
	type outcome struct {
		evicted []Eviction
		err     error
	}
	evicted := []Eviction{}
	for _, o := range eachStrand(n, func(s *Strand) outcome {
		part := s.strand().Strand
		if part.ID() != named && (creator.IsZero() || inner.Creator(part) != creator) {
			return outcome{}
		}
		told, err := onDisk(ctx, inner, false, func() (bool, error) { return inner.Evict(ctx, part) })
		return outcome{[]Eviction{{Strand: s.Name(), ID: s.ID(), Told: told}}, err}
	}) {
		if o.err != nil {
			return nil, o.err
		}
		evicted = append(evicted, o.evicted...)
	}
	return evicted, nil
}

// Unbar lets an evicted strand or creator use this host again, given its id.
func (n *Node) Unbar(id string) error {
	id = strings.TrimSpace(id)
	barred, err := n.node().Barred()
	if err != nil {
		return err
	}
	raw, err := ids.Encoding.DecodeString(id)
	if err != nil || !slices.Contains(barred, id) {
		return failure.New(ErrNotFound, "this host has barred nothing with the id %.64q", id)
	}
	inner := n.node()
	return changeOnDisk(context.Background(), inner, true, func() error { return inner.Bar(raw, false) })
}

// RenewHostAddress gives the host a new address, and returns it. The old one can bring no more strands. Guests stay.
func (n *Node) RenewHostAddress() (string, error) {
	if n.HostAddress() == "" {
		return "", failure.New(ErrInvalid, "this node is not a host")
	}
	inner := n.node()
	if err := changeOnDisk(context.Background(), inner, true, inner.RenewHostAddress); err != nil {
		return "", err
	}
	return n.HostAddress(), nil
}

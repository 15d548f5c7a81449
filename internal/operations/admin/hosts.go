package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// AddHost makes the node with that address a storage member.
func (s Strand) AddHost(ctx context.Context, address string) error {
	host, err := node.ParseHostAddress(address)
	if err != nil {
		return err
	}
	r, err := s.Roster(ctx, txn.Fresh)
	if err != nil {
		return err
	}
	if _, _, stranger := r.Authority(host.Device); stranger == nil {
		return s.resumeHost(ctx, address, r.Devices.Get(host.Device))
	}
	relays, err := s.adoptRelays(ctx, r, host.Relays)
	if err != nil {
		return err
	}
	l, _, err := s.Issue(ctx, invite.NewKey(), roster.Offer{Kind: roster.NewHost, Lifetime: 10 * time.Minute})
	if err != nil {
		return partlyAdded(len(relays) > 0, err)
	}
	if err := s.enlist(ctx, address, l); err != nil {
		_, unrevoked := s.Change(ctx, roster.Revoke(l.ID())) // only this proves that the host has not joined, and never will
		return partlyAdded(len(relays) > 0 || unrevoked != nil, err)
	}
	return partlyAdded(true, s.Confirm(ctx, strand.Fresh))
}

// adoptRelays gives a strand that has no relay those of its hosts to be, and returns any that it has added.
func (s Strand) adoptRelays(ctx context.Context, r *roster.Roster, relays []string) ([]string, error) {
	if len(r.Relays) > 0 {
		return nil, nil
	}
	for i, relay := range relays {
		if _, err := s.AddRelay(ctx, relay); err != nil {
			return nil, partlyAdded(i > 0, err)
		}
	}
	return relays, nil
}

// partlyAdded words the failure, if any, of a step of adding a host. begun says that an earlier step has or may have taken effect.
func partlyAdded(begun bool, err error) error {
	if err == nil || !begun {
		return err
	}
	return failure.Unfinished(err, "adding the host has begun, and is not finished: %v. Repeat it to carry on", err)
}

// resumeHost does what is left of adding a host that the roster already lists.
func (s Strand) resumeHost(ctx context.Context, address string, host roster.Device) error {
	if !host.Host {
		return failure.New(failure.Invalid, "that device is already a member: grant it storage instead")
	}
	// A recovery or an eviction may have taken its storage away. So may a change that no read shows yet, which this one follows.
	if _, err := s.Change(ctx, roster.Grant(host.ID.String(), caps.Set{}.With(caps.Storage))); err != nil {
		return err
	}
	return partlyAdded(!host.Storage, s.remindHost(ctx, address))
}

// remindHost is for a host that may not know that it was admitted, or may have evicted the strand. Any link tells a member where its strand is.
func (s Strand) remindHost(ctx context.Context, address string) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	l, err := s.Part().Link(key)
	if err != nil {
		return err
	}
	return s.enlist(ctx, address, l)
}

func (s Strand) enlist(ctx context.Context, address string, l invite.Link) error {
	size, err := s.size(ctx)
	if err != nil {
		return err
	}
	return s.Part().Node.Enlist(ctx, address, l, size)
}

// size is how large the strand is for a host, with the free pages that a quota counts. A device with no copy asks a voter.
func (s Strand) size(ctx context.Context) (int64, error) {
	if !s.Part().KeepsNoCopy() {
		return s.Part().FileBytes(), nil
	}
	row, err := s.askRow(ctx, "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size")
	if err != nil {
		return 0, err
	}
	return programs.As[int64](row[0]), nil
}

// HandOver has a pool choose the strand's hosts from now on.
func (s Strand) HandOver(ctx context.Context, to poolclient.Pool) error {
	r, err := s.Roster(ctx, txn.Fresh)
	if err != nil {
		return err
	}
	size, err := s.size(ctx)
	if err != nil {
		return err
	}
	if _, err := s.adoptRelays(ctx, r, to.Relays); err != nil {
		return err
	}
	// A recovery has taken these hosts' votes. One that doesn't come back is replaced, but only by a host that has.
	part, refusal := s.Part(), error(nil)
	isIdle := func(d roster.Device) bool {
		return r.IsPools(d.ID) && (!d.Storage || !slices.Contains(part.Voters(), d.ID))
	}
	for _, host := range r.Active(func(d roster.Device) bool { return isIdle(d) && to.Well(to.Host(d.ID)) }) {
		refusal = cmp.Or(refusal, s.resumeHost(ctx, node.AddressIn(to, host.ID).String(), host))
	}
	if err := part.Node.HandOver(ctx, part.Strand, size, to); err != nil || refusal == nil || len(part.AsGuest().Voting) > 0 {
		return err
	}
	return failure.Unfinished(refusal, "the strand has been handed to the pool, but none of its hosts stores it yet: %v", refusal)
}

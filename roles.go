package strandline

import (
	"context"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Role is a named set of capabilities. Every strand has "member", which an invitation gives by default.
type Role struct {
	Name string `json:"name"`
	Can  string `json:"can"`
}

// Roles lists the strand's roles, by name. It is fresh unless given [Stale].
func (s *Strand) Roles(ctx context.Context, opts ...Option) ([]Role, error) {
	r, err := s.settings(ctx, opts)
	if err != nil {
		return nil, err
	}
	roles := r.Roles()
	return lists.Map(slices.Sorted(maps.Keys(roles)), func(name string) Role { return Role{name, roles[name].String()} }), nil
}

// SetRole makes a role, or replaces its capabilities. In one commit, that changes what every member with the role may do,
// and what its open invitations give. can is as for [Strand.Grant], without storage. It takes an admin.
func (s *Strand) SetRole(ctx context.Context, role, can string) (Position, error) {
	set, err := caps.ParseInput(can)
	if err != nil {
		return 0, err
	}
	if set.IsZero() {
		return 0, failure.New(ErrInvalid, "name the role's capabilities; the least is read")
	}
	return positionOf(s.held.Change(ctx, roster.SetRole(role, set)))
}

// DeleteRole deletes a role that no member or open invitation has.
func (s *Strand) DeleteRole(ctx context.Context, role string) (Position, error) {
	return positionOf(s.held.Change(ctx, roster.SetRole(role, caps.Set{})))
}

// GrantRole gives a member a role, in place of its capabilities. A later [Strand.Grant] of capabilities takes it away.
func (s *Strand) GrantRole(ctx context.Context, who, role string) (Position, error) {
	return positionOf(s.held.Change(ctx, roster.GrantRole(who, role)))
}

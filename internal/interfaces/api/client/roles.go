package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// Roles lists the strand's roles.
func (s *Strand) Roles(ctx context.Context, level Level) ([]strandline.Role, error) {
	reply, err := call[jsonapi.Roles](ctx, s.client, http.MethodGet, s.path+"/roles?read="+string(level), nil)
	return reply.Roles, err
}

// SetRole makes a role, or replaces its capabilities.
func (s *Strand) SetRole(ctx context.Context, role, can string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPut, "/roles/"+url.PathEscape(role), jsonapi.SetRole{Can: can})
}

// DeleteRole deletes a role that nobody has.
func (s *Strand) DeleteRole(ctx context.Context, role string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodDelete, "/roles/"+url.PathEscape(role), nil)
}

// GrantRole gives a member a role.
func (s *Strand) GrantRole(ctx context.Context, who, role string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPut, "/members/"+url.PathEscape(who), jsonapi.Grant{Role: role})
}

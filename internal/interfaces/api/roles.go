package api

import (
	"context"

	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func roles(ctx context.Context, c call) (any, error) {
	opts, err := readOptions(jsonapi.Level(c.URL.Query().Get("read")))
	if err != nil {
		return nil, err
	}
	roles, err := c.strand.Roles(ctx, opts...)
	return jsonapi.Roles{Roles: roles}, err
}

func setRole(ctx context.Context, c call, q jsonapi.SetRole) (any, error) {
	return committed(c.strand.SetRole(ctx, c.PathValue("role"), q.Can))
}

func deleteRole(ctx context.Context, c call) (any, error) {
	return committed(c.strand.DeleteRole(ctx, c.PathValue("role")))
}

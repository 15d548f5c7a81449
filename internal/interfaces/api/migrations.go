package api

import (
	"context"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func migrate(ctx context.Context, c call, q jsonapi.Migrate) (any, error) {
	return c.strand.Migrate(ctx, q.Migrations)
}

func (s *Server) migrateAll(ctx context.Context, _ call, q jsonapi.Migrate) (any, error) {
	results, err := s.node.MigrateAll(ctx, q.Migrations)
	return jsonapi.MigratedAll{Strands: results}, err
}

func migrationKey(ctx context.Context, c call) (any, error) {
	opts, err := readOptions(jsonapi.Level(c.URL.Query().Get("read")))
	if err != nil {
		return nil, err
	}
	key, err := c.strand.MigrationKey(ctx, opts...)
	return jsonapi.MigrationKey{Key: &key}, err
}

func setMigrationKey(ctx context.Context, c call, q jsonapi.MigrationKey) (any, error) {
	if q.Key == nil {
		return nil, failure.New(failure.Invalid, `give the "key", or "" for none`)
	}
	return committed(c.strand.SetMigrationKey(ctx, *q.Key))
}

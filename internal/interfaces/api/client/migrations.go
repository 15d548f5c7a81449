package client

import (
	"context"
	"net/http"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// Migrate commits the migrations that the strand lacks.
func (s *Strand) Migrate(ctx context.Context, migrations []strandline.Migration) (strandline.Migrated, error) {
	return call[strandline.Migrated](ctx, s.client, http.MethodPost, s.path+"/migrate", jsonapi.Migrate{Migrations: migrations})
}

// MigrateAll does that for each of the node's strands.
func (c *Client) MigrateAll(ctx context.Context, migrations []strandline.Migration) ([]strandline.Migrated, error) {
	reply, err := call[jsonapi.MigratedAll](ctx, c, http.MethodPost, "/v1/migrate", jsonapi.Migrate{Migrations: migrations})
	return reply.Strands, err
}

// MigrationKey returns the key whose signed migrations any member may apply, or "".
func (s *Strand) MigrationKey(ctx context.Context, level Level) (string, error) {
	reply, err := call[struct{ Key string }](ctx, s.client, http.MethodGet, s.path+"/migration-key?read="+string(level), nil)
	return reply.Key, err
}

// SetMigrationKey replaces that.
func (s *Strand) SetMigrationKey(ctx context.Context, key string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPut, "/migration-key", jsonapi.MigrationKey{Key: &key})
}

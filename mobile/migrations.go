package mobile

import (
	"context"
	"os"
	"time"

	"github.com/strandline/strandline"
)

// migrationTime outlasts the longest migration. A call that gave up sooner would cancel it, at every try.
const migrationTime = 5 * time.Minute

// Migrate commits those of a folder's numbered migrations that the strand lacks, and returns how many it has now had.
// Any member may, if the strand's key for migrations has signed them. It is safe to call at each start.
// It may take 5 minutes, even if Config.TimeoutMillis is less.
func (s *Strand) Migrate(folder string) (int64, error) {
	return within(s.node, max(s.node.timeout, migrationTime), func(ctx context.Context) (int64, error) {
		migrations, err := strandline.ReadMigrations(os.DirFS(folder))
		if err != nil {
			return 0, err
		}
		done, err := s.strand.Migrate(ctx, migrations)
		return done.Version, err
	})
}

// SetMigrationKey names that key, or none if it is empty, and returns the commit's position. It takes an admin.
func (s *Strand) SetMigrationKey(key string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.SetMigrationKey(ctx, key)) })
}

package strandline

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Migration is one of an application's numbered changes of schema: its file's Name, such as 0002_requests.sql, and its SQL.
type Migration = migration.File

// ReadMigrations reads a folder's .sql files, but for those that are hidden or end in .down.sql.
func ReadMigrations(folder fs.FS) (migrations []Migration, _ error) {
	entries, err := fs.ReadDir(folder, ".")
	if err != nil {
		return nil, failure.New(ErrInvalid, "the folder of migrations can't be read: %v", err)
	}
	for _, entry := range entries {
		name := strings.ToLower(entry.Name())
		if !strings.HasSuffix(name, ".sql") || strings.HasSuffix(name, ".down.sql") || strings.HasPrefix(name, ".") {
			continue
		}
		text, err := readMigration(folder, entry.Name())
		if err != nil {
			return nil, migration.InFile(entry.Name(), failure.New(ErrInvalid, "%v", err))
		}
		migrations = append(migrations, Migration{Name: entry.Name(), SQL: string(text)})
	}
	_, err = migration.Parse(migrations)
	return migrations, err
}

func readMigration(folder fs.FS, name string) ([]byte, error) {
	file, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(engine.DecodeText(file), migration.MaxBytes+1))
}

// Migrated says what migrating a strand has done.
type Migrated struct {
	Strand string `json:"strand"`
	// Version is its user_version, which counts its migrations. A newer application may have taken it past the last of these.
	Version int64 `json:"version"`
	// Applied names the migrations that this call committed.
	Applied []string `json:"applied"`
	// Code and Reason say, for [Node.MigrateAll], why it stopped short.
	Code   string `json:"code,omitempty"`
	Reason string `json:"reason,omitempty"`
}

// Migrate commits, one by one, those of an application's migrations that the strand lacks. Give it all of them, from the first.
// Each runs once however many devices call this at once, so it is safe to repeat after any error.
// It needs the schema capability, unless they are signed by [Strand.MigrationKey].
func (s *Strand) Migrate(ctx context.Context, migrations []Migration) (Migrated, error) {
	list, err := migration.Parse(migrations)
	if err != nil {
		return Migrated{}, err
	}
	return s.migrate(ctx, list)
}

func (s *Strand) migrate(ctx context.Context, list []migration.Migration) (Migrated, error) {
	version, applied, err := migration.Apply(ctx, migrating{s}, list)
	return Migrated{Strand: s.Name(), Version: version, Applied: applied}, err
}

// migrating is a strand as a [migration.Strand].
type migrating struct{ *Strand }

func (s migrating) Progress(ctx context.Context) (had migration.Progress, _ error) {
	result, err := s.Query(ctx, SQL(migration.VersionQuery))
	if err != nil {
		return had, err
	}
	r, err := s.settings(ctx, nil)
	if err != nil {
		return had, err
	}
	version, _ := result.Rows[0][0].(int64)
	return r.Migrations.Progress(version), nil
}

func (s migrating) Commit(ctx context.Context, program []byte) error {
	_, err := s.strand().Submit(ctx, strand.Request{Program: program})
	return err
}

// migratingAtOnce is enough to hide the round trips, and leaves the hosts room for payments.
const migratingAtOnce = 16

// MigrateAll is [Strand.Migrate] for each of the node's strands that is no pool. One's failure stops no other, and is told in its result.
// A strand that seems to be another application's gets [ErrForbidden]: it names a key which has signed none of them, or it names
// none and its last migration is not among them. If it knows of no last migration, they must mention each of its tables.
func (n *Node) MigrateAll(ctx context.Context, migrations []Migration) ([]Migrated, error) {
	list, err := migration.Parse(migrations)
	if err != nil {
		return nil, err
	}
	strands, err := n.StrandsContext(ctx)
	if err != nil {
		return nil, err
	}
	strands = slices.DeleteFunc(strands, (*Strand).isPool)
	results := make([]Migrated, len(strands))
	var group errgroup.Group
	group.SetLimit(migratingAtOnce)
	for i, s := range strands {
		group.Go(func() (err error) {
			if results[i], err = s.migrateIfOwn(ctx, list); err == nil || ctx.Err() != nil || errors.Is(err, ErrClosed) {
				return err
			}
			results[i].Code, results[i].Reason = string(failure.From(err).Code), err.Error()
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return results, failure.Unfinished(err, "some strands may have been migrated, and others not: %v. It is safe to repeat", err)
	}
	return results, nil
}

// migrateIfOwn passes over another application's strand even if this device may change its schema: each file would use up one of its numbers.
func (s *Strand) migrateIfOwn(ctx context.Context, list []migration.Migration) (Migrated, error) {
	sign, err := s.signOfAnotherApplication(ctx, list)
	if sign != "" {
		err = failure.New(ErrForbidden, "the folder seems to be another application's, since %s; if it isn't, migrate this strand by name", sign)
	}
	if err != nil {
		return Migrated{Strand: s.Name(), Applied: []string{}}, err
	}
	return s.migrate(ctx, list)
}

// signOfAnotherApplication returns "" if there is none.
func (s *Strand) signOfAnotherApplication(ctx context.Context, list []migration.Migration) (string, error) {
	r, err := s.settings(ctx, nil)
	if err != nil {
		return "", err
	}
	switch had := r.Migrations; {
	case had.Key != migration.Key{}:
		if !slices.ContainsFunc(list, func(m migration.Migration) bool { return m.SignedBy(had.Key) }) {
			return "it is not signed by the strand's key for migrations", nil
		}
	case had.Digest != 0:
		if !migration.Includes(list, had.Digest) {
			return "it lacks the strand's last migration", nil
		}
	default:
		tables, err := s.Query(ctx, SQL(migration.TablesQuery))
		if err != nil {
			return "", err
		}
		for _, row := range tables.Rows {
			if name, _ := row[0].(string); !migration.Mentions(list, name) {
				return fmt.Sprintf("it never mentions the strand's table %.60q", name), nil
			}
		}
	}
	return "", nil
}

// MigrationKey returns the public key whose signed migrations any member may apply, or "". It is fresh unless given [Stale].
func (s *Strand) MigrationKey(ctx context.Context, opts ...Option) (string, error) {
	r, err := s.settings(ctx, opts)
	if err != nil {
		return "", err
	}
	return r.Migrations.Key.String(), nil
}

// SetMigrationKey names that key, as `strandline sign` prints it, or none if it is empty. It takes an admin.
// Whoever holds its secret half can rewrite every table, with the help of any one member.
func (s *Strand) SetMigrationKey(ctx context.Context, key string) (Position, error) {
	parsed, err := migration.ParseKey(key)
	if err != nil {
		return 0, err
	}
	return positionOf(s.held.Change(ctx, roster.SetMigrationKey(parsed)))
}

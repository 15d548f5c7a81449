package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/sql/migration"
)

const migrationKeyWarning = "Whoever holds that key's secret can rewrite every table, with the help of any one member."

func (a *app) migrateCommand() *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use: "migrate NAME|--all FOLDER", Short: "Apply the numbered migrations that a strand lacks",
		Long: `Applies FOLDER's files, named like 0001_first.sql, in the order of their numbers. Each is one commit, and runs once:
the strand's user_version counts them. So keep every file, and repeat the command after any error.
It needs the schema capability, unless the files are signed by the strand's migration-key.
A file can begin with lines like "-- strandline: grant insert:requests to member", or "revoke ... from", to change a role.`,
		Example: "  strandline migrate club ./migrations\n  strandline migrate --all ./migrations",
		Args: func(cmd *cobra.Command, args []string) error {
			if all {
				args = append([]string{"--all"}, args...)
			}
			return arguments(2, 2)(cmd, args)
		},
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			migrations, err := readMigrations(args[len(args)-1])
			if err != nil {
				return err
			}
			if all {
				return a.migrateAll(ctx, node, migrations)
			}
			results, err := migrateInParts(migrations, func(part []strandline.Migration) ([]strandline.Migrated, error) {
				defer a.showMigration(ctx, node.Strand(args[0]))()
				done, err := node.Strand(args[0]).Migrate(ctx, part)
				return []strandline.Migrated{done}, err
			})
			if err != nil {
				return err
			}
			done := results[0]
			if len(done.Applied) == 0 {
				return a.tell(done, "Nothing to apply: %s is at version %d.", done.Strand, done.Version)
			}
			return a.tell(done, "Applied %s. %s is at version %d.", strings.Join(done.Applied, ", "), done.Strand, done.Version)
		}),
	}
	cmd.Flags().BoolVar(&all, "all", false, "migrate every strand of this node in which it may")
	return cmd
}

// showMigration shows how far a large one has got, until stop is called.
func (a *app) showMigration(ctx context.Context, strand *client.Strand) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var showing sync.WaitGroup
	showing.Go(func() {
		progress := screen.NewProgress(a.stderr)
		defer progress.Clear()
		for task.Sleep(ctx, timing.Answer) {
			if s, err := strand.Status(ctx); err == nil && s.Migration != nil {
				progress.Show(describeMigration(*s.Migration))
			}
		}
	})
	return func() { cancel(); showing.Wait() }
}

func describeMigration(p strandline.MigrationProgress) string {
	switch p.Stage {
	case "preparing":
		return "preparing: " + humanize.Bytes(uint64(p.DoneBytes)) + " so far"
	case "writing":
		return "writing " + bar(strandline.Progress{DoneBytes: p.DoneBytes, TotalBytes: p.TotalBytes})
	}
	return "clearing old pages: " + humanize.Bytes(uint64(p.TotalBytes)) + " to go"
}

func readMigrations(folder string) ([]strandline.Migration, error) {
	if info, err := os.Stat(folder); err != nil {
		return nil, err
	} else if !info.IsDir() {
		return nil, failure.New(failure.Invalid, "%s is a file: give the folder that holds all the migrations", folder)
	}
	return strandline.ReadMigrations(os.DirFS(folder))
}

// migrateAll passes over the strands in which it is forbidden, which belong to other applications, unless those are all.
func (a *app) migrateAll(ctx context.Context, node *client.Client, migrations []strandline.Migration) error {
	results, err := migrateInParts(migrations, func(part []strandline.Migration) ([]strandline.Migrated, error) { return node.MigrateAll(ctx, part) })
	if err != nil {
		return err
	}
	var failed, skipped []strandline.Migrated
	changed := 0
	for _, r := range results {
		switch code := failure.Code(r.Code); {
		case len(r.Applied) == 0 && (code == failure.Forbidden || code == failure.Removed):
			skipped = append(skipped, r)
		case code != "":
			failed = append(failed, r)
			a.note("%s: %s", r.Strand, r.Reason)
		case len(r.Applied) > 0:
			changed++
		}
	}
	if len(skipped) == len(results) {
		failed = skipped
	}
	if len(failed) > 0 {
		err := failure.New(failure.Code(failed[0].Code), "%d of %s failed, and %d migrated. In %s: %s",
			len(failed), screen.Count(len(results), "strand"), changed, failed[0].Strand, failed[0].Reason)
		return withHint(err, describe(err, failed[0].Strand).Hint)
	}
	if len(skipped) > 0 {
		a.note("Skipped %s. In %s: %s", screen.Count(len(skipped), "strand"), skipped[0].Strand, skipped[0].Reason)
	}
	return a.tell(object{"strands": results}, "Migrated %s. %d had nothing to apply.", screen.Count(changed, "strand"), len(results)-changed-len(skipped))
}

func (a *app) signCommand() *cobra.Command {
	var newKey bool
	cmd := &cobra.Command{
		Use: "sign FOLDER KEYFILE", Short: "Sign migrations, so that any member's app can apply them",
		Long: "Puts a signature on the first line of each migration in FOLDER, and prints the public key. It needs no node.\n" +
			"A strand takes them from any member once its admin has named that key with migration-key. Use one key for one folder.",
		Example: "  strandline sign ./migrations ~/wallet.key --new-key",
		Args:    arguments(2, 2),
		RunE: a.run(func(ctx context.Context, args []string) error {
			files, err := readMigrations(args[0])
			if err != nil {
				return err
			}
			secret, err := migrationSecret(ctx, args[1], newKey)
			if err != nil {
				return err
			}
			signed, key, err := migration.Sign(files, secret)
			if err != nil {
				return err
			}
			for _, file := range signed {
				if err := replaceKeepingMode(filepath.Join(args[0], file.Name), file.SQL); err != nil {
					return err
				}
			}
			a.note("Signed %s. Keep %s secret, and out of the app. Its public key:", screen.Count(len(signed), "migration"), args[1])
			return a.tell(object{"key": key.String(), "signed": len(signed)}, "%s", key)
		}),
	}
	cmd.Flags().BoolVar(&newKey, "new-key", false, "first make KEYFILE, which must not exist")
	return cmd
}

func migrationSecret(ctx context.Context, path string, isNew bool) (string, error) {
	file, err := os.Open(path)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && isNew:
		secret := migration.NewSecret()
		return secret, secretfile.Write(path, secret)
	case missing:
		return "", withHint(err, "To make a key, add --new-key.")
	case err != nil:
		return "", err
	}
	defer file.Close()
	if isNew {
		return "", failure.New(failure.Invalid, "%s exists already: to sign with it, leave out --new-key", path)
	}
	return readText(ctx, file)
}

// replaceKeepingMode leaves a file either as it was or whole, since it may be its author's only copy.
func replaceKeepingMode(path, content string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if err := secretfile.WriteBytes(path, []byte(content)); err != nil {
		return err
	}
	return os.Chmod(path, info.Mode())
}

func (a *app) migrationKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "migration-key NAME [KEY|none]", Short: "Show or name the key whose signed migrations any member may apply",
		Long: "Shows the public key whose signed migrations any member may apply. An admin can name one, as \"sign\" prints it.\n" + migrationKeyWarning,
		Args: arguments(1, 2), ValidArgsFunction: a.completing(strandNames, words("none")),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if len(args) == 1 {
				key, stale, err := freshIfAble(ctx, a, s.MigrationKey)
				if err != nil {
					return err
				}
				return a.tell(object{"key": key, "stale": stale}, "%s", key+when(key == "", "none"))
			}
			switch key := clean(args[1]); key {
			case "":
				return usagef("KEY can't be empty")
			case "none":
				position, err := s.SetMigrationKey(ctx, "")
				return a.committed(position, err, "Only members with the schema capability can now migrate %s.", args[0])
			default:
				position, err := s.SetMigrationKey(ctx, key)
				return a.committed(position, err, "Any member can now apply what that key has signed. %s", migrationKeyWarning)
			}
		}),
	}
}

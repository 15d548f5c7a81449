package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// sqlOptions says how to run a transaction.
type sqlOptions struct {
	stale, remote, queue bool
	withQueued           bool
	key                  string
	expires              lifetime
	// prelude is the shell's settings, as SQL that goes before the script.
	prelude string
}

func (o sqlOptions) level() client.Level {
	switch {
	case o.withQueued:
		return client.WithQueued
	case o.stale:
		return client.Stale
	case o.remote:
		return client.Remote
	default:
		return client.Fresh
	}
}

func (a *app) sqlCommand() *cobra.Command {
	var o sqlOptions
	cmd := &cobra.Command{
		Use:   "sql NAME [SQL]",
		Short: "Run SQL as one transaction, or open a shell",
		Long: `Runs the SQL as one transaction, and prints the result of its last statement.
With no SQL it runs standard input, or opens a shell if that is a terminal.

A read is fresh unless you say otherwise: it reflects every commit acknowledged before it.`,
		Example: `  strandline sql club "SELECT * FROM notes"
  strandline sql club < migration.sql
  strandline sql club --queue "INSERT INTO notes(body) VALUES ('written on a train')"`,
		Args: arguments(1, 2), ValidArgsFunction: a.completing(strandNames),
		PreRunE: func(*cobra.Command, []string) error {
			if o.expires != 0 && !o.queue {
				return usagef("--expires needs --queue")
			}
			return nil
		},
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			if len(args) == 1 && screen.IsTerminal(a.stdin) && screen.IsTerminal(a.stdout) && !a.json && o.key == "" {
				return a.runShell(ctx, node, args[0], o)
			}
			script, err := a.script(ctx, args[1:])
			if err != nil {
				return err
			}
			return a.transact(ctx, node.Strand(args[0]), args[0], script, o)
		}),
	}
	flags := cmd.Flags()
	flags.BoolVar(&o.stale, "stale", false, "read this device's copy at once; works offline")
	flags.BoolVar(&o.withQueued, "with-queued", false, "as --stale, and show what this device's queued writes would do")
	flags.BoolVar(&o.remote, "remote", false, "read on a storage device; works while catching up")
	flags.BoolVar(&o.queue, "queue", false, "put the write in the outbox, to commit when it can; works offline")
	flags.StringVar(&o.key, "key", "", "make a write safe to repeat: the same `KEY` gives the first outcome again")
	flags.Var(&o.expires, "expires", "with --queue, reject the write unless it commits within this long")
	cmd.MarkFlagsMutuallyExclusive("stale", "remote", "queue")
	cmd.MarkFlagsMutuallyExclusive("with-queued", "remote", "queue")
	return cmd
}

// script returns the SQL on the command line, or else standard input.
func (a *app) script(ctx context.Context, args []string) (string, error) {
	if len(args) == 0 || args[0] == "-" {
		if screen.IsTerminal(a.stdin) {
			a.note("Type the SQL, and end with Ctrl-D.")
		}
		return readText(ctx, a.stdin)
	}
	return args[0], checkText([]byte(args[0]))
}

// strandTime returns the time by which the voters judge an expiry. Queueing must work offline, so if they don't soon
// answer it is this machine's. What the node remembers of theirs won't do, since that stands still while the machine sleeps.
func strandTime(ctx context.Context, s *client.Strand) time.Time {
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	result, err := s.Run(ctx, client.Transaction{SQL: "SELECT CAST(unixepoch('subsec') * 1000 AS INTEGER)"})
	if err == nil && len(result.Rows) == 1 && len(result.Rows[0]) == 1 {
		if ms, ok := result.Rows[0][0].(int64); ok {
			return time.UnixMilli(ms)
		}
	}
	return time.Now()
}

// transact runs or queues a script as one transaction, and prints the outcome.
func (a *app) transact(ctx context.Context, s *client.Strand, name, script string, o sqlOptions) error {
	script = o.prelude + script
	t := client.Transaction{SQL: cmp.Or(script, " "), Key: keyOr(o.key)} // to the node an empty one is a missing one
	if o.queue {
		t.Key = queueingKeyOr(o.key)
	}
	hint := repeatHint(name, t.Key, o.queue) + when(o.prelude != "", " Put `"+o.prelude+"` before it.")
	statements, _ := sqltext.Split(script) // the node reports whatever is wrong with it
	undoes, keeps := rollsBack(statements)
	if o.queue && undoes && !keeps {
		return a.tell(object{"rolled_back": true}, "(rolled back)")
	}
	if o.queue {
		if o.expires != 0 {
			t.Expires = strandTime(ctx, s).Add(time.Duration(o.expires))
		}
		var id string
		queue := func(ctx context.Context, s *client.Strand) (err error) {
			id, err = s.Queue(ctx, t)
			return err
		}
		if err := a.settle(ctx, name, a.whileNodeLives(ctx, s, queue), hint, queue); err != nil {
			return err
		}
		a.note("Queued. `strandline outbox %s` shows its outcome.%s", name, when(undoes, " What the script rolls back will not be part of that."))
		return a.tell(object{"id": id}, "%s", id)
	}
	t.Read = o.level()
	var result client.Result
	run := func(ctx context.Context, s *client.Strand) (err error) {
		result, err = s.Run(ctx, t)
		return err
	}
	wrote := slices.ContainsFunc(statements, sqltext.Writes)
	if wrote {
		outliveReader()
	} else {
		var cancel context.CancelFunc
		ctx, cancel = unhurried(ctx)
		defer cancel()
	}
	err := a.whileNodeLives(ctx, s, run)
	var withoutResults strandline.Position // where it committed, if its results are no longer kept
	if wrote {
		err = a.settle(ctx, name, err, hint, func(ctx context.Context, s *client.Strand) error {
			err := run(ctx, s)
			if withoutResults = committedAt(ctx, s, err); withoutResults != 0 {
				return nil
			}
			return err
		})
	} else if lost, ok := errors.AsType[*client.LostError](err); ok {
		lost.MayHaveChanged = false // which the route alone doesn't tell
	}
	if withoutResults != 0 && undoes {
		result.Position = withoutResults
	} else if withoutResults != 0 {
		return a.tell(object{"position": withoutResults, "results_lost": true}, "(committed at position %d; its results are no longer kept)", withoutResults)
	}
	if err != nil {
		return explainScript(err, script, statements)
	}
	if len(statements) == 0 {
		a.note("There was no statement to run, only comments or nothing.")
	}
	if undoes {
		err = a.showRolledBack(result, keeps)
	} else {
		err = a.showResult(result, wrote)
	}
	if wrote && (keeps || !undoes) {
		return unprinted(err, fmt.Sprint("the transaction committed at position ", result.Position))
	}
	return err
}

// repeatHint says how to repeat a write whose answer was lost.
func repeatHint(name, key string, queued bool) string {
	here := when(queued, " on this device")                    // whose outbox knows the write for as long as it waits
	if screen.Safe(key) != key || strings.Contains(key, "`") { // it would not be shown as it is
		return "To find out, run the same command with the same --key" + here + ": it can commit only once."
	}
	return fmt.Sprintf("To find out, run the same SQL with `strandline sql %s%s --key %s`%s: it can commit only once.",
		shellWord(name), when(queued, " --queue"), shellWord(key), here)
}

func (a *app) watchCommand() *cobra.Command {
	return &cobra.Command{
		Use: "watch NAME SQL", Short: "Print a query's result again whenever it changes",
		Long:    "Prints a query's result, and again whenever it changes, until interrupted. With --json, each is one line.",
		Example: `  strandline watch club "SELECT * FROM notes ORDER BY id DESC LIMIT 10"`,
		Args:    arguments(2, 2), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			for result, err := range s.Watch(ctx, args[1]) {
				if err != nil {
					a.answered = false // an error is one more line
					return err
				}
				if err := a.showResult(result, false); err != nil {
					return err
				}
				if !a.json {
					fmt.Fprintln(a.stdout)
				}
			}
			return nil
		}),
	}
}

func (a *app) exportCommand() *cobra.Command {
	var o sqlOptions
	var at string
	var agreed bool
	cmd := &cobra.Command{
		Use: "export NAME FILE", Short: "Write a snapshot as an ordinary SQLite file",
		Long: "Writes a snapshot of the strand to a file, which any SQLite program can open.",
		Args: arguments(2, 2), ValidArgsFunction: a.completing(strandNames, nil),
		PreRunE: func(_ *cobra.Command, args []string) error {
			if args[1] == "-" {
				return usagef("a SQLite file can't be written as a stream, so FILE can't be standard output")
			}
			return nil
		},
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			_, absent := os.Stat(args[1])
			if err := a.confirm(ctx, agreed || absent != nil, "That file exists, and will be replaced."); err != nil {
				return err
			}
			if at != "" {
				return a.exportAt(ctx, s, args[1], at)
			}
			stamp, err := s.Export(ctx, args[1], o.level())
			switch {
			case errors.Is(err, failure.NoQuorum), errors.Is(err, failure.UpgradeRequired):
				return withHint(err, "`strandline doctor` explains why. If it says that stale reads work, add --stale to export this device's copy as it is.")
			case errors.Is(err, failure.Removed):
				return withHint(err, "Add --stale to export this device's copy as it is.")
			case err != nil:
				return err
			}
			return a.tell(stamp, "Wrote %s, at %s.", args[1], describeStamp(stamp))
		}),
	}
	cmd.Flags().BoolVar(&o.stale, "stale", false, "export this device's copy as it is; works offline")
	atFlag(cmd, &at)
	cmd.MarkFlagsMutuallyExclusive("stale", "at")
	yesFlag(cmd, &agreed)
	return cmd
}

func (a *app) exportAt(ctx context.Context, s *client.Strand, path, at string) error {
	position, err := positionOf(ctx, s, at)
	if err != nil {
		return err
	}
	stamp, err := s.ExportAt(ctx, path, position)
	if err != nil {
		return err
	}
	return a.tell(stamp, "Wrote %s, at %s.", path, describeStamp(stamp))
}

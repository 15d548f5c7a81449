package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func (a *app) historyCommand() *cobra.Command {
	var asked string
	var agreed bool
	cmd := &cobra.Command{
		Use: "history NAME", Short: "Show or change how long a strand keeps each commit's author and rows",
		Long: "A strand that keeps its history can be used with log, undo, export --at and restore --at. Only its storage devices hold it.\n" +
			"It holds deleted rows too, and counts against hosts' quotas. A change takes an admin.",
		Example: "  strandline history club --keep 30d",
		Args:    arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) (err error) {
			var keep time.Duration
			result := object{}
			switch asked {
			case "":
				keep, result["stale"], err = freshIfAble(ctx, a, s.HistoryKept)
			case "off":
				err = a.confirm(ctx, agreed, "The history that has been kept will be erased.")
			default:
				if err = (*lifetime)(&keep).Set(asked); err != nil {
					return usagef("--keep takes a time, or off: %v", err)
				} else if keep%time.Second != 0 {
					return usagef("--keep takes whole seconds")
				}
				err = a.confirmShorter(ctx, s, agreed, keep)
			}
			if err == nil && asked != "" {
				result["position"], err = s.KeepHistory(ctx, keep)
			}
			if result["seconds"] = keep.Seconds(); err != nil {
				return err
			} else if keep == 0 {
				return a.tell(result, "%s keeps no history.", args[0])
			}
			return a.tell(result, "%s keeps each commit for %s.", args[0], (*lifetime)(&keep))
		}),
	}
	cmd.Flags().StringVar(&asked, "keep", "", "keep each commit for `TIME`, as in 30d, and erase older ones; off erases them all")
	yesFlag(cmd, &agreed)
	return cmd
}

// confirmShorter asks before the history's older part is erased.
func (a *app) confirmShorter(ctx context.Context, s *client.Strand, agreed bool, keep time.Duration) error {
	kept, err := s.HistoryKept(ctx, client.Fresh)
	if err != nil || keep >= kept {
		return err
	}
	return a.confirm(ctx, agreed, fmt.Sprintf("Each commit is now kept for %s. The history that is older than %s will be erased.", (*lifetime)(&kept), (*lifetime)(&keep)))
}

func (a *app) logCommand() *cobra.Command {
	var after uint64
	var follow bool
	cmd := &cobra.Command{
		Use: "log NAME", Short: "List who changed what, and when",
		Long: "Lists the commits in a strand's history, oldest first. With --follow and --json, each is one line.",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, _ []string) error {
			names, all := map[string]string{}, []jsonapi.Commit{}
			members, _ := s.Members(ctx, client.Stale) // an id will do where there is no name
			for _, m := range members {
				names[m.ID] = m.Name + " "
			}
			for commit, err := range s.Changes(ctx, after, follow) {
				if a.answered = false; err == nil && a.json && !follow {
					all = append(all, commit)
				} else if err == nil {
					err = a.answer(object{"commits": []jsonapi.Commit{commit}}, func() error { return a.showCommit(commit, names[commit.Member]) })
				}
				if err != nil {
					return err
				}
			}
			if follow {
				return nil
			} else if ctx.Err() != nil {
				return ctx.Err()
			}
			return a.answer(object{"commits": all}, func() error { return nil })
		}),
	}
	cmd.Flags().Uint64Var(&after, "after", 0, "start after `POSITION` (default at the first that is kept)")
	cmd.Flags().BoolVar(&follow, "follow", false, "go on to print each new commit, until interrupted")
	return cmd
}

func (a *app) showCommit(c jsonapi.Commit, name string) error {
	const shown = 20
	err := say(a.stdout, "%d  %s  %s(%s, device %s)%s%s", c.Position, c.Time.Local().Format(time.DateTime), name, short(c.Member), short(c.Device),
		when(c.Restore, ", undoing earlier commits"), when(c.Truncated, ", with rows that are not listed"))
	for _, change := range c.Changes[:min(len(c.Changes), shown)] {
		if err == nil {
			err = say(a.stdout, "    %s %s %s", change.Op, change.Table, describeChange(change))
		}
	}
	if err == nil && len(c.Changes) > shown {
		return say(a.stdout, "    and %d more, which --json lists", len(c.Changes)-shown)
	}
	return err
}

func describeChange(c jsonapi.Change) string {
	versions := map[string][]string{}
	for _, row := range []*jsonapi.Named{c.Old, c.New} {
		if row == nil {
			continue
		}
		for column, value := range *row {
			text, _ := spell(value)
			versions[column] = slices.Compact(append(versions[column], text))
		}
	}
	var parts []string
	for _, column := range slices.Sorted(maps.Keys(versions)) {
		for i, text := range versions[column] {
			versions[column][i] = failure.Shorten(text, 60)
		}
		parts = append(parts, fmt.Sprint(column, ": ", strings.Join(versions[column], " -> ")))
	}
	return "(" + strings.Join(parts, ", ") + ")"
}

func (a *app) undoCommand() *cobra.Command {
	return &cobra.Command{
		Use: "undo NAME POSITION", Short: "As an admin, reverse one commit's rows and keep all later ones",
		Long: "Reverses one commit, as \"log\" lists it, by a new one. If a value that it wrote has changed since, it names the row and does nothing.",
		Args: arguments(2, 2), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			undone, err := strconv.ParseUint(clean(args[1]), 10, 63)
			if err != nil {
				return usagef("%q is no POSITION", args[1])
			}
			position, err := s.Undo(ctx, undone)
			return a.committed(position, err, "Undid the commit at position %d, by one at %d.", undone, position)
		}),
	}
}

func atFlag(cmd *cobra.Command, at *string) {
	cmd.Flags().StringVar(at, "at", "", "use the tables as they were at a `POSITION`, or a time such as \"2027-01-31 18:00\"")
}

// positionOf reads the value of --at. A time with no zone is this machine's.
// One that names a second includes all of it, as it does in the log.
func positionOf(ctx context.Context, s *client.Strand, at string) (strandline.Position, error) {
	if position, err := strconv.ParseUint(clean(at), 10, 63); err == nil {
		return position, nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if t, err := time.ParseInLocation(layout, strings.Replace(clean(at), " ", "T", 1), time.Local); err == nil {
			if strings.Contains(layout, ":05") && !strings.ContainsAny(at, ".,") {
				t = t.Add(time.Second - time.Millisecond)
			}
			return s.PositionAt(ctx, t)
		}
	}
	return 0, usagef("--at takes a position, or a time such as \"2027-01-31 18:00\", not %q", at)
}

package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/mattn/go-runewidth"
	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

func (a *app) outboxCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "outbox NAME [cancel|dismiss|show|wait ID]",
		Short: "List queued writes and their outcomes",
		Long: `Lists the writes made with "sql --queue", and those whose outcome was unknown. Each ends
committed, exactly once, or rejected with a reason, and stays listed until it is dismissed.
One whose key was past its life ends spent: it was not run, but an earlier attempt may have been.

  cancel ID    asks that it be rejected, which may come too late
  dismiss ID   drops a settled write from the list
  show ID      gives one write; with --json, also the large arguments that the list leaves out
  wait ID      waits until it is settled`,
		Args:              listOrEdit("ID", "cancel", "dismiss", "show", "wait"),
		ValidArgsFunction: a.completing(strandNames, words("cancel", "dismiss", "show", "wait"), writeIDs),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if len(args) == 1 {
				return a.listOutbox(ctx, s)
			}
			return a.editOutbox(ctx, s, args[0], args[1], clean(args[2]))
		}),
	}
}

func (a *app) listOutbox(ctx context.Context, s *client.Strand) error {
	writes, err := s.Outbox(ctx)
	if err != nil {
		return err
	}
	return a.answer(object{"writes": list(writes)}, func() error {
		table := screen.Table{Header: []string{"id", "outcome", "write"}}
		for _, w := range writes {
			table.Add(shortID(w.ID), outcome(w), gist(w))
		}
		return a.show(table, "The outbox is empty.")
	})
}

// shortID leaves out the check and the key, which matter only once the outbox has lost the write.
func shortID(id string) string {
	parts := strings.SplitN(id, "-", 3)
	return strings.Join(parts[:min(len(parts), 2)], "-")
}

// gist is the start of a write's SQL, on one line.
func gist(w client.Write) string {
	var statements []string
	for _, s := range w.Statements {
		if sqltext.Classify(s.SQL) != sqltext.Empty {
			statements = append(statements, strings.Join(strings.Fields(s.SQL), " "))
		}
	}
	return runewidth.Truncate(strings.Join(statements, "; "), 60, "...")
}

func outcome(w client.Write) string {
	switch w.State {
	case strandline.Committed:
		return fmt.Sprint("committed at position ", w.Position, when(w.Reason != "", ", but "+w.Reason))
	case strandline.Rejected, strandline.Spent, strandline.Undone, strandline.MaybeUndone:
		return strings.ReplaceAll(string(w.State), "_", " ") + ": " + w.Reason
	default:
		return string(w.State)
	}
}

func (a *app) editOutbox(ctx context.Context, s *client.Strand, name, verb, id string) error {
	switch verb {
	case "cancel":
		if err := s.Cancel(ctx, id); err != nil {
			return err
		}
		return a.tell(object{"id": id}, "Asked to cancel it. That may be too late: `strandline outbox %s` shows the outcome.", name)
	case "dismiss":
		if err := s.Dismiss(ctx, id); err != nil {
			return err
		}
		return a.tell(object{"id": id}, "Dismissed.")
	case "show":
		w, err := s.OutboxEntry(ctx, id)
		if err != nil {
			return err
		}
		return a.tell(w, "%s: %s", gist(w), outcome(w))
	default:
		w, err := s.Await(ctx, id)
		if err != nil {
			return err
		}
		return a.tell(w, "It was %s.", outcome(w))
	}
}

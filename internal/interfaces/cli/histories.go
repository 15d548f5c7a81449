package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

func (a *app) historiesCommand() *cobra.Command {
	return &cobra.Command{
		Use: "histories NAME", Short: "Compare a frozen history with the recovery that lacks its commits",
		Long: `If storage that a recovery took for lost comes back with more commits, its history is frozen.
This fetches that history and the recovered one, saves both in the node's data folder, and lists the rows in which they differ.`,
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			progress := screen.NewProgress(a.stderr)
			if !a.json {
				progress.Show("Fetching the other history, if there is one...")
			}
			histories, err := s.Histories(ctx)
			if progress.Clear(); err != nil {
				return err
			}
			return a.answer(jsonapi.Histories{Histories: histories}, func() error { return a.showHistories(args[0], histories) })
		}),
	}
}

func (a *app) showHistories(strand string, histories []strandline.History) (err error) {
	if len(histories) == 0 {
		return say(a.stdout, "No history of %s that this device can reach is frozen, so there is nothing to choose.", strand)
	}
	show := func(format string, args ...any) { err = errors.Join(err, say(a.stdout, format, args...)) }
	for _, h := range histories {
		show("%s%s", h.Name, when(h.Current, " (this device is on it)"))
		if h.RecoveredBy == "" {
			show("  The storage that was taken for lost holds it, frozen.")
		} else {
			show("  Device %s recovered it.", h.RecoveredBy)
		}
		if h.Problem == "" {
			show("  The database at position %d: %s", h.Position, h.File)
		} else {
			show("  Its storage may be off, or gone: %s", h.Problem)
		}
		if h.Report != "" {
			show("  The rows that only it has (%d): %s", h.Rows, h.Report)
		}
		if len(h.Removed) > 0 {
			show("  Only it has removed %s. To choose the other, you must say whether they stay out.", strings.Join(h.Removed, ", "))
		}
	}
	show("\nAn admin says which goes on with `strandline choose %s HISTORY`. Delete the files afterwards.", strand)
	return err
}

const chooseWarning = `The history that you choose goes on, and that is final. The other's commits are abandoned, although they were acknowledged.
Each device that holds them saves a copy, and sends its queued writes again.`

func (a *app) chooseCommand() *cobra.Command {
	var (
		agreed bool
		o      strandline.ChooseOptions
	)
	cmd := &cobra.Command{
		Use: "choose NAME HISTORY", Short: "As an admin, say which of two histories goes on",
		Long: chooseWarning + "\nHISTORY is a name that `strandline histories` has printed.",
		Args: arguments(2, 2), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if err := a.fromInput(ctx, &o.RecoveryKey); err != nil {
				return err
			}
			if err := a.confirm(ctx, agreed, chooseWarning); err != nil {
				return err
			}
			if err := s.Choose(ctx, args[1], o); err != nil {
				return uncertain(err)
			}
			return a.tell(struct{}{}, "%s goes on as %s. The other devices follow by themselves, or `strandline doctor` there says what to do.", args[0], args[1])
		}),
	}
	yesFlag(cmd, &agreed)
	cmd.Flags().StringArrayVar(&o.Remove, "remove", nil, "remove `WHO` from the old history as it reopens; may be repeated")
	cmd.Flags().BoolVar(&o.Readmit, "readmit", false, "let any other devices stay that only the other history has removed")
	cmd.Flags().StringVar(&o.RecoveryKey, "recovery-key", "", "act on an admin's `KEY`, on a device that is no admin's; - reads it from standard input")
	return cmd
}

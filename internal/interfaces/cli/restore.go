package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

const restoreWarning = `Replaces the strand's tables and rows with the file's, for every member, in one commit.
Whatever was written since the export is undone, so export the present state first if you may want it.
` + restoreSequel

const restoreAtWarning = `Takes the strand's tables and rows back to position %d, for every member, in one commit.
Every later commit is undone, so export the present state first if you may want it.
` + restoreSequel

const restoreSequel = `Members, devices and invitations stay as they are now. Members are told, and the
keys and outbox entries of undone writes say so. Those are never sent again.`

func (a *app) restoreCommand() *cobra.Command {
	var agreed bool
	var at string
	cmd := &cobra.Command{
		Use: "restore NAME FILE", Short: "As an admin, put an export's data back and keep the members", Long: restoreWarning,
		Example: "  strandline restore club monday.db\n  strandline restore club --at 1088   # from its history",
		Args: func(cmd *cobra.Command, args []string) error {
			if at != "" {
				return arguments(1, 1)(cmd, args)
			}
			return arguments(2, 2)(cmd, args)
		},
		ValidArgsFunction: a.completing(strandNames, nil),
		PreRunE: func(_ *cobra.Command, args []string) error {
			if at == "" && args[1] == "-" {
				return usagef("FILE can't be standard input")
			}
			return nil
		},
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if at != "" {
				backTo, err := positionOf(ctx, s, at)
				if err == nil {
					err = a.confirm(ctx, agreed, fmt.Sprintf(restoreAtWarning, backTo))
				}
				if err != nil {
					return err
				}
				stop := a.showMigration(ctx, s)
				position, err := s.RestoreAt(ctx, backTo)
				stop()
				return a.committed(position, err, "Took %s back to position %d, by a commit at %d.", args[0], backTo, position)
			}
			if err := a.confirm(ctx, agreed, restoreWarning); err != nil {
				return err
			}
			stop := a.showMigration(ctx, s)
			position, err := s.Restore(ctx, args[1])
			if stop(); err != nil {
				return uncertain(err)
			}
			return a.tell(jsonapi.Committed{Position: position}, "Restored %s from %s, at position %d.", args[0], args[1], position)
		}),
	}
	atFlag(cmd, &at)
	yesFlag(cmd, &agreed)
	return cmd
}

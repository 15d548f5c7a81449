package cli

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

func (a *app) backupCommand() *cobra.Command {
	var o sqlOptions
	var agreed bool
	cmd := &cobra.Command{
		Use: "backup NAME FILE", Short: "Save the whole strand, for `recover --from`",
		Long: "Saves the strand's rows, its members, and its record of writes and keys, while commits go on.\n" +
			"The file holds secrets, so keep it as you would a key. Only an admin's device or a storage device can make one.",
		Args: arguments(2, 2), ValidArgsFunction: a.completing(strandNames, nil),
		PreRunE: func(_ *cobra.Command, args []string) error {
			if args[1] == "-" {
				return usagef("a backup is checked before it is put in place, so FILE can't be standard output")
			}
			return nil
		},
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			_, absent := os.Stat(args[1])
			if err := a.confirm(ctx, agreed || absent != nil, "That file exists, and will be replaced."); err != nil {
				return err
			}
			stamp, err := s.Backup(ctx, args[1], o.level())
			if errors.Is(err, failure.NoQuorum) {
				return withHint(err, "`strandline doctor` explains why. If it says that stale reads work, add --stale to save this device's copy as it is.")
			} else if err != nil {
				return err
			}
			return a.tell(stamp, "Saved %s at position %d in %s. It holds secrets, so keep it as you would a key.", args[0], stamp.Position, args[1])
		}),
	}
	yesFlag(cmd, &agreed)
	cmd.Flags().BoolVar(&o.stale, "stale", false, "save this device's copy as it is, without asking the storage devices")
	return cmd
}

// confirmMembers asks a person at a terminal. A script that hasn't agreed gets the node's refusal, which lists them too.
func (a *app) confirmMembers(ctx context.Context, path string, o *strandline.RecoverFromOptions) error {
	if o.ConfirmMembers || !screen.IsTerminal(a.stdin) {
		return nil
	}
	backup, err := strandline.ReadBackup(ctx, path)
	if err != nil {
		return err
	}
	o.ConfirmMembers = true
	return a.confirm(ctx, false, recoverWarning+"\n\n"+backup.String()+"\n\nThey all come back, but for those that --remove names, or that a device in reach knows to be removed.\n"+
		"If another has been removed since, answer no, and add --remove WHO.")
}

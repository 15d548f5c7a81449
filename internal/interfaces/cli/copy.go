package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func (a *app) copyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "copy NAME drop|fetch", Short: "Delete this device's copy of a strand without leaving it, or fetch one again",
		Long: `Deletes this device's copy of a strand without leaving it, or fetches one again.
With no copy, SQL and live queries run on the storage devices, and queued writes work as before. Stale reads and export don't.`,
		Args: arguments(2, 2), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			change, says := s.DropCopy, "This device keeps no copy of %[1]s now. `strandline copy %[1]s fetch` gets one again."
			if args[1] == "fetch" {
				change, says = s.FetchCopy, "The node is copying %[1]s: `strandline status %[1]s` shows how far it is."
			} else if args[1] != "drop" {
				return usagef("expected drop or fetch, not %q", args[1])
			}
			if err := change(ctx); err != nil {
				return err
			}
			return a.tell(object{"strand": args[0], "no_copy": args[1] == "drop"}, says, args[0])
		}),
	}
}

package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/sql/caps"
)

func (a *app) copyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "copy NAME drop|fetch|keep [VIEW,…]", Short: "Delete this device's copy of a strand, fetch one again, or keep only some views",
		Long: `Deletes this device's copy of a strand without leaving it, or fetches one again.
With no copy, SQL and live queries run on the storage devices, and queued writes work as before. Export doesn't.
Stale reads then work only on the views or tables that "keep" names. Those replace any earlier ones, and "drop" deletes them.`,
		Args: arguments(2, 3), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if views := caps.SplitNames(strings.Join(args[2:], "")); args[1] == "keep" && views != nil {
				kept, err := s.KeepViews(ctx, views)
				if err != nil {
					return err
				}
				return a.tell(object{"strand": args[0], "no_copy": true, "kept": kept}, "This device keeps %s, for `strandline sql %s --stale`.", strings.Join(kept, ", "), args[0])
			} else if args[1] == "keep" || len(args) > 2 {
				return usagef("keep takes the names of views, as in `keep dm,listings`, and drop and fetch take none")
			}
			change, says := s.DropCopy, "This device keeps no copy of %[1]s now. `strandline copy %[1]s fetch` gets one again."
			if args[1] == "fetch" {
				change, says = s.FetchCopy, "The node is copying %[1]s: `strandline status %[1]s` shows how far it is."
			} else if args[1] != "drop" {
				return usagef("expected drop, fetch or keep, not %q", args[1])
			}
			if err := change(ctx); err != nil {
				return err
			}
			return a.tell(object{"strand": args[0], "no_copy": args[1] == "drop", "kept": []string{}}, says, args[0])
		}),
	}
}

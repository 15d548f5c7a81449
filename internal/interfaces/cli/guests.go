package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

func (a *app) guestsCommand() *cobra.Command {
	var filter guestFilter
	cmd := &cobra.Command{
		Use: "guests", Short: "List, back up, move or evict the strands that this node stores as a host",
		Args: arguments(0, 0), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.withNode(func(ctx context.Context, node *client.Client, _ []string) error {
			guests, err := node.Guests(ctx)
			if err != nil {
				return err
			}
			all := len(guests.Guests)
			guests.Guests = filter.apply(guests.Guests)
			return a.answer(guests, func() error { return a.showGuests(guests, all) })
		}),
	}
	filter.addTo(cmd)
	cmd.AddCommand(a.drainCommand(), a.evictCommand(), a.guestsBackupCommand(), &cobra.Command{
		Use: "unbar ID", Short: "Let an evicted strand or creator use this host again",
		Args: arguments(1, 1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			if err := node.Unbar(ctx, clean(args[0])); err != nil {
				return err
			}
			return a.tell(object{"unbarred": clean(args[0])}, "It may use this host again.")
		}),
	}, &cobra.Command{
		Use: "new-address", Short: "Change the host's address, so that the old one brings no more strands",
		Args: arguments(0, 0), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.withNode(func(ctx context.Context, node *client.Client, _ []string) error {
			address, err := node.RenewHostAddress(ctx)
			if err != nil {
				return err
			}
			return a.tell(object{"host_address": address}, "The strands here stay. New ones need this address:\n%s", address)
		}),
	})
	return cmd
}

func (a *app) showGuests(g strandline.Guests, all int) error {
	table := screen.Table{Header: []string{"strand", "size", "state", "creator", "voters"}, Right: []bool{false, true}}
	for _, guest := range g.Guests {
		state := "no majority"
		switch {
		case guest.Error != "":
			state = "can't be opened"
		case guest.Removed:
			state = "has left"
		case guest.Majority && guest.Degraded:
			state = "degraded"
		case guest.Majority:
			state = "ok"
		}
		table.Add(guest.Strand, humanize.Bytes(uint64(guest.Bytes)), state, guest.Creator, fmt.Sprint(guest.Voters))
	}
	if err := a.show(table, "This node stores no "+when(all > 0, "such ")+"strands for others."); err != nil {
		return err
	}
	if g.Quota.Strands > 0 {
		a.note("%s of %d, and %s of %s.", screen.Count(all, "guest"), g.Quota.Strands,
			humanize.Bytes(uint64(g.Bytes)), humanize.Bytes(uint64(g.Quota.Bytes)))
	}
	for _, id := range g.Barred {
		a.note("Barred: %s", id)
	}
	return nil
}

func (a *app) evictCommand() *cobra.Command {
	var agreed, force bool
	cmd := &cobra.Command{
		Use: "evict STRAND|CREATOR", Short: "Delete a guest, or all of one creator's, and bar it from this host",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			warning := "This host's copy will be deleted."
			if force {
				warning += " If it is the last one, the data will be lost. If the strand needs it for a majority, its commits will stop."
			}
			if err := a.confirm(ctx, agreed, warning); err != nil {
				return err
			}
			evicted, err := node.Evict(ctx, clean(args[0]), force)
			_, noDevice := ids.ParseDevice(clean(args[0]))
			someStay := noDevice == nil && (errors.Is(err, failure.Forbidden) || errors.Is(err, failure.UnknownOutcome))
			switch {
			case force && (someStay || errors.Is(err, failure.Forbidden)):
				return withHint(err, "See what is left with `strandline guests`.")
			case someStay: // --force passes over a guest with no recorded creator
				return withHint(err, "To delete one that is left, evict it by its name or id, with --force if that is refused.")
			case errors.Is(err, failure.Forbidden):
				return withHint(err, "To delete it regardless, add --force.")
			case err != nil:
				return err
			}
			return a.answer(object{"evicted": evicted}, func() error {
				table := screen.Table{Header: []string{"evicted", "id", "its members"}}
				for _, e := range evicted {
					table.Add(e.Strand, e.ID, map[bool]string{true: "see that the host has left", false: "see the host as down"}[e.Told])
					if e.SavedCopy != "" {
						fmt.Fprintf(a.stderr, "%s stays, with commits that %s has given up. Offer it to the strand's admin, and then delete it.\n", clean(e.SavedCopy), e.Strand)
					}
				}
				return a.show(table, fmt.Sprintf("That device has no strands here. It is barred until `strandline guests unbar %s`.", clean(args[0])))
			})
		}),
	}
	cmd.Flags().BoolVar(&force, "force", false, "delete it even if this host may hold its last copy, or its majority needs this host")
	yesFlag(cmd, &agreed)
	return cmd
}

func (a *app) guestsBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use: "backup DIR", Short: "Back up every guest into a folder, copying only those that have changed",
		Long: "Keeps a file for each guest in DIR, for its admin's `strandline recover --from`. Commits go on meanwhile.\n" +
			"The files hold the strands' rows and secrets. A former guest's stays until you delete it.",
		Args: arguments(1, 1),
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			saved, err := node.BackUpGuests(ctx, args[0])
			copied := 0
			for _, s := range saved {
				if s.Copied {
					copied++
				}
				if s.Stale {
					a.note("%s has no majority, so its file may lack the latest commits.", s.Strand)
				}
			}
			if err != nil {
				return err
			}
			return a.tell(object{"strands": saved}, "Backed up %s in %s, and %d had changed.", screen.Count(len(saved), "guest"), args[0], copied)
		}),
	}
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

const hostWarning = "A host keeps a whole copy of the strand, and its operator can read it."

func (a *app) createCommand() *cobra.Command {
	var o strandline.CreateOptions
	cmd := &cobra.Command{
		Use:     "create NAME",
		Short:   "Start a strand, empty or from a SQLite database or SQL script",
		Long:    "Starts a strand. You are its admin, and this device is its only storage until you add more.\n" + hostWarning,
		Example: "  strandline create club\n  strandline create wallet --from wallet.sql --default-can insert:pay --pool \"$POOL\"",
		Args:    arguments(1, 1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			for i, host := range o.Hosts {
				o.Hosts[i] = clean(host)
			}
			s, err := a.create(ctx, node, args[0], o)
			if err != nil {
				return err
			}
			if len(o.Hosts) > 0 {
				a.note(hostWarning)
			}
			if o.Pool != "" {
				a.note(poolWarning)
			}
			if len(o.Hosts) == 1 && o.Pool == "" {
				a.note("With one host, each commit needs this device too. Add a second, and it can be offline.")
			}
			return a.tell(s, "Created %[1]s. Open it with `strandline sql %[1]s`, and share it with `strandline invite %[1]s`.", s.Strand)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&o.From, "from", "", "start from `FILE`, a SQLite database or SQL script; - is standard input")
	flags.StringVar(&o.DefaultCan, "default-can", "", "give `CAPS` to the role \"member\", which invitations grant by default (default write)")
	flags.Var((*lifetime)(&o.KeepHistory), "keep-history", "keep each commit's author and rows for this long, as in 30d")
	flags.StringVar(&o.MigrationKey, "migration-key", "", "let any member apply the migrations that `KEY` has signed, which can rewrite every table")
	flags.StringArrayVar(&o.Hosts, "host", nil, "have the host at `ADDR` store it too; repeat for more")
	flags.StringVar(&o.Pool, "pool", "", "have the pool at `ADDRESS` store it, and replace its hosts when they fail")
	flags.StringVar(&o.As, "as", "", "take this `NAME` as a member (default founder)")
	deviceNameFlag(cmd, &o.DeviceName)
	must(cmd.RegisterFlagCompletionFunc("default-can", completeCaps))
	return cmd
}

// oneLink takes any number of arguments but none, since a link may have been wrapped, and pasted without quotes.
func oneLink(cmd *cobra.Command, args []string) error {
	return arguments(1, 1)(cmd, args[:min(len(args), 1)])
}

func (a *app) joinCommand() *cobra.Command {
	var o strandline.JoinOptions
	var all bool
	cmd := &cobra.Command{
		Use:   "join LINK",
		Short: "Redeem an invitation, and copy its strand",
		Long: `Redeems an invitation, and copies its strand. The inviter need not be online.
If it is interrupted, run it again with the same link. A LINK of - is read from standard input.
A device that is already in the strand tries the link's relays, and leaves it unused; the strand's address will do too.
If the link comes from a recovery, the device follows that. A former admin can make such a link, so be sure who sent it.

With --recovery-key, this device takes the place of the lost one, which is removed.
LINK is then the strand's address, or any link to the strand, used or expired. With --all, it is a pool's address.`,
		Args: oneLink, ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) (err error) {
			link := strings.Join(args, " ")
			if err := a.fromInput(ctx, &link, &o.RecoveryKey); err != nil {
				return err
			}
			if all && o.RecoveryKey == "" {
				return usagef("--all needs --recovery-key")
			} else if all {
				return a.joinAll(ctx, node, clean(link), o)
			}
			held, err := node.Strands(ctx)
			if err != nil {
				return err
			}
			s, err := a.join(ctx, node, clean(link), o)
			if err != nil {
				return err
			}
			if o.RecoveryKey != "" {
				defer a.note("The lost device is removed, and the key is used up. Make another with `strandline recovery-key %[1]s`,\n"+
					"and check `strandline members %[1]s` for anyone whom the lost device has let in.", s.Strand)
			} else if slices.ContainsFunc(held, func(h strandline.Status) bool { return h.ID == s.ID && h.State == strandline.Ready }) {
				return a.tell(s, "This device is in %s, and can reach it. It follows any recovery that the link comes from, and leaves an invitation unused.", s.Strand)
			}
			if o.NoWait && s.State == strandline.CatchingUp {
				return a.tell(s, "Joined %[1]s. The node is copying it: `strandline status %[1]s` shows how far it is.", s.Strand)
			}
			return a.tell(s, "Joined %[1]s, where you can: %[2]s. Open it with `strandline sql %[1]s`.", s.Strand, s.Can)
		}),
	}
	cmd.Flags().StringVar(&o.As, "as", "", "take this `NAME` as a member, unless the invitation sets one")
	deviceNameFlag(cmd, &o.DeviceName)
	cmd.Flags().StringVar(&o.RecoveryKey, "recovery-key", "", "replace the device that made `KEY`; - reads it from standard input")
	cmd.Flags().BoolVar(&all, "all", false, "with a key from recovery-key --all: return to each of its strands on a pool")
	cmd.Flags().BoolVar(&o.Overrule, "overrule", false, "follow a recovery that the old storage rejects, because that was stolen")
	cmd.Flags().BoolVar(&o.NoCopy, "no-copy", false, "keep no copy on this device, and run its SQL on the storage devices")
	cmd.Flags().BoolVar(&o.NoWait, "no-wait", false, "return once redeemed, and leave the node copying")
	return cmd
}

func (a *app) join(ctx context.Context, node *client.Client, link string, o strandline.JoinOptions) (strandline.Status, error) {
	if !a.json {
		progress := screen.NewProgress(a.stderr)
		defer progress.Clear()
		progress.Show("Finding the strand...")
		o.Progress = func(p strandline.Progress) { progress.Show("Copying " + bar(p)) }
	}
	s, err := node.Join(ctx, link, o)
	switch {
	case errors.Is(err, failure.NoQuorum) && o.RecoveryKey != "":
		err = withHint(err, "Try again with the same key and a newer address, from a member's `strandline address`. If most of the storage is gone for good, "+
			"first run `strandline recover --recovery-key` on a member's device.")
	case errors.Is(err, failure.NoQuorum):
		err = withHint(err, "Try the same link again when the strand's storage devices are online.")
	case errors.Is(uncertain(err), failure.UnknownOutcome):
		err = withHint(uncertain(err), "Run the command again with the same link, and it will carry on.")
	}
	return s, err
}

func bar(p strandline.Progress) string {
	return screen.Bar(uint64(p.DoneBytes), uint64(p.TotalBytes), p.Left)
}

func (a *app) strandsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "strands", Short: "List this node's strands",
		Args: arguments(0, 0), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.withNode(func(ctx context.Context, node *client.Client, _ []string) error {
			strands, err := node.Strands(ctx)
			if err != nil {
				return err
			}
			return a.answer(object{"strands": list(strands)}, func() error { return a.showStrands(strands) })
		}),
	}
}

func (a *app) showStrands(strands []strandline.Status) error {
	table := screen.Table{Header: []string{"strand", "state", "position", "size", "storage", "queued", "you can"}}
	table.Right = []bool{false, false, true, true, true, true}
	for _, s := range strands {
		table.Add(s.Strand, state(s), fmt.Sprint(s.Position), humanize.Bytes(uint64(s.Bytes)), fmt.Sprint(len(s.Storage)), fmt.Sprint(s.Queued), s.Can)
	}
	return a.show(table, "No strands yet. Start one with `strandline create NAME`, or use `strandline join LINK`.")
}

// show draws a table, or says why it has no rows.
func (a *app) show(table screen.Table, ifEmpty string) error {
	if len(table.Rows) == 0 {
		return say(a.stdout, "%s", ifEmpty)
	}
	return table.Write(a.stdout)
}

// list keeps an empty list from being null in JSON.
func list[T any](items []T) []T { return append([]T{}, items...) }

// listOrEdit checks the arguments of a command that lists with NAME alone, and edits with NAME VERB THING.
func listOrEdit(thing string, verbs ...string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) > 1 && !slices.Contains(verbs, args[1]):
			return fmt.Errorf("%q should be one of: %s", args[1], strings.Join(verbs, ", "))
		case len(args) == 2:
			return fmt.Errorf("missing %s", thing)
		}
		return arguments(1, 3)(cmd, args)
	}
}

// addressBook is a strand's list of relays or of hosts.
type addressBook struct {
	noun, warning string
	// pooled says that a pool can keep the list.
	pooled      bool
	list        func(*client.Strand, context.Context) ([]string, error)
	add, remove func(*client.Strand, context.Context, string) error
}

func (a *app) relaysCommand() *cobra.Command {
	return a.addressCommand("List or edit the relays through which a strand's devices meet", addressBook{
		noun: "relay", list: (*client.Strand).Relays,
		add: withoutPosition((*client.Strand).AddRelay), remove: withoutPosition((*client.Strand).RemoveRelay),
	})
}

func (a *app) hostsCommand() *cobra.Command {
	return a.addressCommand("List or edit the always-on servers that store a strand", addressBook{
		noun: "host", warning: hostWarning, pooled: true, list: (*client.Strand).Hosts,
		add: (*client.Strand).AddHost, remove: withoutPosition((*client.Strand).RemoveHost),
	})
}

func withoutPosition(edit func(*client.Strand, context.Context, string) (strandline.Position, error)) func(*client.Strand, context.Context, string) error {
	return func(s *client.Strand, ctx context.Context, address string) error {
		_, err := edit(s, ctx, address)
		return err
	}
}

func (a *app) addressCommand(short string, book addressBook) *cobra.Command {
	listed := func(ctx context.Context, node *client.Client, before []string) []string {
		if before[1] != "remove" {
			return nil
		}
		addresses, _ := book.list(node.Strand(before[0]), ctx)
		return addresses
	}
	verbs, long := []string{"add", "remove"}, strings.TrimSpace(short+".\n"+book.warning)
	if book.pooled {
		verbs, long = append(verbs, "pool"), long+"\n\"pool ADDR\" leaves the choice of hosts to a pool, and \"pool none\" takes it back."
	}
	return &cobra.Command{
		Use: book.noun + "s NAME [" + strings.Join(verbs, "|") + " ADDR]", Short: short, Long: long,
		Args:              listOrEdit("ADDR", verbs...),
		ValidArgsFunction: a.completing(strandNames, words(verbs...), listed),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if len(args) == 1 {
				return a.listAddresses(ctx, s, args[0], book)
			}
			if args[1] == "pool" {
				return a.setPool(ctx, s, clean(args[2]))
			}
			edit, key, done := book.remove, "removed", "Removed the %s."
			if args[1] == "add" {
				edit, key, done = book.add, "added", strings.TrimSpace("Added the %s. "+book.warning)
			}
			if err := edit(s, ctx, clean(args[2])); err != nil {
				return err
			}
			return a.tell(object{key: clean(args[2])}, done, book.noun)
		}),
	}
}

func (a *app) listAddresses(ctx context.Context, s *client.Strand, name string, book addressBook) error {
	addresses, err := book.list(s, ctx)
	if err != nil {
		return err
	}
	return a.answer(object{book.noun + "s": list(addresses)}, func() error {
		if len(addresses) == 0 {
			a.note("No %[1]ss. Add one with `strandline %[1]ss %[2]s add ADDR`.", book.noun, name)
			return nil
		}
		_, err := fmt.Fprintln(a.stdout, screen.SafeLines(strings.Join(addresses, "\n")))
		return err
	})
}

func (a *app) leaveCommand() *cobra.Command {
	var agreed bool
	cmd := &cobra.Command{
		Use: "leave NAME", Short: "Leave a strand, with all your devices",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if err := a.confirm(ctx, agreed, "All your devices will leave, and coming back takes a new invitation."); err != nil {
				return err
			}
			position, err := s.Leave(ctx)
			return a.committed(position, err, "Left %[1]s. Your copy stays readable with --stale until `strandline forget %[1]s`.", args[0])
		}),
	}
	yesFlag(cmd, &agreed)
	return cmd
}

func (a *app) deleteCommand() *cobra.Command {
	var agreed bool
	cmd := &cobra.Command{
		Use: "delete NAME", Short: "End a strand for good, for all its members",
		Long: "Has an admin end a strand. Its hosts erase it, and members keep their copies until they forget them.",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if err := a.confirm(ctx, agreed, fmt.Sprintf("%s will end for all its members, and its hosts will erase it. That can't be undone.", args[0])); err != nil {
				return err
			}
			if err := s.Delete(ctx); err != nil {
				return err
			}
			return a.tell(object{"strand": args[0]}, "Deleted %[1]s. Your copy stays readable with --stale until `strandline forget %[1]s`.", args[0])
		}),
	}
	yesFlag(cmd, &agreed)
	return cmd
}

func (a *app) forgetCommand() *cobra.Command {
	var agreed bool
	cmd := &cobra.Command{
		Use: "forget NAME", Short: "Delete this device's copy of a strand that it is no longer in",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if err := a.confirm(ctx, agreed, "This device's copy and its outbox will be deleted."); err != nil {
				return err
			}
			if err := s.Forget(ctx); err != nil {
				return err
			}
			return a.tell(object{"strand": args[0]}, "Deleted this device's copy of %s.", args[0])
		}),
	}
	yesFlag(cmd, &agreed)
	return cmd
}

func yesFlag(cmd *cobra.Command, agreed *bool) {
	cmd.Flags().BoolVarP(agreed, "yes", "y", false, "don't ask first")
}

// committed reports on a request that makes one commit.
func (a *app) committed(position strandline.Position, err error, format string, args ...any) error {
	if err != nil {
		return err
	}
	return a.tell(object{"position": position}, format, args...)
}

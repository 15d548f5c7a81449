package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/trust/pool"
)

const poolWarning = "The pool's keeper chooses the hosts, and their operators can read the strand."

func (a *app) poolCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pool", Short: "Keep or join a pool of hosts that store strands and replace one another",
		Long: `A pool is a set of hosts. An app makes a strand with the pool's address, and the pool keeps it on three of them.
It replaces one that dies or stays slow, and evens out their load, with no admin or keeper online.`,
		Example: `  strandline pool create commons          # on the keeper's node, which needs --relay
  strandline pool invite commons          # once for each host
  strandline pool join LINK --site oslo   # on that host, which runs with --host
  strandline create club --pool ADDRESS   # on any device`,
		Args: cobra.NoArgs, RunE: func(*cobra.Command, []string) error {
			return errors.New("say what to do: create, invite, join, status, vouch or remove")
		},
	}
	cmd.AddCommand(a.poolCreateCommand(), &cobra.Command{
		Use: "invite POOL", Short: "Print a link that admits one host",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			invitation, err := node.InviteToPool(ctx, args[0])
			if err != nil {
				return err
			}
			defer a.note("\nOn the host, run `strandline pool join LINK`. The link works once, until %s.\n"+
				"Whoever uses it will be able to read strands of the pool. Cancel it with `strandline revoke %s %s`.", clock(invitation.Expires), args[0], invitation.ID)
			return a.tell(invitation, "%s", invitation.Link)
		}),
	}, a.poolJoinCommand(), a.poolVouchCommand(), &cobra.Command{
		Use: "status POOL", Short: "List a pool's hosts, with their load and health",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			status, err := node.PoolStatus(ctx, args[0])
			if err != nil {
				return err
			}
			return a.answer(status, func() error { return a.showPool(status) })
		}),
	}, &cobra.Command{
		Use: "remove POOL HOST", Short: "Take a host out of a pool, which then moves its strands",
		Args: arguments(2, 2), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			position, err := node.RemoveFromPool(ctx, args[0], clean(args[1]))
			return a.committed(position, err, "Removed the host. If it is running, leave it on until `strandline guests` shows that its strands have moved.")
		}),
	})
	return cmd
}

func (a *app) poolCreateCommand() *cobra.Command {
	o := strandline.PoolOptions{ReplaceAfter: pool.DefaultReplaceAfter}
	cmd := &cobra.Command{
		Use: "create POOL", Short: "Start a pool that you keep, and print the address that apps use",
		Args: arguments(1, 1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			status, err := node.CreatePool(ctx, args[0], o)
			if err != nil {
				return err
			}
			defer a.note("\nWhoever has that address can store strands in the pool. Add hosts with `strandline pool invite %s`,\n"+
				"and keep this node on until three have joined.", status.Name)
			return a.tell(status, "%s", status.Address)
		}),
	}
	cmd.Flags().Var((*lifetime)(&o.ReplaceAfter), "replace-after", "replace a host that has been silent or slow for this long")
	return cmd
}

func (a *app) poolJoinCommand() *cobra.Command {
	var o strandline.JoinPoolOptions
	cmd := &cobra.Command{
		Use: "join LINK", Short: "Make this node, which runs with --host, one of a pool's hosts",
		Long: "Makes this node one of a pool's hosts. It must run with --host. A LINK of - is read from standard input.\n" +
			"Run it again with the same link if it is interrupted, or to change the site.",
		Args: oneLink, ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			link := strings.Join(args, " ")
			if err := a.fromInput(ctx, &link); err != nil {
				return err
			}
			status, err := node.JoinPool(ctx, clean(link), o)
			if err != nil {
				return err
			}
			return a.tell(status, "Joined the pool %s, which has %s. Before you switch this node off for good, run `strandline guests drain --wait`.",
				status.Name, screen.Count(len(status.Hosts), "host"))
		}),
	}
	cmd.Flags().StringVar(&o.Site, "site", "", "say that it may fail together with other hosts of this `NAME`")
	return cmd
}

func (a *app) showPool(status strandline.PoolStatus) error {
	table := screen.Table{Header: []string{"host", "site", "state", "strands", "of", "size", "room"}, Right: []bool{false, false, false, true, true, true, true}}
	for _, h := range status.Hosts {
		table.Add(short(h.Device), h.Site, h.State, fmt.Sprint(h.Strands), fmt.Sprint(h.Capacity), humanize.Bytes(uint64(h.Bytes)), humanize.Bytes(uint64(h.Room)))
	}
	defer a.note("\nApps use this address:\n%s", status.Address)
	defer a.noteWaits(status)
	if status.Stale {
		defer a.note("\nThis list is stale, since no majority of the pool answers. Until one does, it takes no new strand and replaces no host.")
	} else if status.Paused {
		defer a.note("\nSo many hosts are in trouble at once that none is being replaced. Take any that is gone for good out with `strandline pool remove %s HOST`.", status.Name)
	}
	return a.show(table, "The pool has no hosts. Add some with `strandline pool invite "+status.Name+"`.")
}

func (a *app) drainCommand() *cobra.Command {
	var wait, cancel bool
	cmd := &cobra.Command{
		Use: "drain", Short: "Move every guest to other hosts of this one's pool, and delete it here",
		Args: arguments(0, 0), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.withNode(func(ctx context.Context, node *client.Client, _ []string) error {
			change := node.Drain
			if cancel {
				change = node.CancelDrain
			}
			drain, err := change(ctx)
			if err == nil && wait {
				drain, err = a.awaitDrain(ctx, node)
			}
			switch {
			case err != nil:
				return err
			case cancel:
				return a.tell(drain, "This host takes guests again.")
			case drain.Remaining > 0:
				return a.tell(drain, "Moving %s. Leave this node on until `strandline guests drain --wait` has finished.", screen.Count(drain.Remaining, "strand"))
			case len(drain.Unpooled) > 0:
				return a.tell(drain, "The pool's strands have moved. These are not the pool's, so they stay until their admins move them: %s.", strings.Join(drain.Unpooled, ", "))
			default:
				return a.tell(drain, "This host is empty, and takes no more guests. It can be switched off.")
			}
		}),
	}
	cmd.Flags().BoolVar(&wait, "wait", false, "return only once they have moved")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "stop draining, and take guests again")
	cmd.MarkFlagsMutuallyExclusive("wait", "cancel")
	return cmd
}

func (a *app) awaitDrain(ctx context.Context, node *client.Client) (strandline.Drain, error) {
	progress := screen.NewProgress(a.stderr)
	defer progress.Clear()
	for told := false; ; {
		drain, err := node.Draining(ctx)
		switch {
		case err != nil:
			return drain, failure.Unfinished(err, "the drain has begun, but can't be followed: %v", err)
		case !drain.Draining:
			return drain, failure.New(failure.Invalid, "the drain has been cancelled")
		case drain.Remaining == 0:
			return drain, nil
		case len(drain.Stuck) > 0 && !told:
			told = true
			progress.Clear()
			fmt.Fprintf(a.stderr, "No other host can take %s, such as %s. The drain waits until the pool has one that can, and the strand has a majority.\n",
				screen.Count(len(drain.Stuck), "strand"), drain.Stuck[0])
		case !a.json:
			progress.Show(screen.Count(drain.Remaining, "strand") + " to go")
		}
		task.Sleep(ctx, timing.Progress)
	}
}

// setPool is `hosts NAME pool ADDRESS|none`.
func (a *app) setPool(ctx context.Context, s *client.Strand, address string) error {
	if address == "none" {
		position, err := s.LeavePool(ctx)
		return a.committed(position, err, "No pool chooses the strand's hosts now. The present ones stay, and an admin must replace any that dies.")
	}
	if err := s.SetPool(ctx, address); err != nil {
		return err
	}
	return a.tell(object{"pool": address}, "The pool now keeps the strand on its hosts. Any other storage stays until you remove it.\n%s", poolWarning)
}

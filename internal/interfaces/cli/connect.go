package cli

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

// startupGrace is how long a command waits for a node that is just starting, as in a script or after a restart.
const startupGrace = 2 * time.Second

// withNode adapts the body of a command that talks to the running node.
func (a *app) withNode(body func(ctx context.Context, node *client.Client, args []string) error) func(*cobra.Command, []string) error {
	return a.run(func(ctx context.Context, args []string) error {
		node, err := a.connect(ctx)
		if err != nil {
			return err
		}
		return body(ctx, node, args)
	})
}

// withStrand is withNode for a command whose first argument names a strand.
func (a *app) withStrand(body func(ctx context.Context, strand *client.Strand, args []string) error) func(*cobra.Command, []string) error {
	return a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
		return body(ctx, node.Strand(args[0]), args)
	})
}

func (a *app) connect(ctx context.Context) (*client.Client, error) {
	dir, err := a.dataDir()
	if err != nil {
		return nil, err
	}
	for giveUp := time.Now().Add(startupGrace); time.Now().Before(giveUp) && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		node, err := client.Open(dir)
		switch {
		case errors.Is(err, fs.ErrPermission):
			return nil, withHint(err, "Run the command as the user who runs the node.")
		case err != nil && !errors.Is(err, client.ErrNoNode):
			return nil, err
		case err != nil || !listening(node):
		case store.IsIdle(dir): // a copy has the original's address and token
			return nil, a.noNodeIn(dir)
		default:
			return node, nil
		}
	}
	return nil, a.noNodeIn(dir)
}

func (a *app) noNodeIn(dir string) error {
	start := "strandline node"
	if a.data != "" {
		start += " --data " + a.data
	}
	return withHint(failure.New(codeNoNode, "no node is running in %s", dir),
		"Start one with `"+start+"`, or name a running node's folder with --data.")
}

// listening tells a node that runs from one that crashed and left its address behind.
func listening(node *client.Client) bool {
	conn, err := net.DialTimeout("tcp", strings.TrimPrefix(node.URL(), "http://"), startupGrace)
	if err != nil {
		return false
	}
	conn.Close()
	return true
}

// uncertain turns the loss of the node's answer to a write into what it means: that the write may have happened.
func uncertain(err error) error {
	if !isLostAnswer(err) {
		return err
	}
	return withHint(failure.New(failure.UnknownOutcome, "no answer came from the node: %v", err),
		"It may have taken effect. Check before you repeat it.")
}

// completer offers values for one argument, given the node and the arguments before it.
type completer func(ctx context.Context, node *client.Client, before []string) []string

// completing completes each argument with the completer in its place. A nil one stands for a file name.
func (a *app) completing(places ...completer) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
		if len(args) >= len(places) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		if places[len(args)] == nil {
			return nil, cobra.ShellCompDirectiveDefault
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), 500*time.Millisecond)
		defer cancel()
		node, err := a.connect(ctx)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return places[len(args)](ctx, node, args), cobra.ShellCompDirectiveNoFileComp
	}
}

func words(choices ...string) completer {
	return func(context.Context, *client.Client, []string) []string { return choices }
}

// The completers below offer nothing when the node can't answer: a shell has no place for an error.

func strandNames(ctx context.Context, node *client.Client, _ []string) (names []string) {
	strands, _ := node.Strands(ctx)
	for _, s := range strands {
		names = append(names, s.Strand)
	}
	return names
}

// memberIDs offers ids, with names as their descriptions, since another member chose the name.
func memberIDs(ctx context.Context, node *client.Client, before []string) (ids []string) {
	members, _ := node.Strand(before[0]).Members(ctx, client.Stale)
	for _, m := range members {
		if !m.Removed {
			ids = append(ids, cobra.CompletionWithDesc(m.ID, screen.Safe(m.Name)))
		}
	}
	return ids
}

func invitationIDs(ctx context.Context, node *client.Client, before []string) (ids []string) {
	invitations, _ := node.Strand(before[0]).Invitations(ctx, client.Stale)
	for _, i := range invitations {
		ids = append(ids, i.ID)
	}
	return ids
}

func writeIDs(ctx context.Context, node *client.Client, before []string) (ids []string) {
	writes, _ := node.Strand(before[0]).Outbox(ctx)
	for _, w := range writes {
		ids = append(ids, cobra.CompletionWithDesc(w.ID, string(w.State)))
	}
	return ids
}

package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

const vouchHelp = `Says that this device's disk has not been restored, rolled back or cloned, and that no other copy of it will run.
A storage device that has rebooted then votes without waiting for one that is away, and so does an only one that was moved.
If that is untrue, acknowledged commits can be lost. With no NAME, it applies to every strand.`

func (a *app) vouchCommand() *cobra.Command {
	return &cobra.Command{
		Use: "vouch [NAME]", Short: "Say that this disk was not restored, so that the device votes again", Long: vouchHelp,
		Args: arguments(0, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			vouch := node.Vouch
			if len(args) > 0 {
				vouch = node.Strand(args[0]).Vouch
			}
			result, err := vouch(ctx)
			if err != nil {
				return uncertain(err)
			}
			err = a.answer(result, func() error { return a.showVouching(result) })
			if err == nil && len(result.Refused) > 0 {
				return errUnhealthy
			}
			return err
		}),
	}
}

func (a *app) showVouching(v strandline.Vouching) error {
	if len(v.Vouched)+len(v.Refused) == 0 {
		return say(a.stdout, "Nothing was waiting for that.")
	}
	for _, name := range v.Vouched {
		if err := say(a.stdout, "%s: this device votes again.", name); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(v.Refused)) {
		if err := say(a.stdout, "%s: %s.", name, v.Refused[name]); err != nil {
			return err
		}
	}
	return nil
}

const poolVouchWarning = `You are saying that no waiting host's disk has been restored, rolled back or cloned. Ask their operators if you don't know.
If that is untrue, acknowledged commits can be lost.`

func (a *app) poolVouchCommand() *cobra.Command {
	var agreed bool
	cmd := &cobra.Command{
		Use: "vouch POOL", Short: "As a keeper, have every host that waits after a power cut vote again",
		Long: "Has every host that waits for one which is away vote again. It works though the pool has no majority.\n" + poolVouchWarning,
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			if !agreed && screen.IsTerminal(a.stdin) {
				status, err := node.PoolStatus(ctx, args[0])
				if err != nil {
					return err
				}
				if err := a.confirm(ctx, agreed, strings.Join(append(describeWaits(status), poolVouchWarning), "\n")); err != nil {
					return err
				}
			}
			result, err := node.VouchForPool(ctx, args[0])
			if err != nil {
				return uncertain(err)
			}
			err = a.answer(result, func() error { return a.showPoolVouching(result) })
			if err == nil && slices.ContainsFunc(result.Hosts, func(h strandline.HostVouching) bool { return h.Refused != "" }) {
				return errUnhealthy
			}
			return err
		}),
	}
	yesFlag(cmd, &agreed)
	return cmd
}

// describeWaits has a line for each host that waits.
func describeWaits(status strandline.PoolStatus) (lines []string) {
	for _, h := range status.Hosts {
		if h.Waiting == nil {
			continue
		}
		line, joint := fmt.Sprintf("Host %s has restarted, and waits in %s", short(h.Device), screen.Count(h.Waiting.Strands, "strand")), " for "
		for _, d := range h.Waiting.Devices {
			line, joint = line+joint+short(d), " and "
		}
		if len(h.Waiting.Relays) > 0 {
			line += ", or for the relays " + screen.Safe(strings.Join(h.Waiting.Relays, " and "))
		}
		lines = append(lines, line+".")
	}
	return lines
}

// noteWaits also says how to end them.
func (a *app) noteWaits(status strandline.PoolStatus) {
	if waits := describeWaits(status); waits != nil {
		a.note("")
		for _, line := range waits {
			a.note("%s", line)
		}
		a.note("Bring those back. Or, if no waiting host's disk was restored, rolled back or cloned, a keeper can say so with `strandline pool vouch %s`.", status.Name)
	}
}

func (a *app) showPoolVouching(v strandline.PoolVouching) error {
	table := screen.Table{Header: []string{"host", "outcome"}}
	for _, h := range v.Hosts {
		switch votes := "votes again in " + screen.Count(h.Vouched, "strand"); {
		case !h.Answered:
			table.Add(short(h.Device), "did not answer")
		case h.Refused != "":
			table.Add(short(h.Device), "refused")
			defer a.note("\nHost %s %s, and refused in others: %s.", short(h.Device), votes, h.Refused)
		case h.Vouched == 0:
			table.Add(short(h.Device), "was not waiting")
		default:
			table.Add(short(h.Device), votes)
		}
	}
	return a.show(table, "The pool has no hosts.")
}

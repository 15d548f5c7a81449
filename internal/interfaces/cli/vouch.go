package cli

import (
	"context"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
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

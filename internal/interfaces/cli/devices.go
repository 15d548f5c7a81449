package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

func deviceNameFlag(cmd *cobra.Command, name *string) {
	cmd.Flags().StringVar(name, "device-name", "", "call this device `NAME`, for all members to see")
}

func (a *app) nameDeviceCommand() *cobra.Command {
	return &cobra.Command{
		Use: "name-device NAME [WHO] NEW", Short: "Name a device, so that people can tell it from the others",
		Long:    "Names this device, or the device WHO. Only an admin may name another member's.\n" + whoHelp,
		Example: "  strandline name-device club laptop\n  strandline name-device club k7qm2xwd \"old phone\"",
		Args:    arguments(2, 3), ValidArgsFunction: a.completing(strandNames, memberIDs),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			who, name := clean(args[1]), args[len(args)-1]
			if len(args) == 2 {
				status, err := s.Status(ctx)
				if err != nil {
					return err
				}
				who = status.Device
			}
			position, err := s.NameDevice(ctx, who, name)
			return a.committed(position, err, "Named the device %s.", name)
		}),
	}
}

func (a *app) recoveryKeyCommand() *cobra.Command {
	var agreed, all bool
	cmd := &cobra.Command{
		Use: "recovery-key NAME", Short: "Print a key to keep on paper, in case this device is lost",
		Long: "Prints a key that admits a new device of yours, and removes this one. It works once in a strand, and doesn't expire.\n" +
			"With --all in place of NAME, one key serves all of this device's strands, and those that it joins later.\n" +
			"An admin's key for NAME can also recover the strand, and ends when this device is removed. Only the key goes to standard output.",
		Example: "  strandline recovery-key --all\n  strandline recovery-key club",
		Args: func(cmd *cobra.Command, args []string) error {
			if all {
				return arguments(0, 0)(cmd, args)
			}
			return arguments(1, 1)(cmd, args)
		},
		ValidArgsFunction: a.completing(strandNames),
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			if err := a.confirm(ctx, agreed, "Any such recovery key that this device made earlier will stop working."); err != nil {
				return err
			}
			if err := checkRoomToPrint(a.stdout); err != nil {
				return fmt.Errorf("no key was made, since it could not be printed: %w", err)
			}
			if all {
				return a.makeKeyForAll(ctx, node)
			}
			return a.makeKey(ctx, node.Strand(args[0]), args[0])
		}),
	}
	yesFlag(cmd, &agreed)
	cmd.Flags().BoolVar(&all, "all", false, "make one key for all of this device's strands")
	return cmd
}

func (a *app) makeKey(ctx context.Context, s *client.Strand, name string) error {
	draft, err := s.DraftRecoveryKey(ctx) // so that the key is here, whatever becomes of the answer
	if err != nil {
		return err
	}
	key, err := s.CommitRecoveryKey(ctx, draft)
	if err != nil {
		return a.showKeyInDoubt(err, draft, " `strandline address "+shellWord(name)+"` prints the address that goes with them.")
	}
	defer a.note("\nWrite it down, and keep it away from this device. Whoever has it can take your place%s.\n"+
		"If this device is lost, run `strandline join ADDRESS --recovery-key KEY` on a new one.\n"+
		"The address admits nobody, so save it anywhere. Any member can print it with `strandline address %s`.\n\n%s", when(key.Recovers, " as admin"), name, key.Address)
	return a.showKey(key, key.Key)
}

func (a *app) makeKeyForAll(ctx context.Context, node *client.Client) error {
	draft := strandline.DraftRecoveryKey()
	key, err := node.CommitRecoveryKey(ctx, draft)
	if err != nil {
		return a.showKeyInDoubt(err, draft, "")
	}
	defer func() {
		a.note("\nWrite it down, and keep it away from this device. Whoever has it can take your place.\n" +
			"If this device is lost, run `strandline join --all POOL --recovery-key KEY` on a new one.\n" +
			"For a strand that is on no pool, give its address in place of --all POOL.")
		for _, s := range key.Strands {
			if !s.Done {
				a.note("It doesn't work in %s yet, so keep any earlier key too. The node keeps trying: %s.", s.Strand, s.Message)
			}
		}
	}()
	return a.showKey(key, key.Key)
}

func (a *app) showKey(value any, key string) error {
	if err := a.tell(value, "%s", key); err != nil {
		return withHint(err, "Any earlier key has ended, so run it again now.")
	}
	return nil
}

func (a *app) joinAll(ctx context.Context, node *client.Client, pool string, o strandline.JoinOptions) error {
	returned, err := node.JoinAll(ctx, pool, o)
	if _, lost := errors.AsType[*client.LostError](err); lost || errors.Is(err, context.Canceled) {
		return withHint(uncertain(err), "Run the command again with the same key. It carries on, and says which strands are still to do.")
	} else if err != nil {
		return withHint(err, "")
	}
	defer a.note("Where it is done, the lost device is removed and the key is used up. Make another with `strandline recovery-key --all`.")
	table := screen.Table{Header: []string{"strand", "outcome"}}
	for _, s := range returned.Strands {
		table.Add(s.Strand, cmp.Or(s.Message, "joined"))
	}
	return a.answer(returned, func() error { return table.Write(a.stdout) })
}

// offerRevocation follows the removal of a device whose recovery keys have outlasted it.
func (a *app) offerRevocation(ctx context.Context, s *client.Strand, name string, keys []strandline.KeyLeft) error {
	var warning strings.Builder
	for _, k := range keys {
		fmt.Fprintf(&warning, "Its recovery key %s, made on %s, still lets its member back in.\n", k.ID, clock(k.Made))
	}
	warning.WriteString("If the device was stolen, the thief may have made that.")
	if a.json || !screen.IsTerminal(a.stdin) {
		a.note("%s Then run `strandline remove %s %s --revoke-keys`.", &warning, shellWord(name), keys[0].Device)
		return nil
	} else if a.confirm(ctx, false, warning.String()+" It can be revoked now.") != nil {
		return nil //nolint:nilerr // the user keeps it
	}
	removal, err := s.RemoveWith(ctx, keys[0].Device, strandline.RemoveOptions{RevokeKeys: true})
	return a.committed(removal.Position, err, "Revoked.")
}

// checkRoomToPrint fails if out is a new file or a device that takes no result. A file that others may be adding to is left alone.
func checkRoomToPrint(out io.Writer) error {
	const longestResult = 16 << 10
	file, ok := out.(*os.File)
	if !ok {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() || info.Size() > 0 {
		_, err := file.Write(nil)
		return err
	}
	_, err := file.Write(make([]byte, longestResult))
	err = cmp.Or(err, file.Sync())
	_, rewound := file.Seek(0, io.SeekStart)
	return cmp.Or(err, rewound, file.Truncate(0))
}

// showKeyInDoubt returns the error to report for a draft that may have been committed. It keeps the key off standard error, which may be a log.
func (a *app) showKeyInDoubt(err error, draft, advice string) error {
	if err = uncertain(err); !errors.Is(err, failure.UnknownOutcome) {
		return err
	}
	doubt := new(*failure.From(err))
	if doubt.RecoveryKey = draft; !a.json {
		if err := say(a.stdout, "%s", draft); err != nil {
			return withHint(doubt, "The new key could not be printed: "+err.Error())
		}
	}
	return withHint(doubt, "Write down the new key, and keep any earlier one too. The new one works if this commits, and the earlier one if not."+advice)
}

func (a *app) strandAddressCommand() *cobra.Command {
	return &cobra.Command{
		Use: "address NAME", Short: "Print where a strand can be found, for use with a recovery key or after a recovery",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, _ []string) error {
			address, err := s.Address(ctx)
			if err != nil {
				return err
			}
			return a.tell(object{"address": address}, "%s", address)
		}),
	}
}

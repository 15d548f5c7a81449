package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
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
	var agreed bool
	cmd := &cobra.Command{
		Use: "recovery-key NAME", Short: "As an admin, print a key to keep on paper, in case this device is lost",
		Long: "Prints a key that admits a new device of yours, and removes this one. It works once, and doesn't expire.\n" +
			"It ends when this device makes another, or is removed. Only the key goes to standard output.",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if err := a.confirm(ctx, agreed, "Any recovery key that this device made earlier will stop working."); err != nil {
				return err
			}
			if err := checkRoomToPrint(a.stdout); err != nil {
				return fmt.Errorf("no key was made, since it could not be printed: %w", err)
			}
			draft, err := s.DraftRecoveryKey(ctx) // so that the key is here, whatever becomes of the answer
			if err != nil {
				return err
			}
			key, err := s.CommitRecoveryKey(ctx, draft)
			if err = uncertain(err); errors.Is(err, failure.UnknownOutcome) {
				doubt := *failure.From(err)
				doubt.RecoveryKey = draft
				return a.showKeyInDoubt(&doubt, args[0])
			} else if err != nil {
				return err
			}
			defer a.note("\nWrite it down, and keep it away from this device. Whoever has it can take your place as admin.\n"+
				"If this device is lost, run `strandline join ADDRESS --recovery-key KEY` on a new one.\n"+
				"The address admits nobody, so save it anywhere. Any member can print it with `strandline address %s`.\n\n%s", args[0], key.Address)
			if err := a.tell(key, "%s", key.Key); err != nil {
				return withHint(err, "Any earlier key has ended, so run it again now.")
			}
			return nil
		}),
	}
	yesFlag(cmd, &agreed)
	return cmd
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

// showKeyInDoubt returns the error to report. It keeps the key off standard error, which may be a log.
func (a *app) showKeyInDoubt(doubt *failure.Error, strand string) error {
	if !a.json {
		if err := say(a.stdout, "%s", doubt.RecoveryKey); err != nil {
			return withHint(doubt, "The new key could not be printed: "+err.Error())
		}
	}
	return withHint(doubt, "Write down the new key, and keep any earlier one too. The new one works if this commits, and the earlier one if not. "+
		"`strandline address "+shellWord(strand)+"` prints the address that goes with them.")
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

package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/gray"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/slowsync"
)

func grayCommand() *cobra.Command {
	s := gray.Scenario{Profile: netlab.Broadband}
	cmd := scenario("gray", "Slows one voter's or relay's disk, processor or link, beside a busy strand and quiet ones", s.Run)
	flags := cmd.Flags()
	flags.StringSliceVar(&s.Cases, "cases", gray.Cases, "who turns slow, and after a colon in which resource or way; each gets a new network")
	flags.Float64Var(&s.Strength, "strength", 0, "how slow, up to 1 (default: drawn by the seed)")
	flags.StringVar(&s.Onset, "onset", "", "sudden, creeping or intermittent (default: drawn by the seed)")
	flags.Var(&s.Profile, "profile", "the healthy links' delay and loss")
	flags.IntVar(&s.Devices, "devices", 10, "devices that pay")
	flags.Float64Var(&s.Rate, "rate", wholeTallyfield.busiest, "payments a second in the busy strand")
	flags.IntVar(&s.Quiet, "quiet", 60, "quiet strands, each with a payment every 2 s")
	flags.DurationVar(&s.Calm, "calm", 10*time.Second, "the load before each fault")
	flags.DurationVar(&s.Fault, "fault", 40*time.Second, "the length of each fault")
	cmd.Args = cobra.MatchAll(positive("cases", "devices", "rate", "quiet", "calm", "fault"), func(*cobra.Command, []string) error {
		if s.Strength < 0 || s.Strength > 1 {
			return errors.New("--strength is from 0 to 1")
		}
		if err := s.Check(); err != nil || s.Onset == "" {
			return err
		}
		return among("onset", []string{s.Onset}, gray.Onsets)
	})
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		self, err := os.Executable()
		if err != nil {
			return runError{err}
		}
		s.SlowSync = []string{self, slowSyncCommand().Name()}
		return isolate(cmd, args)
	}
	return cmd
}

// slowSyncCommand is how gray starts a voter whose disk it may slow.
func slowSyncCommand() *cobra.Command {
	return &cobra.Command{
		Use: "slow-sync ADDRESS COMMAND...", Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error { return runError{slowsync.Exec(args[0], args[1:])} },
	}
}

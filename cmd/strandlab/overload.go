package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/overload"
)

func overloadCommand() *cobra.Command {
	s := overload.Scenario{Profile: netlab.Loopback}
	cmd := scenario("overload", "Offers each bottleneck twice and ten times its capacity, and times the recovery", s.Run)
	flags := cmd.Flags()
	flags.StringSliceVar(&s.Bottlenecks, "bottlenecks", overload.Bottlenecks, "which to try, each on a new network")
	flags.Var(&s.Profile, "profile", "the links' delay and loss; only loopback runs without root, and the others take one bottleneck a run")
	flags.IntVar(&s.Members, "members", 40, "members who pay")
	flags.IntVar(&s.Slowdown, "slowdown", 0, "busy processes on the bottleneck's core, itself included (default: 4, and 48 for the relay)")
	flags.IntVar(&s.LinkMbit, "link-mbit", 20, "the relay's bandwidth, when its link is the bottleneck")
	flags.Float64Var(&s.Capacity, "capacity", 0, "take this many payments a second as the capacity (default: measure it)")
	flags.DurationVar(&s.Pulse, "pulse", 10*time.Second, "the length of each overload")
	flags.DurationVar(&s.Rest, "rest", 15*time.Second, "the half load after each, in which to recover")
	cmd.Args = cobra.MatchAll(positive("bottlenecks", "members", "link-mbit", "pulse", "rest"), func(*cobra.Command, []string) error {
		if s.Slowdown < 0 || s.Capacity < 0 {
			return errors.New("--slowdown and --capacity can't be negative")
		}
		if s.Profile != netlab.Loopback && len(s.Bottlenecks) > 1 {
			return errors.New("with a --profile, name one of the --bottlenecks")
		}
		return among("bottlenecks", s.Bottlenecks, overload.Bottlenecks)
	})
	quiet := &cobra.Command{
		Use: "pay-quietly", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return overload.PayQuietly(cmd.Context(), os.Stdin, os.Stdout)
		},
	}
	cmd.AddCommand(quiet)
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		self, err := os.Executable()
		if err != nil {
			return runError{err}
		}
		s.QuietPayer = []string{self, cmd.Name(), quiet.Name()}
		if s.Profile == netlab.Loopback {
			return nil
		}
		return isolate(cmd, args)
	}
	return cmd
}

package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/phonecopy"
)

func copyCommand() *cobra.Command {
	s := phonecopy.Scenario{Profile: netlab.LTE}
	cmd := scenario("copy", "Has one phone copy random bytes while it pays, and TCP cross the same link", s.Run)
	flags := cmd.Flags()
	flags.Var(&s.Profile, "profile", "the links' delay, loss and rate")
	flags.IntVar(&s.Megabytes, "megabytes", 0, "the strand's size (default: a little more than the link carries in --duration)")
	flags.Float64Var(&s.Rate, "rate", 5, "the phone's payments a second")
	flags.IntVar(&s.Rounds, "rounds", 3, "how often to compare")
	flags.DurationVar(&s.Duration, "duration", 30*time.Second, "the length of each round's calm, copy and download")
	cmd.Args = cobra.MatchAll(positive("rate", "rounds", "duration"), func(*cobra.Command, []string) error {
		if s.Megabytes < 0 || (s.Megabytes == 0 && s.Profile.Device.Down == 0) {
			return errors.New("--megabytes must be above zero, and a profile with no cap has no default for it")
		}
		return nil
	})
	cmd.PreRunE = isolate
	return cmd
}

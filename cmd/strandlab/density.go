package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/density"
	"github.com/strandline/strandline/internal/lab/netlab"
)

func densityCommand() *cobra.Command {
	s := density.Scenario{Profile: netlab.Broadband}
	cmd := scenario("density", "Measures a payment's cost to three one-core hosts of many strands, and their capacity, beside PostgreSQL", s.Run)
	flags := cmd.Flags()
	flags.IntVar(&s.Strands, "strands", 2500, "strands, each stored by all three hosts")
	flags.IntVar(&s.Devices, "devices", 50, "devices that share the paying")
	flags.BoolVar(&s.Subscribers, "subscribers", false, "give each strand a replica and a live query, on as many devices again")
	flags.BoolVar(&s.Postgres, "postgres", true, "start Debian's PostgreSQL, and compare with it")
	flags.Var(&s.Profile, "profile", "the links' delay and loss")
	flags.IntVar(&s.Rounds, "rounds", 3, "how often to measure each figure")
	flags.IntSliceVar(&s.Rates, "rates", []int{100, 400, 2000}, "payments a second at which to measure the cost")
	flags.DurationVar(&s.Duration, "duration", 30*time.Second, "the load at each rate")
	flags.DurationVar(&s.Settle, "settle", 42*time.Second, "the least wait after that, for the work that hosts put off")
	flags.DurationVar(&s.Trial, "trial", 10*time.Second, "each trial in the search for the capacity; 0 leaves the search out")
	flags.BoolVar(&s.Quick, "quick", false, "for profiling: make strands faster, and don't wait until the hosts are idle, which understates the costs")
	cmd.Args = cobra.MatchAll(positive("strands", "devices", "rounds", "rates", "duration", "settle"), func(*cobra.Command, []string) error {
		if s.Trial < 0 {
			return errors.New("--trial can't be negative")
		}
		return nil
	})
	cmd.PreRunE = isolate
	return cmd
}

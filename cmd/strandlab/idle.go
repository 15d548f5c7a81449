package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/idle"
	"github.com/strandline/strandline/internal/lab/netlab"
)

func idleCommand() *cobra.Command {
	s := idle.Scenario{Profile: netlab.Loopback}
	cmd := scenario("idle", "Measures servers that store many idle strands, at rest and through restarts", s.Run)
	flags := cmd.Flags()
	flags.IntVar(&s.Strands, "strands", 10_000, "idle strands, each stored by all three servers")
	flags.Var(&s.Profile, "profile", "the links' delay and loss; only loopback runs without root, and it can't count packets")
	flags.Float64Var(&s.Rate, "rate", wholeTallyfield.busiest, "payments a second in the busy strand")
	flags.DurationVar(&s.Rest, "rest", time.Minute, "the wait before the idle cost is measured")
	flags.DurationVar(&s.Watch, "watch", 30*time.Second, "the length of that measurement, and of each event")
	flags.StringSliceVar(&s.Events, "events", idle.Events, "what happens beside the busy strand")
	flags.Float64Var(&s.ColdRate, "cold-rate", 0, "after the events, pay once into each idle strand, so many a second, and measure the servers' cost")
	flags.IntVar(&s.ColdRounds, "cold-rounds", 1, "how often to go round the strands with those payments")
	flags.StringVar(&s.CPUProfile, "cpu-profile", "", "a file for one server's CPU profile during those payments")
	flags.StringVar(&s.Data, "data", "", "keep the servers' data in this folder, and reuse the strands that are there")
	cmd.Args = cobra.MatchAll(positive("strands", "rate", "watch", "cold-rounds"), func(*cobra.Command, []string) error {
		return among("events", s.Events, idle.Events)
	})
	return cmd
}

// among refuses a flag's value that is not one of the choices.
func among(flag string, values, choices []string) error {
	for _, value := range values {
		if !slices.Contains(choices, value) {
			return fmt.Errorf("--%s takes %s, not %q", flag, strings.Join(choices, ", "), value)
		}
	}
	return nil
}

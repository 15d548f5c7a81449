package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/sizes"
)

func sizesCommand() *cobra.Command {
	var s sizes.Scenario
	cmd := scenario("sizes", "Times joining, reads, blobs and migrations on small and large strands", s.Run)
	flags := cmd.Flags()
	flags.IntSliceVar(&s.Megabytes, "megabytes", []int{20, 2000}, "the strands' sizes; each needs eight times as much disk")
	flags.Float64Var(&s.Rate, "rate", wholeTallyfield.busiest, "payments a second beside each chore")
	flags.DurationVar(&s.Watch, "watch", 10*time.Second, "the least time for which they are offered")
	flags.IntVar(&s.Rounds, "rounds", 3, "turns that each interface has at each read, and each size at payments")
	flags.StringSliceVar(&s.Chores, "chores", sizes.Chores, "what is done among payments")
	flags.IntVar(&s.Messages, "messages", 50, "the percentage of a strand that is messages, from 1 to 99; the rest is old payments")
	flags.IntVar(&s.Since, "since", 10_000, "payments between a mistake and its undo")
	flags.IntVar(&s.RelayMbit, "relay-mbit", 0, "send all traffic, copies too, through a relay of this bandwidth")
	flags.StringVar(&s.Profiles, "cpu-profiles", "", "a folder for a CPU profile of the leader during each chore")
	cmd.Args = cobra.MatchAll(positive("megabytes", "rate", "watch", "rounds", "since"), func(*cobra.Command, []string) error {
		return among("chores", s.Chores, sizes.Chores)
	})
	return cmd
}

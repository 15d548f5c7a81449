package main

import (
	"log"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/sim/exact"
)

func simCommand() *cobra.Command {
	var o exact.Options
	var plant string
	var trace bool
	cmd := &cobra.Command{
		Use: "sim", Short: "Checks every promise in seeded simulations, each of which replays exactly",
		Long: "Run it inside the source tree. The first build takes a few minutes, as it uses a changed Go runtime.",
		Args: positive("seed", "seeds", "jobs"),
	}
	flags := cmd.Flags()
	flags.Uint64Var(&o.First, "seed", 1, "the first seed")
	flags.IntVar(&o.Seeds, "seeds", 1, "how many seeds to play")
	flags.IntVar(&o.Jobs, "jobs", runtime.GOMAXPROCS(0), "how many to play at once")
	flags.BoolVar(&o.Pulses, "pulses", false, "play pulses of load and loss over the real transport and relays; any eight seeds in a row have every kind")
	flags.BoolVar(&o.Upgrades, "upgrades", false, "upgrade the devices to a trial level, one by one, among the faults")
	flags.BoolVar(&o.Pools, "pools", false, "have a pool choose the voters, whose hosts fail, drain and join among the faults")
	cmd.MarkFlagsMutuallyExclusive("pulses", "upgrades", "pools")
	flags.BoolVar(&o.Twice, "twice", false, "play each seed twice, and demand the same trace")
	flags.BoolVar(&trace, "trace", false, "print every message, request and log line")
	flags.StringVar(&plant, "plant", "", "put a bug in the product, and succeed as soon as a seed catches it; one of: "+strings.Join(exact.Plants(), ", "))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, err := os.MkdirTemp("", "strandlab-sim")
		if err != nil {
			return runError{err}
		}
		defer os.RemoveAll(dir)
		log.Print("building")
		if o.Program, err = exact.Build(cmd.Context(), dir, plant); err != nil {
			return runError{err}
		}
		if trace {
			o.Trace, o.Jobs = os.Stdout, 1
		}
		o.UntilFailure = plant != ""
		summary := exact.Sweep(cmd.Context(), o)
		if plant != "" {
			for _, breach := range summary.Details {
				log.Print("caught: ", breach)
			}
			summary.Violations, summary.Details = 0, nil // those are what was asked for
			if len(summary.Failed) == 0 {
				summary.Violate("none of %d seeds caught %s", summary.Seeds, plant)
			}
		}
		return report(summary)
	}
	return cmd
}

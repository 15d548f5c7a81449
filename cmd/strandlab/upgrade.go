package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/upgrade"
)

func upgradeCommand() *cobra.Command {
	var s upgrade.Scenario
	cmd := scenario("upgrade", "Upgrades a network under load, from a released program and then to a trial level", s.Run)
	flags := cmd.Flags()
	flags.StringVar(&s.From, "from", "a54737ec", "the commit of the released program, which is built from this checkout")
	flags.Float64Var(&s.Rate, "rate", 800, "requests a second, at most")
	flags.DurationVar(&s.Gap, "gap", 3*time.Second, "the time between two processes' upgrades")
	cmd.Args = positive("rate", "gap")
	return cmd
}

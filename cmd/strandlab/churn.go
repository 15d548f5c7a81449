package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/churn"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/trust/pool"
)

func churnCommand() *cobra.Command {
	s := churn.Scenario{Profile: netlab.Broadband}
	cmd := scenario("churn", "Kills, drains and adds hosts of a pool under load, with every admin asleep", s.Run)
	flags := cmd.Flags()
	flags.IntVar(&s.Hosts, "hosts", 12, "the pool's hosts at the start")
	flags.IntVar(&s.Sites, "sites", 4, "the sites that they are spread over")
	flags.IntVar(&s.Strands, "strands", 10_000, "strands, each with an admin of its own")
	flags.IntVar(&s.Devices, "devices", 50, "devices that share the paying")
	flags.Var(&s.Profile, "profile", "the links' delay and loss")
	flags.Float64Var(&s.Rate, "rate", 500, "payments a second")
	flags.DurationVar(&s.Calm, "calm", 40*time.Second, "the load before the first death, in which unused strands fall idle")
	flags.DurationVar(&s.ReplaceAfter, "replace-after", 10*time.Second, "how long the pool waits for a dead host")
	cmd.Args = cobra.MatchAll(positive("sites", "strands", "devices", "rate", "calm"), func(*cobra.Command, []string) error {
		if s.Hosts < pool.Replicas+2 || s.Hosts >= pool.MaxHosts {
			return errors.New("--hosts must be from 5 to 63")
		}
		return pool.CheckReplaceAfter(s.ReplaceAfter)
	})
	cmd.PreRunE = isolate
	return cmd
}

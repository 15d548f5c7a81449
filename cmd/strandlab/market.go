package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/market"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

func marketCommand() *cobra.Command {
	o := market.Options{Profile: netlab.Broadband}
	cmd := scenario("market", "Has confined members watch their wallets while they pay one another", func(ctx context.Context, env rig.Env) (market.Result, error) {
		return market.Run(ctx, env, o)
	})
	flags := cmd.Flags()
	flags.Var(&o.Profile, "profile", "the links' delay and loss")
	flags.IntVar(&o.Members, "members", 2000, "members, each on a device with no copy")
	flags.Float64Var(&o.Rate, "rate", 100, "payments offered a second")
	flags.DurationVar(&o.Duration, "duration", 30*time.Second, "load to measure")
	flags.BoolVar(&o.Readers, "readers", false, "give the members read, so that they are not confined")
	flags.BoolVar(&o.Closed, "closed", false, "open no wallet, to measure the payments alone")
	cmd.Args = cobra.MatchAll(positive("rate", "duration"), func(*cobra.Command, []string) error {
		if o.Members < 2 {
			return errors.New("--members must be at least 2")
		}
		return nil
	})
	cmd.PreRunE = isolate
	return cmd
}

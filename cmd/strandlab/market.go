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
	var capMbit int
	cmd := scenario("market", "Has confined members watch their wallets while they pay one another", func(ctx context.Context, env rig.Env) (market.Result, error) {
		o.RelayCap = netlab.Rate(capMbit) * netlab.Mbit
		return market.Run(ctx, env, o)
	})
	flags := cmd.Flags()
	flags.Var(&o.Profile, "profile", "the links' delay and loss")
	flags.IntVar(&o.Members, "members", 2000, "members, each on a device with no copy")
	flags.Float64Var(&o.Rate, "rate", 100, "payments offered a second")
	flags.DurationVar(&o.Duration, "duration", 30*time.Second, "load to measure")
	flags.BoolVar(&o.Readers, "readers", false, "give the members read, so that they are not confined")
	flags.BoolVar(&o.Closed, "closed", false, "open no wallet, to measure the payments alone")
	flags.IntVar(&o.Photo, "photo", 0, "the bytes of a photo that a member posts after 2 s")
	flags.IntVar(&o.Viewers, "viewers", 0, "wallets that fetch the photo at once")
	flags.IntVar(&capMbit, "cap-mbit", 0, "the uplink of each relay (0: no cap)")
	cmd.Args = cobra.MatchAll(positive("rate", "duration"), func(*cobra.Command, []string) error {
		if o.Members < 2 {
			return errors.New("--members must be at least 2")
		}
		if min(o.Photo, o.Viewers, capMbit) < 0 || o.Viewers > o.Members {
			return errors.New("--photo, --viewers and --cap-mbit can't be negative, nor the viewers more than the members")
		}
		return nil
	})
	cmd.PreRunE = isolate
	return cmd
}

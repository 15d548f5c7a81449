package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/faults"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

func faultsCommand() *cobra.Command {
	o := faults.Options{Profile: netlab.Loopback}
	var record string
	cmd := scenario("faults", "Checks every promise while nodes, disks and networks fail under load",
		func(ctx context.Context, env rig.Env) (faults.Result, error) {
			if record != "" {
				return faults.Recheck(record)
			}
			o.Env = env
			return faults.Run(ctx, o)
		})
	flags := cmd.Flags()
	flags.DurationVar(&o.Duration, "duration", 30*time.Minute, "how long faults keep starting")
	flags.Float64Var(&o.Rate, "rate", 3000, "requests a second offered to all nodes together")
	flags.IntVar(&o.Relays, "relays", 2, "relays")
	flags.IntVar(&o.Storage, "storage", 3, "storage nodes")
	flags.IntVar(&o.Devices, "devices", 3, "other devices")
	flags.IntVar(&o.Phones, "phones", 2, "devices that use the Go API, and suspend")
	flags.IntVar(&o.Quiet, "quiet", 4, "further strands on the same devices, which are seldom used")
	flags.BoolVar(&o.Relayed, "relayed", false, "forbid direct paths")
	flags.Var(&o.Profile, "profile", "the links during the faults")
	flags.StringSliceVar(&o.Only, "only", nil, "inject only these faults, of: "+strings.Join(faults.Kinds(), ", "))
	flags.StringSliceVar(&o.Skip, "skip", nil, "don't inject these faults")
	flags.IntVar(&o.Failovers, "failovers", 5, "afterwards, time this many failovers each from a killed and a silent leader, on broadband")
	flags.BoolVar(&o.Unprivileged, "unprivileged", false, "leave out what needs root, even as root")
	flags.StringVar(&o.Network, "network", "", "load the running nodes of this network.json, and leave the faults to the caller")
	flags.StringVar(&record, "recheck", "", "only judge this record.jsonl.gz of an earlier run")
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if record != "" || o.Network != "" || o.Unprivileged || netlab.Available() != nil {
			return nil
		}
		return isolate(cmd, args)
	}
	return cmd
}

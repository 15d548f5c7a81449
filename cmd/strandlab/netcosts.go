package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/rehome"
	"github.com/strandline/strandline/internal/lab/relaycost"
)

func relayCostCommand() *cobra.Command {
	s := &relaycost.Scenario{}
	cmd := scenario("relay-cost", "Finds the messages and wakings that one relay carries on one core, and its memory", s.Run)
	cmd.Flags().IntVar(&s.Devices, "devices", wholeCrowdedRelay, "devices with reservations; each takes a socket in this process")
	cmd.Flags().IntVar(&s.Servers, "servers", 30, "servers that they talk to")
	cmd.Flags().IntVar(&s.Extras, "extras", 0, "further reservations, made afterwards by other processes")
	cmd.Flags().BoolVar(&s.Coturn, "coturn", false, "first measure Debian's coturn with the same traffic to and from servers")
	cmd.Flags().Float64Var(&s.From, "from", 40_000, "the first rate to try, in messages a second")
	cmd.Flags().Float64Var(&s.Most, "most", 1e6, "the highest rate to try")
	cmd.Flags().DurationVar(&s.Trial, "trial", 4*time.Second, "how long each rate is offered")
	cmd.Args = positive("devices", "servers", "from", "most", "trial")
	return cmd
}

func idlePhoneCommand() *cobra.Command {
	p := &rehome.IdlePhone{}
	cmd := scenario("idle-phone", "Leaves a phone online in idle strands, and measures its traffic, wake-ups and memory", p.Run)
	cmd.Flags().IntVar(&p.Strands, "strands", 10, "the phone's strands")
	cmd.Flags().DurationVar(&p.Settle, "settle", 3*time.Minute, "how long its circuits get to close first")
	cmd.Flags().DurationVar(&p.Watch, "watch", 3*time.Minute, "how long it is measured")
	cmd.Args = positive("strands", "settle", "watch")
	return cmd
}

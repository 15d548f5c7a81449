package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/rehome"
)

func relayCostCommand() *cobra.Command {
	c := &rehome.RelayCost{}
	cmd := scenario("relay-cost", "Fills one relay on loopback with reservations and circuits, and measures it", c.Run)
	cmd.Flags().IntVar(&c.Devices, "devices", wholeCrowdedRelay, "reservations; each takes a socket and about 0.5 MB in this process")
	cmd.Flags().IntVar(&c.CircuitsEach, "circuits-each", 2, "circuits that each device opens")
	cmd.Flags().IntVar(&c.Extras, "extras", 0, "further reservations, made afterwards by other processes")
	cmd.Args = positive("devices", "circuits-each")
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

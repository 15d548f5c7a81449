package main

import (
	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/rehome"
)

func relayCostCommand() *cobra.Command {
	c := &rehome.RelayCost{}
	cmd := scenario("relay-cost", "Fills one relay on loopback with reservations and circuits, and measures it", c.Run)
	cmd.Flags().IntVar(&c.Devices, "devices", wholeCrowdedRelay, "reservations; each takes a socket and about 0.5 MB in this process")
	cmd.Flags().IntVar(&c.CircuitsEach, "circuits-each", 2, "circuits that each device opens")
	cmd.Args = positive("devices", "circuits-each")
	return cmd
}

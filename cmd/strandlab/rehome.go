package main

import (
	"context"
	"errors"
	"log"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rehome"
	"github.com/strandline/strandline/internal/lab/rig"
)

const wholeCrowdedRelay = 15000

func rehomeCommand() *cobra.Command {
	s := rehome.Scenario{Layout: crowd.Layout{Relays: 12, Profile: netlab.Broadband}}
	cmd := scenario("rehome", "Fails a crowded relay under load, and times how its devices come back", func(ctx context.Context, env rig.Env) (rehome.Result, error) {
		return fitRehome(s).Run(ctx, env)
	})
	flags := cmd.Flags()
	s.Layout.AddFlags(flags)
	flags.IntVar(&s.Devices, "devices", 0, "devices homed on the relay that fails (default: 15,000 on several machines, 1,500 on one)")
	flags.IntVar(&s.Others, "others", 0, "devices homed on the other relays (default: as many again)")
	flags.Float64Var(&s.Rate, "rate", 0, "payments a second in all (default: the busy strand's, and 5,600 for every 15,000 devices)")
	flags.Float64Var(&s.BusyRate, "busy-rate", wholeTallyfield.busiest, "payments a second in the busy strand")
	flags.StringVar((*string)(&s.Fault), "fault", string(crowd.Silence), "silence or kill")
	cmd.Args = cobra.MatchAll(positive("busy-rate"), func(*cobra.Command, []string) error {
		switch {
		case s.Fault != crowd.Silence && s.Fault != crowd.Kill:
			return errors.New("--fault must be silence or kill")
		case s.Devices < 0 || s.Others < 0:
			return errors.New("sizes can't be negative")
		case s.Rate != 0 && s.Rate < s.BusyRate:
			return errors.New("--rate includes --busy-rate, so it can't be lower")
		}
		return nil
	})
	return cmd
}

// fitRehome chooses the sizes that were left at zero.
func fitRehome(s rehome.Scenario) rehome.Scenario {
	if s.Devices == 0 {
		if s.Devices = wholeCrowdedRelay; !s.Layout.Spread() {
			s.Devices = wholeCrowdedRelay * oneMachineScale
			log.Printf("on one machine, the relay that fails holds %d devices rather than %d", s.Devices, wholeCrowdedRelay)
		}
	}
	if s.Others == 0 {
		s.Others = s.Devices
	}
	if s.Rate == 0 {
		s.Rate = s.BusyRate + (wholeTallyfield.rate-wholeTallyfield.busiest)*float64(s.Devices)/wholeCrowdedRelay
	}
	return s
}

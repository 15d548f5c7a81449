package main

import (
	"log"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

func upCommand() *cobra.Command {
	o := testbed.Options{Profile: netlab.Loopback, Options: devnet.Options{Relayed: true}}
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Keeps a relayed network running, with every node behind its own NAT, until interrupted",
		Args:  positive("relays", "storage"),
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", "the folder for data, logs and network.json")
	flags.Var(&o.Profile, "profile", "the links' delay and loss")
	flags.IntVar(&o.Relays, "relays", 2, "relays to run")
	flags.IntVar(&o.Storage, "storage", 3, "storage nodes to run")
	flags.IntVar(&o.Devices, "devices", 3, "other devices to run")
	flags.Uint64Var(&o.Seed, "seed", 1, "decides which packets are lost")
	flags.StringVar(&o.Program, "program", "", programHelp)
	_ = cmd.MarkFlagRequired("dir")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Program, err = rig.FindProgram(cmd.Context(), o.Program); err != nil {
			return runError{err}
		}
		bed, err := testbed.Start(cmd.Context(), o)
		if err != nil {
			return runError{err}
		}
		log.Printf("ready: see %s, and press Ctrl-C to stop", filepath.Join(o.Dir, devnet.ManifestName))
		<-cmd.Context().Done()
		if err := bed.Close(); err != nil {
			return runError{err}
		}
		return nil
	}
	return cmd
}

// Command strandlab is Strandline's test rig: private networks, loads, faults and audits. See docs/lab.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/device/node"
)

func commands() []*cobra.Command {
	return []*cobra.Command{
		upCommand(),
		hammerCommand(),
		marketCommand(),
		peakCommand(),
		overloadCommand(),
		grayCommand(),
		slowSyncCommand(),
		coldCommand(),
		copyCommand(),
		natCommand(),
		rehomeCommand(),
		relayCostCommand(),
		idlePhoneCommand(),
		stormCommand(),
		tallyfieldCommand(),
		paydayCommand(),
		idleCommand(),
		sizesCommand(),
		densityCommand(),
		churnCommand(),
		faultsCommand(),
		upgradeCommand(),
		simCommand(),
	}
}

func main() {
	log.SetFlags(log.Ltime)
	node.PanicsEndProcess = true
	root := &cobra.Command{
		Use:           "strandlab",
		Short:         "Runs Strandline under load and faults, and checks every answer",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(commands()...)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	if !errors.Is(err, errViolations) { // the result is to stay the last line
		fmt.Fprintln(os.Stderr, "strandlab:", err)
	}
	if _, ran := errors.AsType[runError](err); ran {
		os.Exit(1)
	}
	os.Exit(2)
}

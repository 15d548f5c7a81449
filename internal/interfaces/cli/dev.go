package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/interfaces/demo"
	"github.com/strandline/strandline/internal/interfaces/devnet"
)

// devStartLimit is far more than a network takes to start.
const devStartLimit = 3 * time.Minute

func (a *app) devCommand() *cobra.Command {
	o := devnet.Options{Web: true, ReplaceAfter: 10 * time.Second}
	cmd := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Keep a whole network running on this machine, to develop against",
		Long: `Starts relays and nodes on loopback, each as its own process, and keeps them until interrupted.
All have joined the strand "dev" with write,schema, and storage-1 is its admin.

DIR/network.json appears when all is ready. It gives each node's URL and token, and the command
that starts it again: dev itself restarts nothing. With the same DIR, a later run carries on.`,
		Args: arguments(0, 0), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.run(func(ctx context.Context, _ []string) error { return a.runDev(ctx, o) }),
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", "keep data folders, logs and network.json in `DIR`")
	flags.IntVar(&o.Relays, "relays", 2, "start `N` relays")
	flags.IntVar(&o.Storage, "storage", 3, "start `N` storage nodes")
	flags.IntVar(&o.Devices, "devices", 3, "start `N` ordinary devices")
	flags.IntVar(&o.Hosts, "pool", 0, "also start a pool of `N` hosts, which replaces a dead one after 10 s")
	flags.BoolVar(&o.Relayed, "relayed", false, "forbid direct paths")
	must(cmd.MarkFlagRequired("dir"))
	must(cmd.MarkFlagDirname("dir"))
	return cmd
}

func (a *app) runDev(ctx context.Context, o devnet.Options) (err error) {
	if err := o.Check(); err != nil {
		return usageError{err}
	}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		var stop func()
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	a.note("Starting %s, %s and %s...", screen.Count(o.Relays, "relay"), screen.Count(o.Storage, "storage node"), screen.Count(o.Devices, "device"))
	starting, cancel := context.WithTimeout(ctx, devStartLimit)
	defer cancel()
	network, err := devnet.Start(starting, o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	if err := a.answer(network.Manifest(), func() error { return a.showNetwork(network, o.Dir) }); err != nil {
		return err
	}
	for _, p := range network.Processes() {
		go func() {
			if <-p.Exited(); ctx.Err() == nil {
				a.note("%s has exited. Its log is %s, and network.json has the command that starts it again.", p.Name, p.Log)
			}
		}()
	}
	<-ctx.Done()
	a.note("Stopping...")
	return nil
}

func (a *app) showNetwork(network *devnet.Network, dir string) error {
	table := screen.Table{Header: []string{"name", "pid", "url"}}
	for _, p := range network.Processes() {
		table.Add(p.Name, fmt.Sprint(p.PID()), p.URL)
	}
	if err := table.Write(a.stdout); err != nil {
		return err
	}
	if address := network.Pool(); address != "" {
		defer a.note("\nstorage-1 keeps the pool %q. Put a strand in it with `strandline create NAME --pool ADDRESS`, where that is:\n%s", devnet.PoolName, address)
	}
	nodes := network.Nodes()
	return say(a.stdout, "\nThe network is running. Tokens are in %s. Try, in another terminal:\n  strandline sql %s --data %s",
		filepath.Join(dir, devnet.ManifestName), network.Strand(), filepath.Join(dir, nodes[len(nodes)-1].Name))
}

func (a *app) demoCommand() *cobra.Command {
	var o demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a small network, show payments surviving faults, and audit the ledger",
		Args:  arguments(0, 0), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.run(func(ctx context.Context, _ []string) error {
			o.Story = a.stdout
			if a.json {
				o.Story = io.Discard
			}
			report, err := demo.Run(ctx, o)
			if err != nil {
				return err
			}
			return a.tell(report, "\nNext, `strandline dev --dir DIR` keeps a network like this one running for you.")
		}),
	}
	cmd.Flags().StringVar(&o.Dir, "dir", "", "keep the data and logs in the new folder `DIR`, rather than deleting them")
	return cmd
}

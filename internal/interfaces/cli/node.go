package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/collector"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

type nodeOptions struct {
	config      strandline.Config
	listen, api hostPort
	metrics     hostPort
	clockFile   string
	log         logOptions
}

func (a *app) nodeCommand() *cobra.Command {
	var o nodeOptions
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run this device's node, which holds its strands",
		Long: `Runs this device's node until it is interrupted. The other commands, and programs that use its HTTP API,
reach it through its data folder.

Strands created here start with the relays given. Joining needs none: an invitation carries its strand's.`,
		Example: "  strandline node --relay \"$RELAY\"\n  strandline node --relay \"$RELAY\" --host --host-bytes 200GB",
		Args:    arguments(0, 0),
		RunE:    a.run(func(ctx context.Context, _ []string) error { return a.runNode(ctx, o) }),
	}
	flags := cmd.Flags()
	flags.Func("relay", "use the relay at `ADDR`; repeat for more", func(text string) error {
		address, err := relayaddr.ParseAddress(clean(text))
		o.config.Relays = append(o.config.Relays, address.String())
		return err
	})
	flags.Var(&o.listen, "listen", "accept direct connections from peers here (default any free port)")
	flags.Var(&o.api, "api", "serve the HTTP API and /metrics here (default a free port on 127.0.0.1)")
	flags.BoolVar(&o.config.RelayedOnly, "relayed-only", false, "make no direct connections, so that peers never learn this address")
	flags.BoolVar(&o.config.TrustDisk, "trust-disk", false, "say that this disk is never restored from a snapshot or cloned, so that a reboot needs only a majority, and an only storage device no relay")
	flags.BoolVar(&o.config.Host, "host", false, "store strands for whoever has the address that this prints")
	flags.StringArrayVar(&o.config.PushOrigins, "push-origin", nil, "wake members through the Web Push service at `ORIGIN`; repeat for more")
	flags.IntVar(&o.config.HostQuota.Strands, "host-strands", 0, "as a host, accept at most `N` strands")
	flags.Var((*byteCount)(&o.config.HostQuota.Bytes), "host-bytes", "as a host, store at most this much of strands (default half the disk)")
	flags.IntVar(&o.config.HostQuota.StrandsEach, "host-strands-each", 0, "as a host, accept at most `N` strands from one device")
	flags.Var((*byteCount)(&o.config.HostQuota.BytesEach), "host-bytes-each", "as a host, store at most this much of one device's strands")
	flags.Var(&o.metrics, "metrics", "also serve /metrics and /health here, with no token")
	flags.StringVar(&o.clockFile, "clock-offset-file", "", "for tests: shift the wall clock by the duration in `FILE`")
	must(flags.MarkHidden("clock-offset-file"))
	o.log.register(cmd)
	return cmd
}

func (a *app) runNode(ctx context.Context, o nodeOptions) (err error) {
	if quota := o.config.HostQuota; min(quota.Strands, quota.StrandsEach) < 0 {
		return usagef("--host-strands and --host-strands-each can't be negative")
	} else if quota != (strandline.HostQuota{}) && !o.config.Host {
		return usagef("--host-strands, --host-bytes and their limits for each device need --host")
	}
	if o.config.Dir, err = a.dataDir(); err != nil {
		return err
	}
	if o.clockFile != "" {
		o.config.Now = shiftedClock(ctx, o.clockFile)
	}
	return a.serveNode(ctx, o)
}

// serveNode runs the node until ctx ends.
func (a *app) serveNode(ctx context.Context, o nodeOptions) (err error) {
	log, metrics := a.serverSetup(o.log)
	collector.TuneForNode()
	o.config.Listen, o.config.Logger, o.config.Metrics = string(o.listen), log, metrics
	tidyAfterRestore(o.config.Dir)
	node, err := strandline.Open(o.config)
	if err != nil {
		return explainListen(err)
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	if o.metrics != "" {
		server, err := serveMonitoring(string(o.metrics), metrics, func(ctx context.Context) bool {
			health, err := node.Health(ctx)
			return err == nil && health.Healthy
		})
		if err != nil {
			return explainListen(err)
		}
		defer server.Close()
	}
	server, err := api.Serve(node, api.Config{Dir: o.config.Dir, Listen: string(o.api), Metrics: metrics, Logger: log})
	if err != nil {
		return explainListen(err)
	}
	defer func() {
		finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeToFinish)
		defer cancel()
		if err := server.Shutdown(finishing); err != nil {
			log.Warn("some requests were cut off", "error", err)
		}
	}()

	log.Info("node started", "version", version(), "device", node.Device(), "api", server.URL(), "data", o.config.Dir)
	if err := a.greet(node, o.config.Dir, server.URL()); err != nil {
		return err
	}
	<-ctx.Done()
	log.Info("node stopping; interrupt again to stop at once")
	return nil
}

// greet says that the node is ready.
func (a *app) greet(node *strandline.Node, dir, url string) error {
	hello := object{"device": node.Device(), "data": dir, "api": url}
	if node.HostAddress() == "" {
		return a.tell(hello, "The node is running in %s, with its API at %s.", dir, url)
	}
	hello["host_address"] = node.HostAddress()
	return a.tell(hello, "The node is running in %s, with its API at %s.\n"+
		"It will store a strand for anyone who gives this address to `create --host` or `hosts NAME add`:\n%s", dir, url, node.HostAddress())
}

// timeToFinish is how long a node that is stopping waits for its requests. One that finds no majority has been refused by then.
// The seal comes last, and whoever stops a node may kill it soon: Docker does after 10 s.
const timeToFinish = timing.Patience

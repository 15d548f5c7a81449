package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/basics/collector"
	"github.com/strandline/strandline/internal/network/relay"
)

type relayOptions struct {
	listen, metrics     hostPort
	announce, successor string
	monthlyTraffic      byteCount
	maxReservations     uint32
	bandwidth           byteRate
	drain               time.Duration
	web                 webOptions
	log                 logOptions
}

func (a *app) relayCommand() *cobra.Command {
	var o relayOptions
	cmd := &cobra.Command{
		Use:   "relay --listen HOST:PORT",
		Short: "Run a relay, through which devices behind NAT reach each other",
		Long: `Runs a relay, and prints the address to hand out. Whoever has the address may use the relay,
which forwards encrypted traffic and can read none of it. It needs its port open for both UDP and TCP.

When told to stop, it first moves its devices to other relays.`,
		Example: "  strandline relay --listen 0.0.0.0:4710 --announce relay.example.org --bandwidth 100Mbit",
		Args:    arguments(0, 0),
		RunE:    a.run(func(ctx context.Context, _ []string) error { return a.runRelay(ctx, o) }),
	}
	flags := cmd.Flags()
	flags.Var(&o.listen, "listen", "listen here, on UDP and TCP")
	flags.StringVar(&o.announce, "announce", "", "put this public `NAME` or NAME:PORT in the address")
	flags.Uint32Var(&o.maxReservations, "max-reservations", 50_000, "be home to at most `N` devices")
	flags.Var(&o.bandwidth, "bandwidth", "forward at most this much a second, as in 100Mbit or 12MB")
	flags.Var(&o.monthlyTraffic, "monthly-traffic", "turn devices away after sending this much in a calendar month, as in 500GB")
	flags.StringVar(&o.successor, "successor", "", "retire, and send devices to the relay with this `ADDRESS`")
	flags.Var(&o.metrics, "metrics", "serve /metrics and /health here, with no password")
	flags.DurationVar(&o.drain, "drain", 10*time.Second, "when stopping, give devices this `TIME` to move")
	o.web.register(cmd)
	o.log.register(cmd)
	must(cmd.MarkFlagRequired("listen"))
	cmd.AddCommand(a.relayUsageCommand())
	cmd.AddCommand(a.relayBanCommands()...)
	return cmd
}

func (a *app) runRelay(ctx context.Context, o relayOptions) error {
	if o.maxReservations == 0 {
		return usagef("--max-reservations must be at least 1")
	}
	dir, err := a.relayDir()
	if err != nil {
		return err
	}
	log, metrics := a.serverSetup(o.log)
	collector.TuneForRelay()
	if o.metrics != "" {
		server, err := serveMonitoring(string(o.metrics), metrics, func(context.Context) bool { return ctx.Err() == nil })
		if err != nil {
			return explainListen(err)
		}
		defer server.Close()
	}
	server, err := o.web.start(ctx, relay.Config{
		Dir: dir, MonthlyTraffic: int64(o.monthlyTraffic), Successor: clean(o.successor),
		Listen: string(o.listen), Announce: o.announce, MaxReservations: int(o.maxReservations), Bandwidth: int64(o.bandwidth),
		Logger: log, Metrics: metrics,
	})
	if err != nil {
		return explainListen(err)
	}
	log.Info("relay started", "version", version(), "listen", o.listen, "data", dir)
	if err := a.tell(object{"address": server.Address()}, "%s", server.Address()); err != nil {
		return errors.Join(err, server.Close())
	}
	switch {
	case o.log.format == "json": // which programs read from the same stream
	case o.successor != "":
		a.note("The relay has retired. Keep it running until its strands have moved, and devices that sleep have had time to hear.")
	default:
		a.note("The relay is running. Give its address to `strandline node --relay`, and only to people you mean to serve.")
	}

	<-ctx.Done()
	log.Info("relay draining; interrupt again to stop at once", "limit", o.drain)
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), o.drain)
	defer cancel()
	if err := server.Drain(drain); err != nil {
		log.Warn("some devices had not moved", "error", err)
	}
	defer log.Info("relay stopped")
	return server.Close()
}

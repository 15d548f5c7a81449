package cli

import (
	"errors"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"
)

// logOptions are the flags that relay and node share.
type logOptions struct {
	level  slog.Level
	format string
}

func (o *logOptions) register(cmd *cobra.Command) {
	cmd.Flags().TextVar(&o.level, "log-level", slog.LevelInfo, "log at `LEVEL` and above: debug, info, warn or error")
	o.format = "text"
	cmd.Flags().Func("log-format", "log to standard error in `FORMAT`: text or json (default text)", func(format string) error {
		if format != "text" && format != "json" {
			return errors.New("choose text or json")
		}
		o.format = format
		return nil
	})
}

// serverSetup returns the log and the metrics of a process with a long life.
func (a *app) serverSetup(o logOptions) (*slog.Logger, *prometheus.Registry) {
	signal.Ignore(syscall.SIGPIPE) // or the process would end with whatever reads its log
	signal.Ignore(syscall.SIGHUP)  // operators send it to reload, and systemd restarts nothing that it has ended
	options := &slog.HandlerOptions{Level: o.level}
	out := &logWriter{out: a.stderr}
	log := slog.New(slog.NewTextHandler(out, options))
	if o.format == "json" {
		log = slog.New(slog.NewJSONHandler(out, options))
	}
	out.tellDropped = func(lines int) { log.Warn("the log took no more for a while", "lines_dropped", lines) }
	slog.SetDefault(log) // libraries that use package log then keep to the format too
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewBuildInfoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return log, metrics
}

// explainListen adds the way out of a failure to open a port.
func explainListen(err error) error {
	if errors.Is(err, syscall.EADDRINUSE) {
		return withHint(err, "Another program has that port. Stop it, or choose another port.")
	}
	return err
}

// Package demo tells Strandline's story on a real network of processes, and checks every claim that it makes.
package demo

import (
	"context"
	_ "embed" // for the schema
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/trust/witness"
)

//go:embed wallet.sql
var schema []byte

const (
	strand = "wallet"
	// limit ends a demo that has got stuck.
	limit = 2 * time.Minute
)

// Options adjusts a run.
type Options struct {
	// Dir is a new folder in which to keep the data and logs. Without one they are deleted, unless the demo fails.
	Dir string
	// Story receives the narration.
	Story io.Writer
}

// Report sums up a run that passed its audit.
type Report struct {
	Replicas   int     `json:"replicas"`
	Payments   int     `json:"payments"`
	Refused    int     `json:"refused"`
	FailoverMS int64   `json:"failover_ms"`
	ReplacedMS int64   `json:"replaced_ms"`
	Seconds    float64 `json:"seconds"`
}

// demo is one run.
type demo struct {
	dir   string
	story io.Writer
	net   *devnet.Network
	// Ada has two devices, and Ben one.
	adaPhone, adaLaptop, benPhone *devnet.Process
	// hosts are those that store the strand, once a pool has it.
	hosts []*devnet.Process

	receipts receipts
	report   Report
}

// Run plays the story. It fails if the network does anything that Strandline promises it won't.
func Run(ctx context.Context, o Options) (Report, error) {
	d := &demo{dir: o.Dir, story: o.Story}
	if err := d.makeDir(); err != nil {
		return Report{}, err
	}
	err := d.play(ctx)
	if err != nil && ctx.Err() == nil {
		return Report{}, fmt.Errorf("%w\nThe logs are in %s", err, d.dir)
	}
	if o.Dir == "" {
		err = errors.Join(err, os.RemoveAll(d.dir))
		witness.SweepSlates()
	}
	return d.report, err
}

func (d *demo) makeDir() (err error) {
	if d.dir == "" {
		d.dir, err = os.MkdirTemp("", "strandline-demo-")
		return err
	}
	if entries, _ := os.ReadDir(d.dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; the demo needs a new folder", d.dir)
	}
	return os.MkdirAll(d.dir, 0o700)
}

func (d *demo) play(ctx context.Context) (err error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	defer func() {
		if d.net != nil {
			err = errors.Join(err, d.net.Close())
		}
	}()
	for i, scene := range []struct {
		title string
		play  func(context.Context) error
	}{
		{"Start a network in which nobody can reach anybody directly", d.start},
		{"Join by invitation", d.join},
		{"Pay", d.pay},
		{"Spend the same credit on two devices at once", d.race},
		{"Kill the leader under load", d.killLeader},
		{"Lose the majority", d.loseMajority},
		{"Lose a host for good, with no admin online", d.replaceHost},
		{"Audit", d.audit},
	} {
		fmt.Fprintf(d.story, "%d. %s\n", i+1, scene.title)
		if err := scene.play(ctx); err != nil {
			return fmt.Errorf("step %d of the demo failed: %w", i+1, err)
		}
		fmt.Fprintln(d.story)
	}
	d.report.Seconds = time.Since(began).Round(100 * time.Millisecond).Seconds()
	fmt.Fprintf(d.story, "The audit passed: nothing was lost, repeated or overspent. The demo took %g s.\n", d.report.Seconds)
	return nil
}

func (d *demo) tell(format string, args ...any) { fmt.Fprintf(d.story, "   "+format+"\n", args...) }

func (d *demo) start(ctx context.Context) (err error) {
	from := filepath.Join(d.dir, "wallet.sql")
	if err := os.WriteFile(from, schema, 0o600); err != nil {
		return err
	}
	d.net, err = devnet.Start(ctx, devnet.Options{Dir: d.dir, Relays: 2, Storage: 3, Relayed: true, Strand: strand, From: from, Can: "read", Hosts: 4, ReplaceAfter: replaceAfter})
	if err != nil {
		return err
	}
	for _, p := range []**devnet.Process{&d.adaPhone, &d.adaLaptop, &d.benPhone} {
		if *p, err = d.net.Add(ctx, devnet.Device); err != nil {
			return err
		}
	}
	d.tell("Two relays, three storage nodes, four spare hosts and three devices are running, each as its own process.")
	d.tell("storage-1 created the strand %q, a mutual-credit ledger, and invited the other two to store it.", strand)
	return nil
}

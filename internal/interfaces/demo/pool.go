package demo

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/devnet"
)

// replaceAfter is far shorter than a real pool's.
const replaceAfter = 3 * time.Second

func (d *demo) replaceHost(ctx context.Context) error {
	admin, former := d.net.StrandOn(d.net.Admin()), d.net.Processes(devnet.Storage)
	if err := admin.SetPool(ctx, d.net.Pool()); err != nil {
		return err
	}
	for i, can := range []string{"admin", "read", "read"} { // and so no storage
		if _, err := admin.Grant(ctx, former[i].Device, can); err != nil {
			return err
		}
	}
	if err := d.awaitHosts(ctx); err != nil {
		return err
	}
	d.tell("The admin handed the strand to a pool of four volunteers' hosts, which put it on %s.", names(d.hosts))
	for _, p := range former {
		if err := p.Stop(); err != nil {
			return err
		}
	}
	stop := d.startLoad(ctx)
	defer stop()
	if err := d.hosts[0].Kill(); err != nil {
		return err
	}
	killed := time.Now()
	d.tell("Switched off the admin, who also keeps the pool. Killed %s for good, under load.", d.hosts[0].Name)
	if err := d.awaitHosts(ctx); err != nil {
		return err
	}
	d.report.ReplacedMS = time.Since(killed).Milliseconds()
	d.tell("This pool waits only %v for a host. After %d ms the strand was on %s.", replaceAfter, d.report.ReplacedMS, names(d.hosts))
	return nil
}

// awaitHosts waits until the strand's voters are three hosts that are running.
func (d *demo) awaitHosts(ctx context.Context) error {
	for task.Sleep(ctx, timing.FirstRetry) {
		_, _ = db(d.adaPhone).Exec(ctx, "SELECT 1")         // an idle device would not hear of a change
		status, _ := d.net.StrandOn(d.adaPhone).Status(ctx) // which lists nobody after an error
		d.hosts = slices.DeleteFunc(d.net.Processes(devnet.Host), func(p *devnet.Process) bool { return !p.Running() || !slices.Contains(status.Storage, p.Device) })
		if len(d.hosts) == 3 && len(status.Storage) == 3 {
			return nil
		}
	}
	return errors.New("the strand never had three working hosts")
}

func names(processes []*devnet.Process) string {
	var all []string
	for _, p := range processes {
		all = append(all, p.Name)
	}
	return strings.Join(all[:len(all)-1], ", ") + " and " + all[len(all)-1]
}

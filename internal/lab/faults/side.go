package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// sideShare is how many times fewer requests a side strand's node gets than one of the busy strand.
const sideShare = 4

// cast counts the nodes of a side strand, besides its admin, which is the only voter if there are no others.
type cast struct {
	voters, devices int
	// hostFlags makes the voters hosts.
	hostFlags []string
}

// aside plays a fault that would break the busy strand's one ledger, on a strand and nodes of its own.
func (f *fault) aside(c cast, play func(side *fault) error) (err error) {
	s := newSession(f.strand+"-"+f.name, f.random.Uint64())
	s.began, s.log = f.began, f.log
	side := &fault{cluster: &cluster{session: s, site: f.site}, ctx: f.ctx, name: f.name, random: f.random}
	defer func() {
		if s.breached.Load() {
			f.breached.Store(true)
			side.keepStacks()
			side.histories = append(side.histories, s.Finish(check.Audit{}))
		}
		f.histories = append(f.histories, side.histories...)
		err = errors.Join(err, each(slices.Clone(side.machines), side.retire))
	}()
	if err := side.found(c); err != nil || side.stopped() {
		return err
	}
	return play(side)
}

// stopped reports whether there is no point in going on with a fault.
func (f *fault) stopped() bool { return f.breached.Load() || f.ctx.Err() != nil }

// found makes the strand of a cluster that has no machines yet.
func (f *fault) found(c cast) error {
	admin, err := f.add(f.ctx, devnet.Device, "")
	if err != nil {
		return err
	}
	if err := f.enrol(f.ctx, admin.node, ""); err != nil {
		return fmt.Errorf("create %s: %w", f.strand, err)
	}
	f.note("%s is the admin", admin.name)
	f.keep(admin)
	f.await(f.ctx, check.Converges, "the tables", func(ctx context.Context) error { return f.createTables(ctx, admin.node) })
	for i := 0; i < c.voters+c.devices && err == nil && !f.stopped(); i++ {
		switch {
		case i >= c.voters:
			_, err = f.recruit(devnet.Device, "write,schema")
		case c.hostFlags == nil:
			_, err = f.recruit(devnet.Storage, "write,schema,storage")
		default:
			_, err = f.recruitHost(c.hostFlags...)
		}
	}
	// A founder gives up its seat to hosts by itself.
	if err == nil && !f.stopped() && c.voters > 0 && (c.hostFlags != nil || f.grant(admin, "admin")) {
		f.awaitVoters()
	}
	return err
}

// amid kills, pauses and cuts off the cluster's nodes while do runs. It is for faults that no other lane overlaps.
func (f *fault) amid(do func()) error { return f.amidFor(check.Forever, do) }

// amidFor starts no fault after a while. It is for work that each change of leader starts over.
func (f *fault) amidFor(while time.Duration, do func()) error {
	troubles := []kind{
		{"kill", processLane, false, (*fault).kill},
		{"restart", processLane, false, (*fault).restart},
		{"pause", processLane, false, (*fault).pause},
		{"power-cut", processLane, true, (*fault).cutPower},
		{"isolate", networkLane, true, (*fault).isolate},
		{"one-way", networkLane, true, (*fault).cutOneWay},
	}
	troubles = slices.DeleteFunc(troubles, func(k kind) bool { return k.needsRoot && f.options.Unprivileged })
	running, stop := context.WithTimeout(f.ctx, while)
	random, over := f.branch(), make(chan error)
	go func() {
		var err error
		for ; err == nil && running.Err() == nil; sleep(running, between(random, 0, 2*time.Second)) {
			err = f.inject(f.ctx, oneOf(random, troubles...), random.Uint64())
		}
		over <- err
	}()
	do()
	stop()
	return <-over
}

// auditHistory ends the load on a side strand, and keeps the record of its present history.
func (f *fault) auditHistory(s *session) *check.Record {
	record := s.converge(f.ctx)
	f.histories = append(f.histories, record)
	return record
}

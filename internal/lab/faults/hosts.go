package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
)

// replaceVoterByHost leaves a host among the voters, to lead and to suffer like them.
func (f *fault) replaceVoterByHost() error { return f.replaceBy(f.addHost) }

func (f *fault) addHost() error {
	host, err := f.recruitHost()
	if host != nil {
		f.settleIn(host)
	}
	return err
}

// recruitHost makes a new host a lasting member. It returns nil after a breach.
func (f *fault) recruitHost(flags ...string) (*machine, error) {
	host, err := f.add(f.ctx, devnet.Storage, "", append(flags, "--host")...)
	if err != nil {
		return nil, err
	}
	if host.rights = mayRead; !f.enlist(host) {
		return nil, nil //nolint:nilnil // the breach has been recorded
	}
	f.note("%s joined", host.name)
	f.keep(host)
	return host, nil
}

func (f *fault) enlist(host *machine) bool {
	return f.await(f.ctx, check.Converges, host.name+" to be enlisted", func(ctx context.Context) error {
		status, err := host.client.Status(ctx)
		if err != nil {
			return err
		}
		return f.admin().strand.AddHost(ctx, status.HostAddress)
	})
}

// replaceVoterByEvictedHost has a new host delete the strand once it votes, and then take it back.
func (f *fault) replaceVoterByEvictedHost() error {
	return f.replaceBy(func() error {
		host, err := f.recruitHost()
		if host != nil && f.settleIn(host) {
			f.evict(host)
		}
		return err
	})
}

// evict sometimes cuts the host off first. The strand then still counts it as a voter when it returns with nothing.
func (f *fault) evict(host *machine) {
	host.claimed.Lock()
	defer host.claimed.Unlock()
	defer f.suffer(f.name, host.node, check.DiskLost)()
	defer f.suffer(f.name, host.node, check.Evicted)()
	unheard := f.bed != nil && f.random.IntN(2) == 0
	if unheard {
		f.bed.Host(host.process).Cut(netlab.Both)
	}
	var id string
	force := false
	evicted := f.await(f.ctx, check.Converges, host.name+" to evict", func(ctx context.Context) error {
		evictions, err := host.client.Evict(ctx, f.strand, force)
		if f.note("%s: %+v, or %v", host.name, evictions, err); err == nil {
			id = evictions[0].ID
		} else if errors.Is(err, failure.Forbidden) {
			force = true // the operator insists, though the strand needs the host
		} else if unheard && errors.Is(err, failure.Invalid) && host.awaitsVerdicts(ctx) {
			f.bed.Host(host.process).Cut(0) // an eviction must not take a write that has no verdict, and a verdict needs a majority
		}
		return err
	})
	if unheard {
		f.bed.Host(host.process).Cut(0)
	}
	if !evicted {
		return
	}
	f.wait(0, longestFault)
	if op := f.read(host.node, check.Stale); op.Code != failure.NotFound {
		f.breach(check.RemovedReads, "%s has evicted the strand, but a read of it gave %+v", host.name, op)
	}
	if f.await(f.ctx, check.Converges, host.name+" to unbar", func(ctx context.Context) error { return host.client.Unbar(ctx, id) }) && f.enlist(host) {
		f.awaitWhole(f.ctx, host)
	}
}

func (n *node) awaitsVerdicts(ctx context.Context) bool {
	writes, err := n.strand.Outbox(ctx)
	return err == nil && slices.ContainsFunc(writes, func(w client.Write) bool { return w.State == strandline.Queued })
}

// hostQuota is the bytes that a full host allows. A strand may pass it by what was under way, but not by as much again.
const hostQuota = 8 << 20

// fillHosts grows a strand under load until its hosts' quotas refuse it, while nodes fail. An admin's deletion must then
// commit, and cure it.
func (f *fault) fillHosts() error {
	return f.aside(cast{voters: 3, devices: 1, hostFlags: []string{"--host-bytes", fmt.Sprint(hostQuota)}}, func(f *fault) error {
		f.loadLightly(f.session)
		admin := f.admin()
		for round := 0; round < 2 && !f.stopped(); round++ {
			cured := f.suffer(f.name, admin.node, check.DiskFull)
			err := f.amid(func() {
				f.growUntilRefused(f.lasting(devnet.Device)[1].node)
				f.wait(time.Second, longestFault)
				f.await(f.ctx, check.Converges, "an admin's deletion", func(ctx context.Context) error {
					_, err := admin.client.DB(f.strand, client.Fresh).Exec(ctx, `DELETE FROM ballast`)
					return err
				})
			})
			if cured(); err != nil {
				return err
			}
			f.awaitWork("the hosts have room again", f.nodes()...)
		}
		f.awaitVoters()
		f.auditHistory(f.session)
		return nil
	})
}

func (f *fault) growUntilRefused(n *node) {
	u, slot := f.newUser(n), 0
	f.await(f.ctx, check.Converges, "a write to be refused for want of room", func(context.Context) error {
		for ; slot*ballastBytes < 2*hostQuota; slot++ {
			if op := u.pay(u.transfer(), "", ballast(slot)...); op.Code == failure.DiskFull {
				f.note("refused after %d kB", slot*ballastBytes/1000)
				return nil
			} else if op.Code != "" {
				return failureOf(op)
			}
		}
		f.breach(check.Capability, "a strand grew to twice its hosts' quota")
		return nil
	})
}

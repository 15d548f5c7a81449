package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/trust/pool"
)

// churnPool has a pool's strand lose a host for good, and then another drain, under load. Meanwhile the other hosts
// fail for a while, often for long enough to be given up too.
func (f *fault) churnPool() error {
	return f.aside(cast{devices: 1}, func(f *fault) error {
		hosts, _, err := f.handToPool(pool.Replicas + 2)
		if err != nil {
			return err
		}
		f.loadLightly(f.session)
		for _, lose := range []func(*machine) error{f.retire, f.drain} {
			voters := f.awaitHosts(hosts)
			if f.stopped() {
				return nil
			}
			leaver := oneOf(f.random, voters...)
			f.note("%s goes", leaver.name)
			hosts = slices.DeleteFunc(hosts, func(m *machine) bool { return m == leaver })
			if err := errors.Join(lose(leaver), f.trouble(oneOf(f.random, hosts...)), f.trouble(oneOf(f.random, hosts...))); err != nil {
				return err
			}
		}
		f.awaitHosts(hosts)
		f.await(f.ctx, check.Converges, "the admin to take the strand back", func(ctx context.Context) error {
			_, err := f.admin().strand.LeavePool(ctx) // so that no host is dismissed during the audit
			return err
		})
		voters, _ := f.votersAmong(f.ctx, hosts)
		f.keep(voters...)
		f.auditHistory(f.session)
		return nil
	})
}

func (f *fault) handToPool(size int) (hosts []*machine, address string, _ error) {
	keeper := f.admin().client
	status, err := keeper.CreatePool(f.ctx, devnet.PoolName, strandline.PoolOptions{ReplaceAfter: 3 * time.Second})
	if err != nil {
		return nil, "", err
	}
	for range size {
		host, err := f.add(f.ctx, devnet.Storage, "", "--host")
		if err != nil {
			return nil, "", err
		}
		host.rights, hosts = mayRead, append(hosts, host)
		f.await(f.ctx, check.Converges, host.name+" to join the pool", func(ctx context.Context) error {
			invitation, err := keeper.InviteToPool(ctx, devnet.PoolName)
			if err == nil {
				_, err = host.client.JoinPool(ctx, invitation.Link, strandline.JoinPoolOptions{})
			}
			return err
		})
	}
	f.await(f.ctx, check.Converges, "the pool to take the strand", func(ctx context.Context) error { return f.admin().strand.SetPool(ctx, status.Address) })
	return hosts, status.Address, nil
}

func (f *fault) drain(host *machine) error {
	f.await(f.ctx, check.Converges, host.name+" to start draining", func(ctx context.Context) error {
		_, err := host.client.Drain(ctx)
		return err
	})
	return nil
}

// trouble kills, pauses or cuts off a node for a while, though that may be no member of the strand.
func (f *fault) trouble(m *machine) error {
	f.wait(0, 4*time.Second)
	last := func() { f.wait(0, longestFault) }
	switch way := f.random.IntN(3); {
	case way == 0:
		f.note("%s is killed", m.name)
		return f.takeDown(f.ctx, m, kill, func() error { last(); return nil })
	case way == 1 || f.bed == nil:
		f.note("%s is paused", m.name)
		return f.holdStill(m, last)
	default:
		f.note("%s is cut off", m.name)
		f.bed.Host(m.process).Cut(netlab.Both)
		last()
		f.bed.Host(m.process).Cut(0)
		return nil
	}
}

// votersAmong returns the hosts that vote, and an error unless they are three and there is no other voter.
func (f *fault) votersAmong(ctx context.Context, hosts []*machine) ([]*machine, error) {
	status, err := f.admin().strand.Status(ctx)
	voters := slices.DeleteFunc(slices.Clone(hosts), func(m *machine) bool { return !slices.Contains(status.Storage, m.device) })
	if err == nil && (len(voters) != pool.Replicas || len(status.Storage) != pool.Replicas) {
		err = fmt.Errorf("the voters are %v", status.Storage)
	}
	return voters, err
}

func (f *fault) awaitHosts(hosts []*machine) (voters []*machine) {
	f.await(f.ctx, check.Converges, "the strand to be on three working hosts", func(ctx context.Context) (err error) {
		voters, err = f.votersAmong(ctx, hosts)
		return err
	})
	return voters
}

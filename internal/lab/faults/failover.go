package faults

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
)

const (
	busyRate = 400 // payments a second
	// The leader stays away for longer than any failover may take, and then has time to catch up.
	leaderAway = 5 * time.Second
	leaderBack = 3 * time.Second
	// maxInFlight bounds a device's unanswered payments.
	maxInFlight = 1000
)

// Failover gives, for each trial, the milliseconds from the leader's loss until a payment begun after it was acknowledged.
type Failover struct {
	// Killed and Silent are for the first device that could pay again.
	Killed []int64 `json:"killed_ms"`
	Silent []int64 `json:"silent_ms"`
	// LastDevice is for the last one.
	LastDevice []int64 `json:"last_device_ms"`
}

// measureFailover loses the leader of a busy, relayed strand on broadband, by turns killed and silent.
func measureFailover(ctx context.Context, o Options) (_ *check.Record, _ Failover, err error) {
	o.Dir, o.Relayed = filepath.Join(o.Dir, "failover"), true
	o.Phones, o.Quiet = 0, 0
	c, err := startCluster(ctx, o, netlab.Broadband)
	if err != nil {
		return nil, Failover{}, err
	}
	defer func() { err = errors.Join(err, c.close()) }()
	devices := c.lasting(devnet.Device)
	for _, m := range devices {
		c.paySteadily(m.node, busyRate/float64(len(devices)))
	}
	var losses []time.Duration
	for trial := 0; trial < 2*o.Failovers && err == nil && ctx.Err() == nil; trial++ {
		sleep(ctx, leaderBack)
		var at time.Duration
		at, err = c.loseLeader(ctx, trial%2 == 1)
		losses = append(losses, at)
	}
	record := c.converge(ctx)

	var result Failover
	for trial, at := range losses {
		var waits []int64
		for _, m := range devices {
			waits = append(waits, (firstCommit(record, m.name, at) - at).Milliseconds())
		}
		if trial%2 == 1 {
			result.Silent = append(result.Silent, slices.Min(waits))
		} else {
			result.Killed = append(result.Killed, slices.Min(waits))
		}
		result.LastDevice = append(result.LastDevice, slices.Max(waits))
	}
	return record, result, errors.Join(err, ctx.Err())
}

// loseLeader returns when the leader was lost, once it is back.
func (c *cluster) loseLeader(ctx context.Context, silently bool) (at time.Duration, err error) {
	leader, err := c.awaitLeader(ctx)
	if err != nil {
		return 0, err
	}
	c.logf("losing the leader %s, silently: %v", leader.name, silently)
	stayAway := func() error {
		at = c.now()
		sleep(ctx, leaderAway)
		return nil
	}
	if silently {
		host := c.bed.Host(leader.process)
		host.Cut(netlab.Both)
		err = stayAway()
		host.Cut(0)
	} else {
		err = c.takeDown(ctx, leader, kill, stayAway)
	}
	c.awaitWhole(ctx, leader)
	return at, err
}

// paySteadily is open loop, so that payments keep starting while earlier ones wait.
func (s *session) paySteadily(n *node, rate float64) {
	ctx, cancel := context.WithCancel(context.Background())
	u := s.newUser(n)
	var running sync.WaitGroup
	running.Go(func() {
		ticks := time.NewTicker(time.Duration(float64(time.Second) / rate))
		defer ticks.Stop()
		var payments errgroup.Group
		payments.SetLimit(maxInFlight)
		for ; ctx.Err() == nil; <-ticks.C {
			t := u.transfer()
			payments.Go(func() error { u.pay(t, ""); return nil })
		}
		_ = payments.Wait() // none returns an error
	})
	n.stopLoad = func() {
		cancel()
		running.Wait()
	}
}

// firstCommit returns when a node first acknowledged a payment that began after a time.
func firstCommit(r *check.Record, node string, after time.Duration) time.Duration {
	first := check.Forever
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Kind == check.Pay && op.Node == node && op.Code == "" && op.Start > after {
			first = min(first, op.End)
		}
	}
	return first
}

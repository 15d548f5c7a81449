package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

// foldingVoters restarts the first three devices so that they fold their one strand, and returns the leader.
func (c *cluster) foldingVoters() *device {
	for _, d := range c.devices[:3] {
		d.adapt = func(config *node.Config) { config.FoldsAll = true }
		d.stop()
		d.start()
	}
	leader := c.leader()
	leader.mustExec(increment)
	return leader
}

func isClosed(s *strand.Strand) bool {
	select {
	case <-s.Closed():
		return true
	default:
		return false
	}
}

// awaitFolding returns once some devices have folded the strand.
func (c *cluster) awaitFolding(devices ...*device) {
	c.Helper()
	var open []*strand.Strand
	for _, d := range devices {
		open = append(open, d.strand())
	}
	time.Sleep(7 * time.Minute)
	for i, s := range open {
		if !isClosed(s) {
			c.Fatal("the strand is still open on", devices[i].name)
		}
	}
}

func (d *device) tenureAt(position uint64) (tenure uint64) {
	reading, err := d.strand().Read(d.Context(), strand.Fresh)
	d.must(err)
	defer reading.Release()
	d.must(d.node.Pool().System(reading.Base, func(s programs.System) (err error) {
		tenure, err = sequencer.TenureAt(s, position)
		return err
	}))
	return tenure
}

func TestAPaymentIntoADormantStrandTakesNoElectionAndNoLonger(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		payer := c.newDevice()
		_, err := payer.node.JoinWithoutCopy(c.Context(), c.devices[0].invite("write"), payer.name)
		c.must(err)
		leader := c.foldingVoters()
		pay := func() (position uint64, took time.Duration) {
			began := time.Now()
			for _, e := range c.overhear(nil, func() { position, took = payer.mustExec(increment).Position, time.Since(began) }) {
				if e.GetPeer() != nil && consensus.Kind(e.GetPeer()) == "vote" {
					c.Fatal("there was an election")
				}
			}
			return position, took
		}
		pay()
		time.Sleep(20 * time.Second)
		first, usual := pay()
		for range 2 {
			c.awaitFolding(c.devices[:3]...)
			if position, took := pay(); took > usual || leader.tenureAt(position) != leader.tenureAt(first) {
				c.Errorf("it took %v and not %v, or began another tenure", took, usual)
			}
		}
		c.converge(5, c.devices[:3]...)
	})
}

func TestADormantLeaderThatWasReplacedAnswersNothingStale(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		former := c.foldingVoters()
		other := c.followers(former)[0]
		c.awaitFolding(c.devices...)
		c.isolate(former)
		other.mustExec(increment)
		if n, err := former.count(strand.Fresh); err == nil {
			c.Fatal("cut off, it read", n)
		}
		c.net.SetFate(healthy)
		c.eventually("it commits", func() bool { _, err := former.exec("UPDATE t SET n = 3 WHERE n = 2"); return err == nil })
		c.converge(3, c.devices...)
	})
}

func TestADormantStrandKeepsItsSubscribers(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		leader, phone := c.foldingVoters(), c.devices[3]
		phone.wantCount(strand.Fresh, 1)
		c.awaitFolding(c.devices[:3]...)
		position := leader.mustExec(increment).Position
		if time.Sleep(20 * time.Second); phone.strand().Status().Position != position {
			c.Error("the phone was not fed")
		}
	})
}

func TestDormantVotersStillKnowARolledBackDisk(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.foldingVoters()
		restored, behind := c.followers(leader)[0], c.followers(leader)[1]
		memory, image := restored.slate.Clone(), restored.fs.CrashClone(vfs.CrashCloneCfg{})
		time.Sleep(time.Second)
		leader.mustExec(increment)
		c.awaitFolding(c.devices...)
		restored.crash()
		restored.killedAt(image, memory)
		restored.start()
		behind.mustExec(increment)
		c.converge(3, c.devices...)
	})
}

func TestAStrandStaysOpenForWhoeverStillUsesIt(t *testing.T) {
	inBackground := func(d *device, wait func(context.Context)) func() {
		ctx, cancel := context.WithCancel(d.Context())
		go wait(ctx)
		return cancel
	}
	for name, begin := range map[string]func(d *device) (end func()){
		"a live query": func(d *device) func() { return d.strand().Watch().Close },
		"a snapshot": func(d *device) func() {
			reading, err := d.strand().Read(d.Context(), strand.Stale)
			d.must(err)
			return reading.Release
		},
		"a watch on the outbox": func(d *device) func() {
			return inBackground(d, func(ctx context.Context) {
				_ = d.strand().Outbox().Watch(ctx, func([]outbox.Write) bool { return true })
			})
		},
		"a wait for the replica": func(d *device) func() {
			_, stop := d.strand().WhileMember(d.Context())
			return stop
		},
		"a follower that is behind": func(d *device) func() {
			d.isolate(d.followers(d)[0])
			d.mustExec(increment)
			return func() { d.net.SetFate(healthy); time.Sleep(20 * time.Minute) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				leader := c.foldingVoters()
				s, end := leader.strand(), begin(leader)
				if time.Sleep(10 * time.Minute); isClosed(s) {
					c.Error("the strand was closed")
				}
				end()
				c.awaitFolding(leader)
			})
		})
	}
}

func TestAHostThatIsMonitoredStillFoldsItsStrands(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		host, metrics := c.devices[0], prometheus.NewRegistry()
		host.adapt = func(config *node.Config) { config.FoldsAll, config.Metrics = true, metrics }
		host.stop()
		host.start()
		s := host.strand()
		for range 20 {
			time.Sleep(15 * time.Second)
			_, err := metrics.Gather()
			c.must(err)
		}
		if health, err := host.node.Health(c.Context()); !isClosed(s) || health.Strands != 1 || health.Degraded > 0 || err != nil {
			c.Errorf("folded: %v, with %+v (%v)", isClosed(s), health, err)
		}
	})
}

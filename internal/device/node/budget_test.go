package node_test

import (
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/commit/waits"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// crowd gives a device a line of work in one class, which takes a while to get through, and never shortens.
func (d *device) crowd(class loop.Class, line time.Duration) (end func()) {
	const step = 10 * time.Millisecond
	var ended atomic.Bool
	for range int(line/step) * max(runtime.GOMAXPROCS(0)-1, 1) {
		var task *loop.Task
		task = d.node.Network().Loop().NewTask(func() {
			if !ended.Load() {
				time.Sleep(step)
				task.Kick()
			}
		}).In(class)
		task.Kick()
	}
	return func() { ended.Store(true); time.Sleep(step) }
}

func TestACrowdsFeedsDelayNoPaymentOrFreshRead(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		payer, reader := c.devices[3], c.devices[4]
		for _, voter := range c.devices[:3] {
			defer voter.crowd(loop.Feeds, 3*time.Second)()
		}
		for paid := range int64(5) {
			time.Sleep(time.Second)
			began := time.Now()
			payer.mustExec(increment)
			if reader.wantCount(strand.Fresh, paid+1); time.Since(began) > 20*oneWay {
				c.Fatalf("a payment and a read took %v", time.Since(began))
			}
		}
	})
}

func TestASubscriberWaitsForSpareTimeAndSeeksNoOtherSource(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		time.Sleep(time.Minute)
		phone.node.Suspend()
		c.devices[0].mustExec(increment)
		want := c.devices[0].strand().Status().Position
		for _, voter := range c.devices[:3] {
			defer voter.crowd(loop.Feeds, 3*time.Second)()
		}
		var asked atomic.Pointer[ids.Device]
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, data []byte) (time.Duration, bool) {
			if e := new(wire.Envelope); from == phone.id && wire.Unmarshal(data, e) == nil && e.GetFollow().GetAsk() {
				if first := asked.Swap(&to); first != nil && *first != to {
					c.Error("the phone has turned to a second source")
				}
			}
			return oneWay, false
		})
		phone.node.Resume()
		time.Sleep(30 * time.Second)
		if got := phone.strand().Status().Position; got != want || asked.Load() == nil {
			c.Errorf("the phone is at %d, and not %d", got, want)
		}
	})
}

func TestACrowdsFeedsKeepNoVoterFromItsCopy(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		away := c.devices[(slices.Index(c.devices, leader)+1)%3]
		away.stop()
		leader.mustExec("CREATE TABLE big(x)")
		for range 6 {
			leader.mustExec("INSERT INTO big VALUES (randomblob(900000))")
		}
		want := leader.mustExec(increment).Position
		time.Sleep(11 * time.Minute) // until the log is trimmed
		for _, voter := range c.devices {
			if voter != away {
				defer voter.crowd(loop.Feeds, 3*time.Second)()
			}
		}
		time.Sleep(3 * time.Second)
		away.start()
		if time.Sleep(5 * time.Second); away.strand().Status().Position < want {
			c.Error("the voter is still behind")
		}
	})
}

func TestSlowCommitsAreShownToAdminsAndTheirOwnMembers(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		const lag = 2 * waits.Slow
		admin, payer, other := c.devices[0], c.devices[3], c.devices[4]
		slow := func(d *device) []waits.Commit {
			commits, err := d.strand().Slow(c.Context())
			c.must(err)
			return commits
		}
		before := len(slow(admin))
		if payer.mustExec(increment); len(slow(admin)) != before {
			c.Error("a quick commit is listed")
		}
		leader := c.leader()
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			if to == leader.id && from != payer.id {
				return lag, false
			}
			return oneWay, false
		})
		position := payer.mustExec(increment).Position
		c.net.SetFate(healthy)
		for _, d := range []*device{admin, payer} {
			if got := slow(d); len(got) == 0 || got[0].Position != position || got[0].QuorumMs < float64(lag.Milliseconds()) || got[0].QueueMs > 1 {
				c.Errorf("%s is shown %+v for the commit at %d", d.name, got, position)
			}
		}
		if got := slow(other); len(got) > 0 {
			c.Errorf("another member is shown %+v", got)
		}
		c.isolate(payer)
		if _, err := payer.strand().Slow(c.Context()); !errors.Is(err, failure.NoQuorum) {
			c.Errorf("with no voter in reach: %v", err)
		}
	})
}

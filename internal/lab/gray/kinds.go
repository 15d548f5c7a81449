package gray

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// The resources that can turn slow.
const (
	disk      = "disk"
	processor = "processor"
	link      = "link"
	// payload is a link that fails the packets of payments, and passes a ping.
	payload = "payload"
)

const neighbours = "neighbours"

// kind is one way for a resource to be slow.
type kind struct {
	name, resource string
	// An amount is in the unit, and runs from mildest to worst.
	unit           string
	mildest, worst float64
	// bearable is the strength up to which the load stays below capacity when every voter suffers. Zero is none.
	bearable float64
	// inflict sets the amount for the next period, and may take that long. An amount of zero is health.
	inflict func(n *network, ctx context.Context, amount float64) error
}

var kinds = []kind{
	{"syncs", disk, "ms more for a sync", 5, 2000, 0.5, (*network).delaySyncs},
	{"quota", processor, "ms stopped for each ms running", 0.25, 100, 0.3, (*network).ration},
	{neighbours, processor, "busy loops on its one core", 1, 50, 0, (*network).crowd},
	{"delay", link, "ms more each way, at most", 5, 1000, 0.4, onLinks(func(l *netlab.Link, ms float64) {
		l.Delay += milliseconds(ms / 2)
		l.Wander += milliseconds(ms / 2)
	})},
	{"loss", link, "% lost each way", 1, 60, 0.3, onLinks(func(l *netlab.Link, percent float64) { l.Loss = percent / 100 })},
	{"narrow", link, "Mbit/s each way", 20, 0.1, 0, onLinks(func(l *netlab.Link, mbit float64) {
		rate := netlab.Rate(mbit * float64(netlab.Mbit))
		l.Up, l.Down, l.Buffer = rate, rate, 500*time.Millisecond
	})},
	{"uplink", payload, "times too narrow an uplink", 1.5, 24, 0, (*network).narrowUplink},
	{"large-loss", payload, "% of large packets lost each way", 45, 99, 0, onLinks(func(l *netlab.Link, percent float64) {
		l.LargeLoss = percent / 100
	})},
}

// amount is spread evenly over the orders of magnitude, so that no threshold can be fitted to it.
func (k kind) amount(strength float64) float64 {
	if strength == 0 {
		return 0
	}
	return k.mildest * math.Pow(k.worst/k.mildest, strength)
}

func milliseconds(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

func (n *network) eachVictim(do func(*devnet.Process) error) (err error) {
	for _, p := range n.victims {
		err = errors.Join(err, do(p))
	}
	return err
}

func (n *network) delaySyncs(_ context.Context, ms float64) error {
	for _, p := range n.victims {
		n.disks[p.Name].SetDelay(milliseconds(ms * (0.5 + n.jitter.Float64())))
	}
	return nil
}

// ration stops the victims for a share of the period, as a container's quota does.
func (n *network) ration(ctx context.Context, stoppedPerRunning float64) error {
	if stoppedPerRunning == 0 {
		return nil
	}
	err := n.eachVictim((*devnet.Process).Pause)
	load.SleepUntil(ctx, time.Now().Add(milliseconds(n.fault.PeriodMs*stoppedPerRunning/(1+stoppedPerRunning))))
	return errors.Join(err, n.eachVictim((*devnet.Process).Resume))
}

func (n *network) crowd(_ context.Context, loops float64) error {
	return errors.Join(rig.Confine(n.victims[0].PID(), n.loops.Core), n.loops.Set(int(math.Round(loops))))
}

// narrowUplink leaves a victim a part of what it sent while all was calm, behind a deep buffer.
func (n *network) narrowUplink(ctx context.Context, times float64) error {
	return onLinks(func(l *netlab.Link, times float64) {
		l.Up, l.Buffer = netlab.Rate(float64(n.needs[n.victims[0].Name])/times), 2*time.Second
	})(n, ctx, times)
}

// measureNeeds lasts for a window, and records what each voter and relay sends in it.
func (n *network) measureNeeds(ctx context.Context, w load.Window) {
	servers := append(n.bed.Processes(devnet.Storage), n.bed.Processes(devnet.Relay)...)
	before := map[string]int64{}
	load.SleepUntil(ctx, w.From)
	for _, p := range servers {
		before[p.Name] = n.bed.Host(p).Traffic().SentBytes
	}
	load.SleepUntil(ctx, w.To)
	n.needs = map[string]netlab.Rate{}
	for _, p := range servers {
		n.needs[p.Name] = netlab.Rate(8 * float64(n.bed.Host(p).Traffic().SentBytes-before[p.Name]) / w.Seconds())
	}
}

func onLinks(worsen func(l *netlab.Link, amount float64)) func(*network, context.Context, float64) error {
	return func(n *network, _ context.Context, amount float64) error {
		return n.eachVictim(func(p *devnet.Process) error {
			l := n.Profile.Link(string(p.Role))
			if amount > 0 {
				worsen(&l, amount)
			}
			return n.bed.Host(p).SetLink(l)
		})
	}
}

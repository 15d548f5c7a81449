package voting

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/commit/vitals"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/local"
)

// monitored is a node as its [vitals.Monitor] sees it.
type monitored struct {
	device *local.Device
	cores  *sequencer.Cores
	spawn  func(func())
	task   *loop.Task

	mu sync.Mutex
	// trips are the latest round trips to the nearest relay, of which the last ended at timed.
	trips [3]time.Duration
	timed time.Time
}

// MonitorVitals has a node compare itself with its fellow voters, until stop is called. spawn runs background work.
func (s *Shared) MonitorVitals(d *local.Device, spawn func(func())) (stop func()) {
	node := &monitored{device: d, cores: s.Cores, spawn: spawn}
	s.Vitals = vitals.New(d.Self, node, rand.N)
	node.task = d.Network.Loop().NewTask(func() { s.Vitals.Step(time.Now()) })
	return node.task.Close
}

func (n *monitored) Vitals(withSpeed bool) *wire.Vitals {
	d := n.device
	v := &wire.Vitals{SyncUs: vitals.Micros(max(d.Disk.LogSyncTook(), d.Disk.Stalled())), WorkUs: vitals.Micros(n.cores.Turnaround())}
	if withSpeed {
		v.JobNs, v.ReadUs = uint64(n.cores.JobTime(n.spawn)), vitals.Micros(d.Disk.PageReadTook())
	}
	relays := d.Network.Relays(ids.Strand{})
	v.RelayUs, v.Metered, v.Sleeps = vitals.Micros(n.nearestRelay(relays)), d.Metered.Load(), d.Sleeps()
	for _, r := range relays {
		v.RelayPackets += r.Total.Packets
		v.RelayLost += r.Total.Lost
	}
	return v
}

// nearestRelay stands for the devices' way to this node, which its fellows' pings don't cross if they have direct paths.
// The trip is 0 unless it is fresh. Many rounds see each timing, so it is the shortest of a few.
func (n *monitored) nearestRelay(relays []link.RelayState) time.Duration {
	var nearest link.RelayState
	for _, r := range relays {
		if r.Reserved && time.Since(r.TimedAt) < timing.Search && (!nearest.Reserved || r.RoundTrip < nearest.RoundTrip) {
			nearest = r
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if nearest.TimedAt.After(n.timed) {
		copy(n.trips[1:], n.trips[:])
		n.trips[0], n.timed = nearest.RoundTrip, nearest.TimedAt
	}
	if !nearest.Reserved {
		return 0
	}
	return slices.Min(n.trips[:])
}

// lacksRelay reports whether there are relays, and none of them serves this device or has told it to wait its turn.
func lacksRelay(relays []link.RelayState) bool {
	return len(relays) > 0 && !slices.ContainsFunc(relays, func(r link.RelayState) bool { return r.Reserved || r.Crowded })
}

func (n *monitored) Lag() time.Duration { return max(n.device.Network.Loop().Lag(), n.cores.Lag()) }

func (n *monitored) Route(to ids.Device) link.Count { return n.device.Network.Estimate(to).Total }

func (n *monitored) Send(to ids.Device, m *wire.Vitals) {
	e := &wire.Envelope{Body: &wire.Envelope_Vitals{Vitals: m}}
	n.device.Counts.Sent(e)
	n.device.Network.Send(to, link.Message{Lane: link.Urgent, Data: wire.Marshal(e), Deadline: time.Now().Add(vitals.Life)})
}

func (n *monitored) StepAt(t time.Time) { n.task.KickAt(t) }

// Fit implements [consensus.Host].
func (v *voter) Fit() bool {
	return !v.refusing.Load() && !v.Replica.Full() && !lacksRelay(v.Device.Network.Relays(v.ID))
}

package crowd

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/network/hop"
)

// sample is what a part had used by a moment.
type sample struct {
	At time.Time
	rig.Usage
	// SentBytes counts for the part's host, which on several machines it may share with other parts.
	SentBytes int64
	// Relayed is a relay's count of the packets that it has sent, and of the bytes that it has forwarded in each class.
	Relayed map[string]float64 `json:",omitempty"`
	// Late and Sync are the worst since the sample before.
	Late, Sync time.Duration
	// Collecting is for how long since then a garbage collection was underway.
	Collecting time.Duration
	// MachineMemory is what the part's machine could not give to a new program.
	MachineMemory int64
	Machine       rig.MachineTime
	TCPAccepted   int64
	Overflows     int64
}

// RoleCost is what all the parts of a role took over a window.
type RoleCost struct {
	Processes int     `json:"processes"`
	Cores     float64 `json:"cores"`
	// BusiestCores is that of the busiest process.
	BusiestCores float64 `json:"busiest_cores"`
	MemoryMB     int64   `json:"memory_mb"`
	// SentMbit is a second, headers included. It is zero on loopback.
	SentMbit float64 `json:"sent_mbit_s"`
	// TCPAccepted counts the connections that the networks of its parts took. On loopback those are all the machine's.
	TCPAccepted int64 `json:"tcp_accepted"`
	// Relayed is what relays sent a second: [Packets], and under the name of each class the bytes of its sessions' packets.
	Relayed map[string]float64 `json:"-"`
	Strain  Strain             `json:"strain"`
}

// Packets is a key of [RoleCost.Relayed].
const Packets = "packets"

func (p *Part) relayed() map[string]float64 {
	metrics := p.watched.Load()
	if p.ID.Role != Relay || metrics == nil {
		return nil
	}
	counts := map[string]float64{}
	rig.AddCounters(counts, metrics)
	relayed := map[string]float64{Packets: counts["relay_sent_packets"]}
	for class := range hop.Classes {
		relayed[class.String()] = counts["relay_forwarded_bytes."+class.String()]
	}
	return relayed
}

// startMeter samples this process until the scripts have ended, and then reports. It goes on sampling for the bulletins.
func (p *Part) startMeter(ctx context.Context) {
	take := func(late, sync, collecting time.Duration) {
		s := sample{time.Now(), rig.UsageOf(os.Getpid()), p.sentBytes(), p.relayed(), late, sync, collecting, rig.MachineMemory(), rig.ReadMachineTime(), rig.TCPAccepted(), rig.UDPOverflows()}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.samples = append(p.samples, s)
	}
	take(0, 0, 0)
	go func() {
		for ctx.Err() == nil {
			take(p.awaitSample(ctx))
		}
	}()
	go func() {
		// These fail only if the run has.
		_, _ = Await[time.Time](ctx, &p.Crowd, "met/done")
		_ = Report(ctx, p, "samples", p.samplesSince(time.Time{}))
	}()
}

// samplesSince returns at least one.
func (p *Part) samplesSince(moment time.Time) []sample {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clip(p.samples[indexAt(p.samples, moment):])
}

// indexAt finds the first sample from a moment on, or else the last.
func indexAt(samples []sample, moment time.Time) int {
	i, _ := slices.BinarySearchFunc(samples, moment, func(s sample, t time.Time) int { return s.At.Compare(t) })
	return min(i, len(samples)-1)
}

// during returns the samples from the first in a window to the first after it.
func during(samples []sample, w load.Window) []sample {
	return samples[indexAt(samples, w.From) : indexAt(samples, w.To)+1]
}

// PeakMemoryMB is the most that any of the machines had in use.
func (o Outcome) PeakMemoryMB() (most int64) {
	for _, samples := range o.samples {
		for _, s := range samples {
			most = max(most, s.MachineMemory/1e6)
		}
	}
	return most
}

func (p *Part) isFirstHere() bool {
	return p.ID.Index == slices.IndexFunc(p.Layout.Parts(p.ID.Role), p.Layout.runsHere)
}

// sentBytes counts a machine's traffic once, at its first part of the role.
func (p *Part) sentBytes() int64 {
	switch {
	case p.Layout.Spread() && p.isFirstHere():
		return rig.SentBytes(rig.InterfaceOf(p.Layout.Self))
	case p.Layout.inLab():
		return rig.SentBytes("wan")
	default:
		return 0
	}
}

func gatherLiving[T any](ctx context.Context, c *Conductor, topic string) (map[PartID]T, error) {
	parts := c.Living(roles...)
	reports, err := Gather[T](ctx, &c.Crowd, topic, parts)
	byPart := map[PartID]T{}
	for i, report := range reports {
		byPart[parts[i]] = report
	}
	return byPart, err
}

// Costs returns what each role took over a window. A relay that was failed is left out.
func (o Outcome) Costs(w load.Window) map[Role]RoleCost {
	costs := map[Role]RoleCost{}
	for id, samples := range o.samples {
		samples = during(samples, w)
		first, last := samples[0], samples[len(samples)-1]
		seconds := last.At.Sub(first.At).Seconds()
		cores := load.Ratio((last.CPU - first.CPU).Seconds(), seconds)
		c := costs[id.Role]
		relayed := map[string]float64{}
		for name, count := range last.Relayed {
			relayed[name] = c.Relayed[name] + load.Ratio(count-first.Relayed[name], seconds)
		}
		costs[id.Role] = RoleCost{
			Processes: c.Processes + 1, Cores: load.Ratio(c.Cores+cores, 1), BusiestCores: max(c.BusiestCores, cores),
			MemoryMB: c.MemoryMB + last.Memory/1e6, Relayed: relayed, Strain: c.Strain.orWorse(strainOver(samples)),
			TCPAccepted: c.TCPAccepted + last.TCPAccepted - first.TCPAccepted,
			SentMbit:    load.Ratio(c.SentMbit+load.Ratio(float64(last.SentBytes-first.SentBytes)*8/1e6, seconds), 1),
		}
	}
	return costs
}

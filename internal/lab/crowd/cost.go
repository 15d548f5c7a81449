package crowd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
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
	Machine    rig.MachineTime
	Overflows  int64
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
	take := func(late, sync time.Duration) {
		s := sample{time.Now(), rig.UsageOf(os.Getpid()), p.sentBytes(), p.relayed(), late, sync, rig.ReadMachineTime(), rig.UDPOverflows()}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.samples = append(p.samples, s)
	}
	take(0, 0)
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

func (c *Conductor) gatherSamples(ctx context.Context, topic string) (map[PartID][]sample, error) {
	parts := c.Living(roles...)
	reports, err := Gather[[]sample](ctx, &c.Crowd, topic, parts)
	samples := map[PartID][]sample{}
	for i, report := range reports {
		samples[parts[i]] = report
	}
	return samples, err
}

// Costs returns what each role took over a window. A relay that was failed is left out.
func (o Outcome) Costs(w load.Window) map[Role]RoleCost {
	costs := map[Role]RoleCost{}
	for id, samples := range o.samples {
		samples = samples[indexAt(samples, w.From) : indexAt(samples, w.To)+1]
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
			SentMbit: load.Ratio(c.SentMbit+load.Ratio(float64(last.SentBytes-first.SentBytes)*8/1e6, seconds), 1),
		}
	}
	return costs
}

// beginStage starts new profiles, if this part saves any.
func (p *Part) beginStage(ctx context.Context, name string) {
	if p.stages != nil {
		select {
		case p.stages <- name:
		case <-ctx.Done():
		}
	}
}

// profile saves a set of profiles for each stage, and for each minute of a long one. Names hold the time of day at its end.
func (p *Part) profile(ctx context.Context) {
	for stage, next := "forming", "forming"; ctx.Err() == nil; stage = next {
		var cpu, heap, goroutines bytes.Buffer
		err := errors.Join(os.MkdirAll(p.Layout.Profiles, 0o755), pprof.StartCPUProfile(&cpu))
		select {
		case next = <-p.stages:
		case <-time.After(time.Minute + time.Second):
		case <-ctx.Done():
		}
		pprof.StopCPUProfile()
		err = errors.Join(err, pprof.Lookup("heap").WriteTo(&heap, 0), pprof.Lookup("goroutine").WriteTo(&goroutines, 0))
		for kind, profile := range map[string][]byte{"cpu": cpu.Bytes(), "heap": heap.Bytes(), "goroutines": goroutines.Bytes()} {
			name := fmt.Sprintf("%s-%s-%s-%s.prof", p.ID.Role, time.Now().Format("150405"), stage, kind)
			err = errors.Join(err, os.WriteFile(filepath.Join(p.Layout.Profiles, name), profile, 0o644))
		}
		if err != nil {
			log.Print("save profiles: ", err)
		}
	}
}

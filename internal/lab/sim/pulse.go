package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/sim/exact"
)

// A network collapses when being slow makes it do more work, and it then stays down after the cause has gone.
// So each of these runs gives a small town one pulse of trouble, and compares what a payment costs before and after.

const (
	// usualRate is the town's payments a second.
	usualRate = 40

	settleTime, calmTime, pulseTime = 5 * time.Second, 10 * time.Second, 6 * time.Second
	// After the pulse, payments must be answered again within recoveryTime. What it committed may take drainTime to reach every device.
	recoveryTime, drainTime = 5 * time.Second, 2 * time.Minute
	// mostPacketGrowth allows for chance, since the same payments meet other timers.
	mostPacketGrowth = 1.15
)

// limits are what each role can do. Whichever a pulse names leaves it about three times the usual load.
type limits struct {
	relay, server  packetnet.Link
	relayBandwidth int64
	// work is a server's time for each transaction that it leads.
	work time.Duration
}

// pulse is one kind of trouble.
type pulse struct {
	name string
	limits
	// multiple raises the load, and spoil the links.
	multiple float64
	spoil    func(l *packetnet.Link, isFirstRelay bool)
}

var pulses = []pulse{
	{name: "load on the relays' cores", limits: limits{relay: packetnet.Link{PacketCost: time.Millisecond}}, multiple: 30},
	{name: "a silent relay", limits: tight, spoil: func(l *packetnet.Link, isFirstRelay bool) {
		if isFirstRelay {
			l.Loss = 1
		}
	}},
	{name: "load on the servers' packets", limits: limits{server: packetnet.Link{PacketCost: 1500 * time.Microsecond}}, multiple: 30},
	{name: "load on the relays' links", limits: limits{relayBandwidth: 500_000}, multiple: 30},
	{name: "load on the leader's work", limits: limits{work: 8 * time.Millisecond}, multiple: 30},
	{name: "loss", limits: tight, spoil: func(l *packetnet.Link, _ bool) { l.Loss = 0.1 }},
	{name: "delay", limits: tight, spoil: func(l *packetnet.Link, _ bool) { l.Delay, l.Jitter = 300*time.Millisecond, 50*time.Millisecond }},
	{name: "a blackout", limits: tight, spoil: func(l *packetnet.Link, _ bool) { l.Loss = 1 }},
}

// tight leaves no role much room for the work that trouble causes.
var tight = limits{relay: packetnet.Link{PacketCost: 700 * time.Microsecond}, server: packetnet.Link{PacketCost: time.Millisecond}}

// RunPulse plays one seed, which also picks the pulse. It tells its story to trace unless that is nil.
func RunPulse(t *testing.T, seed uint64, trace io.Writer) exact.Result {
	result, p := exact.Result{Seed: seed}, pulses[seed%uint64(len(pulses))]
	var j *journal
	var figures map[string]int
	inBubble(t, seed, func() {
		j = newJournal()
		j.note("", p.name)
		town := &town{journal: j, limits: p.limits, net: packetnet.New(seed), seed: seed}
		defer town.close()
		violate := func(promise check.Promise, format string, args ...any) {
			result.Violations = append(result.Violations, check.Violation{Promise: promise, Detail: p.name + ": " + fmt.Sprintf(format, args...)})
		}
		if err := town.build(); err != nil {
			violate(check.Answered, "the town could not be built: %v", err)
			return
		}
		figures = town.suffer(p, violate)
		for _, breach := range town.audit() {
			violate(check.Durable, "%s", breach)
		}
	})
	result.Hash, result.Counts = j.summarise(trace)
	for name, n := range figures {
		result.Counts[p.name+": "+name] = n
	}
	return result
}

// stretch is a time of measurement.
type stretch struct {
	load.Window
	packets, leaderships int
}

func (t *town) suffer(p pulse, violate func(check.Promise, string, ...any)) (figures map[string]int) {
	var running sync.WaitGroup
	live := func(length time.Duration, rate float64, stream uint64) stretch {
		s := stretch{Window: load.Window{To: time.Now()}.After(length)}
		running.Go(func() { t.offer(s.Window, rate, rand.New(rand.NewPCG(t.seed, stream))) })
		return t.measure(s)
	}
	const calmStream = 0 // so that the same devices pay at the same moments before and after
	live(settleTime, usualRate, 1)
	before := live(calmTime, usualRate, calmStream)
	t.setLinks(p.spoil)
	during := live(pulseTime, usualRate*max(p.multiple, 1), 2)
	t.setLinks(nil)
	elections := during.leaderships + live(recoveryTime, usualRate, 3).leaderships
	release := t.wakeAll()
	for stream := uint64(5); ; stream++ {
		drained := t.markHeads() // afresh, since what commits meanwhile joins the backlog
		if elections += live(recoveryTime, usualRate, stream).leaderships; drained() {
			break
		}
		if time.Since(during.To) > drainTime {
			violate(check.Converges, "some replicas were still behind %v after the pulse", drainTime)
			break
		}
	}
	release()
	live(settleTime, usualRate, 4)
	after := live(calmTime, usualRate, calmStream)
	running.Wait()

	records := t.records()
	calm := load.Summarize(records, load.Window{From: before.From, To: before.To.Add(-time.Second)}) // the last ones meet the pulse
	pulsed, later := load.Summarize(records, during.Window), load.Summarize(records, load.Window{From: during.To.Add(recoveryTime), To: after.To})
	payments := load.Summarize(records, before.Window).Offered
	t.add(event{what: "summaries", details: []any{calm, pulsed, later}})
	if calm.GoodputShare < load.Sustained {
		violate(check.Answered, "only %.1f%% were goodput before the pulse", 100*calm.GoodputShare)
	}
	if later.GoodputShare < load.Sustained {
		violate(check.Converges, "only %.1f%% were goodput, from %v after the pulse", 100*later.GoodputShare, recoveryTime)
	}
	if float64(after.packets) > mostPacketGrowth*float64(before.packets) {
		violate(check.Converges, "%d payments took %d packets before the pulse, and %d after", payments, before.packets, after.packets)
	}
	if p.multiple > 1 {
		if pulsed.GoodputShare >= load.Sustained {
			violate(check.Answered, "the pulse overloaded nothing")
		}
		if pulsed.GoodputPerS < usualRate {
			violate(check.Answered, "goodput fell to %.0f a second in the pulse, from %d", pulsed.GoodputPerS, usualRate)
		}
		if elections += after.leaderships; elections > 0 {
			violate(check.Answered, "slowness caused %d elections", elections)
		}
	}
	return map[string]int{
		"payments before": payments, "packets before": before.packets, "packets after": after.packets,
		"goodput in the pulse": int(pulsed.GoodputPerS * pulseTime.Seconds()), "packets in the pulse": during.packets,
		"seconds to drain": int(after.From.Sub(during.To).Seconds()),
	}
}

// measure waits for a stretch to end, and writes what happened in each second into the journal.
func (t *town) measure(s stretch) stretch {
	for time.Now().Before(s.To) {
		earlierPackets, earlierCounts := t.packets(), t.counters()
		time.Sleep(time.Second)
		packets, counts := t.packets(), t.counters()
		for host := range packets {
			packets[host] -= earlierPackets[host]
			s.packets += packets[host]
		}
		for name := range counts {
			counts[name] -= earlierCounts[name]
		}
		s.leaderships += int(counts["leaderships"])
		t.add(event{what: fmt.Sprint("packets ", packets, rig.FormatCounts(counts))})
	}
	return s
}

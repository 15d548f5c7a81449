package relaycost

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// pattern is a kind of traffic.
type pattern string

const (
	toServers      pattern = "to and from servers"
	betweenDevices pattern = "between devices"
	// In a waking, a device with no socket asks two servers a question each, and sleeps when it has both answers.
	wakings pattern = "wakings"
)

// trialGCPercent leaves room for the garbage of any trial that can pass.
const trialGCPercent = 400

// Trial is one rate of one pattern. It counts messages or wakings.
type Trial struct {
	Pattern       pattern `json:"pattern"`
	OfferedPerS   float64 `json:"offered_per_s"`
	DeliveredPerS float64 `json:"delivered_per_s"`
	// PacketsIn and PacketsOut are the relay's, for each message or waking that was offered.
	PacketsIn  float64 `json:"packets_in"`
	PacketsOut float64 `json:"packets_out"`
	RelayCores float64 `json:"relay_cores"`
	LabCores   float64 `json:"lab_cores"`
}

type tally struct {
	trial uint32
	// seen has a bit for each question that has arrived, and one for its answer.
	seen             []atomic.Uint32
	messages, wakers atomic.Int64
}

// trial offers an open loop: arrivals are drawn beforehand, and a wait runs from when each was due.
func (n *network) trial(ctx context.Context, server *relay, p pattern, rate float64, length time.Duration) Trial {
	const questionAndAnswer = 2
	arrivals, each := rate, 1.0
	if p != wakings {
		arrivals, each = rate/questionAndAnswer, questionAndAnswer
	}
	// Real devices collect their garbage one by one. Here a collection would stall them all, and then flood the relay.
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(trialGCPercent))
	n.trials++
	total := int(arrivals * length.Seconds())
	t := &tally{trial: n.trials, seen: make([]atomic.Uint32, 2*total)}
	n.current.Store(t)
	receivedBefore, sentBefore := server.packets()
	relayCost, labCost, start := rig.Meter(server.Process.Pid), rig.Meter(os.Getpid()), time.Now()
	var offered atomic.Int64
	var running sync.WaitGroup
	senders := runtime.GOMAXPROCS(0)
	for first := range senders {
		running.Go(func() {
			random := rand.New(rand.NewPCG(n.seed, uint64(t.trial)<<16|uint64(first)))
			for i := first; i < total && time.Since(start) < length+patience/10; i += senders {
				due := start.Add(time.Duration((float64(i) + random.Float64()*float64(senders)) / arrivals * float64(time.Second)))
				time.Sleep(time.Until(due))
				offered.Add(1)
				switch d := n.phones[random.IntN(len(n.phones))]; p {
				case toServers:
					d.ask(d.peers[random.IntN(2)], t, uint32(i), due)
				case betweenDevices:
					d.ask(d.peers[2], t, uint32(i), due)
				default:
					running.Go(func() { n.phones[i%len(n.phones)].wakeAndAsk(t, uint32(i), due) })
				}
			}
		})
	}
	load.SleepUntil(ctx, start.Add(length))
	result := Trial{Pattern: p, RelayCores: relayCost().Cores, LabCores: labCost().Cores}
	running.Wait()
	load.SleepUntil(ctx, start.Add(length+2*patience))
	delivered := t.messages.Load()
	if p == wakings {
		delivered = t.wakers.Load()
	}
	result.OfferedPerS, result.DeliveredPerS = float64(offered.Load())*each/length.Seconds(), float64(delivered)/length.Seconds()
	received, sent := server.packets()
	result.PacketsIn = load.Ratio(float64(received-receivedBefore), float64(offered.Load())*each)
	result.PacketsOut = load.Ratio(float64(sent-sentBefore), float64(offered.Load())*each)
	return result
}

// wakeAndAsk counts as a miss if the device is still awake from its last turn.
func (d *device) wakeAndAsk(t *tally, number uint32, due time.Time) {
	answers := make(chan struct{}, 2)
	if !d.answers.CompareAndSwap(nil, &answers) {
		return
	}
	defer d.answers.Store(nil)
	d.Resume()
	defer d.Suspend()
	d.ask(d.peers[0], t, 2*number, due)
	d.ask(d.peers[1], t, 2*number+1, due)
	late := time.After(time.Until(due.Add(patience)))
	for range cap(answers) {
		select {
		case <-answers:
		case <-late:
			return
		}
	}
	t.wakers.Add(1)
}

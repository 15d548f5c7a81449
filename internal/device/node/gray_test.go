package node_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/strands/strand"
)

var allStrengths = flag.Bool("strengths", false, "try slow links at many strengths, and at the full rate of `strandlab gray`")

const serverDelay, phoneDelay = 10 * time.Millisecond, 20 * time.Millisecond

// slowLinks returns some ways for a server's link to be slow. Bearable ones leave the load below capacity if all voters have them.
func slowLinks(bearable bool) map[string]packetnet.Link {
	delays, losses, rates := []int{40}, []float64{4}, []int{30}
	if *allStrengths {
		delays, losses, rates = []int{5, 10, 15, 20, 30, 40, 100, 300, 1000}, []float64{1, 2, 3, 4, 6, 10, 20, 40, 60}, []int{12, 30, 100, 200, 400, 1000}
	}
	links := map[string]packetnet.Link{}
	for _, ms := range delays {
		half := time.Duration(ms) * time.Millisecond / 2
		wander := func(now time.Time) time.Duration {
			return time.Duration(rand.New(rand.NewPCG(uint64(now.UnixMilli()/200), 0)).Int64N(int64(half)))
		}
		if !bearable || ms <= 40 {
			links[fmt.Sprint(2*half, " more")] = packetnet.Link{Delay: serverDelay + half, Wander: wander}
		}
	}
	for _, percent := range losses {
		if !bearable || percent <= 4 {
			links[fmt.Sprint(percent, "% lost")] = packetnet.Link{Delay: serverDelay, Loss: percent / 100}
		}
	}
	for _, kB := range rates {
		if !bearable {
			links[fmt.Sprint(kB, " kB a second")] = packetnet.Link{Delay: serverDelay, Up: kB * 1000, Down: kB * 1000, Buffer: 500 * time.Millisecond}
		}
	}
	return links
}

// onBroadband founds a strand of three voters and some phones, with the links of the lab's profile.
func (w *world) onBroadband() (voters, phones []*device) {
	voters = w.foundWith(3)
	for _, r := range w.relays {
		w.packets.SetLink(r.host.String(), packetnet.Link{})
	}
	for _, d := range voters {
		w.packets.SetLink(w.hosts[d].String(), packetnet.Link{Delay: serverDelay})
	}
	for range 6 {
		d := w.newNode()
		w.packets.SetLink(w.hosts[d].String(), packetnet.Link{Delay: phoneDelay})
		phones = append(phones, w.admit(voters[0], d, "write"))
	}
	return voters, phones
}

// timedLoad is payments that arrive whatever the answers.
type timedLoad struct {
	phones  []*device
	running sync.WaitGroup
	mu      sync.Mutex
}

// pay returns at the end of a time, and gives the p99 of the payments that began in it once they have ended. One that fails counts as 5 s.
func (l *timedLoad) pay(length time.Duration) (p99 func() time.Duration) {
	const patience = 5 * time.Second
	gap, program := 10*time.Millisecond, l.phones[0].program(increment)
	if *allStrengths {
		gap /= 4
	}
	var waits []time.Duration
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Duration(rand.ExpFloat64() * float64(gap))) {
		phone := l.phones[rand.N(len(l.phones))]
		l.running.Go(func() {
			ctx, cancel := context.WithTimeout(phone.Context(), patience)
			defer cancel()
			began, wait := time.Now(), patience
			if _, err := phone.strand().Submit(ctx, strand.Request{Program: program}); err == nil {
				wait = time.Since(began)
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			waits = append(waits, wait)
		})
	}
	return func() time.Duration {
		l.running.Wait()
		slices.Sort(waits)
		return waits[len(waits)*99/100]
	}
}

func (d *device) term() uint64 { return d.strand().Admission().Replica.Log().State().GetTerm() }

func TestALeaderWithASlowLinkSoonCostsPaymentsNothing(t *testing.T) {
	for name, slow := range slowLinks(false) {
		t.Run(name, func(t *testing.T) {
			runWorld(t, 2, func(w *world) {
				_, phones := w.onBroadband()
				load := &timedLoad{phones: phones}
				load.pay(2 * time.Second)
				calm := load.pay(3 * time.Second)
				leader := w.leader()
				first := leader.term()
				w.packets.SetLink(w.hosts[leader].String(), slow)
				load.pay(3 * time.Second)
				early, late := load.pay(7*time.Second), load.pay(10*time.Second)
				w.Logf("p99: %v when calm, %v from 3 s, %v from 10 s; %d terms", calm(), early(), late(), w.followers(leader)[0].term()-first)
				if early() > time.Second || late() > calm()*3/2 {
					w.Error("that is too slow")
				}
			})
		})
	}
}

func TestTheLeadStaysWhenEveryVotersLinkIsSlow(t *testing.T) {
	for name, slow := range slowLinks(true) {
		t.Run(name, func(t *testing.T) {
			runWorld(t, 2, func(w *world) {
				voters, phones := w.onBroadband()
				load := &timedLoad{phones: phones}
				load.pay(5 * time.Second)
				first := voters[0].term()
				for _, d := range voters {
					w.packets.SetLink(w.hosts[d].String(), slow)
				}
				p99 := load.pay(20 * time.Second)()
				if w.Logf("p99: %v; %d terms", p99, voters[0].term()-first); p99 > time.Second || voters[0].term() != first {
					w.Fail()
				}
			})
		})
	}
}

// A new leader answers a recent probe again, unasked. If the only other answer to that was its predecessor's, the phone
// is left knowing too few quick voters to make a majority.
func TestAPhonesFirstPaymentAfterAMoveWaitsForNoTimeout(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voters, _ := w.onBroadband()
		phone := w.admitWithoutCopy(voters[0])
		w.packets.SetLink(w.hosts[phone].String(), packetnet.Link{Delay: phoneDelay})
		time.Sleep(3 * time.Minute)
		phone.commitsWithin(time.Minute)
		first := voters[0].term()
		for range 12 {
			time.Sleep(2 * time.Second)
			phone.mustExec(increment) // which asks a bare majority
			w.leader().strand().Resign()
			time.Sleep(2 * time.Second)
			began := time.Now()
			if phone.mustExec(increment); time.Since(began) > 240*time.Millisecond { // two rounds of probes, and the payment
				w.Fatal("it took", time.Since(began))
			}
		}
		if voters[0].term() == first {
			w.Error("the lead never moved")
		}
	})
}

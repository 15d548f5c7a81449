package node_test

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// awaitPosition looks only at the replica, since a read might mend its feed.
func (d *device) awaitPosition(position uint64, limit time.Duration) {
	d.Helper()
	began := time.Now()
	for d.strand().Status().Position < position && time.Since(began) < 2*time.Minute {
		time.Sleep(100 * time.Millisecond)
	}
	if took := time.Since(began); took > limit {
		d.Errorf("the commit took %v to show", took)
	} else {
		d.Logf("the commit took %v to show", took)
	}
}

func TestAnIdlePayeeSoonSeesAPaymentAfterADeath(t *testing.T) {
	faults := map[string]struct {
		relays, voters int
		strike         func(w *world, voters []*device, payee *device)
	}{
		"its relay dies":  {3, 3, func(w *world, _ []*device, payee *device) { w.rankedFor(payee)[0].kill() }},
		"the leader dies": {1, 3, func(w *world, _ []*device, _ *device) { w.kill(w.leader()) }},
		"its relay and the leader die": {2, 3, func(w *world, _ []*device, payee *device) {
			w.rankedFor(payee)[0].kill()
			w.kill(w.leader())
		}},
		"the only relay restarts": {1, 1, func(w *world, _ []*device, _ *device) {
			w.relays[0].kill()
			w.relays[0].start()
		}},
		"every voter loses power":    {1, 3, func(w *world, voters []*device, _ *device) { w.cyclePower(voters...) }},
		"the only voter loses power": {1, 1, func(w *world, voters []*device, _ *device) { w.cyclePower(voters...) }},
		"the voters lose power in turn": {1, 3, func(w *world, _ []*device, _ *device) {
			leader := w.leader()
			for _, voter := range append(w.followers(leader), leader) {
				time.Sleep(20 * time.Second)
				w.cyclePower(voter)
			}
		}},
	}
	for name, fault := range faults {
		for rest := time.Duration(0); rest < 30*time.Second; rest += 11 * time.Second { // so that one is far from any check
			t.Run(fmt.Sprint(name, " after ", rest), func(t *testing.T) {
				runWorld(t, fault.relays, func(w *world) {
					voters, payee := w.foundWithPayee(fault.voters)
					defer payee.strand().Watch().Close()
					time.Sleep(2*time.Minute + rest)
					payer := w.leader() // a voter pays soonest
					if len(voters) > 1 {
						payer = w.followers(payer)[0]
					}
					before := payee.strand().Status().Position
					fault.strike(w, voters, payee)
					payer.commitsWithin(time.Minute)
					payee.awaitPosition(before+1, 4*time.Second)
				})
			})
		}
	}
}

// The read has already asked for a watcher's pace, so the live query has nothing to tell its source.
func TestALiveQueryThatBeginsJustAfterAReadOutlivesItsSource(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voters, payee := w.foundWithPayee(1)
		time.Sleep(time.Minute)
		_, err := payee.count(strand.Stale)
		payee.must(err)
		time.Sleep(time.Second)
		defer payee.strand().Watch().Close()
		time.Sleep(20 * time.Second)
		before := payee.strand().Status().Position
		w.cyclePower(voters...)
		voters[0].commitsWithin(time.Minute)
		payee.awaitPosition(before+1, 4*time.Second)
	})
}

// cyclePower has some devices all be off at once, and starts them again.
func (w *world) cyclePower(devices ...*device) {
	for _, d := range devices {
		w.block(w.hosts[d], w.hosts[d], true)
	}
	for _, d := range devices {
		w.powerOff(d)
	}
	for _, d := range devices {
		d.start()
	}
}

func TestAPayeeThatARelayHadForgottenIsFedAsItReturns(t *testing.T) {
	for _, away := range []time.Duration{300 * time.Millisecond, 4 * time.Second, 9 * time.Second, 18 * time.Second} {
		t.Run(away.String(), func(t *testing.T) {
			runWorld(t, 1, func(w *world) {
				voters, payee := w.foundWithPayee(1)
				defer payee.strand().Watch().Close()
				time.Sleep(2 * time.Minute)
				voters[0].mustExec(increment) // which puts the payee's next check off
				time.Sleep(2 * time.Second)
				w.block(w.hosts[payee], w.hosts[payee], true)
				w.relays[0].kill()
				w.relays[0].start()
				position := voters[0].mustExec(increment).Position
				time.Sleep(away)
				w.block(w.hosts[payee], w.hosts[payee], false)
				payee.node.Network().Changed()
				payee.awaitPosition(position, 2*time.Second)
			})
		})
	}
}

func TestAnIdlePayeeSendsLittleBesideItsKeepalives(t *testing.T) {
	// It pings each relay that it uses 4 times a minute, or a lone one 20 times. Each of its two checks takes a few packets.
	for relays, limit := range map[int]int64{1: 20 + 6, 3: 3*4 + 6} {
		t.Run(fmt.Sprint(relays), func(t *testing.T) {
			runWorld(t, relays, func(w *world) {
				_, payee := w.foundWithPayee(3)
				defer payee.strand().Watch().Close()
				time.Sleep(3 * time.Minute)
				var sent atomic.Int64
				host := w.hosts[payee]
				w.packets.SetFilter(func(from, _ netip.AddrPort, _ []byte) bool {
					if from.Addr() == host {
						sent.Add(1)
					}
					return true
				})
				time.Sleep(10 * time.Minute)
				if perMinute := sent.Load() / 10; perMinute > limit {
					w.Errorf("it sent %d packets a minute", perMinute)
				} else {
					w.Logf("it sent %d packets a minute", perMinute)
				}
			})
		})
	}
}

// foundWithPayee makes a strand that lists every relay, and has one member beside its voters.
func (w *world) foundWithPayee(count int) (voters []*device, payee *device) {
	voters = w.foundWith(count)
	for _, r := range w.relays[1:] {
		w.list(voters[0], r, nil)
	}
	return voters, w.admit(voters[0], w.newNode(), "write")
}

// Here the fault comes after the commit, and nothing commits after the fault.
func TestAnIdlePayeeSoonSeesAPaymentThatItsLeaderCouldNotDeliver(t *testing.T) {
	faults := map[string]func(w *world, leader *device){
		"the leader stays": func(*world, *device) {},
		"the leader dies":  func(w *world, leader *device) { w.kill(leader) },
		"the leader restarts": func(w *world, leader *device) {
			w.kill(leader)
			leader.start()
		},
		"the leader loses power": func(w *world, leader *device) { w.cyclePower(leader) },
	}
	for name, strike := range faults {
		for _, away := range []time.Duration{0, 500 * time.Millisecond, 3 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint(name, " after ", away), func(t *testing.T) {
				runWorld(t, 2, func(w *world) {
					_, payee := w.foundWithPayee(3)
					defer payee.strand().Watch().Close()
					time.Sleep(2 * time.Minute)
					leader := w.leader()
					leader.mustExec(increment) // which puts the payee's next check off
					time.Sleep(2 * time.Second)
					w.block(w.hosts[payee], w.hosts[payee], true)
					position := leader.mustExec(increment).Position
					time.Sleep(away)
					strike(w, leader)
					w.block(w.hosts[payee], w.hosts[payee], false)
					payee.awaitPosition(position, 5*time.Second)
				})
			})
		}
	}
}

func TestAnIdlePayeeStaysCoveredThroughARenewal(t *testing.T) {
	for _, rest := range []time.Duration{20*time.Minute + 20*time.Second, 21*time.Minute + 15*time.Second, 42 * time.Minute} {
		t.Run(rest.String(), func(t *testing.T) {
			runWorld(t, 2, func(w *world) {
				_, payee := w.foundWithPayee(3)
				defer payee.strand().Watch().Close()
				time.Sleep(rest)
				leader, before := w.leader(), payee.strand().Status().Position
				payer := w.followers(leader)[0]
				w.kill(leader)
				payer.commitsWithin(time.Minute)
				payee.awaitPosition(before+1, 4*time.Second)
			})
		})
	}
}

func TestAnIdlePayeeSoonSeesAPaymentThatCrossedItsOwnPacketAndWasLost(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voters, payee := w.foundWithPayee(1)
		defer payee.strand().Watch().Close()
		time.Sleep(2 * time.Minute)
		voters[0].mustExec(increment) // which puts the payee's next check off
		time.Sleep(2 * time.Second)
		var deaf atomic.Bool
		host := w.hosts[payee]
		w.packets.SetFilter(func(from, to netip.AddrPort, _ []byte) bool {
			return w.passes(from.Addr(), to.Addr()) && (to.Addr() != host || !deaf.Load())
		})
		deaf.Store(true)
		position := voters[0].mustExec(increment).Position
		payee.node.Network().Send(voters[0].id, link.Message{Lane: link.Urgent, Data: wire.Marshal(new(wire.Envelope))})
		time.Sleep(1500 * time.Millisecond)
		w.relays[0].kill()
		w.relays[0].start()
		time.Sleep(14 * time.Second) // the voter gives the entry up
		deaf.Store(false)
		payee.awaitPosition(position, 5*time.Second)
	})
}

func TestAnIdlePayeeSoonSeesAPaymentThoughItsLeaderLosesItsRelays(t *testing.T) {
	runWorld(t, 3, func(w *world) {
		_, payee := w.foundWithPayee(3)
		defer payee.strand().Watch().Close()
		time.Sleep(2 * time.Minute)
		leader := w.leader()
		followers := w.followers(leader)
		leader.mustExec(increment) // which puts the payee's next check off
		time.Sleep(time.Second)
		for _, r := range w.rankedFor(payee)[:2] {
			w.block(w.hosts[leader], r.host, true)
		}
		ctx, stop := context.WithCancel(w.Context())
		var talking sync.WaitGroup
		defer talking.Wait()
		defer stop()
		talking.Go(func() { // as hosts do that share other strands
			for task.Sleep(ctx, 200*time.Millisecond) {
				for _, d := range followers {
					leader.node.Network().Send(d.id, link.Message{Lane: link.Urgent, Data: wire.Marshal(new(wire.Envelope))})
				}
			}
		})
		time.Sleep(6 * time.Second)
		payee.awaitPosition(leader.mustExec(increment).Position, 8*time.Second)
	})
}

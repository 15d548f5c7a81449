package node_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

// tally is what became of some payments.
type tally struct {
	mu                                      sync.Mutex
	offered, committed, good, shed, unknown int
	goodAt                                  []time.Time
}

// offer has the devices pay at a rate, whatever the answers. Each payer waits 2 s at most.
func (c *cluster) offer(payers []*device, perSecond int, length time.Duration, running *sync.WaitGroup) *tally {
	return c.offerWith(context.WithTimeout, payers, perSecond, length, running)
}

type limiter func(context.Context, time.Duration) (context.Context, context.CancelFunc)

func (c *cluster) offerWith(limit limiter, payers []*device, perSecond int, length time.Duration, running *sync.WaitGroup) *tally {
	t, program, dice := new(tally), payers[0].program(increment), rand.New(rand.NewPCG(1, uint64(perSecond)))
	for end := time.Now().Add(length); time.Now().Before(end); t.offered++ {
		payer := payers[dice.IntN(len(payers))].strand()
		running.Go(func() {
			ctx, cancel := limit(c.Context(), 2*time.Second)
			defer cancel()
			began := time.Now()
			_, err := payer.Submit(ctx, strand.Request{Program: program})
			t.note(err, time.Since(began))
		})
		time.Sleep(time.Duration(dice.ExpFloat64() * float64(time.Second) / float64(perSecond)))
	}
	return t
}

func (t *tally) note(err error, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err == nil:
		if t.committed++; took <= time.Second {
			t.good, t.goodAt = t.good+1, append(t.goodAt, time.Now())
		}
	case errors.Is(err, failure.UnknownOutcome):
		t.unknown++
	case errors.Is(err, failure.Overloaded) && failure.From(err).RetryAfter > 0 && took <= 500*time.Millisecond:
		t.shed++
	}
}

// goodput counts the good payments that ended within a time. Counting by their start would add whatever the queue
// happened to gain in it, or take off what it lost.
func goodput(from time.Time, length time.Duration, tallies ...*tally) (n int) {
	for _, t := range tallies {
		for _, at := range t.goodAt {
			if !at.Before(from) && at.Sub(from) < length {
				n++
			}
		}
	}
	return n
}

// permanentRows counts the outcomes that the strand keeps for ever.
func (d *device) permanentRows() (n int64) {
	d.Helper()
	reading, err := d.strand().Read(d.Context(), strand.Fresh)
	d.must(err)
	defer reading.Release()
	d.must(d.node.Pool().System(reading.Base, func(s programs.System) error {
		rows, err := s.Query("SELECT count(*) FROM strand_private_outcomes")
		if err == nil {
			n, _ = rows[0][0].(int64)
		}
		return err
	}))
	return n
}

// All that the phones send shares one link with an endless queue, which the leader can't see.
// The link is so narrow that the first moments of a flood fill it for seconds, so the goodput is judged after those.
func TestANarrowLinkKeepsItsGoodputUnderOverload(t *testing.T) {
	for _, phones := range []int{4, 40} {
		for _, times := range []int{2, 10} {
			t.Run(fmt.Sprintf("%d phones, %d times the capacity", phones, times), func(t *testing.T) { overloadALink(t, phones, times) })
		}
	}
}

func overloadALink(t *testing.T, count, times int) {
	t.Helper()
	const capacity, pulse = 100, 5 * time.Second
	run(t, 3, count, func(c *cluster) {
		phones, leader := c.devices[3:], c.leader()
		var free time.Time
		var submits, others atomic.Int64
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := envelopeOf(message)
			if !slices.ContainsFunc(phones, func(d *device) bool { return d.id == from }) || e.GetFollow() != nil {
				return oneWay, false
			}
			cost := time.Second / capacity
			if e.GetSubmit() != nil {
				submits.Add(1)
			} else {
				others.Add(1)
				cost /= 4 // about a probe's size beside a payment's
			}
			free = time.Now().Add(max(time.Until(free), 0) + cost)
			return oneWay + time.Until(free), false
		})
		var running sync.WaitGroup
		calm := c.offer(phones, capacity/2, 3*time.Second, &running)
		onset := c.offer(phones, times*capacity, 10*time.Second, &running)
		judged := time.Now()
		flood := c.offer(phones, times*capacity, pulse, &running)
		easing := c.offer(phones, capacity/2, 3*time.Second, &running)
		after := c.offer(phones, capacity/2, 3*time.Second, &running)
		running.Wait()

		good := goodput(judged, pulse, onset, flood)
		t.Logf("%d were good at the onset and %d later; %d%% of the rest were refused promptly", onset.good, good, 100*flood.shed/(flood.offered-flood.good))
		if good < capacity*int(pulse.Seconds())*9/10 || flood.shed < (flood.offered-flood.good)*95/100 {
			t.Errorf("of %d payments, %d were good and %d refused promptly", flood.offered, good, flood.shed)
		}
		if after.good != after.offered {
			t.Errorf("afterwards %d of %d were good", after.good, after.offered)
		}
		if others.Load() > submits.Load()/5 {
			t.Errorf("%d transactions drew %d probes and checks", submits.Load(), others.Load())
		}
		if c.leader() != leader {
			t.Error("the leader has changed")
		}
		committed, unknown := 0, 0
		for _, phase := range []*tally{calm, onset, flood, easing, after} {
			committed, unknown = committed+phase.committed, unknown+phase.unknown
		}
		if n, err := leader.count(strand.Fresh); err != nil || n < int64(committed) || n > int64(committed+unknown) {
			t.Errorf("%d were acknowledged and %d unknown, and the count is %d (%v)", committed, unknown, n, err)
		}
	})
}

func TestABusyDeviceSoonTakesALongerPathAsItIs(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		var running sync.WaitGroup
		c.offer(c.devices[3:], 50, 2*time.Second, &running)
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			if from == phone.id || to == phone.id {
				return 300 * time.Millisecond, false
			}
			return oneWay, false
		})
		c.offer(c.devices[3:], 50, 20*time.Second, &running)
		after := c.offer(c.devices[3:], 50, 10*time.Second, &running)
		if running.Wait(); after.good != after.offered {
			t.Errorf("%d of %d payments were good", after.good, after.offered)
		}
	})
}

func TestANewLeaderIsNotHeldToItsPredecessorsQueue(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		phones, leader := c.devices[3:], c.leader()
		var running sync.WaitGroup
		c.offer(phones, 100, 3*time.Second, &running)
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if from == leader.id && envelopeOf(message).GetVerdicts().GetIndex() != 0 {
				return 1200 * time.Millisecond, false
			}
			return oneWay, false
		})
		slow := c.offer(phones, 100, 4*time.Second, &running)
		leader.strand().Resign()
		for _, phone := range phones {
			running.Go(func() { // so that it asks who leads
				time.Sleep(8 * oneWay)
				_, err := phone.count(strand.Fresh)
				c.must(err)
			})
		}
		c.offer(phones, 100, 12*oneWay, &running)
		after := c.offer(phones, 100, 2*time.Second, &running)
		if running.Wait(); slow.shed == 0 || after.good != after.offered {
			t.Errorf("%d were refused before the move, and %d of %d were good after it", slow.shed, after.good, after.offered)
		}
	})
}

// The delays have nothing to do with the payments, so holding those back would gain nothing.
func TestSpellsOfDelayRefuseNothingAtAnOrdinaryLoad(t *testing.T) {
	run(t, 3, 4, func(c *cluster) {
		var running sync.WaitGroup
		dice, extra, until := rand.New(rand.NewPCG(2, 2)), time.Duration(0), time.Now()
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			if time.Now().After(until) {
				extra, until = time.Duration(dice.Int64N(int64(500*time.Millisecond))), time.Now().Add(time.Second)
			}
			if slices.ContainsFunc(c.devices[3:], func(d *device) bool { return d.id == to }) {
				return oneWay + extra, false
			}
			return oneWay, false
		})
		all := c.offer(c.devices[3:], 40, time.Minute, &running)
		if running.Wait(); all.committed != all.offered || all.good < all.offered*99/100 {
			t.Errorf("of %d payments, %d committed and %d were good", all.offered, all.committed, all.good)
		}
	})
}

func TestAFixedNumberOfPatientCallersIsNeverRefused(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		leader, phone := c.devices[0], c.devices[1]
		leader.slowTo(100)
		var callers sync.WaitGroup
		var refused atomic.Int64
		for range 300 {
			callers.Go(func() {
				for range 3 {
					if _, err := phone.exec(increment); err != nil {
						refused.Add(1)
					}
				}
			})
		}
		if callers.Wait(); refused.Load() > 0 {
			t.Errorf("%d payments failed", refused.Load())
		}
	})
}

// Each case's callers can all be served within the 5 s that the manual promises them.
func TestAPoolOfWorkersIsNeverRefusedHoweverItStarts(t *testing.T) {
	const ms = time.Millisecond
	for _, pool := range []struct {
		capacity                time.Duration
		devices, workers, turns int
		startsOver, way         time.Duration
	}{
		{25, 1, 32, 6, time.Second, 10 * ms},
		{25, 1, 32, 10, 0, 180 * ms},
		{25, 10, 40, 6, 3 * time.Second, 180 * ms},
		{100, 1, 100, 4, 3 * time.Second, 180 * ms},
		{50, 1, 120, 1, time.Second, 10 * ms},
		{400, 1, 1000, 1, time.Second, 10 * ms},
	} {
		t.Run(fmt.Sprint(pool.workers, " workers over ", pool.startsOver), func(t *testing.T) {
			run(t, 1, pool.devices, func(c *cluster) {
				c.devices[0].slowTo(pool.capacity)
				c.net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return pool.way, false })
				for _, d := range c.devices[1:] {
					d.mustExec(increment)
				}
				var workers sync.WaitGroup
				for i := range pool.workers {
					time.Sleep(pool.startsOver / time.Duration(pool.workers))
					workers.Go(func() {
						for turn := 0; turn < pool.turns && !t.Failed(); turn++ {
							if _, err := c.devices[1+i%pool.devices].exec(increment); err != nil {
								t.Error(err)
							}
						}
					})
				}
				workers.Wait()
			})
		})
	}
}

func TestMembersWithOneCallerEachWaitWithinTheirDeadlines(t *testing.T) {
	run(t, 1, 20, func(c *cluster) {
		c.devices[0].slowTo(25)
		var callers sync.WaitGroup
		for _, d := range c.devices[1:] {
			callers.Go(func() {
				for range 10 {
					ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
					if _, err := d.strand().Submit(ctx, strand.Request{Program: d.program(increment)}); err != nil {
						t.Error(err)
					}
					cancel()
				}
			})
		}
		callers.Wait()
	})
}

// Stock clients state no deadline. They only hang up.
func TestCallersThatHangUpKeepALeadersGoodput(t *testing.T) {
	const capacity, pulse = 120, 10 * time.Second
	run(t, 1, 30, func(c *cluster) {
		c.devices[0].slowTo(capacity)
		var running sync.WaitGroup
		c.offerWith(hangUpAfter, c.devices[1:], capacity/2, 2*time.Second, &running)
		onset := c.offerWith(hangUpAfter, c.devices[1:], 2*capacity, 2*time.Second, &running)
		judged := time.Now()
		flood := c.offerWith(hangUpAfter, c.devices[1:], 2*capacity, pulse, &running)
		c.offerWith(hangUpAfter, c.devices[1:], capacity/2, 3*time.Second, &running)
		after := c.offerWith(hangUpAfter, c.devices[1:], capacity/2, 3*time.Second, &running)
		running.Wait()
		if after.good != after.offered {
			t.Errorf("afterwards %d of %d were good", after.good, after.offered)
		}
		good := goodput(judged, pulse, onset, flood)
		t.Logf("%d payments were good; of the other %d, %d were refused promptly and %d unknown", good, flood.offered-flood.good, flood.shed, flood.unknown)
		if good < capacity*int(pulse.Seconds())*9/10 || flood.shed < (flood.offered-flood.good)*95/100 || flood.unknown > 0 {
			t.Fail()
		}
	})
}

func TestCallersOfAnyPatienceKeepALeadersGoodput(t *testing.T) {
	const capacity, pulse = 100, 5 * time.Second
	for _, patience := range []time.Duration{700 * time.Millisecond, 3 * time.Second, time.Minute} {
		t.Run(patience.String(), func(t *testing.T) {
			limit := func(ctx context.Context, _ time.Duration) (context.Context, context.CancelFunc) {
				return hangUpAfter(ctx, patience)
			}
			run(t, 1, 4, func(c *cluster) {
				c.devices[0].slowTo(capacity)
				var running sync.WaitGroup
				onset := c.offerWith(limit, c.devices[1:], 2*capacity, 12*time.Second, &running)
				judged := time.Now()
				flood := c.offerWith(limit, c.devices[1:], 2*capacity, pulse, &running)
				running.Wait()
				good := goodput(judged, pulse, onset, flood)
				t.Logf("%d were good at the onset and %d later; of the other %d, %d were refused promptly", onset.good, good, flood.offered-flood.good, flood.shed)
				if good < capacity*int(pulse.Seconds())*9/10 || flood.shed < (flood.offered-flood.good)*95/100 {
					t.Fail()
				}
				n, err := c.devices[0].count(strand.Fresh)
				if told := int64(onset.committed + flood.committed); err != nil || n < told || n > told+int64(onset.unknown+flood.unknown) {
					t.Errorf("%d were acknowledged and %d unknown, and the count is %d (%v)", told, onset.unknown+flood.unknown, n, err)
				}
			})
		})
	}
}

func hangUpAfter(ctx context.Context, wait time.Duration) (context.Context, context.CancelFunc) {
	ctx, hangUp := context.WithCancel(ctx)
	time.AfterFunc(wait, hangUp)
	return ctx, hangUp
}

// slowTo restarts a device with one core, which runs so many transactions a second.
func (d *device) slowTo(perSecond time.Duration) {
	d.stop()
	d.cores = &sequencer.Cores{Count: 1, Work: func() { time.Sleep(time.Second / perSecond) }}
	d.start()
}

func TestASlowLeaderServesAModestMemberBesideAFlood(t *testing.T) {
	const capacity, pulse = 200, 5 * time.Second
	run(t, 1, 5, func(c *cluster) {
		leader, modest, greedy := c.devices[0], c.devices[1:2], c.devices[2:]
		leader.slowTo(capacity)
		var running, offering sync.WaitGroup
		var small *tally
		c.offer(c.devices[1:], capacity/2, 2*time.Second, &running)
		offering.Go(func() { small = c.offer(modest, capacity/20, pulse, &running) })
		flood := c.offer(greedy, 10*capacity, pulse, &running)
		offering.Wait()
		c.offer(greedy, capacity/2, 3*time.Second, &running)
		after := c.offer(greedy, capacity/2, 2*time.Second, &running)
		running.Wait()
		if small.good != small.offered || after.good != after.offered {
			t.Errorf("the modest member had %d of %d, and the others afterwards %d of %d", small.good, small.offered, after.good, after.offered)
		}
		if flood.good < capacity*int(pulse.Seconds())*3/4 || flood.shed < (flood.offered-flood.good)*95/100 || flood.unknown > 0 {
			t.Errorf("of %d payments, %d were good, %d refused promptly and %d unknown", flood.offered, flood.good, flood.shed, flood.unknown)
		}
		if rows := leader.permanentRows(); rows != 0 {
			t.Errorf("the overload left %d rows", rows)
		}
	})
}

func TestATransactionThatMissesItsDeadlineLeavesNoTrace(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, leader := c.devices[3], c.leader()
		position := phone.mustExec(increment).Position
		var entries atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := envelopeOf(message)
			if slices.ContainsFunc(e.GetSubmit().GetTransactions(), (*wire.Transaction).GetCancel) || e.GetVerdicts().GetIndex() != 0 {
				entries.Add(1)
			}
			if e.GetSubmit() != nil {
				return 300 * time.Millisecond, false
			}
			return oneWay, false
		})
		ctx, cancel := context.WithTimeout(c.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := phone.strand().Submit(ctx, strand.Request{Program: phone.program(increment)})
		if !errors.Is(err, failure.UnknownOutcome) {
			t.Fatalf("got %v", err)
		}
		if w := phone.settled(failure.From(err).ID); w.State != outbox.Rejected {
			t.Errorf("the outbox says %v", w.State)
		}
		time.Sleep(time.Minute)
		if rows := leader.permanentRows(); rows != 0 || entries.Load() != 0 || leader.strand().Status().Position != position {
			t.Errorf("it left %d rows and %d messages about entries", rows, entries.Load())
		}
		phone.wantCount(strand.Fresh, 1)
	})
}

func TestAFreshReadIsOneRoundTripAndNoHeartbeat(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.mustExec(increment)
		phone.wantCount(strand.Fresh, 1)
		time.Sleep(10 * time.Second)
		var betweenVoters atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if envelopeOf(message).GetPeer() != nil {
				betweenVoters.Add(1)
			}
			return oneWay, false
		})
		for range 5 {
			began := time.Now()
			if phone.wantCount(strand.Fresh, 1); time.Since(began) != 2*oneWay {
				t.Errorf("a read took %v", time.Since(began))
			}
			time.Sleep(3 * time.Second)
		}
		if betweenVoters.Load() != 0 {
			t.Errorf("the voters exchanged %d messages", betweenVoters.Load())
		}
	})
}

// The old leader sleeps, so it goes on believing that it leads, and the phone hears it first.
func TestAFreshReadOutvotesALeaderThatWasReplacedInItsSleep(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		phone, payer, old := c.devices[3], c.devices[4], c.leader()
		phone.wantCount(strand.Fresh, 0)
		time.Sleep(time.Minute)
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			if from == old.id || to == old.id {
				return oneWay / 2, from != phone.id && to != phone.id
			}
			return oneWay, false
		})
		payer.mustExec(increment)
		phone.wantCount(strand.Fresh, 1)
	})
}

func TestAResultThatTakesAMinuteToArriveIsSentOnce(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		var copies atomic.Int64
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if to != phone.id || len(message) < 1_000_000 {
				return oneWay, false
			}
			copies.Add(1)
			return time.Minute, false
		})
		if receipt := phone.mustExec(increment, largeResult); len(receipt.Results) < 1_000_000 || copies.Load() != 1 {
			t.Errorf("got %d bytes of results, in %d copies", len(receipt.Results), copies.Load())
		}
	})
}

func TestReadsAloneBringAnEmptiedVoterBack(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, leader := c.devices[3], c.leader()
		emptied := c.devices[(slices.Index(c.devices, leader)+1)%3]
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, to == emptied.id && envelopeOf(message).GetProbe() != nil // so that it is none of the quickest
		})
		time.Sleep(2 * time.Minute)
		emptied.empty()
		emptied.start()
		c.eventually("the strand's return", func() bool {
			phone.wantCount(strand.Fresh, 0)
			time.Sleep(5 * time.Second)
			_, err := emptied.node.Strand("s")
			return err == nil
		})
	})
}

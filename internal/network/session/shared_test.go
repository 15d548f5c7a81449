// These tests have one goroutine, and are slow under the race detector.

//go:build !race

package session

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/network/link"
)

// wired returns a machine that is so far away, and receives at a rate, unless that is zero.
func wired(delay time.Duration, rate int) *machine {
	return &machine{up: line{delay: delay}, down: line{delay: delay, rate: rate, buffer: time.Second}}
}

// phone returns a machine with a profile's delays and losses, but not its rates.
func (c *commons) phone(p netlab.Profile) *machine {
	seed := c.random.Uint64()
	l := line{delay: p.Device.Delay, loss: p.Device.Loss, wander: func(at time.Duration) time.Duration {
		return time.Duration(netlab.Wander(seed, at) * float64(p.Device.Wander))
	}}
	return &machine{up: l, down: l}
}

// In each of these seeds, chance losses or a spell of delay come just as the window opens.
func TestAnUnluckyStartLeavesAFeedOn3GItsSpeed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{166, 257, 287, 299, 334, 529, 555, 589} {
		c := newCommons(seed)
		phone := c.phone(netlab.ThreeG)
		phone.down.rate, phone.down.buffer = 2*mbit, 2*time.Second
		c.join(wired(10*ms, 0), phone).filling(link.Steady)
		if used, _, _ := c.measure(&phone.down, 15*time.Second); used < 0.6 {
			t.Errorf("seed %d: it used %.2f of the link", seed, used)
		}
	}
}

// crowd starts copies one after another through a line, from donors whose clocks differ by up to skew.
func (c *commons) crowd(donors, copiesEach int, skew time.Duration) *line {
	shared := &line{rate: 12 * mbit, buffer: time.Second}
	for range donors {
		donor := wired(10*ms, 0)
		donor.ahead = c.upTo(skew)
		for range copiesEach {
			c.join(donor, wired(20*ms, 0), shared).copying()
			c.run(500*ms + c.upTo(time.Second))
		}
	}
	return shared
}

func TestManyCopiesKeepLittleMoreQueueThanOne(t *testing.T) {
	for name, crowd := range map[string]struct {
		donors, copiesEach int
		skew               time.Duration
	}{"equal clocks": {10, 1, 0}, "close clocks": {10, 1, 100 * ms}, "three wrong clocks": {3, 3, 8 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				c := newCommons(seed)
				used, median, p99 := c.measure(c.crowd(crowd.donors, crowd.copiesEach, crowd.skew), 40*time.Second)
				t.Logf("seed %d: they used %.2f of the link, whose queue had a median of %v and a p99 of %v", seed, used, median, p99)
				if used < 0.9 || median > 35*ms {
					t.Fail()
				}
			}
		})
	}
}

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestManyDonorsWithWrongClocksKeepAShortQueue(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c := newCommons(seed)
		if _, median, _ := c.measure(c.crowd(10, 1, 8*time.Second), 40*time.Second); median > 35*ms {
			t.Logf("seed %d: the queue had a median of %v", seed, median)
			return
		}
	}
	t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
}

func TestACopyFillsLinksThatDropOrBunchPackets(t *testing.T) {
	for name, path := range map[string]struct {
		shape func(phone *machine)
		used  float64
	}{
		"a policer":        {func(m *machine) { m.down.policed, m.down.buffer = true, 100*ms }, 0.8},
		"a shallow buffer": {func(m *machine) { m.down.buffer = 4 * ms }, 0.65},
		"bunched acknowledgements": {func(m *machine) {
			m.up.wander = func(at time.Duration) time.Duration { return 40*ms - at%(40*ms) }
		}, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, phone := newCommons(0), wired(20*ms, 20*mbit)
			path.shape(phone)
			c.join(wired(10*ms, 0), phone).copying()
			if used, _, _ := c.measure(&phone.down, 30*time.Second); used < path.used {
				t.Errorf("it used %.2f of the link", used)
			}
		})
	}
}

func TestLatePaymentsThatBulkDidNotDelayLeaveItItsBudget(t *testing.T) {
	const copyAt = 7 * time.Second
	for name, delay := range map[string]func(c *commons, donor, payer *machine){
		"a stall that ends as the copy begins": func(_ *commons, donor, _ *machine) {
			donor.down.wander = func(at time.Duration) time.Duration {
				if at > 3000*ms && at < 3200*ms {
					return 4 * time.Second
				}
				return 0
			}
		},
		"a slow phone": func(c *commons, _, payer *machine) { payer.up.wander = c.wandering(100*ms, 200*ms) },
		"a peer that holds its acknowledgements back": func(_ *commons, _, payer *machine) {
			payer.up.wander = func(at time.Duration) time.Duration { return max(at-copyAt, 0) / 20 }
		},
		"a donor that often waits for a core": func(c *commons, donor, _ *machine) {
			c.every(100*ms, func() { donor.frozenUntil = c.at + c.upTo(50*ms) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, gap := range []time.Duration{5 * ms, 60 * ms} {
				c, donor, payer, phone := newCommons(0), wired(10*ms, 0), wired(10*ms, 0), wired(30*ms, 10*mbit)
				phone.up.wander = c.wandering(100*ms, 20*ms)
				delay(c, donor, payer)
				c.join(donor, payer).paying(gap)
				c.run(copyAt)
				c.join(donor, phone).copying()
				used, _, _ := c.measure(&phone.down, 20*time.Second)
				if used < 0.75 {
					t.Errorf("it used %.2f of the link, beside a payment every %v", used, gap)
				}
			}
		})
	}
}

// The donor has no steady peer by which to tell its own queue from the phones' wandering delays.
func TestAFullDonorSparesPaymentsThoughEveryPathWanders(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c, donor := newCommons(seed), wired(10*ms, 0)
		donor.up.rate, donor.up.buffer = 20*mbit, time.Second
		c.join(donor, c.phone(netlab.LTE)).paying(20 * ms)
		c.run(15 * time.Second)
		for i := range 4 {
			c.after(time.Duration(i)*time.Second, func() { c.join(donor, c.phone(netlab.LTE)).copying() })
		}
		if used, median, _ := c.measure(&donor.up, 15*time.Second); used < 0.8 || median > 10*ms {
			t.Errorf("seed %d: the copies used %.2f of the link, whose queue had a median of %v", seed, used, median)
		}
	}
}

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestAPeerThatDelaysItsAcknowledgementsLeavesACopyOn3GItsLink(t *testing.T) {
	c, donor, payer, phone := newCommons(0), wired(10*ms, 0), wired(10*ms, 0), wired(100*ms, 2*mbit)
	phone.up.wander = c.wandering(500*ms, 200*ms)
	payer.up.wander = func(at time.Duration) time.Duration {
		if at < 3*time.Second || at%(2*time.Second) < 20*ms {
			return 0
		}
		return 15*ms + at/200
	}
	c.join(donor, payer).paying(5 * ms)
	c.run(3 * time.Second)
	c.join(donor, phone).copying()
	used, _, _ := c.measure(&phone.down, 30*time.Second)
	t.Logf("it used %.2f of the link", used)
	if used >= 0.75 {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
}

package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

// timeToPay makes one payment.
func (d *device) timeToPay() time.Duration {
	began := time.Now()
	d.mustExec(increment)
	return time.Since(began)
}

// countProbes counts those that a device sends from now on.
func (d *device) countProbes() *atomic.Int64 {
	probes := new(atomic.Int64)
	d.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		if from == d.id && envelopeOf(message).GetProbe() != nil {
			probes.Add(1)
		}
		return oneWay, false
	})
	return probes
}

func TestAnExpectedWriteNeverWaitsForAProbe(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		for typing := 100 * time.Millisecond; typing < 14*time.Second; typing += typing / 4 {
			time.Sleep(time.Minute)
			phone.strand().Expect()
			for range 2 {
				time.Sleep(typing)
				if took := phone.timeToPay(); took > 4*oneWay {
					t.Errorf("after %v, a payment took %v", typing, took)
				}
			}
		}
	})
}

func TestASecondPaymentSoonAfterTheFirstNeedsNoProbe(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		time.Sleep(time.Minute)
		phone.mustExec(increment)
		probes := phone.countProbes()
		time.Sleep(1600 * time.Millisecond)
		if phone.mustExec(increment); probes.Load() != 0 {
			t.Errorf("it sent %d probes", probes.Load())
		}
	})
}

func TestAnExpectationCostsLittleAndEnds(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		time.Sleep(time.Minute)
		probes := phone.countProbes()
		for range 1000 {
			phone.strand().Expect()
		}
		time.Sleep(30 * time.Second)
		if sent := probes.Swap(0); sent < 2*15 || sent > 2*20 {
			t.Errorf("it sent %d probes in 30 s", sent)
		}
		if time.Sleep(time.Minute); probes.Load() != 0 {
			t.Errorf("it sent %d more afterwards", probes.Load())
		}

		phone.strand().Expect()
		phone.node.Suspend()
		phone.strand().Expect()
		phone.node.Resume()
		probes.Store(0)
		if time.Sleep(9 * time.Second); probes.Load() > 3 { // its check of the feed may be due
			t.Errorf("it sent %d probes after it had been suspended", probes.Load())
		}
	})
}

func TestWithoutAMajorityAnExpectedWriteIsRefusedForGood(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		for _, before := range []time.Duration{0, time.Second, 1700 * time.Millisecond} {
			time.Sleep(time.Minute)
			leader := c.leader()
			phone.strand().Expect()
			time.Sleep(before)
			c.isolate(phone, leader)
			time.Sleep(2 * time.Second)
			began := time.Now()
			_, err := phone.exec(increment)
			if c.wantCode(err, failure.NoQuorum); time.Since(began) > 5*time.Second {
				t.Errorf("the refusal took %v", time.Since(began))
			}
			c.net.SetFate(healthy)
		}
		time.Sleep(time.Minute)
		c.converge(0, c.devices...)
	})
}

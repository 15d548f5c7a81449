package node_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

const largeResult = "SELECT randomblob(1000) FROM generate_series(1, 1000)"

func envelopeOf(message []byte) *wire.Envelope {
	e := new(wire.Envelope)
	_ = wire.Unmarshal(message, e) // what is malformed counts as empty
	return e
}

func TestALargeResultCrossesASlowLink(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if to != phone.id {
				return oneWay, false
			}
			return oneWay + time.Duration(len(message))*time.Second/200_000, false
		})
		if receipt := phone.mustExec(increment, largeResult); len(receipt.Results) < 1_000_000 {
			t.Errorf("got %d bytes of results", len(receipt.Results))
		}
		phone.wantCount(strand.Fresh, 1)
	})
}

func TestALargeResultSurvivesALostVerdictAndARepeatUnderItsKey(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		var lost atomic.Bool
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, to == phone.id && len(message) > 1_000_000 && !lost.Swap(true)
		})
		for range 2 {
			receipt, err := phone.strand().Submit(c.Context(), strand.Request{Program: phone.program(increment, largeResult), Key: "k"})
			if err != nil || len(receipt.Results) < 1_000_000 {
				t.Errorf("got %d bytes of results: %v", len(receipt.Results), err)
			}
			time.Sleep(10 * time.Second)
		}
		phone.wantCount(strand.Fresh, 1)
	})
}

func TestASlowLinkCommitsWhenTheLeaderAnswersLast(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, leader := c.devices[3], c.leader()
		for _, trip := range []time.Duration{1800 * time.Millisecond, 2400 * time.Millisecond, 3 * time.Second} {
			c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
				switch {
				case from != phone.id && to != phone.id:
					return oneWay, false
				case from == leader.id:
					return trip/2 + 10*time.Millisecond, false
				}
				return trip / 2, false
			})
			for range 5 {
				time.Sleep(10 * time.Second)
				if _, err := phone.exec(increment); err != nil {
					t.Errorf("with a round trip of %v: %v", trip, err)
				}
			}
		}
	})
}

func TestTheOutboxForgetsAnEarlierOutage(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		for _, outage := range []time.Duration{10 * time.Minute, 5 * time.Second} {
			c.isolate(phone)
			time.Sleep(3 * time.Second)
			phone.queue(increment)
			time.Sleep(outage)
			c.isolate()
			began := time.Now()
			c.eventually("the verdict", func() bool { return phone.strand().Outbox().Waiting() == 0 })
			if took := time.Since(began); outage < time.Minute && took > 2*time.Second {
				t.Errorf("after a blip the write waited %v", took)
			}
			time.Sleep(3 * time.Minute)
		}
	})
}

// Fresh reads draw answers from the leader many times a second.
func TestAnswersFromTheLeaderDoNotPutTheOutboxOff(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		c.isolate(phone)
		time.Sleep(3 * time.Second)
		phone.queue(increment)
		time.Sleep(10*time.Minute + 30*time.Second)
		c.isolate()
		for range 20 {
			phone.strand().Outbox().Retry()
			time.Sleep(100 * time.Millisecond)
		}
		if phone.strand().Outbox().Waiting() > 0 {
			t.Error("the write is still queued")
		}
	})
}

func TestASuspendedPhoneLeavesItsQueuedWritesAlone(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.node.Suspend()
		time.Sleep(time.Minute)
		before := c.net.Tried(phone.id)
		id := phone.queue(increment)
		time.Sleep(time.Hour)
		if tried := c.net.Tried(phone.id) - before; tried > 0 {
			t.Errorf("the phone tried to send %d messages", tried)
		}
		if _, err := phone.exec(increment); !errors.Is(err, failure.NoQuorum) {
			t.Errorf("a payment gave %v", err)
		}
		phone.node.Resume()
		c.eventually("the commit", func() bool { w, _ := phone.strand().Outbox().Get(id); return w.State == outbox.Committed })
	})
}

package node_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

const largeRead, largeBytes = "SELECT zeroblob(4000000)", 4_000_000

func TestALargeRemoteResultCrossesASlowLinkOnce(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		var copies atomic.Int32
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if len(message) < largeBytes {
				return oneWay, false
			}
			copies.Add(1)
			return 20 * time.Second, false
		})
		phone := c.devices[3]
		receipt, err := phone.strand().Remote(c.Context(), phone.program(largeRead))
		if err != nil || len(receipt.Results) < largeBytes || copies.Load() != 1 {
			c.Fatal(copies.Load(), "copies gave", len(receipt.Results), "bytes and", err)
		}
	})
}

func TestARemoteReadEndsThoughItsPromisedResultIsLost(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, len(message) >= largeBytes
		})
		phone, began := c.devices[3], time.Now()
		_, err := phone.strand().Remote(c.Context(), phone.program(largeRead))
		if !errors.Is(err, failure.NoQuorum) || time.Since(began) > 40*time.Second {
			c.Fatal(err, "after", time.Since(began))
		}
	})
}

// The voter is still confirming that it is current when the caller gives up.
func TestAVoterDropsTheSQLOfACallerThatHasGivenUp(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		var asked, answered atomic.Int32
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			switch e := envelopeOf(message); {
			case e.GetCall().GetRemoteRead() != nil:
				asked.Add(1)
			case len(e.GetReply().GetBody()) > 0:
				answered.Add(1)
			case from != phone.id && to != phone.id:
				return 200 * time.Millisecond, false
			}
			return oneWay, false
		})
		ctx, cancel := context.WithTimeout(c.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := phone.strand().Remote(ctx, phone.program("SELECT n FROM t"))
		if time.Sleep(time.Minute); err == nil || asked.Load() != 1 || answered.Load() != 0 {
			c.Errorf("%d calls ended in %v, and %d were run", asked.Load(), err, answered.Load())
		}
	})
}

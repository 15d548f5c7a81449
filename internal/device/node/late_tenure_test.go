package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestARequestDoesNotRunPastItsDeadlineInTheNextTenure(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		submit := func() error {
			ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
			defer cancel()
			_, err := phone.strand().Submit(ctx, strand.Request{Program: phone.program(increment), Harmless: true})
			return err
		}
		time.Sleep(time.Hour) // so that the first tenure's clock is far ahead of the second's
		held := make(chan []byte, 100)
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			isRequest := wire.Unmarshal(message, e) == nil && e.GetSubmit() != nil
			if isRequest {
				held <- wire.Marshal(e)
			}
			return oneWay, isRequest
		})
		if submit() == nil {
			c.Fatal("the request was not held up")
		}
		c.net.SetFate(healthy)
		restart := func() { voter.stop(); voter.start(); voter.commitsSoon() }
		restart()
		voter.node.Receive(phone.id, link.Urgent, <-held)
		time.Sleep(time.Minute)
		voter.wantCount(strand.Fresh, 0)

		c.must(submit())
		restart() // too quickly for the phone to probe again, so its next request names the tenure before
		c.must(submit())
		voter.wantCount(strand.Fresh, 2)
	})
}

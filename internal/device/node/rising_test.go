package node_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// The old leader commits, and its verdict is lost. The upgraded one refuses the copy that is sent again, for its form.
func TestARefusalForItsFormIsNoVerdictOnACommitThatWasInFlight(t *testing.T) {
	for _, at := range []txn.Freshness{txn.Fresh, txn.Remote} {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				c.devices[0].stop()
				c.devices = nil
				for range 4 {
					c.newDevice().install(level.Strict)
				}
				founder, phone := c.devices[0], c.devices[3]
				_, err := founder.node.Create(c.Context(), "s", node.CreateOptions{})
				c.must(err)
				founder.mustExec("CREATE TABLE t(n)", "INSERT INTO t VALUES(0)")
				for i, can := range []string{"write,storage", "write,storage", "write"} {
					d := c.devices[1+i]
					_, err = d.node.Join(c.Context(), founder.invite(can), d.name)
					c.must(err)
				}
				c.awaitVoters(3, c.devices[:3]...)
				phone.awaitFresh(0)

				var refused atomic.Bool
				c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					e := new(wire.Envelope)
					_ = wire.Unmarshal(message, e) // any other message has no verdicts
					for _, v := range e.GetVerdicts().GetVerdicts() {
						if v.GetFailure().Is(failure.UpgradeRequired) {
							refused.Store(true)
						}
					}
					return oneWay, to == phone.id && e.GetVerdicts() != nil && !refused.Load()
				})
				ended := make(chan error, 1)
				go func() { ended <- phone.incrementInteractively(at) }()
				c.converge(1, c.devices[:3]...)
				for _, d := range c.devices[:3] {
					d.install(level.Ledger)
				}

				if err = <-ended; !refused.Load() {
					c.Fatal("no copy was refused")
				} else if !errors.Is(err, failure.UnknownOutcome) {
					c.Fatalf("a transaction that had committed gave %v", err)
				}
				for _, id := range []string{failure.From(err).ID, phone.queue(increment)} {
					if w := phone.settled(id); w.State != outbox.Committed {
						c.Fatalf("a write ended as %+v", w)
					}
				}
				phone.wantCount(strand.Fresh, 2)
			})
		})
	}
}

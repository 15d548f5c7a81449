package node_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

// A client's record can't show when the leader judged a doubt, so only this holds a rejection to coming before the repeat.
func TestADoubtIsRejectedOnlyIfItsRepeatHasYetToCommit(t *testing.T) {
	for _, way := range []string{"batch", "request"} {
		for _, order := range []string{"verdict first", "repeat first", "repeat and restart first"} {
			t.Run(fmt.Sprint(way, "/", order), func(t *testing.T) {
				run(t, 3, 1, func(c *cluster) {
					phone := c.devices[3]
					payment := strand.Request{Program: phone.program(increment), Key: "key"}
					var err error
					if way == "request" {
						payment.Program, err = programs.Request([]programs.Action{{Statement: programs.Statement{SQL: increment}}})
						c.must(err)
					}
					c.overhear(func(e *wire.Envelope) bool { return e.GetSubmit() != nil }, func() {
						ctx, cancel := context.WithTimeout(c.Context(), 4*time.Second)
						defer cancel()
						_, err = phone.strand().Submit(ctx, payment)
					})
					if !errors.Is(err, failure.UnknownOutcome) {
						c.Fatal("the first attempt gave", err)
					}
					doubt := failure.From(err).ID
					if order == "verdict first" {
						phone.wantOutcome(doubt, outbox.Rejected)
					}
					c.overhear(func(e *wire.Envelope) bool {
						sent := e.GetSubmit().GetTransactions()
						return len(sent) > 0 && sent[0].GetCancel()
					}, func() {
						c.eventually("the repeat", func() bool { _, err := phone.strand().Submit(c.Context(), payment); return err == nil })
						if order == "repeat and restart first" {
							for _, d := range []*device{c.leader(), phone} {
								d.crash()
								d.start()
							}
						}
					})
					phone.wantOutcome(doubt, outbox.Committed)
					phone.awaitFresh(1)
				})
			})
		}
	}
}

package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

func TestARequestOfManyStepsWaitsOnceForAMajority(t *testing.T) {
	t.Parallel()
	const steps = 10
	d := startBank(t)
	d.node.Suspend()
	write := client.SQL("UPDATE accounts SET balance = balance + 1")
	requests := []hrana.Request{{Op: hrana.Execute, Stmt: client.SQL("BEGIN IMMEDIATE")}}
	for range steps / 2 { // writes that are skipped, and writes that are tried
		skipped := hrana.Step{If: hrana.Cond{Kind: hrana.Not, Of: []hrana.Cond{{Kind: hrana.IsAutocommit}}}, Stmt: write}
		requests = append(requests, hrana.Request{Op: hrana.Batch, Steps: []hrana.Step{skipped}}, hrana.Request{Op: hrana.Execute, Stmt: write})
	}
	began := time.Now()
	reply, _, err := d.DB("bank", client.Fresh).Pipeline(t.Context(), hrana.Pipeline{Requests: requests}, "key")
	if took := time.Since(began); err != nil || took > 3*timing.Search {
		t.Fatalf("it took %v, and gave %v", took, err)
	}
	wantCode(t, reply.Responses[0].Err.Failure(), failure.NoQuorum)
	equal(t, strings.Count(reply.Responses[0].Err.Failure().Error(), "an earlier attempt under this key"), 1)
	wantCode(t, reply.Responses[steps].Err.Failure(), failure.NoQuorum)
	d.node.Resume()
	must(d.DB("bank", client.Fresh).Exec(t.Context(), write.SQL))
}

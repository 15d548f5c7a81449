package api_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func TestAFeedWaitsOutAnOutageInItsBacklog(t *testing.T) {
	t.Parallel()
	const backlog = 150 // far more than a connection buffers
	d := startBank(t)
	bank := d.Strand("bank")
	must(bank.Run(t.Context(), client.Transaction{SQL: "CREATE TABLE notes(body)"}))
	start := must(bank.KeepHistory(t.Context(), time.Hour))
	for range backlog {
		must(bank.Run(t.Context(), client.Transaction{SQL: "INSERT INTO notes VALUES (zeroblob(100000))"}))
	}
	for commit, err := range bank.Changes(t.Context(), start, true) {
		switch {
		case err != nil:
			t.Fatal(err)
		case commit.Position == start+1:
			d.node.Suspend()
			defer time.AfterFunc(3*timing.Search, d.node.Resume).Stop()
		case commit.Position == start+backlog:
			return
		}
	}
	t.Error("the feed ended early")
}

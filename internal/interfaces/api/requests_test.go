package api_test

import (
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func TestAWriteWithTwoKeysIsRefused(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	body := `{"sql": "` + debit + `", "key": "a"}`
	for _, route := range []string{"sql", "outbox"} {
		d.raw(t, "POST", "/v1/strands/bank/"+route, body, hrana.KeyHeader, "b").want(t, 400, "only one key")
	}
	d.raw(t, "POST", "/v1/strands/bank/sql", body, hrana.KeyHeader, "a").want(t, 200)
}

func TestAWatchedQueryIsRunOrRefused(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	watch := func(query string) reply {
		return d.raw(t, "GET", "/v1/strands/bank/watch?"+query, "", jsonapi.TimeoutHeader, "2000")
	}
	watch("sql=SELECT+6*7;").want(t, 200, "[[42]]", "ran out")
	watch("sql=SELECT+7%+2").want(t, 400, "escape")
	watch("q=SELECT+1").want(t, 400, "give the query")
}

func TestAWaitThatTimesOutLeavesItsWriteOpen(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	d.node.Suspend()
	id := must(d.Strand("bank").Queue(t.Context(), client.Transaction{SQL: debit}))
	d.raw(t, "GET", "/v1/strands/bank/outbox/"+id+"/outcome", "", jsonapi.TimeoutHeader, "300").want(t, 504, "may yet commit", id)
}

func TestARejectedCommitNamesTheStateThatRejectedIt(t *testing.T) {
	t.Parallel()
	db := startBank(t).DB("bank", client.Fresh)
	must(db.Exec(t.Context(), "CREATE TABLE loans(who REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)"))
	tx := db.BeginImmediate()
	must(tx.Exec(t.Context(), "INSERT INTO loans VALUES (1)"))
	deleted := must(db.Exec(t.Context(), "DELETE FROM accounts"))
	end, err := tx.Commit(t.Context())
	wantCode(t, err, failure.Rejected)
	equal(t, end.Position, deleted.Position)
}

func TestListingsDoNotConflict(t *testing.T) {
	t.Parallel()
	db := startBank(t).DB("bank", client.Fresh)
	must(db.Batch(t.Context(), "", client.SQL("CREATE TEMP TABLE scratch(x)"), client.SQL(credit)))
	for _, listing := range []string{"PRAGMA function_list", "PRAGMA database_list"} {
		tx := db.BeginImmediate()
		must(tx.Exec(t.Context(), listing))
		must(tx.Commit(t.Context(), client.SQL(credit)))
	}
}

func TestTheResultsOfAReadAreLimitedTogether(t *testing.T) {
	t.Parallel()
	_, err := startBank(t).Strand("bank").Run(t.Context(), client.Transaction{SQL: strings.Repeat("SELECT zeroblob(14000000);", 5) + "SELECT 1"})
	wantCode(t, err, failure.TooLarge)
}

func TestEventsAskAProxyNotToHoldThemBack(t *testing.T) {
	t.Parallel()
	got := startBank(t).raw(t, "GET", "/v1/strands/bank/watch?sql=SELECT+1", "", jsonapi.TimeoutHeader, "2000")
	got.want(t, 200, "[[1]]")
	if got.header.Get("X-Accel-Buffering") != "no" {
		t.Error("the headers are", got.header)
	}
}

func TestAWebSocketIsRefusedForWhatItIs(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	d.raw(t, "GET", "/strands/bank/", "", "Authorization", "", "Upgrade", "WebSocket").want(t, 501, "http://")
	d.raw(t, "GET", "/v1/strands", "", "Upgrade", "h2c").want(t, 200, "bank") // Java's client offers this by default
	d.raw(t, "GET", "/v1/strands", "", "Authorization", "", "Upgrade", "h2c").want(t, 401)
}

package api_test

import (
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/api/client"
	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/failure"
)

func TestALargeScriptRunsInPartsUnlessOneRecallsAnother(t *testing.T) {
	t.Parallel()
	const order, line = "INSERT INTO accounts VALUES (NULL, 0);", "INSERT INTO ledger VALUES ('line', last_insert_rowid());"
	db := startBank(t).DB("bank", client.Fresh)
	run := func(script string) *hrana.Error {
		large := sequence(script + strings.Repeat("SELECT zeroblob(15e6);", 5))
		reply, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{large, {Op: hrana.Close}}}, "")
		check(err)
		return reply.Responses[0].Err
	}
	wantCode(t, run(order+line).Failure(), failure.TooLarge)
	equal(t, run("CREATE TABLE changes(what); BEGIN;"+order+line+"COMMIT;"), nil)
	equal(t, must(db.Exec(t.Context(), "SELECT * FROM ledger")).Rows(), [][]any{{"line", int64(3)}})
}

func TestALargeScriptStaysWholeIfAnEarlierTriggerRecalls(t *testing.T) {
	t.Parallel()
	db := startBank(t).DB("bank", client.Fresh)
	must(db.Exec(t.Context(), "CREATE TRIGGER noted AFTER UPDATE ON accounts BEGIN INSERT INTO ledger VALUES ('line', last_insert_rowid()); END"))
	large := sequence("INSERT INTO accounts VALUES (NULL, 0);" + strings.Repeat("SELECT zeroblob(15e6);", 5) + credit)
	reply, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{large, {Op: hrana.Close}}}, "")
	check(err)
	equal(t, len(must(db.Exec(t.Context(), "SELECT * FROM ledger")).Rows()), 0)
	wantCode(t, reply.Responses[0].Err.Failure(), failure.TooLarge)
}

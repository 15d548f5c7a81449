package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// A libSQL client sends whatever baton it was last given, and with none it is on a new stream.
func TestATransactionWhoseRequestTimesOutCommitsNothingAlone(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	var stream struct{ Baton *string }
	send := func(sql string, headers ...string) string {
		body := fmt.Sprintf(`{"baton": %s, "requests": [{"type": "execute", "stmt": {"sql": %q}}]}`, must(json.Marshal(stream.Baton)), sql)
		answer := d.raw(t, "POST", "/strands/bank/v2/pipeline", body, headers...).body
		check(json.Unmarshal([]byte(answer), &stream))
		return answer
	}
	send("BEGIN IMMEDIATE")
	send(debit)
	send("SELECT count(*) FROM generate_series(1, 1e12)", jsonapi.TimeoutHeader, "200")
	if answer := send(credit); !strings.Contains(answer, `"code"`) {
		t.Errorf("a later statement got %s", answer)
	}
	send("COMMIT")
	d.wantBalances(t, 100, 100)
}

func sequence(script string) hrana.Request {
	return hrana.Request{Op: hrana.Sequence, Stmt: client.SQL(script)}
}

func TestAFailedScriptKeepsWhatCameBeforeItsFailure(t *testing.T) {
	t.Parallel()
	const order = "INSERT INTO accounts VALUES (NULL, 0); INSERT INTO ledger VALUES ('line', last_insert_rowid());"
	const orphan = "CREATE TABLE child(id REFERENCES accounts DEFERRABLE INITIALLY DEFERRED); INSERT INTO child VALUES (99)"
	const kept, both = "[[line 3]]", "[[line 3] [more 1]]"
	for name, c := range map[string]struct {
		script, rows string
		open         bool
	}{
		"at the top":         {order + overdraft + ";" + credit, kept, false},
		"after a savepoint":  {order + "SAVEPOINT s; INSERT INTO ledger VALUES ('more', changes()); RELEASE s;" + overdraft, both, false},
		"in a transaction":   {order + "BEGIN;" + credit + "; SAVEPOINT s;" + overdraft + "; COMMIT", kept, true},
		"in a savepoint":     {order + "SAVEPOINT s;" + credit + ";" + overdraft + "; RELEASE s", kept, true},
		"on a deferred key":  {order + orphan, kept, false},
		"before a query":     {order + orphan + "; SELECT 1; SELECT 2", kept, false},
		"at its COMMIT":      {order + "BEGIN;" + credit + ";" + orphan + "; COMMIT", kept, true},
		"by OR ROLLBACK":     {order + "UPDATE OR ROLLBACK accounts SET balance = -1;" + credit, kept, false},
		"after a broken key": {order + orphan + ";" + credit + ";" + overdraft, kept, false},
		"in its only one":    {"BEGIN;" + order + overdraft + "; COMMIT", "[]", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startBank(t)
			db := d.DB("bank", client.Fresh)
			for range 2 { // its repeat adds nothing
				reply, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{sequence(c.script), {Op: hrana.GetAutocommit}, {Op: hrana.Close}}}, "key")
				check(err)
				wantCode(t, reply.Responses[0].Err.Failure(), failure.Rejected)
				equal(t, reply.Responses[1].Autocommit, !c.open)
				equal(t, fmt.Sprint(must(db.Exec(t.Context(), "SELECT * FROM ledger ORDER BY id")).Rows()), c.rows)
				equal(t, must(db.Exec(t.Context(), "SELECT sum(balance) FROM accounts")).Rows(), [][]any{{int64(200)}})
			}
		})
	}
}

// keepsStartBeforeBrokenKey runs a script that writes on after it has broken a deferred key.
func keepsStartBeforeBrokenKey(t *testing.T, key string) bool {
	t.Helper()
	d := startBank(t)
	db := d.DB("bank", client.Fresh)
	script := "CREATE TABLE child(id REFERENCES accounts DEFERRABLE INITIALLY DEFERRED); INSERT INTO child VALUES (99);" + credit
	reply, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{sequence(script), {Op: hrana.Close}}}, key)
	check(err)
	wantCode(t, reply.Responses[0].Err.Failure(), failure.Rejected)
	d.wantBalances(t, 100, 100)
	return len(must(db.Exec(t.Context(), "SELECT 1 FROM sqlite_schema WHERE name = 'child'")).Rows()) > 0
}

func TestAScriptThatWritesOnAfterBreakingADeferredKeyKeepsItsStart(t *testing.T) {
	t.Parallel()
	equal(t, keepsStartBeforeBrokenKey(t, ""), true)
}

func TestAKeyedScriptThatWritesOnAfterBreakingADeferredKeyKeepsItsStart(t *testing.T) {
	t.Parallel()
	equal(t, keepsStartBeforeBrokenKey(t, "migration-1"), true)
}

func TestAScriptInATransactionDoesNotConflictOnWhatItNeverShowed(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	db, insert := d.DB("bank", client.Fresh), "INSERT INTO accounts VALUES (NULL, 1)"
	open, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{{Op: hrana.Execute, Stmt: client.SQL("BEGIN")}, sequence(insert)}}, "")
	check(err)
	must(db.Exec(t.Context(), insert))
	done, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Baton: open.Baton, Requests: []hrana.Request{{Op: hrana.Execute, Stmt: client.SQL("COMMIT")}}}, "")
	check(err)
	equal(t, done.Responses[0].Err, nil)
	equal(t, must(db.Exec(t.Context(), "SELECT max(id) FROM accounts")).Rows(), [][]any{{int64(4)}})
}

package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/sql/engine"
)

const goDriver, nativeClient = "libsql-remote-go-9d5d30", "libsql-remote-0.9.30"

const forTransactions = "tx/"

// connection sends requests as one of libSQL's clients does, and keeps its baton likewise.
type connection struct {
	*testing.T
	d             *device
	client, baton string
	beneath       string // what its URL has after the strand's
}

func (c *connection) send(requests ...string) reply {
	c.Helper()
	body := fmt.Sprintf(`{"baton": %q, "requests": [%s]}`, c.baton, strings.Join(requests, ","))
	got := c.d.raw(c, "POST", "/strands/bank/"+c.beneath+"v3/pipeline", body, "X-Libsql-Client-Version", c.client)
	if got.status == 200 {
		var next struct{ Baton string }
		check(json.Unmarshal([]byte(got.body), &next))
		c.baton = next.Baton
	}
	return got
}

const (
	getAutocommit, closeStream = `{"type": "get_autocommit"}`, `{"type": "close"}`
	spoil                      = "UPDATE accounts SET balance = -1"
)

func sending(sql string) string { return fmt.Sprintf(`{"type": "execute", "stmt": {"sql": %q}}`, sql) }

// batching runs each text if the one before succeeded, or else unconditionally. Ready-made steps may follow.
func batching(conditional bool, texts []string, more ...string) string {
	var steps []string
	for i, text := range texts {
		condition := "null"
		if conditional && i > 0 {
			condition = fmt.Sprintf(`{"type": "ok", "step": %d}`, i-1)
		}
		steps = append(steps, fmt.Sprintf(`{"stmt": {"sql": %q}, "condition": %s}`, text, condition))
	}
	return `{"type": "batch", "batch": {"steps": [` + strings.Join(append(steps, more...), ",") + `]}}`
}

// asGoDriver is a call of several statements.
func asGoDriver(texts ...string) string {
	return batching(true, texts, fmt.Sprintf(`{"stmt": {"sql": "ROLLBACK"}, "condition": {"type": "not", "cond": {"type": "ok", "step": %d}}}`, len(texts)-1))
}

func TestAFailedCallOfTheGoDriverLeavesItsTransactionOpen(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: goDriver}
	for _, calls := range [][]string{
		{sending("BEGIN"), asGoDriver(debit, spoil, credit)},
		{sending("BEGIN"), asGoDriver(spoil, "COMMIT")},
		{asGoDriver("BEGIN", debit, spoil)},
		{asGoDriver("BEGIN", balance, "COMMIT", "BEGIN", debit, spoil)},
	} {
		for _, call := range append(calls, sending(credit), sending("ROLLBACK")) {
			c.send(call)
		}
		c.d.wantBalances(t, 100, 100)
	}
	c.send(asGoDriver("BEGIN", debit, spoil, "COMMIT"), getAutocommit) // a whole transaction
	c.send(sending("ROLLBACK"))
	c.send(asGoDriver("BEGIN", debit, spoil, "COMMIT")).want(t, 200, "CHECK", `"blank-`)
}

func TestTheGoDriverMayRunSeveralStatementsUnderASetting(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: goDriver}
	for _, call := range []string{
		sending("BEGIN"), sending("PRAGMA legacy_alter_table = ON"), asGoDriver(debit, credit), sending("PRAGMA legacy_alter_table = OFF"), sending("COMMIT"),
	} {
		if got := c.send(call); strings.Contains(got.body, `"message"`) {
			t.Fatal(got.body)
		}
	}
	c.d.wantBalances(t, 90, 110)
}

func TestALargeScriptOfTheGoDriverCommitsWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: goDriver}
	c.send(sending("BEGIN"))
	c.send(batching(false, []string{debit, credit}))
	c.send(batching(false, []string{spoil, credit})).want(t, 200, `"results":[{"type":"error"`, "CHECK")
	c.send(sending("COMMIT")).want(t, 200, "cannot commit")
	c.d.wantBalances(t, 100, 100)
}

func TestAStatementThatIsTooLargeEndsItsTransaction(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for _, level := range []string{"strands", "remote"} {
		steps := batching(false, []string{"BEGIN IMMEDIATE", debit, credit + " AND '" + strings.Repeat("x", 1<<20) + "' > ''", "COMMIT"})
		d.raw(t, "POST", "/"+level+"/bank/v3/pipeline", `{"requests": [`+steps+`]}`).want(t, 200, "TOO_LARGE")
		d.wantBalances(t, 100, 100)
	}
}

func TestARowIDThatIsNotKnownCannotBeUsed(t *testing.T) {
	t.Parallel()
	const id = "-9007199254740881"
	c := &connection{T: t, d: startBank(t), client: nativeClient, beneath: forTransactions}
	c.send(sending("BEGIN"))
	c.send(sending("INSERT INTO accounts(balance) VALUES (0)")).want(t, 200, `"last_insert_rowid":"3"`)
	c.send(sending(credit)).want(t, 200, `"last_insert_rowid":null`)
	c.send(sending("INSERT INTO ledger VALUES ('a', 1)")).want(t, 200, `"last_insert_rowid":"`+id+`"`)
	for _, use := range []string{
		`"sql": "SELECT ?", "args": [{"type": "integer", "value": "` + id + `"}]`,
		`"sql": "SELECT :id", "named_args": [{"name": "id", "value": {"type": "float", "value": ` + id + `}}]`,
		`"sql": "SELECT ` + id + `"`,
	} {
		c.send(`{"type": "execute", "stmt": {`+use+`}}`).want(t, 200, "is no row id")
	}
	c.send(`{"type": "execute", "stmt": {"sql": "SELECT ?", "args": [{"type": "blob", "base64": "AQ"}]}}`).want(t, 200, `"rows"`)
}

func TestTheNativeClientCanBeginAfterItsRollbackWasLost(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient, beneath: forTransactions, baton: "open-before-a-restart"}
	c.send(batching(true, []string{credit}), getAutocommit).want(t, 400)
	for _, sql := range []string{"BEGIN", debit} {
		c.send(batching(true, []string{sql}), getAutocommit).want(t, 200)
	}
	c.send(batching(true, []string{"COMMIT"}), getAutocommit, closeStream).want(t, 200)
	c.d.wantBalances(t, 90, 100)
}

// The client takes a ROLLBACK and a BEGIN to cancel out, and closes its stream.
func TestTheNativeClientIsToldOfATransactionThatItsCloseUndoes(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient}
	c.send(batching(true, []string{"ROLLBACK", "BEGIN", debit}), getAutocommit, closeStream).want(t, 400, "nothing was run")
	c.baton = ""
	c.send(batching(true, []string{"ROLLBACK", "BEGIN", debit, spoil, credit}), getAutocommit, closeStream).want(t, 400, "nothing was run")
	c.d.wantBalances(t, 100, 100)
}

func TestARollbackAfterALostCommitDoesNotSayThatNothingCommitted(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient, beneath: forTransactions}
	c.send(batching(true, []string{"BEGIN", debit}), getAutocommit)
	spent := c.baton
	c.send(batching(true, []string{"COMMIT"}), getAutocommit, closeStream)
	c.baton = spent
	c.send(batching(true, []string{"ROLLBACK"}), getAutocommit, closeStream).want(t, 200, "UNKNOWN_OUTCOME")
	equal(t, c.baton, "")
}

func TestAWriteIsDescribedByTheLatestSchema(t *testing.T) {
	t.Parallel()
	ada, ben, ctx := startBank(t, startRelay(t)), startDevice(t), t.Context()
	must(ben.Join(ctx, must(ada.Strand("bank").Invite(ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{As: "ben"}))
	ben.wantBalances(t, 100, 100)
	ben.node.Suspend()
	must(ada.Strand("bank").Run(ctx, client.Transaction{SQL: `CREATE TABLE photos(image)`}))
	ben.node.Resume()
	c := &connection{T: t, d: ben, client: nativeClient}
	c.send(`{"type": "describe", "sql": "INSERT INTO photos VALUES (?)"}`).want(t, 200, `"params"`)

	// It needs no snapshot of the replica, and so waits for none. A query's description does.
	for range engine.MaxOpen {
		defer must(must(ben.node.Strand("bank")).Begin(ctx, strandline.Stale())).Discard()
	}
	c.send(`{"type": "describe", "sql": "SELECT * FROM photos"}`).want(t, 200, "OVERLOADED")
	c.send(`{"type": "describe", "sql": "INSERT INTO photos VALUES (?)"}`).want(t, 200, `"params"`)
}

func TestTheGoDriverIsToldThatAPooledRollbackUndoesNothing(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: goDriver}
	for _, sql := range []string{"BEGIN", debit} {
		c.send(sending(sql))
		c.send(closeStream) // as it takes the connection from its pool again
	}
	c.send(sending("ROLLBACK")).want(t, 200, "nothing was undone")
	c.d.wantBalances(t, 90, 100)

	c.send(sending("BEGIN"))
	c.send(sending("INSERT OR ROLLBACK INTO accounts(balance) VALUES (-1)"))
	for range 2 { // on a connection that it holds
		c.send(sending("ROLLBACK")).want(t, 200, `"results":[{"type":"ok"`)
	}
}

func TestAStoredCommitMayBeFollowedByTheStreamsEnd(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t)}
	c.send(`{"type": "store_sql", "sql_id": 1, "sql": "COMMIT"}`, sending("BEGIN"), sending(debit))
	c.send(batching(true, []string{credit}, `{"stmt": {"sql_id": 1}}`), getAutocommit, closeStream).want(t, 200)
	c.d.wantBalances(t, 90, 110)
}

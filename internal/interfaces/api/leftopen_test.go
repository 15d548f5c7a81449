package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

// execing is the libsql package's exec, which wants no rows. A prepared statement does.
func execing(texts ...string) string {
	return strings.ReplaceAll(batching(true, texts), `{"sql":`, `{"want_rows": false, "sql":`)
}

func running(text string) string { return batching(true, []string{text}) }

func (c *connection) prepare(text string) {
	c.Helper()
	c.send(fmt.Sprintf(`{"type": "describe", "sql": %q}`, text)).want(c.T, 200, `"params"`)
}

// query runs a prepared statement in a cursor.
func (c *connection) query(text string) {
	c.Helper()
	c.prepare(text)
	body := fmt.Sprintf(`{"baton": %q, "batch": {"steps": [{"stmt": {"sql": %q}}]}}`, c.baton, text)
	got := c.d.raw(c, "POST", "/strands/bank/"+c.beneath+"v3/cursor", body, "X-Libsql-Client-Version", c.client)
	got.want(c.T, 200, "step_end")
	var next struct{ Baton string }
	check(json.NewDecoder(strings.NewReader(got.body)).Decode(&next))
	c.baton = next.Baton
}

const refused, inAutocommit = "send ROLLBACK", `"is_autocommit":true`

func TestTheNativeClientCanWriteOnceItsTransactionHasEnded(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient}
	c.query(balance)
	c.send(running(credit), getAutocommit).want(t, 200, inAutocommit) // prepared in an earlier transaction

	c = &connection{T: t, d: c.d, client: nativeClient, beneath: forTransactions}
	c.send(execing("BEGIN"), getAutocommit)
	c.query("COMMIT")
	c.query("BEGIN")
	c.query(balance)
	c.send(execing(credit, "COMMIT"), getAutocommit).want(t, 200, inAutocommit)

	// The client heeds get_autocommit only in a reply whose requests all succeeded.
	c.baton = "open-before-a-restart"
	got := c.send(execing("ROLLBACK"), getAutocommit, closeStream)
	got.want(t, 200, inAutocommit, `"message":"STRANDLINE_UNKNOWN_OUTCOME`)
	equal(t, strings.Count(got.body, `"type":"ok"`), 3)
	c.d.wantBalances(t, 100, 120)
}

func TestTheNativeClientCanRunAStatementCachedInAnEarlierTransaction(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient}
	for _, unused := range []string{balance, credit} {
		c.prepare(unused)
		c.send(running(credit), getAutocommit).want(t, 200, inAutocommit)
	}
	c.d.wantBalances(t, 100, 120)
}

func TestASecondBeginDoesNotSplitTheNativeClientsUndoneTransaction(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient, beneath: forTransactions}
	c.send(execing("BEGIN", debit), getAutocommit)
	c.send(running(credit), getAutocommit, closeStream).want(t, 400) // prepared long before
	c.send(execing("BEGIN"), getAutocommit)
	c.send(execing(credit), getAutocommit).want(t, 200, refused)
	c.send(execing("COMMIT"), getAutocommit, closeStream)
	c.d.wantBalances(t, 100, 100)
}

func TestASavepointThatIsRefusedLeavesTheNativeClientInNoTransaction(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient}
	c.send(execing("SAVEPOINT a", credit, "COMMIT"), getAutocommit, closeStream).want(t, 200, inAutocommit)
	c.d.wantBalances(t, 100, 100)
}

func TestTheNativeClientCannotBeLeftInATransactionThatHasNoStream(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient}
	for _, call := range [][]string{{"BEGIN", spoil, "COMMIT"}, {"BEGIN", debit, "COMMIT"}, {"ROLLBACK", "BEGIN", debit}} {
		c.send(execing(call...), getAutocommit, closeStream).want(t, 400, "nothing was run")
	}
	c.d.wantBalances(t, 100, 100)
}

func TestTheRustCratesTransactionalBatchIsNotRefused(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient}
	for _, second := range []string{spoil, credit} {
		c.send(asGoDriver("BEGIN TRANSACTION", debit, second, "COMMIT"), getAutocommit, closeStream).want(t, 200, inAutocommit) // both add the same ROLLBACK
	}
	c.d.wantBalances(t, 90, 110)
}

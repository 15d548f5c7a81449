package api_test

import (
	"testing"

	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

func (d *device) restartServer(t *testing.T) {
	d.Close()
	check(d.server.Shutdown(t.Context()))
	d.serve()
}

func TestAClientThatStatesItsURLNeverSplitsATransaction(t *testing.T) {
	t.Parallel()
	const lost, inTransaction = "got no reply", `"is_autocommit":false`
	d := startBank(t)
	for _, way := range []struct{ url, end, says string }{
		{"/strands/bank/", "ROLLBACK", `"sequence"`},
		{"/strands/bank", "COMMIT", "UNKNOWN_OUTCOME"},
		{"/strands/bank", "BEGIN; COMMIT", `"sequence"`},
		{"/optimistic/bank", "ROLLBACK", lost},
	} {
		connect := func() *serverless { return d.connectServerless(t, way.url) }
		c := connect()
		c.exec("UPDATE accounts SET balance = 100; BEGIN")
		c.exec(debit)
		connect().exec(credit) // which waits for nobody
		d.restartServer(t)
		c.baton = ""
		c.exec(credit).want(t, 200, lost, inTransaction)
		c.exec(credit+"; COMMIT").want(t, 200, lost, inTransaction)
		c.exec(balance).want(t, 200, lost, inTransaction)
		c.ask(`{"type": "batch", "batch": {"steps": [{"stmt": {"sql": "BEGIN"}}, {"stmt": {"sql": "`+credit+`"}}, {"stmt": {"sql": "COMMIT"}, "condition": {"type": "ok", "step": 1}}]}}`).want(t, 200, lost)
		c.exec(way.end).want(t, 200, way.says, inAutocommit)
		d.wantBalances(t, 100, 110)
		c.baton = "" // outside a transaction that is harmless
		c.exec(credit)
		d.wantBalances(t, 100, 120)
	}
}

func TestAWrongStatedURLIsRefused(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for _, url := range []string{
		"/strands/bank", "proxy.test", "%", "http://proxy.test/strands/shop", "http://proxy.test/stale/bank", "http://proxy.test/strands/bank/tx", "http://proxy.test/db?x",
	} {
		c := &serverless{T: t, d: d, url: "/strands/bank"}
		c.run(credit, hrana.URLHeader, url).want(t, 400, hrana.URLHeader)
	}
	d.wantBalances(t, 100, 100)
}

func TestAClientThatIsGivenTheURLForTransactionsCommitsNothingBehindALostBegin(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for i, url := range []string{"/strands/bank/tx/", "/strands/bank/tx"} {
		c, moved := d.connectServerless(t, url), 10*int64(i)
		for _, end := range []string{"ROLLBACK", "COMMIT"} {
			c.exec("BEGIN").want(t, 200, `"is_autocommit":false`)
			c.exec(debit)
			c.exec(credit)
			c.exec(end).want(t, 200, inAutocommit)
			c.baton = "" // the next BEGIN never arrives
			c.exec(credit).want(t, 200, "got no reply")
			c.exec("COMMIT").want(t, 200, "UNKNOWN_OUTCOME")
			c.run(credit).want(t, 200, "got no reply")
		}
		d.wantBalances(t, 90-moved, 110+moved)
	}
}

// This is expected to fail, on a URL that also serves lone writes.
func TestWhatTheServerlessClientLinesUpBehindALostBeginDoesNotCommitAlone(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	c := d.connectServerless(t, "/strands/bank")
	c.exec("BEGIN")
	c.exec("COMMIT")
	c.baton = "" // the next BEGIN never arrives
	c.exec(credit)
	d.wantBalances(t, 100, 110) // once the fault is gone, demand 100, and take the fault out of the manual
}

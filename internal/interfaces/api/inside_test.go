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

// This is expected to fail. Even a client that is given the URL for transactions alone doesn't stay there.
func TestWhatTheServerlessClientLinesUpBehindALostBeginDoesNotCommitAlone(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	c := d.connectServerless(t, "/strands/bank")
	c.url += "/tx"
	c.exec("BEGIN")
	c.exec("COMMIT")
	c.baton = "" // the next BEGIN never arrives
	c.exec(credit)
	d.wantBalances(t, 100, 110) // once the fault is gone, demand 100, and take the fault out of the manual
}

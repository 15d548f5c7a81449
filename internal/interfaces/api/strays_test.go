package api_test

import (
	"strings"
	"testing"
)

func (d *device) restartServer(t *testing.T) {
	d.Close()
	check(d.server.Shutdown(t.Context()))
	d.serve()
}

func TestAClientAtTheURLForTransactionsNeverSplitsOne(t *testing.T) {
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
		c, lone := d.connectServerless(t, way.url+"/tx"), connect()
		lone.exec("UPDATE accounts SET balance = 100")
		c.exec("BEGIN")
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
		c.baton, lone.baton = "", "" // outside a transaction that is harmless
		c.exec("BEGIN; " + credit + "; COMMIT")
		lone.exec(credit)
		d.wantBalances(t, 100, 130)
	}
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

// A statement behind a BEGIN that never arrived looks like a lone write. So no URL that runs it has ever let that BEGIN work.
func TestWhatTheServerlessClientLinesUpBehindALostBeginDoesNotCommitAlone(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for url, begins := range map[string]bool{"/strands/bank": false, "/strands/bank/tx": true} {
		c := d.connectServerless(t, url)
		c.exec("BEGIN")
		equal(t, !strings.Contains(c.exec("COMMIT").body, `"error"`), begins)
		if begins {
			c.baton = "" // the next BEGIN never arrives
			c.exec(credit)
		}
		d.wantBalances(t, 100, 100)
	}
}

// This is a stated limit: see docs/guarantees.md.
func TestAStatementBehindABeginThatNeverArrivedCommitsWhereLoneWritesDo(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for i, url := range []string{"/strands/bank", "/strands/bank/mixed"} {
		d.connectServerless(t, url).exec(credit) // the client is new again after its BEGIN has failed
		d.wantBalances(t, 100, 110+10*int64(i))
	}
}

func TestNoOtherWayToBeginWorksWhereTheServerlessClientMayWriteAlone(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	c := d.connectServerless(t, "/strands/bank")
	for _, begin := range []func() reply{
		func() reply { return c.exec("SAVEPOINT a") },
		func() reply { return c.run("SAVEPOINT a") },
		func() reply { return c.exec("SAVEPOINT a; SAVEPOINT b; RELEASE b") },
		func() reply { return c.run("/* x */ begin deferred transaction t") },
		func() reply { return c.exec("SELECT 1;; BEGIN EXCLUSIVE") },
	} {
		begin().want(t, 200, `"error"`)
		c.exec(credit).want(t, 200, `"error"`)
		c.run(credit).want(t, 200, `"error"`)
		c.exec("ROLLBACK").want(t, 200, inAutocommit)
	}
	d.wantBalances(t, 100, 100)
}

func TestTheServerlessClientRunsNothingAloneAtTheURLForTransactions(t *testing.T) {
	t.Parallel()
	c := startBank(t).connectServerless(t, "/strands/bank/tx")
	for _, lone := range []func() reply{
		func() reply { return c.run(credit) },
		func() reply { return c.run(balance) },
		func() reply { return c.exec(credit + "; BEGIN") },
		func() reply { return c.exec("BEGIN; " + debit + "; COMMIT; " + credit) },
		func() reply { return c.exec("ROLLBACK; " + credit) },
		func() reply { return c.ask(atomicBatch(debit, credit)) },
	} {
		for _, before := range []func(){
			func() { c.baton = "" },
			func() { c.exec("BEGIN; COMMIT") },
			func() { c.baton = ""; c.ask(`{"type": "describe", "sql": "`+credit+`"}`).want(t, 200, `"params"`) },
		} {
			before()
			lone().want(t, 200, "only for transactions", "mixed/")
			c.exec("ROLLBACK").want(t, 200, inAutocommit)
		}
	}
	c.d.wantBalances(t, 100, 100)
}

// atomicBatch is a batch around which the serverless client has put BEGIN and COMMIT.
func atomicBatch(first, second string) string {
	return strings.Replace(batching(true, []string{"BEGIN", first, second, "COMMIT"}), `{"sql":`, `{"want_rows": false, "sql":`, 1)
}

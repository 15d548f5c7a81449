package api_test

import (
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

const stillInside = `"is_autocommit":false`

func TestTheServerlessClientBeginsNothingWhereItMayWriteAlone(t *testing.T) {
	t.Parallel()
	c := startBank(t).connectServerless(t, "/strands/bank")
	for _, begin := range []func() reply{
		func() reply { return c.exec("BEGIN") },
		func() reply { return c.run("begin immediate") },
		func() reply { return c.ask(batching(true, []string{debit, "BEGIN"})) },
	} {
		for _, end := range []string{"COMMIT", "ROLLBACK"} {
			begin().want(t, 200, "tx/", "mixed/")
			c.run(credit).want(t, 200, "tx/") // which was lined up behind it
			begin().want(t, 200, "tx/")
			c.exec(credit).want(t, 200, "tx/")
			c.exec(end).want(t, 200, inAutocommit)
		}
	}
	c.exec(debit+"; BEGIN; "+credit+"; COMMIT").want(t, 200, "tx/")
	c.d.wantBalances(t, 100, 100)

	c.ask(atomicBatch(debit, credit))
	c.run(credit)
	c.d.wantBalances(t, 90, 120)
}

func TestTheServerlessClientKeepsNoSettingForALaterCall(t *testing.T) {
	t.Parallel()
	const off, lost = "PRAGMA foreign_keys = OFF", "silently lose"
	c := startBank(t).connectServerless(t, "/strands/bank/mixed")
	c.exec(off).want(t, 200, lost)
	c.run("PRAGMA legacy_alter_table = ON").want(t, 200, lost)
	c.exec(off + "; BEGIN; " + debit)
	c.exec(credit+"; COMMIT").want(t, 200, lost, stillInside)
	c.exec(credit).want(t, 200, refused)
	c.exec("ROLLBACK").want(t, 200, inAutocommit)
	c.exec(off + "; " + credit + "; PRAGMA foreign_keys = ON")
	c.d.wantBalances(t, 100, 110)
}

func TestAScriptThatKeepsAllOrNothingStaysInTheTransactionThatFailed(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: "any"}
	for _, start := range []string{"BEGIN; CREATE TEMP TABLE t(a)", "PRAGMA foreign_keys = OFF; BEGIN"} {
		c.send(fmt.Sprintf(`{"type": "sequence", "sql": "%s; %s; %s; COMMIT"}`, start, debit, overdraft), getAutocommit).want(t, 200, "CHECK", stillInside)
		c.send(sending(credit)).want(t, 200, refused)
		c.send(sending("ROLLBACK"))
	}
	c.d.wantBalances(t, 100, 100)
}

func TestAClientThatCannotSeeItsCommitFailStaysInItsTransaction(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	inBatch, inScript := batching(true, []string{credit, "COMMIT"}), `{"type": "sequence", "sql": "`+credit+`; COMMIT"}`
	for _, way := range []struct{ url, last, key string }{
		{"/remote/bank", inBatch, ""}, {"/strands/bank", inBatch, "k"}, {"/remote/bank", inScript, ""}, {"/strands/bank", inScript, ""},
	} {
		c := d.connectServerless(t, way.url+"/tx")
		d.connectServerless(t, way.url).exec("UPDATE accounts SET balance = 100")
		c.exec("BEGIN IMMEDIATE")
		c.run(balance)
		c.run(debit)
		must(d.DB("bank", client.Fresh).Exec(t.Context(), "UPDATE accounts SET balance = 50"))
		var headers []string
		if way.key != "" {
			headers = []string{hrana.KeyHeader, way.key}
		}
		c.ask(way.last, headers...).want(t, 200, "SQLITE_BUSY_SNAPSHOT", stillInside)
		c.ask(way.last, headers...).want(t, 200, refused)
		d.wantBalances(t, 50, 50)
	}
}

func TestTheServerlessClientCanPrepareItsWayOut(t *testing.T) {
	t.Parallel()
	c := startBank(t).connectServerless(t, "/strands/bank/tx")
	for _, baton := range []string{"", "open-before-a-restart"} {
		c.exec("BEGIN; " + debit)
		c.baton = baton
		c.ask(`{"type": "describe", "sql": "ROLLBACK"}`).want(t, 200, `"params"`, stillInside)
		c.run(credit)
		c.run("ROLLBACK")
		c.run("BEGIN")
		c.run(balance).want(t, 200, `"100"`)
		c.run("COMMIT")
	}
	c.d.wantBalances(t, 100, 100)
}

func TestAKeyedRepeatOfOneWriteGetsItsFirstReads(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for i, steps := range [][]hrana.Step{chain(debit, balance), loose(balance, debit), chain("BEGIN", debit, "COMMIT", balance)} {
		first := d.pipeline(t, fmt.Sprint("key ", i), batchOf(steps...))
		d.pipeline(t, "", executing(debit))
		equal(t, d.pipeline(t, fmt.Sprint("key ", i), batchOf(steps...)), first)
	}
	d.wantBalances(t, 40, 100)
}

func TestTheServerlessClientsProbeDoesNotReadTheReplica(t *testing.T) {
	t.Parallel()
	c := startBank(t).connectServerless(t, "/stale/bank")
	got := c.post("cursor", `"batch": {"steps": [{"stmt": {"sql": "`+credit+`"}}, {"stmt": {"sql": "SELECT 1", "want_rows": false}, "condition": {"type": "is_autocommit"}}]}`)
	got.want(t, 200, `"step":1`)
	equal(t, got.header.Get(hrana.StaleHeader), "false")
}

package api_test

import (
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// startCopyingPhone starts a bank, and a member whose first copy of it is held back.
func startCopyingPhone(t *testing.T) (bank, phone *device) {
	bank = startBank(t, startRelay(t))
	must(bank.DB("bank", client.Fresh).Exec(t.Context(), "CREATE TABLE photos AS SELECT randomblob(8e6) FROM (VALUES (1), (2), (3))"))
	phone = startDevice(t)
	phone.node.NetworkChanged(true)
	link := must(bank.Strand("bank").Invite(t.Context(), strandline.InviteOptions{})).Link
	must(phone.Join(t.Context(), link, strandline.JoinOptions{NoWait: true}))
	return bank, phone
}

// Such a device can write, but can't begin a transaction on its own replica.
func TestStatementsAfterAFailedBeginDoNotCommitAlone(t *testing.T) {
	t.Parallel()
	d, phone := startCopyingPhone(t)
	db := phone.DB("bank", client.Stale)

	got, _ := runBatch(t, db, "", loose("BEGIN", credit, overdraft, "ROLLBACK"))
	equal(t, got, "catching_up catching_up catching_up ok")
	d.wantBalances(t, 100, 100)

	got, _ = runBatch(t, db, "", loose("BEGIN", credit, "COMMIT", debit))
	equal(t, got, "catching_up catching_up catching_up ok")
	d.wantBalances(t, 90, 100)
}

func TestARemoteBeginImmediateWorksWhileTheReplicaIsCopied(t *testing.T) {
	t.Parallel()
	d, phone := startCopyingPhone(t)
	ctx := t.Context()
	for i := range 2 {
		db, before := phone.DB("bank", client.Remote), int64(100-20*i)
		tx := db.BeginImmediate()
		read := must(tx.Exec(ctx, balance))
		equal(t, read.Rows(), [][]any{{before}})
		equal(t, read.Stamp, strandline.Stamp{Position: read.Position, Remote: true})
		equal(t, must(tx.Run(ctx, client.SQL(debit), client.SQL(balance))).Rows(), [][]any{{before - 10}})
		wantCode(t, errOf(tx.Run(ctx, client.SQL("SELECT 1"), client.SQL(overdraft), client.SQL(credit))), failure.Rejected)
		commit := must(tx.Commit(ctx, client.SQL(credit), client.SQL(debit+" RETURNING balance")))
		equal(t, commit.Rows(), [][]any{{before - 20}})
		equal(t, commit.Stamp, strandline.Stamp{Position: read.Position + 1})

		tx = db.BeginImmediate()
		must(tx.Exec(ctx, debit))
		wantCode(t, errOf(tx.Commit(ctx, client.SQL(credit), client.SQL(overdraft))), failure.Rejected)
	}
	d.wantBalances(t, 60, 120)
}

func TestWhatTheServerlessClientLinesUpBehindAFailedBeginDoesNotCommitAlone(t *testing.T) {
	t.Parallel()
	d, phone := startCopyingPhone(t)
	c := phone.connectServerless(t, "/stale/bank/mixed") // where nothing else would stop it
	for _, way := range []struct {
		says  string
		begin func() reply
	}{
		{"CATCHING_UP", func() reply { return c.exec("BEGIN") }},
		{"CATCHING_UP", func() reply { return c.run("BEGIN") }},
		{"CATCHING_UP", func() reply { return c.exec("BEGIN; " + debit) }},
		{"CATCHING_UP", func() reply { return c.exec("PRAGMA foreign_keys = ON; BEGIN") }},
		{"nonsense", func() reply { return c.exec("INSERT INTO nonsense VALUES (1); BEGIN") }},
		{"CATCHING_UP", func() reply { c.exec("BEGIN"); return c.exec("ROLLBACK; BEGIN IMMEDIATE") }},
		{"nonsense", func() reply { c.exec("BEGIN"); return c.exec("ROLLBACK; INSERT INTO nonsense VALUES (1); BEGIN") }},
		{"whole number", func() reply { return c.run("BEGIN IMMEDIATE", jsonapi.TimeoutHeader, "soon") }},
	} {
		way.begin().want(t, 200)
		c.run(credit).want(t, 200, way.says)
		c.exec("ROLLBACK").want(t, 200, inAutocommit)
		d.wantBalances(t, 100, 100)
	}
	c.run(credit)
	d.wantBalances(t, 100, 110)
}

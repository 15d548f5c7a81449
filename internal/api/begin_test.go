package api_test

import (
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/api/client"
)

// A device whose copy is held back can write, but can't begin a transaction.
func TestStatementsAfterAFailedBeginDoNotCommitAlone(t *testing.T) {
	t.Parallel()
	d := startBank(t, startRelay(t))
	must(d.DB("bank", client.Fresh).Exec(t.Context(), "CREATE TABLE photos AS SELECT randomblob(8e6) FROM (VALUES (1), (2), (3))"))
	phone := startDevice(t)
	phone.node.NetworkChanged(true)
	link := must(d.Strand("bank").Invite(t.Context(), strandline.InviteOptions{})).Link
	must(phone.Join(t.Context(), link, strandline.JoinOptions{NoWait: true}))
	db := phone.DB("bank", client.Stale)

	got, _ := runBatch(t, db, "", loose("BEGIN", credit, overdraft, "ROLLBACK"))
	equal(t, got, "catching_up catching_up catching_up ok")
	d.wantBalances(t, 100, 100)

	got, _ = runBatch(t, db, "", loose("BEGIN IMMEDIATE", credit, "COMMIT", debit))
	equal(t, got, "catching_up catching_up catching_up ok")
	d.wantBalances(t, 90, 100)
}

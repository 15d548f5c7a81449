package api_test

import (
	"iter"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func TestSQL(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	post := func(body string, headers ...string) reply {
		return d.raw(t, "POST", "/v1/strands/bank/sql", body, headers...)
	}

	post(`{"sql":"SELECT ? AS a, :b AS b, 2.0 AS c","args":[{"base64":"AQ=="}],"named":{"b":true},"read":"stale"}`).
		want(t, 200, `"stale":true,"columns":["a","b","c"],"rows":[[{"base64":"AQ=="},1,2.0]]`)
	for range 2 {
		post(`{"statements":[{"sql":"`+debit+`"},{"sql":"`+balance+`"}]}`, "Idempotency-Key", "k").
			want(t, 200, `"results":[{"columns":[],"rows":[],"rows_affected":1},{"columns":["balance"],"rows":[[90]]`)
	}
	post(`{"sql":"PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; `+credit+`; COMMIT;"}`).want(t, 200) // as a dump is written
	post(`{"sql":"`+debit+`; `+overdraft+`"}`).want(t, 422, `"code":"rejected"`, `"statement":2`)
	post(`{"sql":"BEGIN; `+debit+`; ROLLBACK"}`).want(t, 200)
	post(`{"sql":"BEGIN; `+debit+`"}`).want(t, 400)
	d.wantBalances(t, 90, 110)

	post(`{"sql":"BEGIN; SELECT 1; SELECT nonsense; COMMIT"}`).want(t, 400, `"statement":3`)
	post(`{"sql":"BEGIN; COMMIT"}`).want(t, 200, `"rows":[]`)
	post(`{"sql":" "}`).want(t, 200, `"rows":[]`)
	post(`{"sql":"SELEC 1"}`).want(t, 400, `"code":"sql"`)
	post(`{"sql":"SELECT 1","read":"soon"}`).want(t, 400, "fresh, stale, queued or remote")
	post(`{"sql":"SELECT 1","stale":true}`).want(t, 400, "unknown field")
	post(`{"sql":"SELECT 1"} {}`).want(t, 400, "after the end")
	post(`{"sql":"SELECT 1","statements":[]}`).want(t, 400, "either")
	d.raw(t, "GET", "/v1/strands/nope", "").want(t, 404, `"code":"not_found"`)
	d.raw(t, "GET", "/v1/nope", "").want(t, 404, "no route")
}

func TestWatch(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t), t.Context()
	next, stop := iter.Pull2(d.Strand("bank").Watch(ctx, "SELECT balance FROM accounts WHERE id = ?", 1))
	defer stop()
	result, err, _ := next()
	equal(t, must(result, err).Rows, jsonapi.Rows{{int64(100)}})
	write := must(d.DB("bank", client.Fresh).Exec(ctx, debit))
	result, err, _ = next()
	equal(t, must(result, err).Rows, jsonapi.Rows{{int64(90)}})
	equal(t, result.Position, write.Position)

	d.raw(t, "GET", "/v1/strands/bank/watch?sql=SELECT+nonsense", "").want(t, 400, `"code":"sql"`)
}

func TestOutbox(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t), t.Context()
	bank := d.Strand("bank")
	pay := client.Transaction{SQL: "UPDATE accounts SET balance = balance - length(?)", Args: []any{[]byte{1, 2}}, Key: "k"}
	paid, declined := must(bank.Queue(ctx, pay)), must(bank.Queue(ctx, client.Transaction{SQL: overdraft}))
	late := must(bank.Queue(ctx, client.Transaction{SQL: debit, Expires: time.Now().Add(-time.Hour)}))
	repeat := must(bank.Queue(ctx, pay)) // which is the same entry only if that has no verdict yet
	equal(t, must(bank.Await(ctx, late)).State, strandline.Rejected)
	equal(t, must(bank.Await(ctx, declined)).Code, failure.Rejected)
	write := must(bank.Await(ctx, paid))
	equal(t, write.State, strandline.Committed)
	repeated := must(bank.Await(ctx, repeat))
	equal(t, repeated.State, strandline.Committed)
	equal(t, repeated.Position, write.Position)
	equal(t, write.Statements, []jsonapi.Statement{{SQL: pay.SQL, Args: pay.Args}})
	d.wantBalances(t, 98, 98)

	for outbox, err := range bank.WatchOutbox(ctx) {
		if len(must(outbox, err).Writes) == 0 {
			break
		}
		check(bank.Dismiss(ctx, outbox.Writes[0].ID))
	}
	d.raw(t, "GET", "/v1/strands/bank/outbox", "").want(t, 200, `{"writes":[]}`)
	wantCode(t, bank.Cancel(ctx, paid), failure.NotFound)
}

func TestExportAndCreateFrom(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t), t.Context()
	path := filepath.Join(t.TempDir(), "bank.db")
	equal(t, must(d.Strand("bank").Export(ctx, path, client.Fresh)).Position, must(d.Strand("bank").Status(ctx)).Position)
	must(os.Stat(path))
	equal(t, must(d.Create(ctx, "copy", strandline.CreateOptions{From: path})).Strand, "copy")
	equal(t, must(d.DB("copy", client.Fresh).Exec(ctx, balance)).Rows(), [][]any{{int64(100)}})
	equal(t, len(must(d.Strands(ctx))), 2)
	d.raw(t, "POST", "/v1/strands/bank/export", `{"path":"bank.db"}`).want(t, 400, "absolute")
}

func TestMembership(t *testing.T) {
	t.Parallel()
	relay, ctx := startRelay(t), t.Context()
	ada, ben := startBank(t, relay), startDevice(t)
	bank := ada.Strand("bank")
	equal(t, must(bank.Relays(ctx)), []string{relay})

	ada.raw(t, "POST", "/v1/strands/bank/invitations", `{"expires":"soon"}`).want(t, 400, "24h")
	ada.raw(t, "POST", "/v1/strands/bank/invitations", `{"expires":"1h"}`).want(t, 200, `"link"`)
	must(bank.Revoke(ctx, must(bank.Invitations(ctx, client.Fresh))[0].ID))
	link := must(bank.Invite(ctx, strandline.InviteOptions{Can: "read"})).Link
	wantCode(t, errOf(ben.Join(ctx, link[:len(link)-5], strandline.JoinOptions{})), failure.InviteInvalid)
	equal(t, must(ben.Join(ctx, link, strandline.JoinOptions{As: "ben"})).Device, must(ben.Status(ctx)).Device)
	wantCode(t, errOf(startDevice(t).Join(ctx, link, strandline.JoinOptions{As: "cleo"})), failure.InviteUsed)
	equal(t, len(must(ben.Strand("bank").Members(ctx, client.Fresh))), 2)

	db := ben.DB("bank", client.Fresh)
	wantCode(t, errOf(db.Exec(ctx, debit)), failure.Forbidden)
	must(bank.Grant(ctx, "ben", "write"))
	must(db.Exec(ctx, debit))
	ben.wantBalances(t, 90, 100)
	must(bank.Remove(ctx, "ben"))
	wantCode(t, errOf(db.Exec(ctx, debit)), failure.Removed)
	check(ben.Strand("bank").Forget(ctx))
	equal(t, len(must(ben.Strands(ctx))), 0)
}

func TestARemovalKeepsRecoveryKeysOnlyIfAskedTo(t *testing.T) {
	t.Parallel()
	ada, ben, ctx := startBank(t, startRelay(t)), startDevice(t), t.Context()
	bank := ada.Strand("bank")
	path := "/v1/strands/bank/members/" + must(ben.Join(ctx, must(bank.Invite(ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{As: "ben"})).Device
	ben.raw(t, "POST", "/v1/strands/bank/recovery-key", "{}").want(t, 200, `"key"`)
	ada.raw(t, "DELETE", path+"?revoke_keys=false", "").want(t, 200, `"recovery_keys"`)
	equal(t, len(must(bank.Invitations(ctx, client.Fresh))), 1)
	ada.raw(t, "DELETE", path, "").want(t, 200, `"position"`)
	equal(t, len(must(bank.Invitations(ctx, client.Fresh))), 0)
}

func TestRelaysHostsAndLeaving(t *testing.T) {
	t.Parallel()
	first, second, ctx := startRelay(t), startRelay(t), t.Context()
	ada, ben := startBank(t, first), startDevice(t)
	bank := ada.Strand("bank")
	must(bank.AddRelay(ctx, second))
	equal(t, len(must(bank.Relays(ctx))), 2)
	must(bank.RemoveRelay(ctx, second))
	equal(t, must(bank.Relays(ctx)), []string{first})

	host := must(strandline.Open(strandline.Config{Dir: t.TempDir(), Relays: []string{first}, Listen: "127.0.0.1:0", Host: true}))
	defer host.Close()
	check(bank.AddHost(ctx, host.HostAddress()))
	equal(t, must(bank.Hosts(ctx)), []string{host.Device()})
	must(bank.RemoveHost(ctx, host.Device()))
	equal(t, must(bank.Hosts(ctx)), nil)

	must(ben.Join(ctx, must(bank.Invite(ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{As: "ben"}))
	wantCode(t, errOf(ben.Strand("bank").Recover(ctx)), failure.Forbidden)
	must(ben.Strand("bank").Leave(ctx))
	wantCode(t, errOf(ben.DB("bank", client.Fresh).Exec(ctx, debit)), failure.Removed)
	ada.raw(t, "GET", "/v1/doctor", "").want(t, 200, `"severity"`)
}

func TestWithoutAMajority(t *testing.T) {
	t.Parallel()
	ada, ben, ctx := startBank(t, startRelay(t)), startDevice(t), t.Context()
	must(ben.Join(ctx, must(ada.Strand("bank").Invite(ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{As: "ben"}))
	ben.wantBalances(t, 100, 100)
	ada.node.Suspend()

	wantCode(t, errOf(ben.DB("bank", client.Fresh).Exec(ctx, balance)), failure.NoQuorum)
	got, _ := runBatch(t, ben.DB("bank", client.Fresh), "", chain("BEGIN", debit, credit, "COMMIT"))
	equal(t, got, "ok no_quorum skipped skipped") // a second error would end a program that uses @libsql/client
	got, _ = runBatch(t, ben.DB("bank", client.Fresh), "key", chain("BEGIN", debit, "COMMIT", credit))
	equal(t, got, "all no_quorum")
	equal(t, must(ben.DB("bank", client.Stale).Exec(ctx, balance)).Stale, true)
	id := must(ben.Strand("bank").Queue(ctx, client.Transaction{SQL: credit}))

	ada.node.Resume()
	equal(t, must(ben.Strand("bank").Await(ctx, id)).State, strandline.Committed)
	ben.wantBalances(t, 100, 110)
}

func TestAFarExpiryLeavesTheOutboxReadable(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	const outbox = "/v1/strands/bank/outbox"
	d.raw(t, "POST", outbox, `{"sql": "DELETE FROM ledger", "expires": "9999-12-31T23:59:59-23:00"}`).want(t, 200)
	d.raw(t, "GET", outbox, "").want(t, 200, "DELETE FROM ledger")
}

package api_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/network/wire"
)

func startPayments(t *testing.T) *device {
	t.Parallel()
	d := startBank(t)
	must(d.Strand("bank").Run(t.Context(), client.Transaction{SQL: "CREATE TABLE payments(key TEXT)"}))
	return d
}

func TestARequestOfSeveralWritesIsOneCommit(t *testing.T) {
	d := startPayments(t)
	db, long := d.DB("bank", client.Fresh), strings.Repeat("k", wire.MaxKey)
	before := must(db.Exec(t.Context(), "SELECT 1")).Position
	for range 2 {
		got, stamp := runBatch(t, db, long, loose(payment("a"), payment("a"), overdraw, "BEGIN", payment("b"), "COMMIT"))
		equal(t, got, "ok ok rejected ok ok ok")
		equal(t, stamp.Position, before+1)
		equal(t, must(d.Strand("bank").Withdraw(t.Context(), long)), before+1)
	}
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "b")}, []int64{2, 1})
}

func TestAWithdrawalEndsEveryWriteOfARequest(t *testing.T) {
	d := startPayments(t)
	wantCode(t, errOf(d.Strand("bank").Withdraw(t.Context(), "k")), failure.Rejected)
	for _, r := range d.pipeline(t, "k", executing(payment("a")), batchOf(always(payment("a"))), scriptOf(payment("a"), payment("a"))) {
		wantCode(t, errorOf(r.Err), failure.Rejected)
	}
	equal(t, d.payments(t, "a"), 0)
}

func TestAKeyedRequestThatSpansATransactionHoldsNoOther(t *testing.T) {
	d := startPayments(t)
	db, pay := d.DB("bank", client.Fresh), payment("a")
	for name, c := range map[string]struct {
		begun     bool
		steps     []hrana.Step
		staysOpen bool
	}{
		"a write before its BEGIN": {false, loose(pay, "BEGIN", pay), false},
		"a decline before it":      {false, loose("BEGIN", pay, "ROLLBACK", "BEGIN", pay), false},
		"a BEGIN that has a guard": {false, chain(guard("a"), "BEGIN", pay), false},
		"a write after its COMMIT": {true, chain(pay, "COMMIT", pay), true},
		"one after its ROLLBACK":   {true, loose("ROLLBACK", pay), false},
		"a BEGIN after its COMMIT": {true, loose(pay, "COMMIT", "BEGIN"), true},
	} {
		var begun hrana.Reply
		if c.begun {
			begun, _, _ = db.Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{executing("BEGIN")}}, "")
		}
		reply, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Baton: begun.Baton, Requests: []hrana.Request{batchOf(c.steps...), {Op: hrana.GetAutocommit}, {Op: hrana.CloseSQL, Stmt: hrana.Stmt{HasID: true}}}}, name)
		check(err)
		wantCode(t, errorOf(reply.Responses[0].Err), failure.Invalid)
		equal(t, reply.Responses[1].Autocommit, !c.staysOpen)
		equal(t, d.payments(t, "a"), 0)
		must(db.Batch(t.Context(), name, client.SQL(payment("b")))) // the key is still free
	}
}

// Its text doesn't show that it ends its transaction and writes again.
func TestAKeyedTransactionThatFailsCannotGoOnToOtherWrites(t *testing.T) {
	d := startPayments(t)
	failed := hrana.Cond{Kind: hrana.StepFailed, Step: 1}
	got, _ := runBatch(t, d.DB("bank", client.Fresh), "k", append(loose("BEGIN", overdraw),
		stepIf(failed, "ROLLBACK"), stepIf(failed, payment("a")), stepIf(failed, payment("a"))))
	equal(t, got, "ok rejected ok invalid invalid")
	equal(t, d.payments(t, "a"), 0)
}

func TestAKeyedRequestUsesItsStoredTextsAndSettings(t *testing.T) {
	d := startPayments(t)
	must(d.Strand("bank").Run(t.Context(), client.Transaction{SQL: "CREATE TABLE cards(id REFERENCES accounts ON DELETE CASCADE); INSERT INTO cards VALUES (1)"}))
	store := func(sql string) hrana.Request {
		return hrana.Request{Op: hrana.StoreSQL, Stmt: hrana.Stmt{SQL: sql, ID: 1, HasID: true}}
	}
	use, forget := hrana.Request{Op: hrana.Execute, Stmt: hrana.Stmt{ID: 1, HasID: true}}, hrana.Request{Op: hrana.CloseSQL, Stmt: hrana.Stmt{ID: 1, HasID: true}}
	for _, r := range d.pipeline(t, "k", executing("PRAGMA foreign_keys = OFF"), store("DELETE FROM accounts"), use, forget, store("INSERT INTO accounts VALUES (NULL, 7)"), use, use) {
		check(errorOf(r.Err))
	}
	d.wantBalances(t, 7, 7)
	equal(t, must(d.DB("bank", client.Fresh).Exec(t.Context(), "SELECT id FROM cards")).Rows(), [][]any{{int64(1)}})
	wantCode(t, errorOf(d.pipeline(t, "unknown", executing(payment("a")), executing(payment("a")), use)[0].Err), failure.Invalid)
	equal(t, d.payments(t, "a"), 0)
}

func TestARequestThatPassesALimitCommitsNothing(t *testing.T) {
	d := startPayments(t)
	for _, r := range d.pipeline(t, "k", executing(payment("a")), executing("INSERT INTO payments VALUES (zeroblob(2e7))")) {
		wantCode(t, errorOf(r.Err), failure.TooLarge)
	}
	equal(t, d.payments(t, "a"), 0)
}

const overdraw = "UPDATE accounts SET balance = balance - 150"

func TestAScriptThatFailsKeepsItsStartOnce(t *testing.T) {
	d := startPayments(t)
	failing := scriptOf(payment("a"), payment("a"), "UPDATE accounts SET balance = balance - 150", payment("b"))
	wantCode(t, errorOf(d.pipeline(t, "k", failing)[0].Err), failure.Rejected)
	must(d.DB("bank", client.Fresh).Exec(t.Context(), "UPDATE accounts SET balance = 1000"))
	wantCode(t, errorOf(d.pipeline(t, "k", failing)[0].Err), failure.Rejected)
	must(d.Strand("bank").Withdraw(t.Context(), "k"))
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "b")}, []int64{2, 0})
}

func TestKeysThatCouldBeTakenForOthersAreRefused(t *testing.T) {
	d := startPayments(t)
	s := must(d.node.Strand("bank"))
	for _, key := range []string{"M\xfcller", "M\uFFFDller", "order\n2"} {
		wantCode(t, errOf(s.Batch(t.Context(), paying("a"), strandline.Key(key))), failure.Invalid)
		wantCode(t, errOf(s.Queue(t.Context(), paying("a"), strandline.Key(key))), failure.Invalid)
		wantCode(t, errOf(s.Withdraw(t.Context(), key)), failure.Invalid)
		wantCode(t, errOf(s.Update(t.Context(), func(tx *strandline.Tx) error { return errOf(tx.Exec(payment("a"))) }, strandline.Key(key))), failure.Invalid)
	}
	d.raw(t, http.MethodPost, "/v1/strands/bank/sql", `{"sql": "`+payment("a")+`"}`, "Idempotency-Key", "M\xfcller").want(t, http.StatusBadRequest, "UTF-8")
	for _, r := range d.pipeline(t, "M\xfcller", executing(payment("a")), executing(payment("a"))) {
		wantCode(t, errorOf(r.Err), failure.Invalid)
	}
	for _, key := range []string{"Müller", "Möller"} {
		must(s.Batch(t.Context(), paying("a"), strandline.Key(key)))
	}
	equal(t, d.payments(t, "a"), 2)
}

func TestAKeyedTransactionThatUsesTheClockCanBeRepeated(t *testing.T) {
	d := startPayments(t)
	s := must(d.node.Strand("bank"))
	pay := func() strandline.Position {
		return must(s.Update(t.Context(), func(tx *strandline.Tx) error {
			return errOf(tx.Exec("INSERT INTO payments VALUES (uuid7() || random() || unixepoch('subsec') || strand_position())"))
		}, strandline.Key("k")))
	}
	first := pay()
	equal(t, pay(), first)
}

func TestAWithdrawalFailsNoTransactionOfARepeatThatCommitsNothing(t *testing.T) {
	d := startPayments(t)
	send := func() {
		for _, r := range d.pipeline(t, "k", executing("BEGIN"), executing(payment("undone")), executing("ROLLBACK"), executing(payment("a"))) {
			check(errorOf(r.Err))
		}
	}
	send()
	must(d.Strand("bank").Withdraw(t.Context(), "k"))
	send()
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "undone")}, []int64{1, 0})
}

func TestAConflictLeavesTheKeyFreeForTheRepeat(t *testing.T) {
	d := startPayments(t)
	db := d.DB("bank", client.Fresh)
	attempt := func(meanwhile string) error {
		tx := db.Begin()
		tx.SetKey("k")
		must(tx.Exec(t.Context(), balance))
		must(db.Exec(t.Context(), meanwhile))
		return errOf(tx.Commit(t.Context(), client.SQL(payment("a"))))
	}
	wantCode(t, attempt(debit), failure.Conflict)
	check(errors.Join(attempt("SELECT 1"), attempt("SELECT 1")))
	equal(t, d.payments(t, "a"), 1)
}

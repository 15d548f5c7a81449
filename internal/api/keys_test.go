package api_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/api/client"
	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/wire"
)

func startPayments(t *testing.T) *device {
	t.Parallel()
	d := startBank(t)
	must(d.Strand("bank").Run(t.Context(), client.Transaction{SQL: "CREATE TABLE payments(key TEXT)"}))
	return d
}

// leaveOpen sends a batch under a key, and abandons the transaction that it leaves open.
func (d *device) leaveOpen(t *testing.T, key string, batch hrana.Request) []hrana.Outcome {
	t.Helper()
	reply, _, err := d.DB("bank", client.Fresh).Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{batch}}, key)
	check(err)
	return reply.Responses[0].Steps
}

func TestEachWriteOfARequestCommitsOnceAndAWithdrawalEndsThemAll(t *testing.T) {
	d := startPayments(t)
	long := strings.Repeat("k", wire.MaxKey)
	gate := "SELECT require(" + isPaid("gate") + ", 'shut')"
	// A transaction that is abandoned leaves its places unused.
	request := batchOf(stepIf(hrana.Cond{}, payment("a")), stepIf(hrana.Cond{}, payment("a")), stepIf(hrana.Cond{}, gate),
		stepIf(hrana.Cond{}, "BEGIN"), stepIf(hrana.After(2), payment("b")), stepIf(hrana.After(2), "COMMIT"))
	for range 2 {
		steps := d.leaveOpen(t, long, request)
		check(errors.Join(errorOf(steps[0].Err), errorOf(steps[1].Err), errorOf(steps[4].Err), errorOf(steps[5].Err)))
	}
	last := must(d.DB("bank", client.Fresh).Exec(t.Context(), "SELECT 1")).Position
	equal(t, must(d.Strand("bank").Withdraw(t.Context(), long)), last)
	must(d.DB("bank", client.Fresh).Exec(t.Context(), payment("gate")))
	steps := d.pipeline(t, long, request)[0].Steps
	check(errorOf(steps[1].Err))
	wantCode(t, errorOf(steps[5].Err), failure.Rejected)
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "b")}, []int64{2, 0})
}

func TestAWithdrawalEndsAWriteThatARepeatWouldRunAlone(t *testing.T) {
	d := startPayments(t)
	// While the gate is shut, the last write is skipped in a transaction that is abandoned, which leaves its place unused.
	shut := hrana.Cond{Kind: hrana.StepFailed, Step: 1}
	request := batchOf(stepIf(hrana.Cond{}, payment("a")), stepIf(hrana.Cond{}, "SELECT require("+isPaid("gate")+", 'shut')"),
		stepIf(shut, "BEGIN"), stepIf(hrana.After(1), payment("b")))
	d.leaveOpen(t, "k", request)
	must(d.Strand("bank").Withdraw(t.Context(), "k"))
	must(d.DB("bank", client.Fresh).Exec(t.Context(), payment("gate")))
	wantCode(t, errorOf(d.pipeline(t, "k", request)[0].Steps[3].Err), failure.Rejected)
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "b")}, []int64{1, 0})
}

func TestARepeatDoesNotRunWhatItsFirstAttemptSkipped(t *testing.T) {
	d := startPayments(t)
	skipping := batchOf(stepIf(hrana.Cond{}, "SELECT require("+isPaid("gate")+", 'shut')"), stepIf(hrana.After(0), payment("bonus")), stepIf(hrana.Cond{}, payment("a")))
	for range 2 {
		steps := d.pipeline(t, "k", skipping)[0].Steps
		check(errors.Join(errorOf(steps[1].Err), errorOf(steps[2].Err)))
	}
	must(d.DB("bank", client.Fresh).Exec(t.Context(), payment("gate")))
	check(errorOf(d.pipeline(t, "k", skipping)[0].Steps[2].Err))
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "bonus")}, []int64{1, 0})
}

func TestARepeatDoesNotRunWhatItsFirstAttemptSkippedLast(t *testing.T) {
	d := startPayments(t)
	request := batchOf(stepIf(hrana.Cond{}, payment("a")), stepIf(hrana.After(0), "SELECT require("+isPaid("gate")+", 'shut')"),
		stepIf(hrana.After(1), payment("b")), stepIf(hrana.Cond{}, "SELECT 1"), stepIf(hrana.After(1), payment("b")))
	for range 2 {
		steps := d.pipeline(t, "k", request)[0].Steps
		check(errors.Join(errorOf(steps[0].Err), errorOf(steps[2].Err), errorOf(steps[4].Err)))
	}
	last := must(d.DB("bank", client.Fresh).Exec(t.Context(), "SELECT 1")).Position
	must(d.DB("bank", client.Fresh).Exec(t.Context(), payment("gate")))
	steps := d.pipeline(t, "k", request)[0].Steps
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "b")}, []int64{1, 0})
	wantCode(t, errorOf(steps[2].Err), failure.Invalid)
	equal(t, must(d.Strand("bank").Withdraw(t.Context(), "k")), last)
}

func TestARepeatDoesNotRunWhatWasSkippedBeforeAScriptOrATransaction(t *testing.T) {
	script := scriptOf(payment("c"), payment("c"))
	for name, c := range map[string]struct {
		first string
		then  hrana.Request
		paid  int64
	}{
		"a script":                    {payment("a"), script, 2},
		"a script that commits first": {"SELECT 1", script, 2},
		"a transaction that reads":    {payment("a"), batchOf(stepIf(hrana.Cond{}, "BEGIN"), stepIf(hrana.After(0), "SELECT 1"), stepIf(hrana.After(1), "COMMIT")), 0},
		"one that rolls back":         {payment("a"), batchOf(stepIf(hrana.Cond{}, "BEGIN"), stepIf(hrana.After(0), payment("c")), stepIf(hrana.Cond{}, "ROLLBACK")), 0},
	} {
		t.Run(name, func(t *testing.T) {
			d := startPayments(t)
			request := batchOf(stepIf(hrana.Cond{}, c.first), stepIf(hrana.Cond{}, "SELECT require("+isPaid("gate")+", 'shut')"), stepIf(hrana.After(1), payment("b")))
			for range 2 {
				responses := d.pipeline(t, "k", request, c.then)
				check(errors.Join(errorOf(responses[0].Steps[2].Err), errorOf(responses[1].Err)))
			}
			must(d.DB("bank", client.Fresh).Exec(t.Context(), payment("gate")))
			steps := d.pipeline(t, "k", request, c.then)[0].Steps
			equal(t, []int64{d.payments(t, "b"), d.payments(t, "c")}, []int64{0, c.paid})
			wantCode(t, errorOf(steps[2].Err), failure.Invalid)
		})
	}
}

func TestAScriptThatFailsKeepsItsStartOnce(t *testing.T) {
	d := startPayments(t)
	failing := scriptOf(payment("a"), payment("a"), "UPDATE accounts SET balance = balance - 150", payment("b"))
	wantCode(t, errorOf(d.pipeline(t, "k", failing)[0].Err), failure.Rejected)
	must(d.DB("bank", client.Fresh).Exec(t.Context(), "UPDATE accounts SET balance = 1000"))
	wantCode(t, errorOf(d.pipeline(t, "k", failing)[0].Err), failure.Rejected)
	must(d.Strand("bank").Withdraw(t.Context(), "k"))
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "b")}, []int64{2, 0})
}

// commitWithoutParts commits a write as releases that only numbered a request's writes did.
func (d *device) commitWithoutParts(t *testing.T, key string, number int, paidKey string) {
	t.Helper()
	for before := d.payments(t, paidKey); d.payments(t, paidKey) == before; time.Sleep(10 * time.Millisecond) {
		d.sendWithoutParts(wire.NumberedKey(key, number), payment(paidKey))
	}
}

// sendWithoutParts doesn't wait. The write runs before the device's later ones.
func (d *device) sendWithoutParts(numberedKey, sql string) {
	inner := node.Unwrap(d.node)
	id := must(inner.Strand("bank")).ID()
	program := must(engine.OneShot([]engine.Statement{{SQL: sql}}, engine.OneShotOptions{}))
	m := &wire.Submit{Incarnation: ids.Nonce(), Floor: 1, JoinedAt: 1, Transactions: []*wire.Transaction{{Sequence: 1, Program: program, Key: numberedKey}}}
	inner.Receive(inner.Device(), link.Urgent, wire.Marshal(&wire.Envelope{Strand: id[:], Body: &wire.Envelope_Submit{Submit: m}}))
}

func TestARequestThatAnEarlierReleaseRanDoesNotCommitAgain(t *testing.T) {
	d := startPayments(t)
	for key, number := range map[string]int{"reads took no number": 1, "reads took one": 2} {
		d.commitWithoutParts(t, key, number, key)
		for _, r := range d.pipeline(t, key, executing("BEGIN"), executing("SELECT 1"), executing("COMMIT"), executing(payment(key))) {
			check(errorOf(r.Err))
		}
		must(d.Strand("bank").Withdraw(t.Context(), key))
		equal(t, d.payments(t, key), 1)
	}
	d.commitWithoutParts(t, "cut short", 1, "twin")
	responses := d.pipeline(t, "cut short", executing(payment("twin")), executing(payment("twin")))
	check(errorOf(responses[0].Err))
	wantCode(t, errorOf(responses[1].Err), failure.Invalid)
	equal(t, d.payments(t, "twin"), 1)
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

func TestARepeatRunsWhatItsFirstAttemptSkippedForAConflict(t *testing.T) {
	d := startPayments(t)
	db := d.DB("bank", client.Fresh)
	attempt := func(meanwhile string) []hrana.Outcome {
		begun, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{executing("BEGIN"), executing("SELECT balance FROM accounts")}}, "")
		check(err)
		must(db.Exec(t.Context(), meanwhile))
		rest := batchOf(stepIf(hrana.Cond{}, payment("a")), stepIf(hrana.After(0), "COMMIT"),
			stepIf(hrana.After(1), payment("b")), stepIf(hrana.After(2), payment("c")), stepIf(hrana.Cond{}, payment("d")))
		reply, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Baton: begun.Baton, Requests: []hrana.Request{rest}}, "k")
		check(err)
		return reply.Responses[0].Steps
	}
	wantCode(t, errorOf(attempt(debit)[1].Err), failure.Conflict)
	for _, step := range attempt("SELECT 1") {
		check(errorOf(step.Err))
	}
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "b"), d.payments(t, "c"), d.payments(t, "d")}, []int64{1, 1, 1, 1})
}

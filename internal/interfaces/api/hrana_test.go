package api_test

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

const (
	debit     = "UPDATE accounts SET balance = balance - 10 WHERE id = 1"
	credit    = "UPDATE accounts SET balance = balance + 10 WHERE id = 2"
	overdraft = "UPDATE accounts SET balance = -1"
	balance   = "SELECT balance FROM accounts WHERE id = 1"
)

// chain makes each step depend on the one before.
func chain(texts ...string) (steps []hrana.Step) {
	for i, text := range texts {
		steps = append(steps, hrana.Step{If: hrana.After(i - 1), Stmt: client.SQL(text)})
	}
	return steps
}

// loose makes steps with no conditions.
func loose(texts ...string) (steps []hrana.Step) {
	for _, text := range texts {
		steps = append(steps, hrana.Step{Stmt: client.SQL(text)})
	}
	return steps
}

// runBatch sums up each step as ok, skipped or the code of its error.
func runBatch(t *testing.T, db *client.DB, key string, steps []hrana.Step) (summary string, stamp strandline.Stamp) {
	t.Helper()
	reply, stamp, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{{Op: hrana.Batch, Steps: steps}, {Op: hrana.Close}}}, key)
	check(err)
	if whole := reply.Responses[0].Err; whole != nil {
		return "all " + string(whole.Failure().Code), stamp
	}
	var words []string
	for _, step := range reply.Responses[0].Steps {
		switch {
		case step.Err != nil:
			words = append(words, string(step.Err.Failure().Code))
		case step.Result != nil:
			words = append(words, "ok")
		default:
			words = append(words, "skipped")
		}
	}
	return strings.Join(words, " "), stamp
}

func TestBatches(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	db := d.DB("bank", client.Fresh)
	for _, c := range []struct {
		name          string
		steps         []hrana.Step
		want          string
		first, second int64
	}{
		{"a chain commits whole", chain("BEGIN", debit, credit, "COMMIT"), "ok ok ok ok", 90, 110},
		{"a failure undoes a chain", chain("BEGIN", debit, overdraft, credit, "COMMIT"), "ok ok rejected skipped skipped", 100, 100},
		{
			"steps that do nothing don't shift the blame",
			chain("BEGIN", "PRAGMA foreign_keys=off", "-- nothing", overdraft, "END"), "ok ok ok rejected skipped", 100, 100,
		},
		{
			"what follows a failed chain waits for its rollback",
			append(chain("BEGIN", overdraft, "COMMIT"), loose(debit, "ROLLBACK", credit)...), "ok rejected skipped sql ok ok", 100, 110,
		},
		{"savepoints work in a chain", chain("BEGIN", debit, "SAVEPOINT a", credit, "ROLLBACK TO a", "COMMIT"), "ok ok ok ok ok ok", 90, 100},
		{"a chain that rolls back", chain("BEGIN", debit, "ROLLBACK", "COMMIT"), "ok ok ok sql", 100, 100},
		{"without conditions a transaction outlives a failure", loose("BEGIN", debit, overdraft, credit, "COMMIT"), "ok ok rejected ok ok", 90, 110},
		{"without BEGIN each step commits", loose(debit, overdraft, credit), "ok rejected ok", 90, 110},
		{"closing rolls back", chain("BEGIN", debit), "ok ok", 100, 100},
		{"OR ROLLBACK leaves no half to commit", loose("BEGIN", debit, "UPDATE OR ROLLBACK accounts SET balance = -1", credit, "COMMIT"),
			"ok ok rejected rejected rejected", 100, 100},
		{"READONLY refuses writes", chain("BEGIN TRANSACTION READONLY", debit, "COMMIT"), "ok sql skipped", 100, 100},
		{"a savepoint begins nothing", loose("SAVEPOINT a", debit, "ROLLBACK TO a"), "sql sql sql", 100, 100},
		{"misplaced control", loose("COMMIT", "SAVEPOINT a", "ROLLBACK", "BEGIN", "BEGIN"), "sql sql ok ok sql", 100, 100},
	} {
		t.Run(c.name, func(t *testing.T) {
			must(db.Exec(t.Context(), "UPDATE accounts SET balance = 100"))
			got, _ := runBatch(t, db, "", c.steps)
			equal(t, got, c.want)
			d.wantBalances(t, c.first, c.second)
		})
	}
}

// Run step by step, most of these would conflict, since each reads what the others change.
func TestChainsAreOneShot(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	var (
		clients   sync.WaitGroup
		positions sync.Map
	)
	for range 50 {
		clients.Go(func() {
			reply, err := d.DB("bank", client.Stale).Batch(t.Context(), "", client.SQL(balance), client.SQL("UPDATE accounts SET balance = balance + 1"))
			if _, repeated := positions.LoadOrStore(reply.Position, true); err != nil || repeated || reply.Stale {
				t.Errorf("got %+v, %v", reply.Stamp, err)
			}
		})
	}
	clients.Wait()
	d.wantBalances(t, 150, 150)
}

func TestInteractiveTransactions(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t), t.Context()
	db, eager := d.DB("bank", client.Fresh), d.DB("bank", client.Optimistic)

	raw, guarded, reader, optimistic := db.Begin(), eager.BeginImmediate(), db.Begin(), eager.BeginImmediate()
	before := must(raw.Exec(ctx, balance))
	equal(t, before.Stale, false)
	equal(t, must(guarded.Exec(ctx, "SELECT balance >= 10 FROM accounts WHERE id = 1")).Stale, true)
	must(reader.Exec(ctx, balance))
	must(optimistic.Exec(ctx, balance))
	other := must(db.Exec(ctx, debit))

	wantCode(t, errOf(raw.Commit(ctx, client.SQL(debit))), failure.Conflict)
	wantCode(t, errOf(optimistic.Commit(ctx)), failure.Conflict) // though it wrote nothing
	equal(t, must(reader.Exec(ctx, balance)).Rows(), before.Rows())
	equal(t, must(reader.Commit(ctx)).Stamp, before.Stamp)
	if commit := must(guarded.Commit(ctx, client.SQL(debit))); commit.Position <= other.Position || commit.Stale {
		t.Errorf("committed at %+v, after %+v", commit.Stamp, other.Stamp)
	}
	d.wantBalances(t, 80, 100)
}

func TestRowIDsAndCounts(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t), t.Context()
	db := d.DB("bank", client.Fresh)
	const hidden, declared = "INSERT INTO ledger VALUES (uuid7(), 1)", "INSERT INTO accounts VALUES (NULL, 1)"

	first, second := db.Begin(), db.Begin()
	equal(t, *must(first.Exec(ctx, hidden)).Results[0], hrana.Result{RowsAffected: 1})
	equal(t, *must(second.Exec(ctx, declared)).Results[0], hrana.Result{RowsAffected: 1, LastInsertID: 3, HasLastInsertID: true})
	equal(t, must(db.Exec(ctx, hidden)).Results[0].LastInsertID, 1)
	must(db.Exec(ctx, declared))
	must(first.Commit(ctx))
	wantCode(t, errOf(second.Commit(ctx)), failure.Conflict)

	counted := db.Begin()
	must(counted.Exec(ctx, "DELETE FROM ledger"))
	must(db.Exec(ctx, hidden))
	wantCode(t, errOf(counted.Commit(ctx)), failure.Conflict)
}

func TestReadLevels(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t), t.Context()
	write := must(d.DB("bank", client.Remote).Exec(ctx, debit))
	for _, level := range []client.Level{client.Fresh, client.Stale, client.Remote} {
		db := d.DB("bank", level)
		tx := db.Begin()
		for _, read := range []client.Reply{
			must(db.Exec(ctx, balance)), must(db.Batch(ctx, "", client.SQL("SELECT 1"), client.SQL(balance))), must(tx.Exec(ctx, balance)),
		} {
			equal(t, read.Rows(), [][]any{{int64(90)}})
			equal(t, read.Stamp, strandline.Stamp{Position: write.Position, Stale: level == client.Stale, Remote: level == client.Remote})
		}
		check(tx.Rollback(ctx))
	}
	_, stamp := runBatch(t, d.DB("bank", client.Stale), "", loose(balance, debit))
	equal(t, stamp, strandline.Stamp{Position: write.Position + 1, Stale: true}) // the write doesn't hide the stale read
}

func TestIdempotencyKey(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t), t.Context()
	db := d.DB("bank", client.Fresh)
	pay := []client.Stmt{client.SQL(debit + " RETURNING balance"), client.SQL(credit)}
	first := must(db.Batch(ctx, "one", pay...))
	equal(t, must(db.Batch(ctx, "one", pay...)), first)
	d.wantBalances(t, 90, 110)
	if _, err := db.Batch(ctx, "one", client.SQL(credit)); err == nil {
		t.Error("a key was accepted for other SQL")
	}

	for range 2 {
		got, _ := runBatch(t, db, "two", loose(debit, debit))
		equal(t, got, "ok ok")
	}
	d.wantBalances(t, 70, 110)

	for range 2 {
		got, _ := runBatch(t, db, "three", loose("BEGIN", debit, "COMMIT"))
		equal(t, got, "ok ok ok")
	}
	d.wantBalances(t, 60, 110)
}

func TestBatons(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t), t.Context()
	send := func(level client.Level, baton, text string) (hrana.Reply, error) {
		reply, _, err := d.DB("bank", level).Pipeline(ctx,
			hrana.Pipeline{Baton: baton, Requests: []hrana.Request{{Op: hrana.Execute, Stmt: client.SQL(text)}}}, "")
		check(err)
		return reply, errorOf(reply.Responses[0].Err)
	}
	idle := must(send(client.Fresh, "", balance)).Baton
	begun := must(send(client.Fresh, idle, "BEGIN")).Baton
	written := must(send(client.Fresh, begun, debit)).Baton
	d.raw(t, "POST", "/strands/bank/v2/pipeline", `{"baton":"`+begun+`","requests":[`+sending(debit)+`]}`).want(t, 200, "STREAM_EXPIRED")
	wantCode(t, errOf(send(client.Stale, written, "COMMIT")), failure.Invalid)

	open := must(send(client.Fresh, "", "BEGIN")).Baton
	d.Close()
	check(d.server.Shutdown(ctx))
	d.serve()
	wantCode(t, errOf(send(client.Fresh, open, debit)), failure.SnapshotExpired)
	must(send(client.Fresh, idle, balance))
	d.wantBalances(t, 100, 100)
}

func TestStreamRequests(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	d.raw(t, "POST", "/strands/bank//v3/pipeline", `{"requests":[
		{"type":"store_sql","sql_id":7,"sql":"SELECT balance, :x AS x FROM accounts WHERE id = ?2"},
		{"type":"store_sql","sql_id":7,"sql":""},
		{"type":"describe","sql_id":7},
		{"type":"execute","stmt":{"sql_id":7,"args":[{"type":"null"},{"type":"float","value":1}],"named_args":[{"name":"x","value":{"type":"blob","base64":"AQ=="}}]}},
		{"type":"close_sql","sql_id":7},
		{"type":"execute","stmt":{"sql_id":7}},
		{"type":"sequence","sql":"`+debit+`; BEGIN; `+credit+`; SELECT nonsense; COMMIT"},
		{"type":"get_autocommit"},
		{"type":"close"},
		{"type":"get_autocommit"}]}`).want(t, 200,
		`{"baton":null,`,
		`sql_id 7 is already in use`,
		`{"params":[{"name":":x"},{"name":"?2"}],"cols":[{"name":"balance","decltype":"INT"},{"name":"x","decltype":null}],"is_explain":false,"is_readonly":true}`,
		`"rows":[[{"type":"integer","value":"100"},{"type":"blob","base64":"AQ"}]]`,
		`no SQL text is stored`,
		`nonsense`,
		`"is_autocommit":false`,
		`the stream is closed`)
	d.wantBalances(t, 90, 100)
}

func TestCursor(t *testing.T) {
	t.Parallel()
	r := startBank(t).raw(t, "POST", "/stale/bank/v3/cursor", `{"batch":{"steps":[
		{"stmt":{"sql":"SELECT id FROM accounts"}},
		{"stmt":{"sql":"SELECT 1"},"condition":{"type":"error","step":0}},
		{"stmt":{"sql":"COMMIT"}}]}}`)
	r.want(t, 200, `{"baton":"`)
	equal(t, strings.Split(r.body, "\n")[1:], []string{
		`{"type":"step_begin","step":0,"cols":[{"name":"id","decltype":"INTEGER"}]}`,
		`{"type":"row","row":[{"type":"integer","value":"1"}]}`,
		`{"type":"row","row":[{"type":"integer","value":"2"}]}`,
		`{"type":"step_end","affected_row_count":0,"last_insert_rowid":null}`,
		`{"type":"step_error","step":2,"error":{"message":"cannot commit - no transaction is active","code":"STRANDLINE_SQL"}}`,
		``,
	})
	equal(t, r.header.Get("Strandline-Stale"), "true")
}

func TestMigrationWithForeignKeysOff(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t), t.Context()
	db := d.DB("bank", client.Fresh)
	must(db.Batch(ctx, "", client.SQL("CREATE TABLE cards(account REFERENCES accounts ON DELETE CASCADE)"), client.SQL("INSERT INTO cards VALUES (1)")))
	migrate := func(texts ...string) string {
		got, _ := runBatch(t, db, "", chain(append(append([]string{"PRAGMA foreign_keys=off", "BEGIN"}, texts...), "COMMIT")...))
		return got
	}
	equal(t, migrate("DELETE FROM accounts"), "ok ok ok rejected")
	equal(t, migrate("CREATE TABLE new(id INTEGER PRIMARY KEY, balance)", "INSERT INTO new SELECT * FROM accounts",
		"DROP TABLE accounts", "ALTER TABLE new RENAME TO accounts"), "ok ok ok ok ok ok ok")
	equal(t, must(db.Exec(ctx, "SELECT count(*) FROM cards")).Rows(), [][]any{{int64(1)}})
}

func TestHranaMistakes(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	const empty = `{"requests":[]}`
	d.raw(t, "GET", "/strands/bank/v3", "").want(t, 200)
	d.raw(t, "GET", "/strands/bank/v3-protobuf", "").want(t, 404)
	d.raw(t, "POST", "/strands/v2/pipeline", empty).want(t, 404, "trailing slash")
	d.raw(t, "POST", "/v2/pipeline", empty).want(t, 404, "/strands/NAME/")
	d.raw(t, "POST", "/strands/nope/v2/pipeline", empty).want(t, 404, "STRANDLINE_NOT_FOUND")
	d.raw(t, "POST", "/strands/bank/v2/pipeline", `{"requests":[`).want(t, 400, "STRANDLINE_INVALID")
	d.raw(t, "POST", "/strands/bank/v2/pipeline", strings.Repeat(" ", 64<<20+1)).want(t, http.StatusRequestEntityTooLarge, "STRANDLINE_TOO_LARGE")
	d.raw(t, "POST", "/strands/bank/v2/pipeline", `{"requests":[{"type":"store_sql","sql_id":1,"sql":"`+strings.Repeat(" ", 1<<20+1)+`"}]}`).
		want(t, 200, "STRANDLINE_TOO_LARGE")
}

func TestAReplyIsBounded(t *testing.T) {
	t.Parallel()
	const big = "SELECT zeroblob(15e6)"
	got, _ := runBatch(t, startBank(t).DB("bank", client.Stale), "", loose(append(slices.Repeat([]string{big}, 9), debit)...))
	equal(t, got, strings.Repeat("ok ", 9)+"too_large")
}

func TestForeignKeysGoOffInsideATransaction(t *testing.T) {
	t.Parallel()
	d, ctx := startBank(t), t.Context()
	db := d.DB("bank", client.Fresh)
	must(db.Batch(ctx, "", client.SQL("CREATE TABLE cards(account REFERENCES accounts ON DELETE CASCADE)"), client.SQL("INSERT INTO cards VALUES (1)")))
	for _, steps := range []func(...string) []hrana.Step{chain, loose} {
		got, _ := runBatch(t, db, "", steps("BEGIN", "PRAGMA foreign_keys = OFF", "CREATE TABLE new(id INTEGER PRIMARY KEY, balance)",
			"INSERT INTO new SELECT * FROM accounts", "DROP TABLE accounts", "ALTER TABLE new RENAME TO accounts", "COMMIT"))
		equal(t, got, "ok ok ok ok ok ok ok")
		equal(t, must(db.Exec(ctx, "SELECT count(*) FROM cards")).Rows(), [][]any{{int64(1)}})
	}
	d.raw(t, "POST", "/v1/strands/bank/sql", `{"sql":"PRAGMA foreign_keys = OFF"}`).want(t, 400, "one transaction only")
}

func TestRefusalsAreStamped(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	position := strconv.FormatUint(must(d.Strand("bank").Status(t.Context())).Position, 10)
	for _, c := range []struct{ level, sql, stale string }{
		{"strands", overdraft, "false"},
		{"strands", "SELECT require(0, 'no')", "false"},
		{"remote", "SELECT require(0, 'no')", "false"},
		{"stale", "SELECT require(0, 'no')", "true"},
	} {
		piped := d.raw(t, "POST", "/"+c.level+"/bank/v2/pipeline", `{"requests":[{"type":"execute","stmt":{"sql":"`+c.sql+`"}}]}`)
		piped.want(t, 200, "SQLITE_CONSTRAINT")
		plain := d.raw(t, "POST", "/v1/strands/bank/sql", `{"sql":"`+c.sql+`","read":"`+strings.Replace(c.level, "strands", "fresh", 1)+`"}`)
		plain.want(t, 422)
		for _, r := range []reply{piped, plain} {
			equal(t, []string{r.header.Get("Strandline-Position"), r.header.Get("Strandline-Stale")}, []string{position, c.stale})
		}
	}
}

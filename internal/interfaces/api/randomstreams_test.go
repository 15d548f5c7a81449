package api_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// plainStream is a SQLite connection, with only the differences that docs/libsql.md lists.
type plainStream struct {
	*sqlite3.Conn
	// held says that statements fail until the transaction's end is sent.
	held bool
	// mayBeUndone says that the last request failed inside a transaction, on its way to a COMMIT. A stream may have sent them together.
	mayBeUndone bool
	// keyed says that the leader runs the whole pipeline at once.
	keyed bool
}

// probe follows each random request, to show whether it has undone its transaction.
const probe = "SELECT 1"

var errHeld = errors.New("the transaction is undone")

func (p *plainStream) autocommit() bool { return p.GetAutocommit() && !p.held }

func (p *plainStream) query(sql string) (rows [][]any, _ error) {
	stmt, _, err := p.Prepare(sql)
	if err != nil {
		return nil, err
	}
	defer stmt.Close()
	for stmt.Step() {
		row := make([]any, stmt.ColumnCount())
		check(stmt.Columns(row...))
		rows = append(rows, row)
	}
	return rows, stmt.Err()
}

func (p *plainStream) run(sql string) hrana.Outcome {
	var rows [][]any
	var err error
	switch wasOpen := !p.GetAutocommit(); {
	case sql == "ROLLBACK" && !wasOpen:
		p.held = false
	case p.held:
		p.held, err = sql != "COMMIT", errHeld
	default:
		if rows, err = p.query(sql); err != nil && wasOpen && sql == "COMMIT" {
			check(p.Exec("ROLLBACK"))
		} else if err != nil && wasOpen {
			p.held = p.GetAutocommit()
		}
	}
	if err != nil {
		return hrana.Outcome{Err: &hrana.Error{Message: err.Error()}}
	}
	return hrana.Outcome{Result: &hrana.Result{Rows: rows}}
}

func (p *plainStream) answer(q hrana.Request) (r hrana.Response) {
	switch q.Op {
	case hrana.Execute:
		o := p.run(q.Stmt.SQL)
		r.Result, r.Err = o.Result, o.Err
	case hrana.Sequence:
		for i, sql := range must(sqltext.Split(q.Stmt.SQL)) {
			wasOpen := !p.autocommit()
			if r.Err = p.run(sql).Err; r.Err != nil {
				p.held = p.held || i > 0 && wasOpen && sql == "COMMIT" && !p.keyed // the reply doesn't show that it was reached
				break
			}
		}
	case hrana.Batch:
		r.Steps = make([]hrana.Outcome, len(q.Steps))
		for i, step := range q.Steps {
			if step.If.Holds(r.Steps[:i], p.autocommit()) {
				r.Steps[i] = p.run(step.Stmt.SQL)
			}
		}
	default:
		r.Autocommit = p.autocommit()
	}
	skippedCommit := len(q.Steps) > 0 && q.Steps[len(q.Steps)-1].Stmt.SQL == "COMMIT" && r.Steps[len(q.Steps)-1] == hrana.Outcome{}
	p.mayBeUndone = skippedCommit && !p.autocommit() || r.Err != nil && strings.HasSuffix(q.Stmt.SQL, ";COMMIT") && (p.keyed || !p.autocommit())
	return r
}

// narrate tells what a client learns. The steps of a batch that has an error may have empty results.
func narrate(q hrana.Request, r hrana.Response) string {
	failed := slices.ContainsFunc(r.Steps, func(o hrana.Outcome) bool { return o.Err != nil })
	tell := func(sql string, o hrana.Outcome, hidesRows bool) string {
		switch {
		case o.Err != nil:
			return sql + " failed; "
		case o.Result == nil:
			return sql + " gave nothing; "
		case hidesRows:
			return sql + " ran; "
		}
		return fmt.Sprint(sql, " gave ", o.Result.Rows, "; ")
	}
	story := fmt.Sprint(q.Op, " ", tell(q.Stmt.SQL, hrana.Outcome{Result: r.Result, Err: r.Err}, false), r.Autocommit, " ")
	for i, o := range r.Steps {
		story += tell(q.Steps[i].Stmt.SQL, o, failed && q.Steps[len(q.Steps)-1].If.IsAfter(len(q.Steps)-2))
	}
	return story
}

// randomRequest has a failure of some kind at about every fourth statement.
func randomRequest(random *rand.Rand) hrana.Request {
	pick := func(texts ...string) string {
		note := fmt.Sprintf("INSERT INTO log VALUES (%d) RETURNING n", random.IntN(100))
		texts = append(texts, note, note, note, note, "SELECT group_concat(n) FROM log", "SELECT count(*) FROM cascading", "DELETE FROM parent WHERE id = 2",
			"DELETE FROM parent", "SELECT nonsense", "INSERT INTO late VALUES (8)", "INSERT OR ROLLBACK INTO parent VALUES (9), (1)")
		return texts[random.IntN(len(texts))]
	}
	anything := func() string {
		return pick("BEGIN IMMEDIATE", "BEGIN IMMEDIATE", "BEGIN IMMEDIATE", "COMMIT", "COMMIT", "ROLLBACK")
	}
	switch random.IntN(7) {
	case 0:
		return batchOf(chain("BEGIN IMMEDIATE", pick(), pick(), "COMMIT")...)
	case 1:
		return batchOf(chain(anything(), pick(), "COMMIT")...)
	case 2:
		return batchOf(loose(anything(), anything(), anything())...)
	case 3:
		return scriptOf(pick("BEGIN IMMEDIATE", "BEGIN IMMEDIATE"), pick(), pick("COMMIT", "COMMIT", "COMMIT"))
	default:
		return executing(anything())
	}
}

func TestRandomStreamsMatchSQLite(t *testing.T) {
	t.Parallel()
	devices := startEachKindOfDevice(t)
	levels := []client.Level{client.Fresh, client.Stale, client.WithQueued, client.Remote, client.Optimistic}
	plain := &plainStream{Conn: must(sqlite3.Open(":memory:"))}
	defer plain.Close()
	check(plain.Exec("PRAGMA foreign_keys = ON;" + familySchema))
	for seed := range 450 {
		random, d, level := rand.New(rand.NewPCG(uint64(seed), 4)), devices[seed%3], levels[seed%5]
		if seed%3 == 2 && (level == client.Stale || level == client.WithQueued) { // it has no copy
			level = client.Fresh
		}
		check(plain.Exec(familyReset))
		check(runScript(t, d, "bank", familyReset))
		must(d.Strand("bank").Run(t.Context(), client.Transaction{SQL: familyState})) // so that its replica is current
		var baton string
		var story []string
		send := func(key string, requests ...hrana.Request) {
			asking := []hrana.Request{{Op: hrana.GetAutocommit}}
			requests = slices.Concat(asking, requests, asking) // with only the last, it would pass for the serverless client
			reply, _, err := d.DB("bank", level).Pipeline(t.Context(), hrana.Pipeline{Baton: baton, Requests: requests}, key)
			check(err)
			baton, plain.keyed = reply.Baton, key != ""
			for i, q := range requests {
				if q.Stmt.SQL == probe && reply.Responses[i].Err != nil && plain.mayBeUndone {
					plain.held = true
					_ = plain.Exec("ROLLBACK") // unless it is undone already
				}
				want, got := narrate(q, plain.answer(q)), narrate(q, reply.Responses[i])
				if story = append(story, got); got != want {
					t.Fatalf("seed %d, %s, key %q:\n%s\nwant %s\n%+v", seed, level, key, strings.Join(story, "\n"), want, told(reply.Responses))
				}
			}
		}
		for i := range 6 {
			requests := []hrana.Request{randomRequest(random), executing(probe), randomRequest(random), executing(probe), executing("ROLLBACK")}
			if seed%2 == 0 && plain.autocommit() && random.IntN(2) == 0 { // a keyed request must end its transactions, to hold several
				send(fmt.Sprint("seed ", seed, " request ", i), requests...)
			} else {
				send("", requests[:2+2*random.IntN(2)]...)
			}
		}
		send("", executing("ROLLBACK"))
		equal(t, must(devices[0].Strand("bank").Run(t.Context(), client.Transaction{SQL: familyState})).Rows, must(plain.query(familyState)))
	}
}

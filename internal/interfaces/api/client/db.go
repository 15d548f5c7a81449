package client

import (
	"cmp"
	"context"
	"errors"
	"net/url"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

// Stmt is a statement for a [DB]. Its arguments are nil, int, int64, float64, string or []byte.
type Stmt = hrana.Stmt

// SQL makes a Stmt.
func SQL(text string, args ...any) Stmt { return Stmt{SQL: text, Args: args} }

// Reply is what some statements produced. Its Stamp is also set beside an error, if the node gave one.
type Reply struct {
	strandline.Stamp
	// Results has one entry for each statement.
	Results []*hrana.Result
	// Succeeded counts, beside a transaction's error, the statements of that request which ran before it.
	Succeeded int
}

// Rows returns the rows of the last statement.
func (r Reply) Rows() [][]any {
	if len(r.Results) == 0 {
		return nil
	}
	return r.Results[len(r.Results)-1].Rows
}

// DB is one strand over Hrana, at one read level. It is safe for concurrent use.
type DB struct {
	pool *pool
	head string // of every request
}

// DB names a strand, by name or id. It makes no request.
func (c *Client) DB(name string, level Level) *DB {
	root := "strands"
	if level != "" && level != Fresh {
		root = string(level)
	}
	return &DB{pool: &c.pool, head: "POST /" + root + "/" + url.PathEscape(name) + "/v3/pipeline HTTP/1.1\r\n" +
		"Host: " + c.pool.address + "\r\nAuthorization: Bearer " + c.token + "\r\n"}
}

var errShortReply = errors.New("the node's reply doesn't match the request")

// Exec runs one statement: a read at the DB's level, or a one-shot write.
func (db *DB) Exec(ctx context.Context, sql string, args ...any) (Reply, error) {
	requests := []hrana.Request{{Op: hrana.Execute, Stmt: SQL(sql, args...)}, {Op: hrana.Close}}
	answer, stamp, err := db.Pipeline(ctx, hrana.Pipeline{Requests: requests}, "")
	if err != nil {
		return Reply{}, err
	}
	response := answer.Responses[0]
	if response.Err != nil {
		return Reply{Stamp: stamp}, response.Err.Failure()
	}
	return Reply{Stamp: stamp, Results: []*hrana.Result{response.Result}}, nil
}

// Batch runs statements as one transaction in one request, one-shot if any of them writes.
// A key that is not empty makes it safe to repeat.
func (db *DB) Batch(ctx context.Context, key string, statements ...Stmt) (Reply, error) {
	tx := Tx{db: db, begin: "BEGIN", key: key}
	return tx.Commit(ctx, statements...)
}

// Begin returns a transaction that reads at the DB's level. Nothing is sent until its first statement.
func (db *DB) Begin() *Tx { return &Tx{db: db, begin: "BEGIN"} }

// BeginImmediate returns a transaction that is declared to write. It reads fresh, committed data, unless the DB is Optimistic.
func (db *DB) BeginImmediate() *Tx { return &Tx{db: db, begin: "BEGIN IMMEDIATE"} }

// BeginReadOnly is Begin for a transaction that refuses writes.
func (db *DB) BeginReadOnly() *Tx { return &Tx{db: db, begin: "BEGIN TRANSACTION READONLY"} }

// Tx is an interactive transaction. Each call is one request. End it with Commit or Rollback.
type Tx struct {
	db    *DB
	begin string // the statement that has yet to start it
	baton string
	key   string
	// settings go to its stream before it starts.
	settings []string
}

// Under has a transaction that has yet to start run under settings such as PRAGMA foreign_keys = OFF.
func (t *Tx) Under(settings []string) *Tx {
	t.settings = settings
	return t
}

// SetKey gives the transaction an idempotency key.
func (t *Tx) SetKey(key string) { t.key = key }

// Exec runs one statement.
func (t *Tx) Exec(ctx context.Context, sql string, args ...any) (Reply, error) {
	return t.Run(ctx, SQL(sql, args...))
}

// Run runs statements in order, and stops at the first that fails. The transaction stays open.
func (t *Tx) Run(ctx context.Context, statements ...Stmt) (Reply, error) {
	return t.send(ctx, statements, false)
}

// Commit runs any last statements and commits, in one request. If one of them fails, the transaction is rolled back.
// The Reply's position is the commit's.
func (t *Tx) Commit(ctx context.Context, last ...Stmt) (Reply, error) { return t.send(ctx, last, true) }

// Rollback ends the transaction. It does nothing if the transaction has ended.
// After an Optimistic BeginImmediate, an error says that what the transaction saw may not be current.
func (t *Tx) Rollback(ctx context.Context) error {
	baton := t.baton
	t.begin, t.baton = "", ""
	if baton == "" {
		return nil
	}
	answer, _, err := t.db.Pipeline(ctx, hrana.Pipeline{Baton: baton, Requests: []hrana.Request{{Op: hrana.Close}}}, "")
	return cmp.Or(err, closingError(answer))
}

// closingError returns the error of the close that ends a pipeline, if there is either.
func closingError(answer hrana.Reply) error {
	if n := len(answer.Responses); n > 0 && answer.Responses[n-1].Err != nil {
		return answer.Responses[n-1].Err.Failure()
	}
	return nil
}

func (t *Tx) send(ctx context.Context, statements []Stmt, commit bool) (Reply, error) {
	if t.begin == "" && t.baton == "" {
		return Reply{}, failure.New(failure.Invalid, "the transaction has ended")
	}
	steps := make([]hrana.Step, 0, len(statements)+2)
	if t.begin != "" {
		if len(statements) > 0 { // the node refuses settings that would bear on nothing
			for _, setting := range t.settings {
				steps = chain(steps, SQL(setting))
			}
		}
		steps = chain(steps, SQL(t.begin))
	}
	first := len(steps)
	steps = chain(steps, statements...)
	if first == 0 && len(steps) > 0 {
		// Were the transaction over, as after OR ROLLBACK, the statements would each commit on their own.
		steps[0].If = inTransaction
	}
	requests := make([]hrana.Request, 1, 2)
	if commit {
		steps = chain(steps, SQL("COMMIT"))
		requests = append(requests, hrana.Request{Op: hrana.Close})
	}
	requests[0] = hrana.Request{Op: hrana.Batch, Steps: steps}

	answer, stamp, err := t.db.Pipeline(ctx, hrana.Pipeline{Baton: t.baton, Requests: requests}, t.key)
	t.begin, t.baton = "", answer.Baton
	if err != nil {
		return Reply{}, err
	}
	results, err := resultsOf(answer.Responses[0], len(steps))
	if err != nil {
		return Reply{Stamp: stamp, Succeeded: max(len(results)-first, 0)}, cmp.Or(closingError(answer), err)
	}
	return Reply{Stamp: stamp, Results: results[first : first+len(statements)]}, nil
}

var inTransaction = hrana.Cond{Kind: hrana.Not, Of: []hrana.Cond{{Kind: hrana.IsAutocommit}}}

// chain appends steps that each run only if the one before succeeded.
func chain(steps []hrana.Step, statements ...Stmt) []hrana.Step {
	for _, s := range statements {
		steps = append(steps, hrana.Step{If: hrana.After(len(steps) - 1), Stmt: s})
	}
	return steps
}

// resultsOf returns the steps' results, up to the first that failed.
func resultsOf(batch hrana.Response, steps int) ([]*hrana.Result, error) {
	if batch.Err != nil {
		return nil, batch.Err.Failure()
	}
	if len(batch.Steps) != steps {
		return nil, errShortReply
	}
	results := make([]*hrana.Result, steps)
	for i, step := range batch.Steps {
		if step.Result == nil {
			return results[:i], cmp.Or(step.Err, errRolledBack).Failure()
		}
		results[i] = step.Result
	}
	return results, nil
}

var errRolledBack = hrana.ErrorFrom(failure.New(failure.Invalid, "an earlier error rolled the transaction back"))

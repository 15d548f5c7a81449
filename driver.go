package strandline

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"io"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func init() { sql.Register("strandline", sqlDriver{}) }

// DB returns a database/sql handle whose reads and transactions use opts. Closing it leaves the node open.
//
// A write outside a transaction is one-shot. A transaction is as from [Strand.Begin], so its Commit may return
// [ErrConflict], and then the caller runs it again.
//
// A program that needs nothing else from its node can call sql.Open("strandline", "DIR?strand=NAME"),
// adding "&read=stale", "&read=queued" or "&read=remote" if it likes. That handle owns the node.
func (s *Strand) DB(opts ...Option) *sql.DB { return sql.OpenDB(&connector{strand: s, opts: opts}) }

type sqlDriver struct{}

func (sqlDriver) Open(string) (driver.Conn, error) {
	return nil, failure.New(ErrInvalid, "connections share a node, so open them with sql.Open or Strand.DB")
}

func (sqlDriver) OpenConnector(dsn string) (driver.Connector, error) {
	dir, query, _ := strings.Cut(dsn, "?")
	params, err := url.ParseQuery(query)
	opts, known := map[string][]Option{"": nil, "fresh": nil, "stale": {Stale()}, "queued": {WithQueued()}, "remote": {Remote()}}[params.Get("read")]
	for name, values := range params {
		known = known && len(values) == 1 && (name == "strand" || name == "read")
	}
	if err != nil || !known || params.Get("strand") == "" {
		return nil, failure.New(ErrInvalid, "the data source %q should look like DIR?strand=NAME[&read=fresh|stale|queued|remote]", dsn)
	}
	if _, err := os.Stat(dir); err != nil { // Open would make a new device there, which is in no strand
		return nil, failure.New(ErrNotFound, "the data source names no data folder: %v", err)
	}
	node, err := Open(Config{Dir: dir})
	if err != nil {
		return nil, err
	}
	s, err := node.Strand(params.Get("strand"))
	if err != nil {
		node.Close()
		return nil, err
	}
	c := &connector{strand: s, opts: opts, owned: node}
	c.tidying.Go(c.dismissDoubts)
	return c, nil
}

// keptDoubts is how many settled doubts a handle from sql.Open leaves in the outbox, for a person to look at.
const keptDoubts = 100

// dismissDoubts runs until the node closes. The handle's user has no way to dismiss, and each id still gives its outcome afterwards.
func (c *connector) dismissDoubts() {
	for writes, err := range c.strand.WatchOutbox(context.Background()) {
		if err != nil {
			return
		}
		doubts := slices.DeleteFunc(writes, func(w Write) bool {
			return len(w.Statements) > 0 || w.Key != "" || w.State != Committed && w.State != Rejected
		})
		for _, w := range doubts[:max(len(doubts)-keptDoubts, 0)] {
			_ = c.strand.Dismiss(w.ID) // the next change tries again
		}
	}
}

type connector struct {
	strand  *Strand
	opts    []Option
	owned   *Node
	tidying sync.WaitGroup
}

func (c *connector) Connect(context.Context) (driver.Conn, error) {
	return &conn{strand: c.strand, opts: slices.Clip(c.opts)}, nil
}

func (c *connector) Driver() driver.Driver { return sqlDriver{} }

func (c *connector) Close() error {
	if c.owned == nil {
		return nil
	}
	defer c.tidying.Wait()
	return c.owned.Close()
}

// conn holds only its settings between transactions. It never returns driver.ErrBadConn, which would make database/sql repeat a write.
type conn struct {
	strand  *Strand
	opts    []Option
	tx      *Tx
	session sqltext.Session
	// pooled is the session as calls that only change settings have left it. The pool's next user gets that.
	pooled sqltext.Session
}

// ResetSession ends the settings that a script made for its own work, such as a table's rebuild. The connection's next
// user knows nothing of them.
func (c *conn) ResetSession(context.Context) error {
	c.session = c.pooled
	return nil
}

func (c *conn) Close() error {
	if c.tx != nil {
		c.tx.Discard()
	}
	return nil
}

func (c *conn) Ping(ctx context.Context) error {
	_, err := c.run(ctx, "SELECT 1", nil)
	return err
}

func (c *conn) Begin() (driver.Tx, error) { return c.BeginTx(context.Background(), driver.TxOptions{}) }

// BeginTx ignores the isolation level, as serializable satisfies them all.
func (c *conn) BeginTx(ctx context.Context, o driver.TxOptions) (_ driver.Tx, err error) {
	opts := c.opts
	if o.ReadOnly {
		opts = append(opts, ReadOnly())
	}
	if c.tx, err = c.strand.Begin(ctx, opts...); err != nil {
		return nil, err
	}
	if given := gather(opts); !given.ReadOnly {
		prelude := c.session.Prelude()
		if _, err := c.runInside(ctx, bare(prelude)); err != nil {
			c.tx.Discard()
			c.tx = nil
			return nil, err
		}
		c.tx.hidden += len(prelude)
	}
	return connTx{ctx, c}, nil
}

func (c *conn) Prepare(text string) (driver.Stmt, error) { return connStmt{c, text}, nil }

func (c *conn) ExecContext(ctx context.Context, text string, args []driver.NamedValue) (driver.Result, error) {
	r, err := c.run(ctx, text, args)
	return connResult{r}, err
}

func (c *conn) QueryContext(ctx context.Context, text string, args []driver.NamedValue) (driver.Rows, error) {
	r, err := c.run(ctx, text, args)
	// database/sql would close the rows with the context's error, which says that nothing has committed.
	if err == nil && c.tx == nil && r.Position != 0 && ctx.Err() != nil && hasWrite(text) {
		err = failure.New(ErrUnknownOutcome, "the write committed at position %d, but its context ended before its rows could be read", r.Position)
	}
	return &connRows{result: r}, err
}

func hasWrite(script string) bool {
	texts, _ := sqltext.Split(script) // it has just run
	return slices.ContainsFunc(texts, sqltext.Writes)
}

// run returns the result of the last statement. Text without arguments may be a script.
func (c *conn) run(ctx context.Context, text string, args []driver.NamedValue) (*Result, error) {
	if len(args) > 0 {
		return c.runAll(ctx, []Statement{SQL(text, lists.Map(args, argument)...)})
	}
	texts, err := sqltext.Split(c.session.Answer(text))
	switch {
	case err != nil || len(texts) == 0:
		return &Result{}, err
	case c.tx != nil:
		return c.runInside(ctx, bare(texts))
	case c.session.Absorb(texts):
		c.pooled.Absorb(texts)
		return &Result{}, nil
	}
	after := c.session
	flat, err := after.Flattened(texts)
	if err != nil {
		return nil, err
	}
	result, err := c.runAll(ctx, bare(flat))
	if err == nil {
		c.session, c.pooled = after, c.pooled.Within(after)
	}
	return result, err
}

// runAll runs statements in the open transaction, or else as one of their own.
func (c *conn) runAll(ctx context.Context, statements []Statement) (*Result, error) {
	if c.tx != nil {
		return c.runInside(ctx, statements)
	}
	own := len(statements)
	if prelude := c.session.Prelude(); prelude != nil && slices.ContainsFunc(statements, func(s Statement) bool { return sqltext.Writes(s.SQL) }) {
		statements = append(bare(prelude), statements...)
	}
	result, err := lastResult(c.strand.Run(ctx, statements, c.opts...))
	return result, txn.Renumber(err, len(statements)-own)
}

func (c *conn) runInside(ctx context.Context, statements []Statement) (last *Result, err error) {
	for _, s := range statements {
		if last, err = c.tx.Run(ctx, s); err != nil {
			return nil, err
		}
		c.session.Observe(s.SQL)
		c.pooled = c.pooled.Within(c.session)
	}
	return last, nil
}

func argument(v driver.NamedValue) any {
	if v.Name != "" {
		return sql.Named(v.Name, v.Value)
	}
	return v.Value
}

type connTx struct {
	ctx  context.Context // database/sql gives Commit none
	conn *conn
}

func (t connTx) Commit() error {
	_, err := t.conn.tx.Commit(t.ctx)
	t.conn.tx = nil
	return err
}

func (t connTx) Rollback() error {
	t.conn.tx.cutShort = t.ctx.Err()
	err := t.conn.tx.Rollback()
	t.conn.tx = nil
	return err
}

// connStmt is only text: the engine caches prepared statements by itself.
type connStmt struct {
	conn *conn
	text string
}

var errNeedsContext = failure.New(ErrInvalid, "use the method that takes a context")

func (s connStmt) Close() error                               { return nil }
func (s connStmt) NumInput() int                              { return -1 }
func (s connStmt) Exec([]driver.Value) (driver.Result, error) { return nil, errNeedsContext }
func (s connStmt) Query([]driver.Value) (driver.Rows, error)  { return nil, errNeedsContext }

func (s connStmt) ExecContext(ctx context.Context, args []driver.NamedValue) (driver.Result, error) {
	return s.conn.ExecContext(ctx, s.text, args)
}

func (s connStmt) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	return s.conn.QueryContext(ctx, s.text, args)
}

type connResult struct{ result *Result }

func (r connResult) RowsAffected() (int64, error) {
	if n := r.result.RowsAffected(); n >= 0 {
		return n, nil
	}
	return 0, r.err()
}

func (r connResult) LastInsertId() (int64, error) {
	id, ok := r.result.LastInsertID()
	if !ok {
		return 0, cmp.Or(r.err(), errNoRowID)
	}
	return id, nil
}

// err says why an effect can't be told. database/sql rolls back as soon as a context ends, so a caller that asks straight
// after its statement may be too late through no mistake of its own.
func (r connResult) err() error {
	err := r.result.Err()
	if err == nil {
		return nil
	}
	return cmp.Or(r.result.tx.cutShort, err)
}

var errNoRowID = errors.New("the statement gave no row id: it inserted no row or, inside a transaction, the table has no INTEGER PRIMARY KEY")

type connRows struct {
	result *Result
	next   int
}

func (r *connRows) Close() error { return nil }

func (r *connRows) Columns() []string {
	return lists.Map(r.result.Columns, func(c Column) string { return c.Name })
}

func (r *connRows) ColumnTypeDatabaseTypeName(i int) string {
	return strings.ToUpper(r.result.Columns[i].Type)
}

// Next gives a time.Time for a column that is declared as one, as other SQLite drivers do.
func (r *connRows) Next(dest []driver.Value) error {
	if r.next == len(r.result.Rows) {
		return io.EOF
	}
	for i, value := range r.result.Rows[r.next] {
		dest[i] = value
		switch r.ColumnTypeDatabaseTypeName(i) {
		case "DATE", "DATETIME", "TIMESTAMP":
			if t, err := decodeTime(value); err == nil {
				dest[i] = t
			}
		}
	}
	r.next++
	return nil
}

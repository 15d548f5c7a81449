package peers

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/load"
)

// Postgres is a load.DB whose writes are SERIALIZABLE. An interactive payment takes two round trips, which is its best case.
type Postgres struct{ pool *pgxpool.Pool }

// DialPostgres connects to the database postgres as the user postgres. $PGPASSWORD is used if it is set.
func DialPostgres(ctx context.Context, address string, connections int) (Peer, error) {
	return dialPostgres(ctx, address, connections)
}

func dialPostgres(ctx context.Context, address string, connections int) (*Postgres, error) {
	if err := onLoopback(address); err != nil {
		return nil, err
	}
	config, err := pgxpool.ParseConfig("postgres://postgres@" + address + "/postgres?sslmode=disable")
	if err != nil {
		return nil, err
	}
	config.MinConns, config.MaxConns = int32(connections), int32(connections)
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false } // it would count as the server's work
	pool, err := pgxpool.NewWithConfig(ctx, config)
	return &Postgres{pool}, err
}

// Close ends the connections.
func (p *Postgres) Close() { p.pool.Close() }

// Batch implements load.DB.
func (p *Postgres) Batch(ctx context.Context, statements []load.Statement) error {
	return p.Update(ctx, func(tx load.Tx) error { return tx.Finish(statements) })
}

// Update implements load.DB.
func (p *Postgres) Update(ctx context.Context, fn func(load.Tx) error) error {
	return retry(ctx, func() error {
		return translate(p.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
			tx := &postgresTx{ctx: ctx, conn: conn, pending: new(pgx.Batch)}
			tx.pending.Queue("BEGIN ISOLATION LEVEL SERIALIZABLE")
			err := fn(tx)
			if err == nil {
				tx.pending.Queue("COMMIT")
				err = tx.flush()
			}
			if conn.Conn().PgConn().TxStatus() != 'I' {
				_, _ = conn.Exec(ctx, "ROLLBACK") // if this fails, the pool drops the connection
			}
			return err
		}))
	})
}

// Query implements load.DB.
func (p *Postgres) Query(ctx context.Context, query load.Statement) ([][]any, error) {
	rows, err := p.pool.Query(ctx, numbered(query.SQL), query.Args...)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]any, error) {
		values, err := row.Values()
		for i, value := range values {
			if n, ok := value.(int32); ok {
				values[i] = int64(n)
			}
		}
		return values, err
	})
}

type postgresTx struct {
	ctx     context.Context
	conn    *pgxpool.Conn
	pending *pgx.Batch
}

func (t *postgresTx) Read(query load.Statement) (n int64, err error) {
	t.pending.Queue(numbered(query.SQL), query.Args...).QueryRow(func(row pgx.Row) error { return row.Scan(&n) })
	err = t.flush()
	return n, err
}

func (t *postgresTx) Insert(load.Statement) (int64, error) { return 0, errors.ErrUnsupported }

func (t *postgresTx) Finish(statements []load.Statement) error {
	for _, s := range statements {
		if !strings.HasPrefix(s.SQL, "CREATE") {
			t.pending.Queue(numbered(s.SQL), s.Args...)
			continue
		}
		// A batch is prepared whole, so what it names must exist by then.
		t.pending.Queue(s.SQL)
		if err := t.flush(); err != nil {
			return err
		}
	}
	return nil
}

func (t *postgresTx) flush() error {
	batch := t.pending
	t.pending = new(pgx.Batch)
	return t.conn.SendBatch(t.ctx, batch).Close()
}

// numbered turns ? into $1, $2 and so on.
func numbered(sql string) string {
	for n := 1; strings.Contains(sql, "?"); n++ {
		sql = strings.Replace(sql, "?", "$"+strconv.Itoa(n), 1)
	}
	return sql
}

func translate(err error) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		switch e.Code {
		case "40001", "40P01": // serialization_failure, deadlock_detected
			return failure.Conflict
		case "23514": // check_violation
			return failure.Rejected
		}
	}
	return err
}

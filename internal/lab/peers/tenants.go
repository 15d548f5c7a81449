package peers

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/strandline/strandline/internal/lab/load"
)

// Many ledgers share two tables, and a payment is three prepared statements in one round trip under READ COMMITTED.
// That is PostgreSQL's best case.
const (
	sharedTables = `
CREATE TABLE account(tenant int, id int, balance bigint NOT NULL, credit bigint NOT NULL, CHECK(balance >= -credit), PRIMARY KEY(tenant, id))
	WITH (fillfactor = 70);
CREATE TABLE ledger(tenant int, id text, payer int NOT NULL, payee int NOT NULL, amount bigint NOT NULL, at bigint NOT NULL, PRIMARY KEY(tenant, id));
CREATE INDEX ON ledger(tenant, payer, at);
CREATE INDEX ON ledger(tenant, payee, at)`
	tenantInsert = "INSERT INTO ledger(id, payer, payee, amount, at, tenant) VALUES ($1, $2, $3, $4, $5, $6)"
	tenantUpdate = "UPDATE account SET balance = balance + $1 WHERE id = $2 AND tenant = $3"
	tenantTables = "WITH account AS (SELECT * FROM account WHERE tenant = ?), ledger AS (SELECT * FROM ledger WHERE tenant = ?) "
)

// MakeTenants makes the shared tables, with the accounts of one tenant for each economy.
func (p *Postgres) MakeTenants(ctx context.Context, economies []load.Economy) error {
	if _, err := p.pool.Exec(ctx, sharedTables); err != nil {
		return err
	}
	var accounts [][]any
	for tenant, e := range economies {
		for account, limit := range e.Limits() {
			accounts = append(accounts, []any{tenant, account, 0, limit})
		}
	}
	if _, err := p.pool.CopyFrom(ctx, pgx.Identifier{"account"}, []string{"tenant", "id", "balance", "credit"}, pgx.CopyFromRows(accounts)); err != nil {
		return err
	}
	_, err := p.pool.Exec(ctx, "VACUUM ANALYZE account")
	return err
}

// Tenant returns one of the ledgers. It takes only one-shot payments, and is a load.KeyedDB.
func (p *Postgres) Tenant(number int) load.DB { return tenant{p, number} }

type tenant struct {
	server *Postgres
	number int
}

// BatchOnce needs no table of keys, since a payment's key is the ledger's own.
func (t tenant) BatchOnce(ctx context.Context, _ string, statements []load.Statement) error {
	err := t.Batch(ctx, statements)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == "23505" { // unique_violation
		return nil
	}
	return err
}

func (t tenant) Batch(ctx context.Context, statements []load.Statement) error {
	var batch pgx.Batch
	for _, s := range statements {
		sql := tenantUpdate
		if strings.HasPrefix(s.SQL, "INSERT") {
			sql = tenantInsert
		}
		batch.Queue(sql, append(slices.Clip(s.Args), t.number)...)
	}
	conn, err := t.server.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	// To give up now would close the connection, and each new one costs the server a process.
	return translate(conn.SendBatch(context.WithoutCancel(ctx), &batch).Close())
}

func (tenant) Update(context.Context, func(load.Tx) error) error { return errors.ErrUnsupported }

func (t tenant) Query(ctx context.Context, query load.Statement) ([][]any, error) {
	return t.server.Query(ctx, load.Statement{SQL: tenantTables + query.SQL, Args: append([]any{t.number, t.number}, query.Args...)})
}

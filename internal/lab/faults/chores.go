package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// Chores are the heavy transactions of real use. Each carries a payment, so the ledger shows whether it ran once.

// Each account has a card, which a rebuild must not cascade to.
var createCards = []client.Stmt{
	client.SQL(`CREATE TABLE cards(account INT PRIMARY KEY REFERENCES accounts ON DELETE CASCADE) WITHOUT ROWID`),
	client.SQL(`INSERT INTO cards SELECT id FROM accounts`),
}

var rebuildAccounts = []client.Stmt{
	client.SQL(`PRAGMA foreign_keys = OFF`),
	client.SQL(`CREATE TABLE rebuilt(id INT PRIMARY KEY, balance INT NOT NULL CHECK(balance >= 0)) STRICT, WITHOUT ROWID`),
	client.SQL(`INSERT INTO rebuilt SELECT * FROM accounts`),
	client.SQL(`DROP TRIGGER pay`),
	client.SQL(`DROP TABLE accounts`),
	client.SQL(`ALTER TABLE rebuilt RENAME TO accounts`),
	client.SQL(check.CreateTrigger),
}

// rebuild moves the accounts to other pages, beneath open transactions, prepared statements and live queries.
func (u *user) rebuild() check.Op { return u.pay(u.transfer(), "", rebuildAccounts...) }

// chore runs statements from any lasting node that may write, once a lull is over.
func (f *fault) chore(statements ...client.Stmt) check.Op {
	sleep(f.ctx, time.Duration(f.quietUntil.Load())-f.now())
	writers := slices.DeleteFunc(f.lasting(devnet.Storage, devnet.Device), func(m *machine) bool { return m.rights != mayWrite })
	u := f.newUser(oneOf(f.random, writers...).node)
	return u.pay(u.transfer(), "", statements...)
}

func (f *fault) migrate() error {
	f.chore(client.SQL(`CREATE INDEX IF NOT EXISTS ledger_payer ON ledger(payer, amount) WHERE amount < 30`))
	f.chore(rebuildAccounts...)
	f.chore(client.SQL(`DROP INDEX IF EXISTS ledger_payer`))
	return nil
}

// bloatLog rewrites the same few megabytes, so that whoever is away meanwhile is better served by pages than by the log.
func (f *fault) bloatLog() error {
	f.churn()
	return nil
}

func (f *fault) churn() {
	for range 8 + f.random.IntN(24) {
		f.fillBallast(f.random.IntN(8))
	}
}

// enlarge makes the strand big enough to keep a log that outgrows its memory.
func (f *fault) enlarge() {
	for slot := range 160 {
		f.fillBallast(slot)
	}
}

func (f *fault) fillBallast(slot int) { f.chore(ballast(slot)...) }

// ballastBytes is what one slot of ballast holds.
const ballastBytes = 64 * 4000

func ballast(slot int) []client.Stmt {
	const fill = `REPLACE INTO ballast SELECT ?1 * 64 + value, randomblob(4000) FROM generate_series(0, 63)`
	return []client.Stmt{createBallast, client.SQL(fill, slot)}
}

var createBallast = client.SQL(`CREATE TABLE IF NOT EXISTS ballast(id INTEGER PRIMARY KEY, bytes BLOB)`)

// writeLarge sends values that are large enough to travel ahead of their place in the order, and reads them back elsewhere.
func (f *fault) writeLarge() error {
	for range 3 {
		// Each deletes only older ones, since one whose outcome was unknown may commit late.
		id, value := -f.transfers.Add(1), f.noise(1<<20+f.random.IntN(5<<20))
		if f.chore(createBallast, client.SQL(`DELETE FROM ballast WHERE id BETWEEN ? AND -1`, id), client.SQL(`INSERT INTO ballast VALUES(?, ?)`, id, value)).Code != "" {
			continue
		}
		f.await(f.ctx, check.Durable, "a large value to be read back", func(ctx context.Context) error {
			reply, err := oneOf(f.random, f.nodes()...).client.DB(f.strand, client.Fresh).Exec(ctx, `SELECT bytes FROM ballast WHERE id = ?`, id)
			if err == nil && !reflect.DeepEqual(reply.Rows(), [][]any{{value}}) {
				f.breach(check.Durable, "a value of %d bytes was acknowledged, but doesn't read back", len(value))
			}
			return err
		})
	}
	return nil
}

// queueLarge puts a large value in an outbox. Its payment shows that it commits once, and the value must then be whole.
func (f *fault) queueLarge() error {
	u := f.newUser(oneOf(f.random, f.lasting(devnet.Device)...).node)
	t, value := u.transfer(), f.noise(1<<20+f.random.IntN(3<<20))
	t.Amount = 0
	const create = `CREATE TABLE IF NOT EXISTS parcels(transfer INT, bytes BLOB)`
	statements := append(t.Relative(), check.Statement{SQL: create}, check.Statement{SQL: `DELETE FROM parcels`},
		check.Statement{SQL: `INSERT INTO parcels VALUES(?, ?)`, Args: []any{t.ID, value}})
	queued := u.request(u.node, check.Op{Kind: check.Queue, Transfer: t}, func(ctx context.Context, op *check.Op) (err error) {
		op.Ticket, err = u.node.strand.Queue(ctx, client.Transaction{Statements: forJSON(statements)})
		return err
	})
	if queued.Code != "" {
		return nil
	}
	f.wait(time.Second, longestFault)
	f.await(f.ctx, check.Durable, "a large value to be read back", func(ctx context.Context) error {
		// A restored disk may lose the write, and with it the table. The checker judges whether it may.
		if _, err := u.db(client.Fresh).Exec(ctx, create); err != nil {
			return err
		}
		// This gives a row once the payment has committed. Only a later parcel may have taken the place of its value.
		reply, err := u.db(client.Fresh).Exec(ctx, `SELECT EXISTS(SELECT 1 FROM parcels JOIN ledger USING(transfer)
			WHERE seq > paid.seq OR seq = paid.seq AND bytes = ?) FROM ledger AS paid WHERE transfer = ?`, value, t.ID)
		if err == nil && len(reply.Rows()) > 0 && !reflect.DeepEqual(reply.Rows(), [][]any{{int64(1)}}) {
			f.breach(check.Durable, "a value of %d bytes was queued, and its payment committed without it", len(value))
		}
		return err
	})
	return nil
}

// returnLarge has payments return more than a verdict can carry, and sends each again under its key. Every reply must have the same rows.
func (f *fault) returnLarge() error {
	const selectLarge = `SELECT value, hex(randomblob(1000)) FROM generate_series(1, ?)`
	for range 4 {
		u, rows := f.newUser(oneOf(f.random, f.lasting(devnet.Device)...).node), 150+f.random.IntN(600)
		t := u.transfer()
		statements := append(forHrana(t.Relative()), client.SQL(selectLarge, rows))
		var first [][]any
		for range 3 {
			u.request(u.node, check.Op{Kind: check.Pay, Transfer: t, Keyed: true}, func(ctx context.Context, op *check.Op) error {
				reply, err := u.db(client.Fresh).Batch(ctx, fmt.Sprint(t.ID), statements...)
				if op.Position = reply.Position; err != nil {
					return err
				}
				if first == nil {
					first = reply.Rows()
				}
				if len(first) != rows || !reflect.DeepEqual(first, reply.Rows()) {
					f.breach(check.Serializable, "transfer %d returned %d of its %d rows, or others than before", t.ID, len(reply.Rows()), rows)
				}
				return nil
			})
			f.wait(0, time.Second)
		}
	}
	return nil
}

// noise returns bytes that no compression can shorten or disguise.
func (f *fault) noise(length int) []byte { return noise(f.random, length) }

func noise(random *rand.Rand, length int) []byte {
	noise := make([]byte, length)
	for i := range noise {
		noise[i] = byte(random.Uint32())
	}
	return noise
}

// paySlowly sends transactions that the leader first tries on the side.
func (f *fault) paySlowly() error {
	for range 4 {
		f.chore(client.SQL(`SELECT sum(value * value % 7) FROM generate_series(1, ?)`, 200_000+f.random.IntN(2_000_000)))
	}
	return nil
}

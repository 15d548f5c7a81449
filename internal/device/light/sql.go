package light

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Reply is what some statements produced.
type Reply struct {
	// Position is that of their commit, or of the state that they read.
	Position uint64
	Results  []programs.Result
}

func replyOf(r txn.Receipt, err error) (Reply, error) {
	if err != nil {
		return Reply{}, err
	}
	results, err := programs.DecodeResults(r.Results)
	return Reply{r.Position, results}, err
}

// Expect says that a write is coming within 30 seconds, so that it need not wait for a probe. It returns at once.
func (d *Device) Expect() { d.strand.Expect() }

// Commit has the leader run statements as one transaction. All calls with one key, unless that is empty, are the same transaction.
// After unknown_outcome, the outbox gives the verdict for the error's ID.
func (d *Device) Commit(ctx context.Context, key string, statements ...programs.Statement) (Reply, error) {
	program, err := programs.OneShot(statements, programs.OneShotOptions{})
	if err != nil {
		return Reply{}, err
	}
	return replyOf(d.contact.Submitter.Submit(ctx, txn.Request{Program: program, Key: key}))
}

// Read has a voter run queries on one state, which has every commit acknowledged before the call.
func (d *Device) Read(ctx context.Context, queries ...programs.Statement) (Reply, error) {
	program, err := programs.OneShot(queries, programs.OneShotOptions{})
	if err != nil {
		return Reply{}, err
	}
	return replyOf(d.contact.Remote.Run(ctx, program))
}

// Transactions runs interactive transactions, on a voter.
func (d *Device) Transactions() *txn.Manager { return d.transactions }

// Queue is Commit without the wait. It returns the write's id once that is durable. expires may be zero.
// The device can't parse SQL, so a mistake there shows only in the verdict.
func (d *Device) Queue(ctx context.Context, key string, expires time.Time, statements ...programs.Statement) (string, error) {
	program, err := programs.OneShot(statements, programs.OneShotOptions{})
	if err != nil {
		return "", err
	}
	return d.outbox.Add(ctx, program, key, expires)
}

// Outbox returns the queued writes, and the direct ones that are in doubt.
func (d *Device) Outbox() *outbox.Outbox { return d.outbox }

// Sync returns once every queued write has its verdict, and the device knows the present relays and admins.
func (d *Device) Sync(ctx context.Context) error {
	if err := d.outbox.Drain(ctx); err != nil {
		return err
	}
	return d.contact.Remote.RenewOutline(ctx)
}

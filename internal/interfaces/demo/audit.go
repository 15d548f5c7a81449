package demo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
)

// books is one replica's ledger, in order, and its balances by member.
type books struct {
	ledger   []entry
	balances map[string]int64
}

func (d *demo) audit(ctx context.Context) error {
	unknown, err := d.receipts.settle(ctx)
	if err != nil {
		return err
	}
	paid := d.receipts.committed()
	d.report.Payments, d.report.Refused = len(paid), len(d.receipts.all)-len(paid)
	d.tell("The devices hold %d acknowledgements and %d refusals.", d.report.Payments, d.report.Refused)
	if unknown > 0 {
		d.tell("Of those, %d had no answer at first, and were settled by the outbox.", unknown)
	}
	for _, node := range append(d.net.Processes(devnet.Device), d.hosts...) {
		b, err := readBooks(ctx, node)
		if err == nil {
			err = b.check(paid)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		d.report.Replicas++
		d.tell("%-9s  has exactly the %d acknowledged payments, in order, and balances that match them.", node.Name, len(b.ledger))
	}
	return nil
}

func readBooks(ctx context.Context, node *devnet.Process) (books, error) {
	reply, err := db(node).Batch(ctx, "",
		client.SQL("SELECT id, payer, payee, amount FROM payments ORDER BY seq"), client.SQL("SELECT member, balance FROM accounts"))
	if errors.Is(err, failure.CatchingUp) { // it has only just been restarted
		task.Sleep(ctx, 100*time.Millisecond)
		return readBooks(ctx, node)
	} else if err != nil {
		return books{}, err
	}
	b := books{balances: map[string]int64{}}
	for _, row := range reply.Results[0].Rows { // the tables are STRICT, so the types are sure
		b.ledger = append(b.ledger, entry{row[0].(string), row[1].(string), row[2].(string), row[3].(int64)})
	}
	for _, row := range reply.Results[1].Rows {
		b.balances[row[0].(string)] = row[1].(int64)
	}
	return b, nil
}

// check replays the acknowledged payments, and compares the books with the result.
func (b books) check(paid []*payment) error {
	balances := map[string]int64{}
	for i, p := range paid {
		switch {
		case i > 0 && p.position == paid[i-1].position:
			return fmt.Errorf("%s and %s were both given position %d", paid[i-1].id, p.id, p.position)
		case !slices.Contains(b.ledger[min(i, len(b.ledger)):], p.entry):
			return fmt.Errorf("%s was acknowledged at position %d, but is missing", p.id, p.position)
		case b.ledger[i] != p.entry:
			return fmt.Errorf("the ledger has %s where %s was acknowledged", b.ledger[i].id, p.id)
		}
		balances[p.payer] -= p.amount
		balances[p.payee] += p.amount
		if balances[p.payer] < -credit {
			return fmt.Errorf("%s went over the credit limit", p.id)
		}
	}
	if len(b.ledger) > len(paid) {
		return fmt.Errorf("the ledger has %s, which was never acknowledged", b.ledger[len(paid)].id)
	}
	if !maps.Equal(balances, b.balances) {
		return fmt.Errorf("the balances are %v, but the payments come to %v", b.balances, balances)
	}
	return nil
}

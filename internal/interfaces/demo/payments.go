package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
)

// entry is a row of the ledger.
type entry struct {
	id, payer, payee string
	amount           int64
}

// payment is what a device sent, and what it was told.
type payment struct {
	entry
	device   *devnet.Process
	position strandline.Position
	err      error
}

func (p *payment) statement() client.Stmt {
	return client.SQL("INSERT INTO pay(id, payee, amount) VALUES (?, ?, ?)", p.id, p.payee, p.amount)
}

func (p *payment) record(reply client.Reply, err error) { p.position, p.err = reply.Position, err }

// await takes the payment's outcome from its device's outbox.
func (p *payment) await(ctx context.Context, id string) error {
	write, err := p.device.Client().Strand(strand).Await(ctx, id)
	if err != nil {
		return fmt.Errorf("%s was not settled: %w", p.id, err)
	}
	p.position, p.err = write.Position, nil
	if write.State != strandline.Committed {
		p.err = failure.New(failure.Rejected, "%s", write.Reason)
	}
	return nil
}

// receipts records every payment that was tried. Outcomes may be read only while none is in flight.
type receipts struct {
	mu  sync.Mutex
	all []*payment
}

func (r *receipts) add(from, to *devnet.Process, amount int64) *payment {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &payment{entry: entry{fmt.Sprint("payment-", len(r.all)+1), from.Member, to.Member, amount}, device: from}
	r.all = append(r.all, p)
	return p
}

// committed returns the acknowledged payments, in the order of their positions.
func (r *receipts) committed() []*payment {
	paid := slices.DeleteFunc(slices.Clone(r.all), func(p *payment) bool { return p.err != nil })
	slices.SortFunc(paid, func(a, b *payment) int { return cmp.Compare(a.position, b.position) })
	return paid
}

// settle learns the outcome of each payment whose device could not tell at the time, and returns their number.
func (r *receipts) settle(ctx context.Context) (n int, _ error) {
	for _, p := range r.all {
		if errors.Is(p.err, failure.UnknownOutcome) {
			n++
			if err := p.await(ctx, failure.From(p.err).ID); err != nil {
				return n, err
			}
		} else if p.err != nil && failure.From(p.err).Code == failure.Internal {
			return n, fmt.Errorf("%s got no answer: %w", p.id, p.err)
		}
	}
	return n, nil
}

// send makes a one-shot payment.
func (d *demo) send(ctx context.Context, from, to *devnet.Process, amount int64) *payment {
	p := d.receipts.add(from, to, amount)
	p.record(db(from).Batch(ctx, "", p.statement()))
	return p
}

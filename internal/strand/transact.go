package strand

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/role"
	"github.com/strandline/strandline/internal/txn"
	"github.com/strandline/strandline/internal/wire"
)

// Transactions returns what runs the device's interactive transactions.
func (s *Strand) Transactions() *txn.Manager { return s.transactions }

// txnHost is the strand as package txn sees it. [txn.Host] documents its methods.
type txnHost struct{ s *Strand }

func (h txnHost) Bind(ctx context.Context) (context.Context, func(), error) { return h.s.bind(ctx) }
func (h txnHost) Spawn(fn func())                                           { h.s.spawn(fn) }
func (h txnHost) Freshen(env *engine.Env)                                   { h.s.freshen(env) }
func (h txnHost) Acknowledged() uint64                                      { return h.s.local.Own.Acknowledged() }
func (h txnHost) MayLackOwnCommits(index uint64) bool                       { return h.s.local.Own.MayLack(index) }
func (h txnHost) Need(index uint64)                                         { h.s.need(index) }
func (h txnHost) KeepsNoCopy() bool                                         { return h.s.KeepsNoCopy() }
func (h txnHost) Warm() bool                                                { return h.s.Removed() || h.s.courier.Warm() }
func (h txnHost) Trip() time.Duration                                       { return h.s.courier.Trip() }

func (h txnHost) Prospects() ([]*wire.QueuedWrite, error) { return h.s.outbox.Prospects() }

func (h txnHost) Copying() bool {
	next, _ := role.Next(h.s.facts())
	return next == role.Copying || next == role.Joining
}

func (h txnHost) Env(snapshot replica.Snapshot) (engine.Env, error) {
	return h.s.env(snapshot, h.s.device.Self)
}

// KeepClose gives later transactions newer snapshots, and the device's own commits along with their verdicts.
// Other voters learn of a commit half a round trip after the leader.
func (h txnHost) KeepClose() {
	if f := h.s.follower.Load(); f != nil {
		f.Prefer(h.s.courier.Leader())
	}
}

func (h txnHost) ReadIndex(ctx context.Context) (uint64, error) {
	ctx, done, err := h.s.bind(ctx)
	if err != nil {
		return 0, err
	}
	defer done()
	return h.s.readIndex(ctx)
}

func (h txnHost) ReadAt(ctx context.Context, began time.Time, index uint64) (*txn.Reading, error) {
	return h.s.readFresh(ctx, h.s.device.Self, began, index)
}

func (h txnHost) ReadStale(ctx context.Context, wait time.Duration) (*txn.Reading, error) {
	return h.s.readStale(ctx, wait)
}

func (h txnHost) Track(ctx context.Context, tx *wire.Transaction, writes bool, deliver func(context.Context) (Receipt, error)) (Receipt, error) {
	return h.s.request(ctx, Request{Key: tx.GetKey(), Harmless: !writes}, deliver)
}

func (h txnHost) Submit(ctx context.Context, tx *wire.Transaction, writes bool) (Receipt, error) {
	return h.s.submit(ctx, tx, writes)
}

func (h txnHost) PrepareChain(txs []*wire.Transaction) (txn.Delivery, error) {
	submit, err := h.s.direct.number(txs...)
	if err != nil {
		return nil, err
	}
	submit.Chain = true
	return chainDelivery{h.s, submit, h.s.courier.Prepare(submit)}, nil
}

type chainDelivery struct {
	strand *Strand
	submit *wire.Submit
	*courier.Delivery
}

func (d chainDelivery) Run(ctx context.Context) ([]*wire.Verdict, uint64, error) {
	err := d.Delivery.Run(ctx)
	verdicts, index := d.Verdicts()
	return verdicts, index, err
}

func (d chainDelivery) Collect(i int, undelivered error, writes bool) (Receipt, error) {
	return d.strand.conclude(idIn(d.submit, i), d.Delivery.Collect(i), undelivered, writes)
}

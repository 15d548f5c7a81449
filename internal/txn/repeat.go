package txn

import (
	"context"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/wire"
)

// Statements that come with a commit are sent open from a voter's snapshot, and with their answers from the replica's.
// So a key takes a repeat that runs in the other place for a different transaction. It then asks again, in the other form.

type unshownKey struct{}

// WithUnshown tells [Tx.FinishWith] that the last n statements which have run came with the commit, so that the application
// has yet to see their results. If it then returns results, they replace those.
func WithUnshown(ctx context.Context, n int) context.Context {
	return context.WithValue(ctx, unshownKey{}, n)
}

// recallOtherForm looks for a commit under the key of the same transaction in its other form, and returns the results of its last statements.
func (t *Tx) recallOtherForm(ctx context.Context, last []engine.Statement, results []*engine.Result) ([]*engine.Result, Receipt, bool) {
	if t.remote != nil {
		receipt, ok := t.recallRecorded(ctx, last, results)
		return results, receipt, ok
	}
	unshown, _ := ctx.Value(unshownKey{}).(int)
	if unshown += len(last); unshown == 0 {
		return nil, Receipt{}, false
	}
	program, err := engine.Reopened(t.local.Program(true), t.local.Statements()-unshown+1)
	if err != nil {
		return nil, Receipt{}, false
	}
	receipt, ok := t.recall(ctx, program)
	first, err := engine.DecodeResults(receipt.Results)
	if !ok || err != nil || len(first) < unshown {
		return nil, Receipt{}, false
	}
	results = nil
	for i := len(first) - unshown; i < len(first); i++ {
		results = append(results, &first[i])
	}
	return results, receipt, true
}

// recallRecorded has a voter answer the open statements, which fills in their results, and asks after the record that makes.
func (t *Tx) recallRecorded(ctx context.Context, last []engine.Statement, results []*engine.Result) (Receipt, bool) {
	r := t.remote
	defer r.hangUp()
	if !r.Waiting() || r.flush(ctx) != nil {
		return Receipt{}, false
	}
	for i, result := range results {
		r.TookRowsAffected(result)
		if _, rowID := engine.HasEffect(last[i].SQL); rowID {
			r.TookLastInsertID(result)
		}
	}
	return t.recall(ctx, r.Program(true))
}

// recall reports whether program has committed under the transaction's key. Nothing runs.
func (t *Tx) recall(ctx context.Context, program []byte) (Receipt, bool) {
	question := &wire.Transaction{Digest: sequencer.KeyDigestOf(engine.HashOfWork(program), nil)}
	submitter := t.manager.submitter
	ctx, done, err := submitter.Bind(ctx)
	if err != nil {
		return Receipt{}, false
	}
	defer done()
	if question.SetKey(t.options.Key) != nil {
		return Receipt{}, false
	}
	receipt, err := submitter.ask(ctx, question)
	return receipt, err == nil && receipt.Position != 0
}

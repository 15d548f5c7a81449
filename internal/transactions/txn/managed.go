package txn

import (
	"cmp"
	"context"
)

// Careful has every write run before its call returns, for a caller that takes each row count anyway.
func (o Options) Careful() Options {
	o.careful = true
	return o
}

// FinishAfter ends a transaction that an application's function has run, and commits it unless that returned a refusal.
// It sets one if the transaction has failed meanwhile. The refusal stands unless FinishAfter fails, as it does if
// what the function saw is out of date.
func (t *Tx) FinishAfter(ctx context.Context, refusal *error) (Receipt, error) {
	if !t.options.ReadOnly {
		*refusal = cmp.Or(*refusal, t.Err())
	}
	if *refusal != nil && !t.Ran() {
		return Receipt{}, t.CheckKey(ctx)
	}
	return t.Finish(ctx, *refusal == nil)
}

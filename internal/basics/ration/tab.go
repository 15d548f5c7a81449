package ration

import (
	"context"
	"sync/atomic"
)

// Tab is the memory of a request's results, from when they have been made until its client has them. That can't be refused
// any more. So while replies take too much, it is their strands' next large results that wait. The zero value is empty.
type Tab struct{ claim atomic.Pointer[Claim] }

type tabKey struct{}

// Open returns a context whose reads put their results on the tab.
func (t *Tab) Open(ctx context.Context) context.Context { return context.WithValue(ctx, tabKey{}, t) }

// Claim returns what is on the tab, or nil.
func (t *Tab) Claim() *Claim { return t.claim.Load() }

// Reduce lowers what is on the tab to a size.
func (t *Tab) Reduce(bytes int64) {
	debt := t.Claim()
	debt.change(func(b *Budget) { b.set(debt, min(bytes, debt.bytes), false) })
}

// Settle empties the tab.
func (t *Tab) Settle() { t.claim.Swap(nil).Release() }

func tabOf(ctx context.Context) *Tab {
	t, _ := ctx.Value(tabKey{}).(*Tab)
	return t
}

// MakesReply says that the claim's work has begun a large result. A request that has one already must be able to finish.
func (c *Claim) MakesReply(ctx context.Context) {
	if t := tabOf(ctx); t != nil {
		c.change(func(*Budget) { c.makesReply = t.Claim() == nil })
	}
}

// HandOver puts a result on the tab of ctx, if that has one.
func (c *Claim) HandOver(ctx context.Context, bytes int64) {
	t := tabOf(ctx)
	if t == nil {
		return
	}
	c.change(func(b *Budget) {
		c.makesReply = false
		t.claim.CompareAndSwap(nil, &Claim{budget: b, owner: c.owner, isDebt: true})
		if debt := t.Claim(); debt != nil && !debt.released {
			b.set(debt, debt.bytes+bytes, false)
		}
	})
}

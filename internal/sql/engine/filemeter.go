package engine

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/ration"
)

// filePatience is long, since an import that is refused loses all its work.
const filePatience = 2 * time.Minute

// fileMeter charges the connections of one export, import or restore to the node's budget. They share a claim,
// or one might wait for another that waits for it. One goroutine at a time uses it.
type fileMeter struct {
	budget *ration.Budget
	owner  ration.Owner
	claim  *ration.Claim
	open   []module
}

type fileMeterKey struct{}

// ChargingFiles returns a context under which an export, import or restore draws on the node's memory.
func (p *Pool) ChargingFiles(ctx context.Context, strand ids.Strand) context.Context {
	return context.WithValue(ctx, fileMeterKey{}, &fileMeter{budget: p.memory, owner: ration.Owner{Strand: strand}})
}

// chargeFile charges a connection until end is called, which returns why it was refused memory, if it was.
func chargeFile(ctx context.Context, m module) (end func() error, _ error) {
	f, _ := ctx.Value(fileMeterKey{}).(*fileMeter)
	if f == nil {
		return func() error { return nil }, nil
	}
	if f.open = append(f.open, m); len(f.open) == 1 {
		f.claim = f.budget.Claim(ration.Read, f.owner)
	}
	var refusal error
	draw := func(bytes int64) error {
		for _, open := range f.open {
			bytes += open.footprint()
		}
		if refusal == nil {
			refusal = f.claim.Grow(ctx, inSteps(bytes), filePatience)
		}
		return refusal
	}
	end = func() error {
		if f.open = f.open[:len(f.open)-1]; len(f.open) == 0 {
			f.claim.Release()
		}
		return refusal
	}
	if err := draw(1); err != nil {
		return end, err
	}
	return end, m.beforeGrowth(draw)
}

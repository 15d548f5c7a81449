package engine

import (
	"cmp"
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	// claimStep is how much a transaction claims at a time. One step is enough for a payment.
	claimStep = 512 << 10
	// A result is in memory resultCopies times: encoded, decoded, and as its reply.
	resultCopies = 3
	// FilledCopies is how often a leader may hold each page that a write fills.
	FilledCopies = 4
	// backgroundPatience is long, since a live query that was refused would only ask again.
	backgroundPatience = time.Hour
)

var errOutstayed = failure.New(failure.Overloaded, "the transaction has long held memory that others are waiting for: work on fewer rows at a time, or try again")

// meter charges what a transaction holds to the node's budget. The zero value charges nothing.
type meter struct {
	claim   *ration.Claim
	claimed int64
	// pageCopies is how often each written page counts.
	pageCopies int64
	// patience is how much longer the present statement or program may wait.
	patience time.Duration
	// makesReply says that the claim has been told of a large result.
	makesReply bool
}

// Memory returns the node's budget.
func (p *Pool) Memory() *ration.Budget { return p.memory }

// newMeter returns once there is memory for a connection.
func (p *Pool) newMeter(ctx context.Context, base Base, env programs.Env, budget Budget) (meter, error) {
	m := meter{claim: budget.Claim, pageCopies: FilledCopies}
	if m.claim == nil {
		m = meter{claim: p.memory.Claim(ration.Read, ration.Owner{Strand: base.Strand, Member: env.Member}), pageCopies: 1}
		if budget.Elapsed == 0 {
			m.patience = patienceOf(ctx)
		}
	}
	err := m.cover(ctx, 1)
	return m, err
}

func patienceOf(ctx context.Context) time.Duration {
	if ctx.Value(backgroundKey{}) != nil {
		return backgroundPatience
	}
	return ration.Patience
}

func inSteps(bytes int64) int64 { return (bytes + claimStep - 1) / claimStep * claimStep }

func (m *meter) cover(ctx context.Context, bytes int64) error {
	if m.claim == nil || bytes <= m.claimed {
		return nil
	}
	began := time.Now()
	if err := m.claim.Grow(ctx, inSteps(bytes), m.patience); err != nil {
		return err
	}
	m.claimed, m.patience = inSteps(bytes), m.patience-time.Since(began)
	return nil
}

// held is about the memory of the connection and its transaction.
func (c *conn) held() int64 {
	written := int64(len(c.file.written)) * pages.Size
	if w := c.window; w != nil {
		return c.heldAlone(written) + w.heldAlone(0) + int64(w.fetchedBytes)
	}
	return c.heldAlone(written)
}

func (c *conn) heldAlone(written int64) int64 {
	return c.module.footprint() + c.meter.pageCopies*written + c.file.scratchMemory + resultCopies*int64(c.out.size())
}

// draw precedes taking more memory, and may wait for it. A failure ends the transaction.
func (c *conn) draw(more int64) error {
	if c.lender != nil {
		return c.lender.draw(more)
	}
	if c.window != nil && c.module.footprint()+c.window.module.footprint() > MaxMemory {
		c.file.err = cmp.Or[error](c.file.err, errTooMuchMemory())
		return c.file.err
	}
	ctx := c.watchdog.caller
	if c.meter.claim == nil || ctx == nil {
		return nil
	}
	if needed := c.held() + more; c.file.err == nil && needed > c.meter.claimed {
		c.watchdog.awaitsMemory.Store(true)
		c.file.err = c.meter.cover(ctx, needed)
		c.watchdog.awaitsMemory.Store(false)
	}
	return c.file.err
}

// drawForResult is draw as a large result grows. A live query's is nobody's reply, since it may never be shown.
func (c *conn) drawForResult() error {
	if ctx := c.watchdog.caller; !c.meter.makesReply && c.meter.claim != nil && ctx != nil && ctx.Value(backgroundKey{}) == nil {
		c.meter.makesReply = true
		c.meter.claim.MakesReply(ctx)
	}
	return c.draw(0)
}

// handOver goes on charging for a result that will outlive its transaction.
func (m *meter) handOver(ctx context.Context, bytes int) {
	if m.makesReply {
		m.makesReply = false
		m.claim.HandOver(ctx, resultCopies*int64(bytes))
	}
}

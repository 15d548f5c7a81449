package courier

import (
	"container/list"
	"context"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
)

// End is for a strand that has been deleted. Every request fails with err from now on, those that are waiting too.
func (c *Courier) End(err error) {
	c.ended.Store(&err)
	c.step(func(*machine, time.Time) {})
}

func (m *machine) endAll(now time.Time, err error) {
	for _, l := range []*list.List{&m.line, &m.parked, &m.flying} {
		each(l, func(d *delivery) { m.end(now, d, err) })
	}
	m.sweepQueries(func(q *query) { m.finish(&q.request, err) })
}

// settle fills in the answers that lack a verdict. Without one, a transaction that has been sent stays in doubt.
func (c *Courier) settle(ctx context.Context, submit *wire.Submit, answers []Answer) error {
	list, err := c.options.Settle(ctx, submit)
	if err != nil || len(list.GetVerdicts()) != len(answers) {
		return *c.ended.Load()
	}
	for i, v := range list.GetVerdicts() {
		if answers[i].Verdict == nil {
			answers[i] = Answer{Verdict: v, Index: list.GetIndex()}
		}
	}
	return nil
}

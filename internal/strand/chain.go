package strand

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/strandline/strandline/internal/contention"
	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/wire"
)

// chain is transactions that were run one on top of another, on their way to the leader together.
// Package contention says why.
type chain struct {
	base    *Reading
	changes pages.Changes // replaced, never changed: a straggler may still be reading them
	txs     []*wire.Transaction
	bytes   int

	// submit and delivery are set before sent is closed, unless it couldn't be; err is set before answered is.
	sent, answered chan struct{}
	submit         *wire.Submit
	delivery       *courier.Delivery
	err            error
}

// place is a transaction's right to be a link of a chain.
type place struct {
	chain *chain
	// saw is how many links there were when it began, and index is its own number once it has joined them.
	saw, index int
	deadline   time.Time
	join       chan Request
	// left is closed by the transaction when it ends, and expired by the chain when it goes on without it.
	left, expired chan struct{}
}

// take adds a finished transaction to the chain, unless that has gone on without it.
func (p *place) take(r Request) bool {
	select {
	case p.join <- r:
		return true
	case <-p.expired:
		return false
	}
}

func (s *Strand) collect(ctx context.Context, p *place, settle bool) (Receipt, error) {
	c := p.chain
	if <-c.sent; c.delivery == nil {
		return Receipt{}, c.err
	}
	var undelivered error
	select {
	case <-c.answered:
		undelivered = c.err
	case <-ctx.Done():
		undelivered = context.Cause(ctx)
	}
	return s.conclude(idIn(c.submit, p.index), c.delivery.Collect(p.index), undelivered, settle)
}

// awaitPlace returns a reading at the end of a chain, or nil if the transaction should run alone after all.
func (s *Strand) awaitPlace(ctx context.Context) (*Reading, error) {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	before := s.outage.Load()
	// A chain that is already being built may be older than what this device has since shown or acknowledged.
	r, err := s.gate.Wait(ctx, max(s.replica.SafeIndex(), s.acknowledged.Load()), s.chaining.Kick)
	if outage := s.outage.Load(); r == nil && err == nil && outage != before {
		return nil, outage // it has waited out one search for a quorum already
	}
	return r, err
}

// sendChains sends one chain at a time for as long as transactions wait. After trouble they go on alone.
func (s *Strand) sendChains() {
	for s.gate.Busy() {
		c, err := s.buildChain()
		if err == nil && len(c.txs) > 0 {
			err = s.sendChain(c)
		}
		if errors.Is(err, failure.NoQuorum) {
			s.outage.Store(failure.From(err))
		}
		if err != nil {
			s.gate.Open()
		}
	}
}

func (s *Strand) buildChain() (*chain, error) {
	own := s.acknowledged.Load()
	base, err := s.read(s.ctx, Chained)
	if err != nil {
		return nil, err
	}
	defer base.Release()
	if base.snapshot.Index < own {
		return nil, failure.New(failure.CatchingUp, "the replica lacks this device's own commits")
	}
	c := &chain{base: base, sent: make(chan struct{}), answered: make(chan struct{})}
	admit := s.gate.Admit(base.snapshot.Index)
	for open := []*place(nil); ; {
		for c.hasRoom() {
			granted := admit(len(open))
			if granted == nil {
				break
			}
			r := s.readingAtEnd(c)
			open = append(open, r.place)
			granted <- r
		}
		if len(open) == 0 {
			return c, nil
		}
		s.gate.Left(s.await(open[0]))
		open = open[1:]
	}
}

func (c *chain) hasRoom() bool {
	return c.bytes <= contention.MaxChainBytes/2 && len(c.changes.Pages) <= contention.MaxChainPages
}

// end returns the state after the chain's links so far.
func (c *chain) end() engine.Base {
	end := c.base.Base
	if len(c.changes.Pages) > 0 {
		end.Pages, end.Provisional = pages.Overlay{Base: end.Pages, Changes: c.changes}, true
	}
	return end
}

func (s *Strand) readingAtEnd(c *chain) *Reading {
	r := *c.base
	r.snapshot.Retain()
	s.freshen(&r.Env)
	r.Base, r.LacksOwnWrites = c.end(), r.snapshot.Index < s.acknowledged.Load()
	r.place = &place{
		chain: c, saw: len(c.txs), deadline: time.Now().Add(contention.PlaceTime),
		join: make(chan Request), left: make(chan struct{}), expired: make(chan struct{}),
	}
	return &r
}

// await reports whether the transaction in a place ended in time.
func (s *Strand) await(p *place) bool {
	defer close(p.expired)
	select {
	case r := <-p.join:
		s.link(p, r)
	case <-p.left:
	case <-time.After(time.Until(p.deadline)):
		return false
	}
	return true
}

// link adds a transaction to its chain. If it fails there, nothing builds on it, and the leader says what becomes of it.
func (s *Strand) link(p *place, r Request) {
	c := p.chain
	env := c.base.Env
	s.freshen(&env)
	changes, err := s.device.Pool.Rehearse(context.Background(), c.end(), env, r.Program, engine.Budget{Elapsed: contention.PlaceTime})
	tx := r.transaction()
	tx.Doomed = errors.Is(err, failure.Conflict)
	p.index, c.txs, c.bytes = len(c.txs), append(c.txs, tx), c.bytes+len(r.Program)
	s.gate.Linked(p.index > p.saw, tx.GetDoomed())
	if len(changes.Pages) > 0 {
		all := make(map[uint32]*pages.Page, len(c.changes.Pages)+len(changes.Pages))
		maps.Copy(all, c.changes.Pages)
		maps.Copy(all, changes.Pages)
		c.changes = pages.Changes{Count: changes.Count, Pages: all}
	}
}

// sendChain returns once the replica holds the end of the chain's round.
func (s *Strand) sendChain(c *chain) error {
	if c.submit, c.err = s.direct.number(c.txs...); c.err != nil {
		close(c.sent)
		return c.err
	}
	c.submit.Chain = true
	c.delivery = s.courier.Prepare(c.submit)
	close(c.sent)
	c.err = c.delivery.Run(s.ctx)
	verdicts, index := c.delivery.Verdicts()
	conflicts, turn := 0, false
	for _, v := range verdicts {
		if turn = turn || v.GetTurn(); v.GetFailure().Is(failure.Conflict) {
			conflicts++
		}
	}
	s.gate.Answered(conflicts, turn)
	close(c.answered)
	if c.err != nil {
		return c.err
	}
	return s.WaitApplied(s.ctx, index)
}

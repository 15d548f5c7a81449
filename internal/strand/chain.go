package strand

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/contention"
	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// chain is transactions that were run one on top of another, on their way to the leader together.
// Package contention says why.
type chain struct {
	base  *Reading
	links []chainLink
	// open holds the places whose transactions are running, oldest first. left has room for them all.
	open  []*place
	left  chan *place
	bytes int

	// submit and delivery are set before sent is closed, unless it couldn't be; err is set before answered is.
	sent, answered chan struct{}
	submit         *wire.Submit
	delivery       *courier.Delivery
	err            error
}

// place is a transaction's right to be a link of a chain.
type place struct {
	chain *chain
	// saw is how many links there were when it began, and index is its own number once the chain is sent.
	saw, index int
	topic      uint64
	deadline   time.Time
	// closed is set by the transaction when it ends, or by the chain when it goes on without it.
	closed atomic.Bool
	// tx is what the transaction left for the chain, if anything.
	tx *wire.Transaction
}

// leave gives up the place, with a finished transaction or nil. It reports false if the place was already closed.
func (p *place) leave(tx *wire.Transaction) bool {
	if !p.closed.CompareAndSwap(false, true) {
		return false
	}
	p.tx = tx
	p.chain.left <- p
	return true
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
		// Later links have built on this one. Were it withdrawn as the chain leaves, they would all conflict.
		select {
		case <-c.delivery.Left():
		case <-time.After(contention.PlaceTime):
		}
	}
	return s.conclude(idIn(c.submit, p.index), c.delivery.Collect(p.index), undelivered, settle)
}

// topicOf names a first query. See [contention.Claim].
func topicOf(first engine.Statement) uint64 {
	if first.SQL == "" {
		return 0
	}
	return maphash.String(topics, fmt.Sprint(first))
}

var topics = maphash.MakeSeed()

// awaitPlace returns a reading at the end of a chain, or nil if the transaction should run alone after all.
func (s *Strand) awaitPlace(ctx context.Context, topic uint64) (*Reading, error) {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	before := s.outage.Load()
	// A chain that is already being built may be older than what this device has since shown or acknowledged.
	claim := contention.Claim{Needs: max(s.replica.SafeIndex(), s.acknowledged.Load()), Topic: topic}
	r, err := s.gate.Wait(ctx, claim, s.chaining.Kick)
	if outage := s.outage.Load(); r == nil && err == nil && outage != before {
		return nil, outage // it has waited out one search for a quorum already
	}
	return r, err
}

// sendChains sends one chain at a time for as long as transactions wait. After trouble they go on alone.
func (s *Strand) sendChains() {
	for s.gate.Busy() {
		c, err := s.buildChain()
		if err == nil && len(c.links) > 0 {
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
	c := &chain{base: base, left: make(chan *place, contention.MaxChain), sent: make(chan struct{}), answered: make(chan struct{})}
	admit := s.gate.Admit(base.snapshot.Index)
	for {
		arrival := s.gate.Arrival()
		for c.hasRoom() {
			granted, topic := admit(c.topics())
			if granted == nil {
				break
			}
			granted <- s.openPlace(c, topic)
		}
		if len(c.open) == 0 {
			return c, nil
		}
		p, inTime := c.await(arrival)
		if p == nil {
			continue
		}
		c.open = slices.DeleteFunc(c.open, func(other *place) bool { return other == p })
		if s.gate.Left(inTime); inTime && p.tx != nil {
			s.link(c, p)
		}
	}
}

func (c *chain) topics() (topics []uint64) {
	for _, p := range c.open {
		topics = append(topics, p.topic)
	}
	return topics
}

func (c *chain) hasRoom() bool {
	return c.bytes <= contention.MaxChainBytes/2 && len(changesAfter(c.links).Pages) <= contention.MaxChainPages
}

func (s *Strand) openPlace(c *chain, topic uint64) *Reading {
	r := *c.base
	r.snapshot.Retain()
	s.freshen(&r.Env)
	r.Base, r.LacksOwnWrites = c.after(c.links), s.mayLackOwnCommits(r.snapshot.Index)
	r.place = &place{chain: c, saw: len(c.links), topic: topic, deadline: time.Now().Add(contention.PlaceTime)}
	c.open = append(c.open, r.place)
	return &r
}

// await returns the next place to close, and whether its transaction ended in time, or nil after an arrival.
func (c *chain) await(arrival <-chan struct{}) (_ *place, inTime bool) {
	oldest := c.open[0]
	select {
	case p := <-c.left:
		return p, true
	case <-arrival:
		return nil, true
	case <-time.After(time.Until(oldest.deadline)):
	}
	if oldest.closed.CompareAndSwap(false, true) {
		return oldest, false
	}
	return <-c.left, true
}

// sendChain returns once the replica holds the end of the chain's round.
func (s *Strand) sendChain(c *chain) error {
	txs := make([]*wire.Transaction, len(c.links))
	for i, l := range c.links {
		txs[i], l.index = l.tx, i
	}
	if c.submit, c.err = s.direct.number(txs...); c.err != nil {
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
	return s.awaitRound(index)
}

// awaitRound waits for the replica to reach a committed index. Whoever is in line is owed a prompt no_quorum if the
// majority has gone meanwhile, and would otherwise begin to look for it only after this wait.
func (s *Strand) awaitRound(index uint64) error {
	const late = 250 * time.Millisecond
	ctx, stop := context.WithCancelCause(s.ctx)
	defer stop(nil)
	s.spawn(func() {
		for began := time.Now(); task.Sleep(ctx, late); {
			if _, err := s.readIndex(ctx); err != nil {
				stop(err)
			} else if time.Since(began) > courier.GiveUpAfter {
				stop(replica.ErrCopying)
			}
		}
	})
	s.need(index)
	return s.replica.Wait(ctx, index)
}

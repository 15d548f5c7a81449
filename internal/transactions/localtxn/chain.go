package localtxn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// chain is transactions that were run one on top of another, on their way to the leader together.
// Package contention says why.
type chain struct {
	base  *Reading
	links []chainLink
	// rivals says that the links were each run on the base instead, for the leader to choose among.
	rivals bool
	// open holds the places whose transactions are running, oldest first. left has room for them all.
	open  []*place
	left  chan *place
	bytes int

	// delivery is set before sent is closed, unless it couldn't be; err is set before answered is.
	sent, answered chan struct{}
	delivery       *txn.ChainDelivery
	err            error
}

// place is a transaction's right to be a link of a chain.
type place struct {
	chain *chain
	// reading shows the chain as it was when the place opened. Whoever is given the place must release it.
	reading *Reading
	// saw is how many links there were when it began, and index is its own number once the chain is sent.
	saw, index int
	topic      uint64
	deadline   time.Time
	// closed is set by the transaction when it ends, or by the chain when it goes on without it.
	closed atomic.Bool
	// fresh says that its transaction is Fresh.
	fresh bool
	// lone says that no other place was open when it opened, so the chain is unlikely to grow before it is left.
	lone bool
	// tx is what the transaction left for the chain, if anything. written is what that does to the reading, if it is known.
	tx      *wire.Transaction
	written *pages.Changes
}

// leave gives up the place, with a finished transaction or nil. It reports false if the place was already closed.
func (p *place) leave(tx *wire.Transaction, written *pages.Changes) bool {
	if !p.closed.CompareAndSwap(false, true) {
		return false
	}
	p.tx, p.written = tx, written
	p.chain.left <- p
	return true
}

// collect waits for the verdict on the transaction that was left in the place.
func (p *place) collect(ctx context.Context, writes bool) (txn.Receipt, error) {
	c := p.chain
	if <-c.sent; c.delivery == nil {
		return txn.Receipt{}, c.err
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
	return c.delivery.Conclude(ctx, p.index, undelivered, writes)
}

// topicOf names a first query. See [contention.Bid].
func topicOf(first programs.Statement) uint64 {
	if first.SQL == "" {
		return 0
	}
	return maphash.String(topics, fmt.Sprint(first))
}

var topics = maphash.MakeSeed()

var errLongLine = &failure.Error{
	Code: failure.Overloaded, RetryAfter: time.Second,
	Message: "too many transactions are waiting for data that keeps changing: try again later, or make this one a batch",
}

// awaitPlace returns a place at the end of a chain, or nil if the transaction should run alone after all.
func (m *Manager) awaitPlace(ctx context.Context, bid contention.Bid) (*place, error) {
	ctx, done, err := m.strand.Bind(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	// A chain that is already being built may be older than what this device has since shown or acknowledged.
	bid.Needs = max(m.replica.SafeIndex(), m.strand.Own.Acknowledged())
	// Where forty devices want one value, each has a turn about every five seconds.
	ctx, cancel := context.WithTimeoutCause(ctx, timing.Pursuit, errLongLine)
	defer cancel()
	return m.gate.Wait(ctx, bid, m.chaining.Kick)
}

// sendChains sends one chain at a time for as long as transactions wait. It repeats nothing.
func (m *Manager) sendChains() {
	for m.gate.Busy() {
		c, err := m.buildChain()
		if err == nil && len(c.links) > 0 {
			err = m.sendChain(c)
		}
		switch {
		case courier.Unreached(err), errors.Is(err, failure.Overloaded):
			m.gate.Refuse(err) // alone, each would only search or be refused again
		case err != nil:
			m.gate.Open()
		}
	}
}

// awaitTurn returns once the leader has given the device the turn, and the replica holds the round before.
func (m *Manager) awaitTurn() error {
	request, err := m.submitter.PrepareChain([]*wire.Transaction{{Question: new(wire.Question)}})
	if err != nil {
		return err
	}
	ctx, stop := m.whileAnswered()
	defer stop()
	undelivered := request.Run(ctx)
	verdicts, index := request.Verdicts()
	if _, err := request.Conclude(ctx, 0, undelivered, false); err != nil || len(verdicts) == 0 {
		return cmp.Or(undelivered, err)
	}
	m.gate.Granted(verdicts[0].GetContended())
	return m.awaitRound(ctx, index, 0)
}

// whileAnswered watches for an outage. A chain may have to wait out its callers' deadlines, but whoever is in line is owed a prompt no_quorum.
func (m *Manager) whileAnswered() (_ context.Context, stop func()) {
	ctx, stop := txn.WhileAnswered(m.ctx, m.strand.Strand, time.Now(), m.ReadIndex)
	context.AfterFunc(ctx, func() {
		if cause := context.Cause(ctx); courier.Unreached(cause) {
			m.gate.Refuse(cause)
		}
	})
	return ctx, stop
}

func (m *Manager) buildChain() (*chain, error) {
	if m.gate.NeedsTurn() {
		if err := m.awaitTurn(); err != nil {
			return nil, err
		}
	}
	own := m.strand.Own.Acknowledged()
	base, err := m.readStale(m.ctx, OwnWritesWait)
	if err != nil {
		return nil, err
	}
	defer base.Release()
	if base.Snapshot.Index < own {
		return nil, failure.New(failure.CatchingUp, "the replica lacks this device's own commits")
	}
	c := &chain{base: base, left: make(chan *place, contention.MaxChain), sent: make(chan struct{}), answered: make(chan struct{})}
	admit := m.gate.AdmitRivals(base.Snapshot.Index)
	if c.rivals = admit != nil; !c.rivals {
		admit = m.gate.Admit(base.Snapshot.Index)
	}
	for {
		arrival := m.gate.Arrival()
		for c.hasRoom() {
			granted, topic := admit(c.topics(), len(c.links) > 0)
			if granted == nil {
				break
			}
			granted <- m.openPlace(c, topic)
		}
		if len(c.open) == 0 {
			return c, nil
		}
		p, inTime := c.await(arrival)
		if p == nil {
			continue
		}
		c.open = slices.DeleteFunc(c.open, func(other *place) bool { return other == p })
		if m.gate.Left(inTime); inTime && p.tx != nil {
			m.link(c, p)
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

func (m *Manager) openPlace(c *chain, topic uint64) *place {
	r := *c.base
	r.Snapshot.Retain()
	m.reader.Freshen(&r.Env)
	r.Base, r.LacksOwnWrites = c.after(c.links), m.strand.Own.MayLack(r.Snapshot.Index)
	p := &place{chain: c, reading: &r, saw: len(c.links), topic: topic, lone: len(c.open) == 0, deadline: time.Now().Add(contention.PlaceTime)}
	c.open = append(c.open, p)
	return p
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
func (m *Manager) sendChain(c *chain) error {
	txs := make([]*wire.Transaction, len(c.links))
	for i, l := range c.links {
		txs[i], l.index = l.tx, i
	}
	c.delivery, c.err = m.submitter.PrepareChain(txs)
	if close(c.sent); c.delivery == nil {
		return c.err
	}
	ctx, stop := m.whileAnswered()
	defer stop()
	c.err = c.delivery.Run(m.ctx)
	verdicts, index := c.delivery.Verdicts()
	conflicts, turn, rest := 0, false, time.Duration(0)
	for _, v := range verdicts {
		rest = max(rest, time.Duration(v.GetRestMs())*time.Millisecond)
		if turn = turn || v.GetTurn(); v.GetFailure().Is(failure.Conflict) {
			conflicts++
		}
	}
	if slices.ContainsFunc(c.links, func(l chainLink) bool { return l.fresh }) {
		m.gate.RetriesTake(m.strand.Courier.Trip() * 3 / 5) // for a read index
	}
	if m.gate.Answered(conflicts, turn); slices.ContainsFunc(verdicts, (*wire.Verdict).GetContended) {
		m.gate.OfferRivals(len(verdicts) - conflicts)
	}
	close(c.answered)
	if c.err != nil {
		return c.err
	}
	if len(verdicts) == 0 && m.gate.Busy() {
		// Its callers have all given up. The line has waited for this search, and must not begin another.
		_, err := m.reader.ReadIndex(ctx)
		return err
	}
	return m.awaitRound(ctx, index, rest)
}

// awaitRound rests, and waits for the replica to reach a committed index.
func (m *Manager) awaitRound(ctx context.Context, index uint64, rest time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timing.Search+time.Second, replica.ErrCopying) // after any search has failed
	defer cancel()
	m.feed.Need(index)
	if rest > 0 && !task.Sleep(ctx, rest) {
		return context.Cause(ctx)
	}
	return m.replica.Wait(ctx, index)
}

package localtxn

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// confirm validates a transaction that changes nothing. It may take its place at any state that a fresh read could
// return. The first of those is a round trip of the quorum older than the leader's head, so less has changed by then.
func (m *Manager) confirm(ctx context.Context, r *Reading, tx *wire.Transaction, q *question) (txn.Receipt, error) {
	if q == nil || q.failed() {
		q = m.ask()
		defer q.drop()
	}
	answered := q.answered
	// A change that arrives within this time was committed before the leader was asked, so the answer needn't be awaited.
	surelyEarlier := m.strand.Courier.Trip() * 3 / 5
	check := recheck{held: txn.Receipt{Position: r.Env.Position, Index: r.Snapshot.Index}, tried: r.Snapshot.Index}
	if r.Base.Provisional || r.Snapshot.Roster.Closed() != nil {
		check = recheck{}
	}
	var fresh uint64
	var stalled <-chan time.Time
	for {
		advanced := m.replica.Advanced().Next()
		if fresh == 0 || check.held.Index < fresh {
			m.replay(ctx, tx.GetProgram(), &check)
		}
		switch {
		case fresh != 0 && check.held.Index >= fresh:
			return check.held, nil
		case check.conflict != nil && (fresh != 0 && check.tried >= fresh || fresh == 0 && time.Since(q.asked) < surelyEarlier):
			return txn.Receipt{Index: fresh}, check.conflict
		}
		select {
		case <-advanced:
		case <-answered:
			if q.err != nil {
				return txn.Receipt{}, q.err
			}
			// The transaction may have begun before the device knew the leader's time.
			if err := programs.CheckClock(tx.GetProgram(), m.reader.Time()); err != nil {
				return txn.Receipt{Index: q.index}, err
			}
			if m.copying() || r.Snapshot.Abandoned() || m.farFrom(q.index) {
				return m.submitter.Send(ctx, tx, false)
			}
			m.feed.Need(q.index)
			fresh, answered, stalled = q.index, nil, time.After(OwnWritesWait)
		case <-stalled: // the replica is slow, or can't run the program
			return m.submitter.Send(ctx, tx, false)
		case <-ctx.Done():
			return txn.Receipt{}, context.Cause(ctx)
		}
	}
}

// recheck is what is known of a transaction from replaying it on the local replica.
type recheck struct {
	// held is the latest state on which it would have seen the same.
	held txn.Receipt
	// tried is the index of the latest replay, and conflict what that found.
	tried    uint64
	conflict error
}

// replay runs a program on the replica's head, if that is new.
func (m *Manager) replay(ctx context.Context, program []byte, c *recheck) {
	head, err := m.replica.Head()
	if err != nil {
		return
	}
	defer head.Release()
	env, err := m.reader.env(head, m.strand.Device.Self)
	if err != nil || head.Index <= c.tried || head.Roster.Closed() != nil { // the leader then says why it is closed
		return
	}
	switch err := m.pool.Trial(ctx, head.Base(), env, program, false, sequencer.Budget).Err; {
	case err == nil:
		*c = recheck{held: txn.Receipt{Position: head.Position, Index: head.Index}, tried: head.Index}
	case errors.Is(err, failure.Conflict):
		c.tried, c.conflict = head.Index, err
	}
}

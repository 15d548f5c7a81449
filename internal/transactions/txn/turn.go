package txn

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/network/wire"
)

// sendRemote commits in the leader's rounds while the device's transactions conflict. Between rounds, it would win only by luck.
// A loser keeps its place in line, and once it is first, the next round waits for its retry.
func (t *Tx) sendRemote(ctx context.Context, tx *wire.Transaction) (Receipt, error) {
	m := t.manager
	carry := m.strand.Courier.Deliver
	if t.isPromptRetry() && len(tx.GetProgram()) <= contention.MaxChainBytes/2 {
		carry = m.strand.Courier.DeliverInRound
	}
	receipt, err := m.submitter.sendBy(ctx, tx, true, carry)
	if errors.Is(err, failure.Conflict) && !t.remote.IsGuard(failure.From(err).Statement) {
		m.misread.Store(new(time.Now()))
	}
	return receipt, err
}

// isPromptRetry reports whether the transaction follows a conflict within the time of a turn.
// A slower device would keep all the others waiting, and lose all the same.
func (t *Tx) isPromptRetry() bool {
	lost := t.manager.misread.Load()
	return lost != nil && max(time.Since(*lost), time.Since(t.began))+t.manager.strand.Courier.Trip() < contention.LongestTurn
}

package txn

import (
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
)

// numbering gives ids to a device's direct transactions, and tracks the oldest that the leader must still remember.
type numbering struct {
	mu    *sync.Mutex
	last  outbox.ID
	floor uint64
	open  map[uint64]struct{}
}

func newNumbering() numbering {
	return numbering{mu: new(sync.Mutex), last: outbox.ID{Incarnation: ids.Nonce()}, floor: 1, open: map[uint64]struct{}{}}
}

// number gives transactions consecutive ids.
func (n *numbering) number(txs ...*wire.Transaction) (*wire.Submit, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.open) >= protocol.MaxWindow/2 {
		return nil, failure.New(failure.Overloaded, "this device already has %d transactions unanswered", len(n.open))
	}
	if n.last.Sequence+uint64(len(txs))-n.floor >= protocol.MaxWindow {
		// One slow transaction pins the leader's window. It can keep that one, while the others start afresh.
		n.renew()
	}
	for _, tx := range txs {
		n.last.Sequence++
		tx.Sequence, n.open[n.last.Sequence] = n.last.Sequence, struct{}{}
	}
	return &wire.Submit{Incarnation: n.last.Incarnation, Floor: n.floor, Transactions: txs}, nil
}

// renew starts another incarnation. The caller holds n.mu.
func (n *numbering) renew() {
	n.last, n.floor = outbox.ID{Incarnation: ids.Nonce()}, 1
	clear(n.open)
}

// Renumber readies the device's direct transactions for another history. Their floor has passed the doubts that were
// settled on this one, and would make the next leader forget whether those committed there, before the outbox has asked.
func (s *Submitter) Renumber() {
	s.direct.mu.Lock()
	defer s.direct.mu.Unlock()
	s.Courier.Retire(s.direct.last.Incarnation)
	s.direct.renew()
}

func (n *numbering) release(id outbox.ID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if id.Incarnation != n.last.Incarnation {
		return
	}
	delete(n.open, id.Sequence)
	for n.floor <= n.last.Sequence {
		if _, waiting := n.open[n.floor]; waiting {
			return
		}
		n.floor++
	}
}

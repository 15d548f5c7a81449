package localtxn

import (
	"context"

	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

const maxTexts = 64

// transaction is a [txn.Local].
type transaction struct {
	txn.Handle
	manager *Manager
	options txn.Options
	reading *Reading
	local   *engine.Tx
	ran     bool

	// place is set if it is to be a link of a chain.
	place *place
	// speculation is set if it is Fresh and has a place.
	speculation *engine.Speculation
	// ahead says that it has been given a row id that holds only if those before it in its chain commit.
	ahead bool
	// opening is its first statement. From that follow linesUpAt, the number of the statement before which it is to
	// wait for a place or else 0, and what it asks of that.
	opening   string
	linesUpAt int
	bid       contention.Bid
	// subject is that of its bids, which is a guess until it has run.
	subject uint64
	// texts has the first maxTexts statements of one that is Fresh.
	texts []string
	// asked is set if a read index was asked for when it began.
	asked *question
	// woken says that the entries which the replica lacked were asked for at that moment too.
	woken bool
	// old is set if it only reads, on a replica that is behind.
	old *oldRead
}

func (t *transaction) Record() *programs.Record { return &t.local.Record }
func (t *transaction) Ahead() bool              { return t.ahead }
func (t *transaction) Ran() bool                { return t.ran }
func (t *transaction) Tables() []string         { return t.local.Tables() }

func (t *transaction) Stamp() txn.Stamp {
	if t.old != nil {
		return t.old.stamp(t.reading)
	}
	return t.reading.Stamp()
}

func (t *transaction) Describe(ctx context.Context, sql string) (programs.Description, error) {
	return t.local.Describe(ctx, sql, engine.Budget{})
}

func (t *transaction) Release() {
	t.leaveSnapshot()
	if t.reading != nil {
		t.reading.Release()
	}
}

func (t *transaction) Close() { t.asked.drop() }

// leaveSnapshot frees the transaction's connections and its place.
func (t *transaction) leaveSnapshot() {
	if t.speculation != nil {
		t.speculation.Close()
	} else if t.local != nil {
		t.local.Close()
	}
	if t.place != nil {
		t.place.leave(nil, nil)
	}
	t.speculation, t.place = nil, nil
}

package txn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/wire"
)

// Host is the strand, as its transactions see it.
type Host interface {
	// Bind returns a context that also ends when the strand closes, which waits for done. Spawn runs fn likewise.
	Bind(ctx context.Context) (_ context.Context, done func(), _ error)
	Spawn(fn func())

	// ReadIndex returns a log index that covers every commit acknowledged before the call.
	ReadIndex(ctx context.Context) (uint64, error)
	// ReadAt waits for the replica to reach a read index that was asked for at began.
	ReadAt(ctx context.Context, began time.Time, index uint64) (*Reading, error)
	// ReadStale returns the replica as it is, after waiting a while for the device's own commits.
	ReadStale(ctx context.Context, wait time.Duration) (*Reading, error)
	// Env is this device's on a snapshot. Freshen gives one a new seed and the present time.
	Env(replica.Snapshot) (engine.Env, error)
	Freshen(*engine.Env)

	// Prospects returns the queued writes that have taken effect, or may yet.
	Prospects() ([]*wire.QueuedWrite, error)
	// Acknowledged is the log index of this device's latest commit.
	Acknowledged() uint64
	// MayLackOwnCommits judges the state at a log index.
	MayLackOwnCommits(index uint64) bool
	// Need tells the feed that an index is committed and awaited. KeepClose moves the feed to the leader.
	Need(index uint64)
	KeepClose()
	// Copying reports that no feed is about to bring the replica up to date, and KeepsNoCopy that none ever will.
	Copying() bool
	KeepsNoCopy() bool

	// Warm has the next read index ready the leader for a write, and reports whether one could be sent without that.
	Warm() bool
	// Trip is how long the leader usually takes to answer.
	Trip() time.Duration
	// Track runs deliver, which gets a verdict for tx by any means, as one of the device's requests.
	// If tx writes, a doubt about it is settled in the outbox.
	Track(ctx context.Context, tx *wire.Transaction, writes bool, deliver func(context.Context) (Receipt, error)) (Receipt, error)
	// Submit sends one transaction to the leader, and PrepareChain readies several that were run one on top of another.
	Submit(ctx context.Context, tx *wire.Transaction, writes bool) (Receipt, error)
	PrepareChain(txs []*wire.Transaction) (Delivery, error)

	// AskAny has the voters open a session with a step until one answers, and returns the session that did.
	AskAny(ctx context.Context, step *wire.Step) (_ *wire.Reply, voter ids.Device, session uint64, _ error)
	// AskVoter puts a step to a session that is open.
	AskVoter(ctx context.Context, voter ids.Device, step *wire.Step) (*wire.Reply, error)
}

// Delivery is a chain on its way to the leader.
type Delivery interface {
	// Run returns once every transaction has its verdict, with the log index of those.
	Run(ctx context.Context) (_ []*wire.Verdict, index uint64, _ error)
	// Left is closed once the chain has been sent.
	Left() <-chan struct{}
	// Collect must be called once for each transaction. undelivered is why it may have no verdict.
	Collect(i int, undelivered error, writes bool) (Receipt, error)
}

// Reading is a snapshot that may be shown to an application. Release it.
type Reading struct {
	Snapshot replica.Snapshot
	Base     engine.Base
	Env      engine.Env
	// LacksOwnWrites says that a commit acknowledged to this device has not reached its replica yet, or after a crash may not have.
	LacksOwnWrites bool
	// Queued counts the queued writes that Base includes and Snapshot lacks.
	Queued int
}

// Release lets go of the snapshot.
func (r *Reading) Release() { r.Snapshot.Release() }

// Stamp says which state an answer came from.
type Stamp struct {
	Position                                   uint64
	Stale, LacksOwnWrites, Provisional, Remote bool
	Queued                                     int
}

// Stamp labels what the reading shows.
func (r *Reading) Stamp() Stamp {
	return Stamp{Position: r.Env.Position, Stale: r.Env.Stale, LacksOwnWrites: r.LacksOwnWrites, Provisional: r.Base.Provisional, Queued: r.Queued}
}

// Receipt says where a verdict stands in the order.
type Receipt struct {
	// Position is that of a commit, and FailedAt that of the state on which a program failed.
	Position, FailedAt uint64
	// Index is the log index of the verdict, and is set for a rejection or a conflict too.
	Index   uint64
	Results []byte
}

package strandline

import (
	"time"

	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// An Option adjusts a read, a write or a transaction. Options that don't concern a call are ignored.
type Option func(*options)

type options struct {
	// The level is worked out from the five fields that follow.
	txn.Options
	fresh, stale, remote bool
	queued               bool
	optimism             txn.Freshness // or Fresh for none

	refusesWrites  bool // at the caller's request, and not only because its level is for reading
	mayOnlyRead    bool
	foreignKeysOff bool
	expires        time.Time
}

// Fresh makes every attempt of [Strand.Update] read fresh, committed data, as [Strand.Begin] does by default.
// That costs a round trip. It is for a function that lets what it reads escape before Update has returned.
func Fresh() Option { return func(o *options) { o.fresh, o.Options = true, o.Careful() } }

// Stale reads the local replica, without asking whether it is current. It works with no network, and waits at most
// half a second, for the device's own commits.
func Stale() Option { return func(o *options) { o.stale = true } }

// WithQueued is [Stale], and also shows what this device's queued writes would do if they ran now, so that an offline
// wallet can say what is left. [Stamp.Queued] counts those that it includes; one that would fail is left out.
func WithQueued() Option { return func(o *options) { o.stale, o.queued = true, true } }

// Remote runs a fresh read or a transaction on a storage device. It works while the local replica is still catching up,
// so a later [Stale] read may be at an earlier position.
func Remote() Option { return func(o *options) { o.remote = true } }

// Optimistic makes [Strand.Begin] start at once on the local replica. The transaction's reads are labelled stale,
// and Commit validates them even if nothing was written.
func Optimistic() Option { return func(o *options) { o.optimism = max(o.optimism, txn.Optimistic) } }

// Chained is [Optimistic], and keeps transactions fast under contention by letting each see this device's pending ones.
// Those may yet fail, so [Tx.Rollback] validates its reads too, and the caller must check that error as it does that of Commit.
// It is what BEGIN IMMEDIATE means under /optimistic/ over HTTP, and what Update does.
func Chained() Option { return func(o *options) { o.optimism = txn.Chained } }

// StartsWith names the first query of a [Chained] or [Optimistic] transaction, or of [Strand.Update]. Under contention, transactions that
// start alike then take turns rather than conflict. If it is a guard that this device's writes in flight would flip, Begin waits for them.
func StartsWith(first Statement) Option {
	bound, err := first.bind()
	return func(o *options) {
		if err == nil { // otherwise the query will fail, and say why
			o.First = bound
		}
	}
}

// ReadOnly makes [Strand.Begin] and [Strand.Run] refuse writes.
func ReadOnly() Option { return func(o *options) { o.ReadOnly, o.refusesWrites = true, true } }

// Deferred says that a transaction from [Strand.Begin] may well only read, as a plain BEGIN does in SQL.
// The leader is then not readied for a write.
func Deferred() Option { return func(o *options) { o.mayOnlyRead = true } }

// ForeignKeysOff defers foreign keys and their actions for one transaction, as migrations need.
// It takes the schema capability, and the keys are checked at the commit.
func ForeignKeysOff() Option { return func(o *options) { o.foreignKeysOff = true } }

// Key makes a write safe to repeat: for 30 days, or [Strand.KeyLifetime], the same key from the same member gives the first outcome again.
// After that it gives [ErrSpent], so give each write a key of its own.
// Results over 256 KiB last an hour at most, after which a repeat runs nothing and fails with [ErrUnknownOutcome].
// A repeat that runs other statements, or that is shown other answers, commits nothing and fails with [ErrInvalid].
func Key(key string) Option { return func(o *options) { o.Key = key } }

// Expires rejects a queued write that has not committed by t.
func Expires(t time.Time) Option {
	if t.After(never) {
		t = time.Time{}
	}
	return func(o *options) { o.expires = t }
}

// never is about the last time that JSON can show in every zone.
var never = time.Date(9999, time.December, 30, 0, 0, 0, 0, time.UTC)

func gather(opts []Option) (o options) {
	for _, set := range opts {
		set(&o)
	}
	o.ReadOnly, o.Declared = o.ReadOnly || o.queued, !o.mayOnlyRead
	switch {
	case o.remote:
		o.Freshness = txn.Remote
	case o.queued:
		o.Freshness = txn.Queued
	case o.optimism != txn.Fresh && !o.fresh && !o.ReadOnly: // only a transaction that will be validated may be optimistic
		o.Freshness = o.optimism
	case o.stale:
		o.Freshness = txn.Stale
	}
	return o
}

// ofReplica is for a read of the local replica.
func (o options) ofReplica() txn.Freshness {
	if o.stale {
		return strand.Stale
	}
	return strand.Fresh
}

// source is for a read that runs in no transaction.
func (o options) source() txn.Freshness {
	switch {
	case o.remote:
		return txn.Remote
	case o.stale:
		return txn.Stale
	}
	return txn.Fresh
}

package api

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// maxSilence is how long a transaction may go unheard before writes stop waiting for it. It is a usual busy timeout of SQLite.
const maxSilence = 5 * time.Second

// maxBeliefBytes is more than a real name and baton take. A request that is refused gets its own back, whatever they are.
const maxBeliefBytes = 1024

var errMayBeStray = failure.New(failure.Conflict, "the database is locked for new connections of this client, so nothing was run: "+
	"one of its transactions has gone silent, and the client may have forgotten that this statement belongs to it. "+
	"Send that transaction's ROLLBACK, or try again once it has ended, in two minutes at most")

// origin is the part of a URL that all the requests of one connection share.
type origin struct {
	level jsonapi.Level
	name  string
}

// unended follows the transactions of the serverless client for as long as their applications believe in them, which
// can be longer than their streams last. The zero value is ready to use.
//
// A connection sends one request at a time, and never uses a baton once it has forgotten its transaction. So if a baton
// is issued after some write has arrived, and is then used, that write was no stray of the baton's transaction.
// An older baton proves nothing: its request may have been given up, and overtaken by the stray.
type unended struct {
	mu      sync.Mutex
	beliefs []*belief     // longest silent first
	changed chan struct{} // closed at the next change; nil if nobody waits
	// unconfirmed are the transactions whose ends were answered, until their clients show that they heard so. Oldest first.
	unconfirmed []*belief
}

// belief is an application's belief that it is inside a transaction.
type belief struct {
	at     origin
	baton  string
	issued time.Time // when the baton was sent
	known  time.Time // until when the client is proved to have known of the transaction
	// forgotten is set once the client is taken to have dropped its baton.
	forgotten bool
	// ended is set once COMMIT or ROLLBACK has come with the baton, after which no statement belongs to the transaction.
	ended bool
	// rolledBack, unless zero, is when a ROLLBACK with no baton came that is taken for its own. It then counts only until it lapses.
	rolledBack, lapses time.Time
}

// follow notes the reply to a request that came with one baton and is answered with the next.
// If the client has hung up, it will never see that.
func (u *unended) follow(at origin, baton, next string, serverless, hungUp bool) {
	open := strings.HasPrefix(next, openBaton)
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	b := u.removeFirst(func(b *belief) bool { return b.baton == baton && b.at == at && !b.ended })
	if b == nil {
		// An application whose BEGIN failed believes nothing.
		if !serverless || !open || hungUp || len(at.name)+len(next) > maxBeliefBytes {
			return
		}
		b = &belief{at: origin{at.level, strings.Clone(at.name)}, issued: now}
	}
	switch {
	case b.rolledBack.IsZero():
	case hungUp: // either the request was overtaken by its own ROLLBACK, or its strays are yet to come
		b.lapses = now.Add(maxSilence)
	default: // it goes on, so that ROLLBACK was another's
		u.countRollback(at, b.rolledBack)
		b.rolledBack, b.lapses = time.Time{}, time.Time{}
	}
	b.baton, b.known, b.issued, b.forgotten, b.ended = strings.Clone(next), b.issued, now, hungUp, !open
	if open || hungUp { // an unanswered COMMIT is followed by a ROLLBACK, which must not pass for another transaction's
		u.beliefs = append(u.beliefs, b)
	} else if next != "" {
		u.unconfirmed = append(u.unconfirmed, b)
	}
	u.prune(now)
}

// confirm notes the use of a baton that is of no transaction.
func (u *unended) confirm(baton string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.unconfirmed = slices.DeleteFunc(u.unconfirmed, func(b *belief) bool { return b.baton == baton })
}

// endForgotten notes a COMMIT or ROLLBACK that came with no baton, and so doesn't say whose it is.
func (u *unended) endForgotten(at origin) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	u.prune(now)
	if u.removeFirst(func(b *belief) bool { return b.at == at && b.ended }) == nil {
		u.countRollback(at, now)
	}
}

// countRollback guesses whose ROLLBACK came at a time. If the guess is wrong, the right transaction keeps strays out in the
// wrong one's stead, until that shows itself. But the right one may have committed, and lost only the reply, and a
// broken network that did that has cut others off too. In that case the guess takes effect only once their strays have come.
func (u *unended) countRollback(at origin, came time.Time) {
	var guess *belief
	for _, b := range u.beliefs {
		possible := b.at == at && !b.ended && b.rolledBack.IsZero() && !b.issued.After(came)
		if possible && (guess == nil || (b.forgotten && !guess.forgotten)) {
			guess = b
		}
	}
	switch {
	case guess == nil:
	case slices.ContainsFunc(u.unconfirmed, guess.mayShareAMishapWith):
		guess.rolledBack, guess.lapses = came, came.Add(maxSilence)
	default:
		guess.rolledBack, guess.lapses, guess.forgotten = came, came, true
		u.announce()
	}
}

// mayShareAMishapWith is false if a reply has reached b that was sent clearly after the one that ended another transaction.
func (b *belief) mayShareAMishapWith(ended *belief) bool {
	return b.at == ended.at && b.known.Sub(ended.issued) < time.Second
}

func (u *unended) removeFirst(match func(*belief) bool) *belief {
	i := slices.IndexFunc(u.beliefs, match)
	if i < 0 {
		return nil
	}
	b := u.beliefs[i]
	u.beliefs = slices.Delete(u.beliefs, i, i+1)
	u.announce()
	return b
}

func (u *unended) announce() {
	if u.changed != nil {
		close(u.changed)
		u.changed = nil
	}
}

// prune gives up on applications that have been silent for as long as a stream lasts. They have probably crashed.
func (u *unended) prune(now time.Time) {
	u.beliefs, u.unconfirmed = pruned(u.beliefs, now), pruned(u.unconfirmed, now)
}

func pruned(beliefs []*belief, now time.Time) []*belief {
	for len(beliefs) > 0 && (len(beliefs) > 4*maxStreams || now.Sub(beliefs[0].issued) >= streamTimeout) {
		beliefs = slices.Delete(beliefs, 0, 1)
	}
	return beliefs
}

// list returns the transactions that a request arriving now could have strayed from.
func (u *unended) list(at origin) (open []*belief) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	u.prune(now)
	for _, b := range u.beliefs {
		if b.at == at && !b.ended && (b.rolledBack.IsZero() || now.Before(b.lapses)) {
			open = append(open, b)
		}
	}
	return open
}

func (u *unended) has(at origin) bool { return len(u.list(at)) > 0 }

// ruleOut waits for proof that a request arriving now has strayed from no transaction.
func (u *unended) ruleOut(ctx context.Context, at origin) error {
	arrived := time.Now()
	for _, b := range u.list(at) {
		if err := u.awaitProof(ctx, b, arrived); err != nil {
			return err
		}
	}
	return nil
}

func (u *unended) awaitProof(ctx context.Context, b *belief, arrived time.Time) error {
	for {
		latest, changed := u.watch(b)
		if latest.ended || latest.known.After(arrived) {
			return nil
		}
		if latest.forgotten {
			return errMayBeStray
		}
		select {
		case <-changed:
		case <-time.After(time.Until(latest.issued.Add(maxSilence))):
			return errMayBeStray
		case <-ctx.Done():
			return errMayBeStray
		}
	}
}

func (u *unended) watch(b *belief) (belief, <-chan struct{}) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.changed == nil {
		u.changed = make(chan struct{})
	}
	return *b, u.changed
}

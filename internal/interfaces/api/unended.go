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
}

// follow notes the reply to a request that came with one baton and is answered with the next.
// If the client has hung up, it will never see that.
func (u *unended) follow(at origin, baton, next string, serverless, hungUp bool) {
	open := strings.HasPrefix(next, openBaton)
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	b := u.removeFirst(func(b *belief) bool { return b.baton == baton })
	if b == nil {
		if !serverless || !open || hungUp { // an application whose BEGIN failed believes nothing
			return
		}
		b = &belief{at: at, issued: now}
	}
	b.baton, b.known, b.issued, b.forgotten, b.ended = next, b.issued, now, hungUp, !open
	if open || hungUp { // an unanswered COMMIT is followed by a ROLLBACK, which must not pass for another transaction's
		u.beliefs = append(u.beliefs, b)
	}
	u.prune(now)
}

// endForgotten notes a COMMIT or ROLLBACK that came with no baton, and so doesn't say whose it is. If it is counted for the
// wrong transaction, the right one goes on keeping strays out in that one's stead.
func (u *unended) endForgotten(at origin) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.prune(time.Now())
	for _, likely := range []func(*belief) bool{
		func(b *belief) bool { return b.at == at && b.ended },
		func(b *belief) bool { return b.at == at && b.forgotten },
		func(b *belief) bool { return b.at == at },
	} {
		if b := u.removeFirst(likely); b != nil {
			b.forgotten = true
			return
		}
	}
}

func (u *unended) removeFirst(match func(*belief) bool) *belief {
	i := slices.IndexFunc(u.beliefs, match)
	if i < 0 {
		return nil
	}
	b := u.beliefs[i]
	u.beliefs = slices.Delete(u.beliefs, i, i+1)
	if u.changed != nil {
		close(u.changed)
		u.changed = nil
	}
	return b
}

// prune gives up on applications that have been silent for as long as a stream lasts. They have probably crashed.
func (u *unended) prune(now time.Time) {
	for len(u.beliefs) > 0 && (len(u.beliefs) > 4*maxStreams || now.Sub(u.beliefs[0].issued) >= streamTimeout) {
		u.beliefs = slices.Delete(u.beliefs, 0, 1)
	}
}

// list returns the transactions that a request arriving now could have strayed from.
func (u *unended) list(at origin) (open []*belief) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.prune(time.Now())
	for _, b := range u.beliefs {
		if b.at == at && !b.ended {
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

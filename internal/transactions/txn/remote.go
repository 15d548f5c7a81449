package txn

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// remote is a transaction that runs in a session on a voter, which pins one snapshot for it. If the session is lost,
// the transaction goes on with any voter on whose snapshot the answers so far still hold.
type remote struct {
	*programs.Proxy
	manager  *Manager
	readOnly bool
	// chosen says that the caller asked for a voter. Otherwise the device keeps no copy, or behind is set.
	chosen bool
	behind *behind
	// needs is the least log index that a session may show, or 0 if the voter is to get a read index.
	needs    uint64
	position uint64

	voter   ids.Device
	session uint64 // 0 if there is none

	// opening says that its first statements are running.
	opening bool
	// writes says that a statement that can write has been added, whether or not it has run.
	writes bool
	// deferred is the number of the last write that the application was told had succeeded, before it had run.
	deferred int
	// misjudged says that such a write has failed.
	misjudged bool
	// moved counts the statements that were answered on an earlier snapshot than the session's.
	moved int
	// counted says that it is among [Manager.onVoters].
	counted bool
}

func (t *Tx) goRemote(readIndex uint64) {
	var env programs.Env
	t.manager.strand.Freshen(&env)
	t.manager.onVoters.Add(1)
	t.remote = &remote{Proxy: programs.NewProxy(env), manager: t.manager, readOnly: t.options.ReadOnly, chosen: t.options.Freshness == Remote, needs: readIndex, counted: true}
}

func (r *remote) run(ctx context.Context, statements []programs.Statement, mayDefer bool) (results []*programs.Result, err error) {
	if err := r.Err(); err != nil {
		return nil, err
	}
	results, unfit := r.add(statements)
	if mayDefer && len(statements) == 1 && unfit == nil && sqltext.IsBlindWrite(statements[0].SQL) {
		r.deferred = results[0].Statement
		return results, nil
	}
	if err := r.flush(ctx); err != nil {
		failed := r.Statements() // unless it was no statement's own failure
		if r.Err() != nil && failure.From(err).Statement != failed {
			failed++
		}
		for len(results) > 0 && results[len(results)-1].Statement >= failed {
			results = results[:len(results)-1]
		}
		return results, err
	}
	if unrun := r.DropOpen(); unrun > 0 {
		return results[:len(results)-unrun], programs.AllowanceOf(ctx).Refusal
	}
	return results, r.Unfit(unfit)
}

// add opens statements, up to one that can't be encoded.
func (r *remote) add(statements []programs.Statement) (results []*programs.Result, _ error) {
	for _, s := range statements {
		result, err := r.Add(s)
		if err != nil {
			return results, err
		}
		results, r.writes = append(results, result), r.writes || writes(s)
	}
	return results, nil
}

// flush has the open statements answered.
// It leaves the rest open once the answers have passed the allowance of ctx.
func (r *remote) flush(ctx context.Context) error {
	for left := programs.AllowanceOf(ctx).Bytes; r.Waiting() && (left >= 0 || r.Statements() < r.deferred); {
		reply, err := r.ask(ctx, "")
		if err != nil {
			return r.End(err)
		}
		left -= int64(len(reply.GetBody()))
		if err := r.Absorb(reply.GetBody(), r.position); err != nil {
			if r.Statements() <= r.deferred {
				return r.End(r.misjudge(err))
			}
			return err
		}
	}
	return r.Err()
}

// misjudge turns a deferred write's failure into a conflict, so that the next attempt is told of it in time.
func (r *remote) misjudge(err error) error {
	r.misjudged = true
	return failure.New(failure.Conflict, "a write that was taken to succeed has failed (%v): run the transaction again", err)
}

// replay checks the whole record, with all that has been taken, on a new session. An error has ended the transaction.
func (r *remote) replay(ctx context.Context) error {
	if err := r.flush(ctx); err != nil {
		return err
	}
	r.hangUp()
	if _, err := r.ask(ctx, ""); err != nil {
		return r.End(err)
	}
	return nil
}

func (r *remote) describe(ctx context.Context, sql string) (programs.Description, error) {
	if err := r.flush(ctx); err != nil {
		return programs.Description{}, err
	}
	if sql == "" {
		return programs.Description{ReadOnly: true}, nil
	}
	reply, err := r.ask(ctx, sql)
	if err != nil {
		return programs.Description{}, err
	}
	return programs.DecodeDescription(reply.GetBody())
}

// ask sends the open statements, or one to describe, to the session. If that is gone, it opens another.
func (r *remote) ask(ctx context.Context, describe string) (reply *wire.Reply, err error) {
	if r.session != 0 {
		var stop func()
		ctx, stop = r.manager.whileQuorum(ctx) // so that the silence and the search after it aren't waited for in turn
		defer stop()
		reply, err = r.step(ctx, r.Request(false), describe)
		if !Passing(err) || ctx.Err() != nil {
			return reply, err
		}
		r.hangUp()
	}
	reply, err = r.open(ctx, r.Request(true), describe)
	if errors.Is(err, failure.TooLarge) && r.Statements() > 0 {
		reply, err = r.openInParts(ctx, describe, failure.From(err).Statement)
	}
	if err != nil {
		r.hangUp()
		return nil, ExplainLoss(err, r.writes)
	}
	if err := r.awaitCopy(ctx, reply); err != nil {
		r.hangUp()
		return nil, err
	}
	if reply.GetPosition() != r.position {
		r.moved = r.Statements()
	}
	r.position, r.needs = reply.GetPosition(), max(r.needs, reply.GetIndex())
	return reply, nil
}

// step sends a request to the session.
func (r *remote) step(ctx context.Context, request []byte, describe string) (*wire.Reply, error) {
	return r.manager.client.askSession(ctx, r.voter, &wire.Step{Session: r.session, Program: request, Describe: wire.Text(describe)})
}

// open sends a request to a new session.
func (r *remote) open(ctx context.Context, request []byte, describe string) (*wire.Reply, error) {
	step := &wire.Step{Open: true, Needs: r.needs, ReadOnly: r.readOnly, Program: request, Describe: wire.Text(describe)}
	reply, voter, session, err := r.manager.client.openSession(ctx, step)
	if err == nil {
		r.voter, r.session = voter, session
	}
	return reply, err
}

// openInParts follows a whole request that passed a limit at a statement. A voter's limits are for each step,
// and the record was made in many. Every try halves the parts, until one statement alone is too much.
func (r *remote) openInParts(ctx context.Context, describe string, tooMany int) (reply *wire.Reply, err error) {
	for {
		size, done := max(tooMany/2, 1), 0
		if _, err = r.open(ctx, r.Part(0, size), ""); Passing(err) {
			return nil, err
		}
		for err == nil {
			if done += size; done >= r.Statements() {
				reply, err = r.step(ctx, r.Request(false), describe)
				break
			}
			_, err = r.step(ctx, r.Part(done, size), "")
		}
		if Passing(err) {
			return nil, errLostAgain
		}
		if !errors.Is(err, failure.TooLarge) || done >= r.Statements() {
			return reply, err
		}
		if tooMany = min(failure.From(err).Statement-done, size); tooMany <= 1 {
			return nil, err
		}
		r.hangUp()
	}
}

var errLostAgain = failure.New(failure.SnapshotExpired, "the transaction's snapshot was lost, and so was the next: begin again")

// awaitCopy holds back the answer from a new snapshot until a copy that the device has begun has that state, or the next
// stale read would go back. A transaction that has shown nothing is sent to the copy instead.
func (r *remote) awaitCopy(ctx context.Context, reply *wire.Reply) error {
	switch {
	case r.chosen:
		return nil
	case r.manager.strand.KeepsNoCopy(): // it may keep views
	case r.behind != nil && r.behind.old != nil: // runBehind decides
		return nil
	case r.opening:
		return errCopyBegun
	}
	return r.manager.copy.AwaitShown(ctx, time.Now(), Receipt{Position: reply.GetPosition(), Index: reply.GetIndex()})
}

var errCopyBegun = failure.New(failure.SnapshotExpired, "this device has begun to keep a copy of the strand, on which its transactions now run: begin again")

// close lets go of all but the record.
func (r *remote) close() {
	if r.counted {
		r.counted = false
		r.manager.onVoters.Add(-1)
	}
	r.hangUp()
	if r.behind != nil {
		r.behind.close()
	}
}

// hangUp frees the session. If the message is lost, the session expires.
func (r *remote) hangUp() {
	if r.session == 0 {
		return
	}
	voter, step := r.voter, &wire.Step{Session: r.session}
	r.session = 0
	r.manager.strand.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_, _ = r.manager.client.askSession(ctx, voter, step)
	})
}

// Passing reports whether another voter might do better than one that gave err.
func Passing(err error) bool {
	return errors.Is(err, failure.NoQuorum) || errors.Is(err, failure.CatchingUp) || errors.Is(err, failure.UpgradeRequired) ||
		errors.Is(err, failure.Overloaded) || errors.Is(err, failure.Internal) || errors.Is(err, failure.SnapshotExpired)
}

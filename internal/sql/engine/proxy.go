package engine

import (
	"context"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

// BeginFor starts the Tx that is to answer a [Proxy]'s whole request. It has the snapshot's own position,
// so a transaction that was shown another can't go on there.
func (p *Pool) BeginFor(ctx context.Context, request []byte, base Base, env programs.Env, writable bool) (*Tx, error) {
	var r programs.Reader
	if err := r.Open(request); err != nil {
		return nil, err
	}
	r.Flags &^= programs.FlagPosition
	if env.Caps.Confined() && programs.CheckHeaderClock(&r.Header, env.Now) != nil { // a view may hide rows by the time
		r.Flags &^= programs.FlagClock
	}
	return p.BeginUntil(ctx, base, r.ApplyTo(env), writable)
}

// Resume goes on with a writable transaction on another snapshot. It fails with a conflict unless
// all that the record has shown holds there too.
func (p *Pool) Resume(ctx context.Context, record programs.Record, base Base, env programs.Env) (*Tx, error) {
	request := record.Resumption()
	t, err := p.BeginFor(ctx, request, base, env, true)
	if err != nil {
		return nil, err
	}
	if _, err := t.answer(ctx, request, Budget{}, func(e programs.Effect) { t.replayed = append(t.replayed, e) }); err != nil {
		t.Close()
		return nil, err
	}
	t.Continue(record)
	return t, nil
}

// enoughAnswer is the size at which an answer takes no more statements.
const enoughAnswer = 1 << 20

// Answer replays a request's recorded statements and runs its open ones. The request is untrusted.
// An error ends the transaction. A statement's own failure is part of the answer.
func (t *Tx) Answer(ctx context.Context, request []byte, budget Budget) ([]byte, error) {
	answer, err := t.answer(ctx, request, budget, func(programs.Effect) {})
	if err == nil && t.Writable() {
		t.keep(request, budget, digestOfAnswer(answer))
	} else if err == nil && t.hasSettings {
		t.keep(request, budget, nil)
	}
	return answer, err
}

func (t *Tx) answer(ctx context.Context, request []byte, budget Budget, replayed func(programs.Effect)) ([]byte, error) {
	if err := t.use(ctx); err != nil {
		return nil, err
	}
	defer t.rest()
	c := t.conn
	t.source.spare(budget)
	answer, err := c.answerWithin(ctx, request, budget, replayed)
	if err != nil {
		return nil, t.End(failure.AtStatement(err, c.world.statement))
	}
	if c.ended {
		_ = t.End(errAbandoned())
	}
	t.NoteUse(c.world.used)
	answer[0] = c.world.used
	c.meter.handOver(ctx, len(answer))
	return answer, nil
}

func (c *conn) answerWithin(ctx context.Context, request []byte, budget Budget, replayed func(programs.Effect)) (answer []byte, _ error) {
	var r programs.Reader
	if err := r.Open(request); err != nil {
		return nil, err
	}
	err := c.guardWithin(ctx, budget, func() (err error) {
		if c.budget.SchemaTime = budget.SchemaTime; c.schemaChanged { // by an earlier request
			c.watchdog.extend(budget.SchemaTime)
		}
		answer, err = c.answer(&r, []byte{0}, replayed)
		return err
	})
	return answer, err
}

func (c *conn) answer(r *programs.Reader, answer []byte, replayed func(programs.Effect)) ([]byte, error) {
	for s, ok := r.Next(); ok && len(answer) < enoughAnswer; s, ok = r.Next() {
		if c.ended {
			return nil, errAbandoned()
		}
		if !s.Open {
			e, err := c.replay(r, s)
			if err != nil {
				return nil, err
			}
			replayed(e)
			continue
		}
		c.out.reset(programs.MaxResult)
		p, e, err := c.run(s.SQL, s.Args, true)
		answer = append(answer, byte(c.reachOf(p)))
		if err != nil {
			return programs.AppendFailure(answer, failure.From(err), c.ended), nil
		}
		answer = programs.AppendBool(programs.AppendBytes(answer, programs.AppendDigest(nil, c.out.buf)), false)
		answer = programs.AppendEffect(append(answer, c.out.buf...), e.InTransaction())
	}
	if r.Bad {
		return nil, programs.ErrMalformed()
	}
	return answer, nil
}

// Size is about the memory that the transaction holds, in bytes.
func (t *Tx) Size() int64 { return t.size + int64(t.keptBytes) }

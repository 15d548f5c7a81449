package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/pages"
)

// Proxy is a transaction whose statements run on another device, in a [Tx] there. It keeps the record, so it can be
// committed without that device, or go on with another. It does no I/O: the caller carries each [Proxy.Request] to
// [Tx.Answer], and the answer back to [Proxy.Absorb].
type Proxy struct {
	Record
	// open holds the statements that have been added and not yet answered.
	open      []openStep
	openBytes int
}

type openStep struct {
	sql    string
	args   []byte
	result *Result
}

// NewProxy starts a transaction with env's time and seed.
func NewProxy(env Env) *Proxy {
	return &Proxy{Record: Record{writable: true, header: header{now: env.Now, seed: env.Seed}}}
}

// Add puts a statement in the next request. Its result is filled in when it has been answered.
func (p *Proxy) Add(s Statement) (*Result, error) {
	number := p.statements + len(p.open) + 1
	args, err := appendArgs(nil, s.Args, s.Named)
	if err == nil {
		err = p.record.checkRoom(s.SQL, args, len(p.takings)*maxTakingSize+p.openBytes)
	}
	if err != nil {
		return nil, atStatement(err, number)
	}
	result := &Result{Statement: number}
	p.open, p.openBytes = append(p.open, openStep{s.SQL, args, result}), p.openBytes+len(s.SQL)+len(args)+maxStepOverhead
	return result, nil
}

// Waiting reports whether any statement has yet to be answered.
func (p *Proxy) Waiting() bool { return len(p.open) > 0 }

// DropOpen forgets the statements that have yet to be answered, and returns how many they were. None of them has run.
func (p *Proxy) DropOpen() (dropped int) {
	dropped, p.open, p.openBytes = len(p.open), nil, 0
	return dropped
}

// Request asks for the open statements to be run. If whole, it starts with the record so far, for a new Tx.
func (p *Proxy) Request(whole bool) []byte {
	if whole {
		return p.appendOpen(p.resumption(), p.record.texts)
	}
	h := header{mode: modeValidate}
	return p.appendOpen(h.append(nil), nil)
}

// Program is the record, followed by the open statements. The leader runs those as in a one-shot program.
func (p *Proxy) Program(commit bool) []byte {
	return p.appendOpen(p.Record.Program(commit), p.record.texts)
}

func (p *Proxy) appendOpen(program []byte, texts []string) []byte {
	w := stepWriter{steps: program, texts: slices.Clip(texts)}
	for _, s := range p.open {
		w.add(s.sql, s.args)
		w.steps = appendBytes(append(w.steps, stepOpen), "")
	}
	return w.steps
}

// Committed fills in the open statements' results from those of the commit.
func (p *Proxy) Committed(encoded []byte) error {
	results, err := DecodeResults(encoded)
	effects := len(results) - len(p.open)
	if err != nil || effects != 0 && effects != len(p.asked) {
		return errMalformedAnswer
	}
	results = results[effects:]
	for i, s := range p.open {
		results[i].Statement = s.result.Statement
		*s.result = results[i]
	}
	p.open = nil
	return nil
}

var errMalformedAnswer = errors.New("the storage member's answer is malformed")

// Absorb takes an answer from a snapshot at a position. It may leave statements open, if their results are large.
// If one failed, Absorb drops those after it and returns its error.
func (p *Proxy) Absorb(answer []byte, position uint64) error {
	p.header.position = position
	d := decoder{rest: answer}
	p.header.flags = d.byte() & (flagClock | flagSeed | flagPosition)
	for first := true; first || len(d.rest) > 0; first = false {
		if len(p.open) == 0 {
			return p.End(errMalformedAnswer)
		}
		if err := p.absorbStep(&d); err != nil {
			p.DropOpen()
			return err
		}
	}
	return nil
}

func (p *Proxy) absorbStep(d *decoder) error {
	s := p.open[0]
	p.open, p.openBytes, p.statements = p.open[1:], p.openBytes-len(s.sql)-len(s.args)-maxStepOverhead, p.statements+1
	canWrite, seen, failed := d.byte() != 0, d.bytes(), d.byte() != 0
	p.wrote = p.wrote || canWrite
	if len(seen) > 0 {
		p.record.add(s.sql, s.args)
		p.record.addSeen(seen, failed)
	}
	var err error
	if failed {
		err = &failure.Error{Code: failure.Code(d.bytes()), Message: string(d.bytes()), SQLite: int(d.uvarint()), Statement: p.statements}
		if ended := d.byte() != 0; ended {
			p.err = err
		}
	} else {
		*s.result = d.result(p.statements)
		p.noteRows(p.statements, s.result.Columns, s.result.Rows)
	}
	if d.bad {
		return p.End(errMalformedAnswer)
	}
	return err
}

// End is [Record.End], and drops the open statements.
func (p *Proxy) End(err error) error {
	p.open = nil
	return p.Record.End(err)
}

// resumption is the record as a program that also fixes the time and the seed of statements still to come.
func (t Record) resumption() []byte {
	t.header.flags |= flagClock | flagSeed
	return t.Program(false)
}

// BeginFor starts the Tx that is to answer a [Proxy]'s whole request. It has the snapshot's own position,
// so a transaction that was shown another can't go on there.
func (p *Pool) BeginFor(request []byte, base Base, env Env, writable bool) (*Tx, error) {
	var r programReader
	if err := r.open(request); err != nil {
		return nil, err
	}
	r.flags &^= flagPosition
	return p.Begin(base, r.applyTo(env), writable)
}

// Resume goes on with a writable transaction on another snapshot. It fails with a conflict unless
// all that the record has shown holds there too.
func (p *Pool) Resume(ctx context.Context, record Record, base Base, env Env) (*Tx, error) {
	request := record.resumption()
	t, err := p.BeginFor(request, base, env, true)
	if err != nil {
		return nil, err
	}
	if _, err := t.answer(ctx, request, Budget{}, func(e effect) { t.replayed = append(t.replayed, e) }); err != nil {
		t.Close()
		return nil, err
	}
	record.header = t.header
	record.record = stepWriter{steps: slices.Clip(record.record.steps), texts: slices.Clip(record.record.texts)}
	record.takings = slices.Clone(record.takings)
	t.Record = record
	return t, nil
}

// enoughAnswer is the size at which an answer takes no more statements.
const enoughAnswer = 1 << 20

// Answer replays a request's recorded statements and runs its open ones. The request is untrusted.
// An error ends the transaction. A statement's own failure is part of the answer.
func (t *Tx) Answer(ctx context.Context, request []byte, budget Budget) ([]byte, error) {
	return t.answer(ctx, request, budget, func(effect) {})
}

func (t *Tx) answer(ctx context.Context, request []byte, budget Budget, replayed func(effect)) ([]byte, error) {
	if err := t.usable(ctx); err != nil {
		return nil, err
	}
	c, answer := t.conn, []byte{0}
	var r programReader
	err := r.open(request)
	if err == nil {
		err = c.guardWithin(ctx, budget, func() (err error) {
			if c.budget.SchemaTime = budget.SchemaTime; c.schemaChanged { // by an earlier request
				c.watchdog.extend(budget.SchemaTime)
			}
			answer, err = c.answer(&r, answer, replayed)
			return err
		})
	}
	if err != nil {
		t.err = atStatement(err, c.world.statement)
		return nil, t.err
	}
	if c.ended {
		t.err = errAbandoned()
	}
	t.header.flags, answer[0] = c.world.used, c.world.used
	return answer, nil
}

func (c *conn) answer(r *programReader, answer []byte, replayed func(effect)) ([]byte, error) {
	for s, ok := r.next(); ok && len(answer) < enoughAnswer; s, ok = r.next() {
		if c.ended {
			return nil, errAbandoned()
		}
		if !s.open {
			e, err := c.replay(r, s)
			if err != nil {
				return nil, err
			}
			replayed(e)
			continue
		}
		c.out.reset(MaxResult)
		p, e, err := c.run(s.sql, s.args, true)
		answer = appendBool(answer, p != nil && p.class != classQuery)
		if err != nil {
			return appendFailure(answer, failure.From(err), c.ended), nil
		}
		answer = appendBool(appendBytes(answer, appendDigest(nil, c.out.buf)), false)
		answer = appendEffect(append(answer, c.out.buf...), e.inTransaction())
	}
	if r.bad {
		return nil, errMalformed()
	}
	return answer, nil
}

func appendFailure(b []byte, f *failure.Error, ended bool) []byte {
	var seen []byte
	if f.Code != failure.TooLarge { // a replay needn't repeat that
		seen = errorDigest(f)
	}
	b = appendBytes(appendBytes(appendBool(appendBytes(b, seen), true), string(f.Code)), shorten(f.Message, maxMessage))
	return appendBool(binary.AppendUvarint(b, uint64(f.SQLite)), ended)
}

// Size is about the memory that the transaction holds, in bytes.
func (t *Tx) Size() int64 {
	return int64(t.conn.module.memoryUsed()) + int64(len(t.conn.file.written))*pages.Size
}

// IsBlindWrite reports whether a statement is an INSERT, UPDATE or DELETE that returns no rows.
func IsBlindWrite(sql string) bool {
	l := lexer{text: sql}
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		if t.is("returning") {
			return false
		}
	}
	return shapeOf(sql).class == classChange
}

// AppendDescription encodes d for [DecodeDescription].
func AppendDescription(b []byte, d Description) []byte {
	b = appendCount(appendBool(appendBool(appendColumns(b, d.Columns), d.ReadOnly), d.Explain), len(d.Params))
	for _, name := range d.Params {
		b = appendBytes(b, name)
	}
	return b
}

// DecodeDescription reads what [AppendDescription] wrote.
func DecodeDescription(b []byte) (Description, error) {
	d := decoder{rest: b}
	description := Description{Columns: d.columns(), ReadOnly: d.byte() != 0, Explain: d.byte() != 0}
	for range d.count() {
		description.Params = append(description.Params, string(d.bytes()))
	}
	if d.bad {
		return Description{}, errMalformedAnswer
	}
	return description, nil
}

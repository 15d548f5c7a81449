package programs

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Proxy is a transaction whose statements run on another device, in the engine's Tx there. It keeps the record, so it can be
// committed without that device, or go on with another. It does no I/O: the caller carries each [Proxy.Request] to
// the engine's Tx.Answer, and the answer back to [Proxy.Absorb].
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
	return &Proxy{Record: Record{writable: true, header: Header{Now: env.Now, Seed: env.Seed}}}
}

// Add puts a statement in the next request. Its result is filled in when it has been answered.
func (p *Proxy) Add(s Statement) (*Result, error) {
	number := p.statements + len(p.open) + 1
	args, err := AppendArgs(nil, s.Args, s.Named)
	if err == nil {
		err = p.record.CheckRoom(s.SQL, args, len(p.takings)*maxTakingSize+p.openBytes)
	}
	if err != nil {
		return nil, failure.AtStatement(err, number)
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
		return p.appendOpen(p.Resumption(), p.record.texts)
	}
	h := Header{Mode: ModeValidate}
	return p.appendOpen(h.Append(nil), nil)
}

// Part asks for up to size recorded statements to be replayed, by a Tx that has replayed the first done.
func (p *Proxy) Part(done, size int) []byte {
	var r Reader
	whole := p.Resumption()
	if r.Open(whole) != nil {
		return whole // which is refused in the same words
	}
	var w StepWriter
	var takings []Taking
	for statement := 1; statement <= done+size; statement++ {
		s, ok := r.Next()
		if !ok {
			break
		}
		for t, ok := r.NextTaking(statement); ok; t, ok = r.NextTaking(statement) {
			takings = append(takings, t)
		}
		if statement <= done {
			takings = nil
			continue
		}
		w.Add(string(s.SQL), s.Args)
		w.Steps = AppendBytes(append(w.Steps, whole[r.stateOffset(whole, s)]), s.Seen)
	}
	r.Taken = encodeTakings(takings)
	return append(r.Append(nil), w.Steps...)
}

// Program is the record, followed by the open statements. The leader runs those as in a one-shot program.
func (p *Proxy) Program(commit bool) []byte {
	return p.appendOpen(p.Record.Program(commit), p.record.texts)
}

func (p *Proxy) appendOpen(program []byte, texts []string) []byte {
	w := StepWriter{Steps: program, texts: slices.Clip(texts)}
	for _, s := range p.open {
		w.Add(s.sql, s.args)
		w.Steps = AppendBytes(append(w.Steps, StepOpen), "")
	}
	return w.Steps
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
	p.header.Position = position
	d := Decoder{Rest: answer}
	p.header.Flags = d.Byte() & (FlagClock | FlagSeed | FlagPosition)
	for first := true; first || len(d.Rest) > 0; first = false {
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

func (p *Proxy) absorbStep(d *Decoder) error {
	s := p.open[0]
	p.open, p.openBytes, p.statements = p.open[1:], p.openBytes-len(s.sql)-len(s.args)-maxStepOverhead, p.statements+1
	p.NoteReach(Reach(d.Byte()))
	seen, failed := d.Bytes(), d.Byte() != 0
	if len(seen) > 0 {
		p.record.Add(s.sql, s.args)
		p.record.addSeen(seen, failed)
	}
	var err error
	if failed {
		err = &failure.Error{Code: failure.Code(d.Bytes()), Message: string(d.Bytes()), SQLite: int(d.uvarint()), Statement: p.statements}
		if ended := d.Byte() != 0; ended {
			p.err = err
		}
	} else {
		*s.result = d.result(p.statements)
		p.NoteRows(p.statements, s.result.Columns, s.result.Rows)
	}
	if d.Bad {
		return p.End(errMalformedAnswer)
	}
	return err
}

// End is [Record.End], and drops the open statements.
func (p *Proxy) End(err error) error {
	p.open = nil
	return p.Record.End(err)
}

// Resumption is the record as a program that also fixes the time and the seed of statements still to come.
func (t Record) Resumption() []byte {
	t.header.Flags |= FlagClock | FlagSeed
	return t.Program(false)
}

// AppendFailure encodes a failed statement for [Proxy.Absorb]. ended says that it rolled the transaction back.
func AppendFailure(b []byte, f *failure.Error, ended bool) []byte {
	var seen []byte
	if f.Code != failure.TooLarge { // a replay needn't repeat that
		seen = ErrorDigest(f)
	}
	b = AppendBytes(AppendBytes(AppendBool(AppendBytes(b, seen), true), string(f.Code)), failure.Shorten(f.Message, failure.MaxMessage))
	return AppendBool(binary.AppendUvarint(b, uint64(f.SQLite)), ended)
}

// AppendDescription encodes d for [DecodeDescription].
func AppendDescription(b []byte, d Description) []byte {
	b = appendCount(AppendBool(AppendBool(AppendColumns(b, d.Columns), d.ReadOnly), d.Explain), len(d.Params))
	for _, name := range d.Params {
		b = AppendBytes(b, name)
	}
	return b
}

// DecodeDescription reads what [AppendDescription] wrote.
func DecodeDescription(b []byte) (Description, error) {
	d := Decoder{Rest: b}
	description := Description{Columns: d.columns(), ReadOnly: d.Byte() != 0, Explain: d.Byte() != 0}
	for range d.Count() {
		description.Params = append(description.Params, string(d.Bytes()))
	}
	if d.Bad {
		return Description{}, errMalformedAnswer
	}
	return description, nil
}

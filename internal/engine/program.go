package engine

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/failure"
)

// formatVersion starts every program and every list of results. See docs/formats/program.md.
const formatVersion = 1

// mode says what the leader does with a program.
type mode uint8

const (
	modeOneShot   mode = iota // run it and return its results
	modeCommit                // commit it if the application would see the same
	modeValidate              // only check that the application would see the same
	modeAbandoned             // reject it: the transaction failed before its commit
)

// Flags of a program's header.
const (
	flagClock byte = 1 << iota
	flagSeed
	flagPosition
	flagForeignKeysOff
	flagRestore
	flagsKnown = 1<<iota - 1
)

// maxTexts bounds the SQL texts that later steps can refer back to.
const maxTexts = 255

// header precedes a program's steps. It carries only those parts of the Env that the transaction used.
type header struct {
	mode     mode
	flags    byte
	now      time.Time
	seed     [32]byte
	position uint64
	stale    bool
	taken    []byte // encoded takings, in order
}

func (h *header) append(b []byte) []byte {
	b = append(b, formatVersion, byte(h.mode), h.flags)
	if h.flags&flagClock != 0 {
		b = binary.AppendVarint(b, h.now.UnixMilli())
	}
	if h.flags&flagSeed != 0 {
		b = append(b, h.seed[:]...)
	}
	if h.flags&flagPosition != 0 {
		b = appendBool(binary.AppendUvarint(b, h.position), h.stale)
	}
	return appendBytes(b, h.taken)
}

// taking is a row count or row id that the application took from a result.
type taking struct {
	statement int
	kind      byte
	value     int64
}

// What a taking is.
const (
	tookCount byte = iota
	tookRowID
	tookNoRowID
)

func encodeTakings(takings []taking) (b []byte) {
	takings = slices.Clone(takings) // they are the record's, which goes on
	slices.SortStableFunc(takings, func(a, b taking) int { return cmp.Compare(a.statement, b.statement) })
	for _, t := range slices.Compact(takings) {
		b = binary.AppendVarint(append(appendCount(b, t.statement), t.kind), t.value)
	}
	return b
}

// step is one statement of a program. Its slices point into the program.
type step struct {
	sql, args []byte
	// In a recorded program, seen is the digest of the statement's rows or, if it failed, of its error.
	seen   []byte
	failed bool
	// open says that the application has seen nothing of the statement yet, as with all those of a one-shot program.
	open bool
	// asked says that the device wants the statement's effect with the commit.
	asked bool
	// unshown says that the application was told that it succeeded, but was not given its rows.
	unshown bool
}

// What became of a recorded program's step on the device.
const (
	stepAnswered byte = iota
	stepFailed
	stepOpen
	stepAsked
	stepUnshown
	stepUnshownAsked
)

// digestSize is far beyond what another member could collide with while a transaction is open.
const digestSize = 16

// appendDigest appends short data as it is, since most results are a few bytes.
func appendDigest(b, data []byte) []byte {
	if len(data) < digestSize {
		return append(b, data...)
	}
	sum := sha256.Sum256(data)
	return append(b, sum[:digestSize]...)
}

func errorDigest(f *failure.Error) []byte {
	return appendDigest(nil, appendBytes(appendBytes(nil, string(f.Code)), shorten(f.Message, maxMessage)))
}

func appendArgs(b []byte, args []any, named map[string]any) (_ []byte, err error) {
	b = appendCount(b, len(args))
	for _, arg := range args {
		if b, err = appendValue(b, arg); err != nil {
			return nil, err
		}
	}
	if b = appendCount(b, len(named)); len(named) == 0 {
		return b, nil
	}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if b, err = appendValue(appendBytes(b, name), named[name]); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// stepWriter encodes steps. A repeated text costs one byte, which keeps bulk inserts small.
type stepWriter struct {
	steps []byte
	texts []string
}

// Upper bounds on what is encoded around statements and arguments.
const maxHeader, maxStepOverhead, maxTakingSize = 64, 64, 16

// checkRoom reports whether a statement can be added, with other bytes already promised.
func (w *stepWriter) checkRoom(sql string, args []byte, promised int) error {
	if err := checkSQLSize(len(sql)); err != nil {
		return err
	}
	if maxHeader+promised+len(w.steps)+len(sql)+len(args)+maxStepOverhead > MaxProgram {
		return errProgramSize()
	}
	return nil
}

func (w *stepWriter) add(sql string, args []byte) {
	ref := slices.Index(w.texts, sql) + 1
	if w.steps = append(w.steps, byte(ref)); ref == 0 {
		w.steps = appendBytes(w.steps, sql)
		if len(w.texts) < maxTexts {
			w.texts = append(w.texts, sql)
		}
	}
	w.steps = appendBytes(w.steps, args)
}

// addSeen completes the step just added, in a recorded program.
func (w *stepWriter) addSeen(digest []byte, failed bool) {
	w.steps = appendBytes(appendBool(w.steps, failed), digest)
}

func checkSQLSize(n int) error {
	if n > MaxSQL {
		return errTooLarge("the statement", MaxSQL, "pass long values as arguments")
	}
	return nil
}

func errProgramSize() error {
	return errTooLarge("the transaction", MaxProgram, "split it into several")
}

func errMalformed() *failure.Error {
	return failure.New(failure.SQL, "the transaction's encoding is malformed")
}

// programReader decodes a program step by step, so that a long one costs no memory.
type programReader struct {
	header
	decoder
	texts [][]byte
}

func (r *programReader) open(program []byte) error {
	*r = programReader{decoder: decoder{rest: program}, texts: r.texts[:0]}
	if len(program) > MaxProgram {
		return errProgramSize()
	}
	if v := r.byte(); v != formatVersion && !r.bad {
		return failure.New(failure.SQL, "the transaction is in format %d, and this node knows only %d: upgrade it", v, formatVersion)
	}
	r.mode, r.flags = mode(r.byte()), r.byte()
	if r.flags&flagClock != 0 {
		r.now = time.UnixMilli(r.varint())
	}
	if r.flags&flagSeed != 0 {
		r.seed = [32]byte(r.take(len(r.seed)))
	}
	if r.flags&flagPosition != 0 {
		r.position, r.stale = r.uvarint(), r.byte() != 0
	}
	r.taken = r.bytes()
	choosesEnv := r.mode == modeOneShot && r.flags&^(flagForeignKeysOff|flagRestore) != 0
	if r.bad || r.mode > modeAbandoned || r.flags&^flagsKnown != 0 || choosesEnv {
		return errMalformed()
	}
	return nil
}

// next returns false at the end, or when r is bad.
func (r *programReader) next() (s step, ok bool) {
	if len(r.rest) == 0 {
		return s, false
	}
	switch ref := int(r.byte()); {
	case ref > len(r.texts):
		r.fail()
	case ref > 0:
		s.sql = r.texts[ref-1]
	default:
		if s.sql = r.bytes(); len(r.texts) < maxTexts {
			r.texts = append(r.texts, s.sql)
		}
	}
	s.args, s.open = r.bytes(), true
	if r.mode != modeOneShot {
		state := r.byte()
		s.failed, s.open, s.asked, s.seen = state == stepFailed, state == stepOpen, state == stepAsked || state == stepUnshownAsked, r.bytes()
		s.unshown = state == stepUnshown || state == stepUnshownAsked
	}
	return s, !r.bad
}

// nextTaking returns the next taking if it belongs to the given statement.
func (r *programReader) nextTaking(statement int) (taking, bool) {
	d := decoder{rest: r.taken}
	if len(r.taken) == 0 || d.uvarint() != uint64(statement) {
		return taking{}, false
	}
	t := taking{statement, d.byte(), d.varint()}
	if r.taken = d.rest; d.bad {
		r.fail()
	}
	return t, !d.bad
}

// release lets go of the program.
func (r *programReader) release() {
	clear(r.texts)
	r.rest, r.taken = nil, nil
}

// OneShot encodes statements as a program that showed the application nothing, and so can't conflict.
// The leader's time and seed apply to it, and any failure undoes all of it.
func OneShot(statements []Statement, o OneShotOptions) ([]byte, error) {
	if err := checkPurpose(statements); err != nil {
		return nil, err
	}
	h := header{mode: modeOneShot}
	if o.ForeignKeysOff {
		h.flags |= flagForeignKeysOff
	}
	size := maxHeader
	for i, s := range statements {
		if size += sizeOfArgs(s) + 4; i == 0 || s.SQL != statements[i-1].SQL {
			size += len(s.SQL)
		}
	}
	size = min(size, MaxProgram)
	w := stepWriter{steps: h.append(make([]byte, 0, size)), texts: make([]string, 0, 8)}
	args := make([]byte, 0, 256)
	for i, s := range statements {
		var err error
		if args, err = appendArgs(slices.Grow(args[:0], min(sizeOfArgs(s), MaxProgram)), s.Args, s.Named); err == nil {
			err = w.checkRoom(s.SQL, args, 0)
		}
		if err != nil {
			return nil, atStatement(err, i+1)
		}
		w.add(s.SQL, args)
	}
	return w.steps, nil
}

// sizeOfArgs is about what a statement's arguments take once encoded. Growing to that by steps would take twice as much.
func sizeOfArgs(s Statement) (size int) {
	add := func(arg any) {
		text, _ := arg.(string)
		blob, _ := arg.([]byte)
		size += len(text) + len(blob) + 9
	}
	for _, arg := range s.Args {
		add(arg)
	}
	for name, arg := range s.Named {
		add(name)
		add(arg)
	}
	return size
}

// DecodeOneShot returns a program's statements, so that people can see what was queued.
func DecodeOneShot(program []byte) ([]Statement, error) {
	var r programReader
	if err := r.open(program); err != nil {
		return nil, err
	}
	var statements []Statement
	texts := map[string]string{} // a short program may repeat a long text
	for s, ok := r.next(); ok; s, ok = r.next() {
		sql, known := texts[string(s.sql)]
		if !known {
			sql = string(s.sql)
			texts[sql] = sql
		}
		d := decoder{rest: s.args}
		args, named := d.args()
		if d.bad {
			return nil, errMalformed()
		}
		statements = append(statements, Statement{sql, args, named})
	}
	if r.bad {
		return nil, errMalformed()
	}
	return statements, nil
}

func (d *decoder) args() (args []any, named map[string]any) {
	for range d.count() {
		args = append(args, d.value())
	}
	for range d.count() {
		if named == nil {
			named = map[string]any{}
		}
		name := string(d.bytes())
		named[name] = d.value()
	}
	return args, named
}

// CheckClock returns a conflict if a program has used a time that is too far from now.
func CheckClock(program []byte, now time.Time) error {
	var r programReader
	if err := r.open(program); err != nil {
		return err
	}
	return checkClock(&r.header, now)
}

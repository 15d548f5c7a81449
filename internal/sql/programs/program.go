package programs

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// FormatVersion starts every program and every list of results. See docs/formats/program.md.
const FormatVersion = 1

// mode says what the leader does with a program.
type mode uint8

// The modes.
const (
	ModeOneShot   mode = iota // run it and return its results
	ModeCommit                // commit it if the application would see the same
	ModeValidate              // only check that the application would see the same
	ModeAbandoned             // reject it: the transaction failed before its commit
	ModeRequest               // run each of its actions, and keep those that succeed
	ModeMigration             // no program for the engine: see package migration
)

// Flags of a program's header.
const (
	FlagClock byte = 1 << iota
	FlagSeed
	FlagPosition
	FlagForeignKeysOff
	FlagRestore
	FlagUndo
	FlagsKnown = 1<<iota - 1
)

// maxTexts bounds the SQL texts that later steps can refer back to.
const maxTexts = 255

// Header precedes a program's steps. It carries only those parts of the Env that the transaction used.
type Header struct {
	Mode     mode
	Flags    byte
	Now      time.Time
	Seed     [32]byte
	Position uint64
	stale    bool
	Undoes   Undo
	Taken    []byte // encoded takings, in order
}

func (h *Header) Append(b []byte) []byte {
	b = append(b, FormatVersion, byte(h.Mode), h.Flags)
	if h.Flags&FlagClock != 0 {
		b = binary.AppendVarint(b, h.Now.UnixMilli())
	}
	if h.Flags&FlagSeed != 0 {
		b = append(b, h.Seed[:]...)
	}
	if h.Flags&FlagPosition != 0 {
		b = AppendBool(binary.AppendUvarint(b, h.Position), h.stale)
	}
	if h.Flags&FlagUndo != 0 {
		b = AppendBytes(binary.AppendUvarint(binary.AppendUvarint(b, h.Undoes.Position), h.Undoes.Checked), h.Undoes.Untouched)
	}
	return AppendBytes(b, h.Taken)
}

// Taking is a row count or row id that the application took from a result.
type Taking struct {
	statement int
	Kind      byte
	Value     int64
}

// What a taking is.
const (
	TookCount byte = iota
	TookRowID
	TookNoRowID
)

// encodeTakings encodes takings for a [Header], in the order of their statements.
func encodeTakings(takings []Taking) (b []byte) {
	takings = slices.Clone(takings) // they are the record's, which goes on
	slices.SortStableFunc(takings, func(a, b Taking) int { return cmp.Compare(a.statement, b.statement) })
	for _, t := range slices.Compact(takings) {
		b = binary.AppendVarint(append(appendCount(b, t.statement), t.Kind), t.Value)
	}
	return b
}

// Step is one statement of a program. Its slices point into the program.
type Step struct {
	SQL, Args []byte
	// In a recorded program, seen is the digest of the statement's rows or, if it failed, of its error.
	Seen   []byte
	Failed bool
	// Open says that the application has seen nothing of the statement yet, as with all those of a one-shot program.
	Open bool
	// Asked says that the device wants the statement's effect with the commit.
	Asked bool
	// Unshown says that the application was told that it succeeded, but was not given its rows.
	Unshown bool
	// Role and If are set in a request.
	Role Role
	If   Condition
}

// What became of a recorded program's step on the device.
const (
	StepAnswered byte = iota
	StepFailed
	StepOpen
	StepAsked
	StepUnshown
	StepUnshownAsked
)

// digestSize is far beyond what another member could collide with while a transaction is open.
const digestSize = 16

// AppendDigest appends short data as it is, since most results are a few bytes.
func AppendDigest(b, data []byte) []byte {
	if len(data) < digestSize {
		return append(b, data...)
	}
	sum := sha256.Sum256(data)
	return append(b, sum[:digestSize]...)
}

// ErrorDigest stands for a failed statement's error in a record.
func ErrorDigest(f *failure.Error) []byte {
	return AppendDigest(nil, AppendBytes(AppendBytes(nil, string(f.Code)), failure.Shorten(f.Message, failure.MaxMessage)))
}

// AppendArgs encodes a statement's arguments.
func AppendArgs(b []byte, args []any, named map[string]any) (_ []byte, err error) {
	b = appendCount(b, len(args))
	for _, arg := range args {
		if b, err = AppendValue(b, arg); err != nil {
			return nil, err
		}
	}
	if b = appendCount(b, len(named)); len(named) == 0 {
		return b, nil
	}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if b, err = AppendValue(AppendBytes(b, name), named[name]); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// StepWriter encodes steps. A repeated text costs one byte, which keeps bulk inserts small.
type StepWriter struct {
	Steps []byte
	texts []string
}

// Upper bounds on what is encoded around statements and arguments.
const maxHeader, maxStepOverhead, maxTakingSize = 64, 64, 16

// CheckRoom reports whether a statement can be added, with other bytes already promised.
func (w *StepWriter) CheckRoom(sql string, args []byte, promised int) error {
	if err := CheckSQLSize(len(sql)); err != nil {
		return err
	}
	if maxHeader+promised+len(w.Steps)+len(sql)+len(args)+maxStepOverhead > MaxProgram {
		return errProgramSize()
	}
	return nil
}

func (w *StepWriter) Add(sql string, args []byte) {
	ref := slices.Index(w.texts, sql) + 1
	if w.Steps = append(w.Steps, byte(ref)); ref == 0 {
		w.Steps = AppendBytes(w.Steps, sql)
		if len(w.texts) < maxTexts {
			w.texts = append(w.texts, sql)
		}
	}
	w.Steps = AppendBytes(w.Steps, args)
}

// addSeen completes the step just added, in a recorded program.
func (w *StepWriter) addSeen(digest []byte, failed bool) {
	w.Steps = AppendBytes(AppendBool(w.Steps, failed), digest)
}

// CheckSQLSize refuses a statement of n bytes if that passes [MaxSQL].
func CheckSQLSize(n int) error {
	if n > MaxSQL {
		return ErrTooLarge("the statement", MaxSQL, "pass long values as arguments")
	}
	return nil
}

func errProgramSize() error {
	return ErrTooLarge("the transaction", MaxProgram, "split it into several")
}

// ErrMalformed is the verdict on a program that can't be decoded.
func ErrMalformed() *failure.Error {
	return failure.New(failure.SQL, "the transaction's encoding is malformed")
}

// Reader decodes a program step by step, so that a long one costs no memory.
type Reader struct {
	Header
	Decoder
	texts [][]byte
}

func (r *Reader) Open(program []byte) error {
	*r = Reader{Decoder: Decoder{Rest: program}, texts: r.texts[:0]}
	if len(program) > MaxProgram {
		return errProgramSize()
	}
	if v := r.Byte(); v != FormatVersion && !r.Bad {
		return failure.New(failure.SQL, "the transaction is in format %d, and this node knows only %d: upgrade it", v, FormatVersion)
	}
	r.Mode, r.Flags = mode(r.Byte()), r.Byte()
	if r.Flags&FlagClock != 0 {
		r.Now = time.UnixMilli(r.Varint())
	}
	if r.Flags&FlagSeed != 0 {
		r.Seed = [32]byte(r.take(len(r.Seed)))
	}
	if r.Flags&FlagPosition != 0 {
		r.Position, r.stale = r.uvarint(), r.Byte() != 0
	}
	if r.Flags&FlagUndo != 0 {
		r.Undoes = Undo{r.uvarint(), r.uvarint(), r.Bytes()}
	}
	r.Taken = r.Bytes()
	choosesEnv := r.Mode == ModeOneShot && r.Flags&^(FlagForeignKeysOff|FlagRestore|FlagUndo) != 0
	choosesEnv = choosesEnv || (r.Mode == ModeRequest && r.Flags != 0)
	if r.Bad || r.Mode > ModeRequest || r.Flags&^FlagsKnown != 0 || choosesEnv {
		return ErrMalformed()
	}
	return nil
}

// Next returns false at the end, or when r is bad.
func (r *Reader) Next() (s Step, ok bool) {
	if len(r.Rest) == 0 {
		return s, false
	}
	switch ref := int(r.Byte()); {
	case ref > len(r.texts):
		r.Fail()
	case ref > 0:
		s.SQL = r.texts[ref-1]
	default:
		if s.SQL = r.Bytes(); len(r.texts) < maxTexts {
			r.texts = append(r.texts, s.SQL)
		}
	}
	s.Args, s.Open = r.Bytes(), true
	if r.Mode == ModeRequest {
		s.Role, s.If = Role(r.Byte()), r.Bytes()
	} else if r.Mode != ModeOneShot {
		state := r.Byte()
		s.Failed, s.Open, s.Asked, s.Seen = state == StepFailed, state == StepOpen, state == StepAsked || state == StepUnshownAsked, r.Bytes()
		s.Unshown = state == StepUnshown || state == StepUnshownAsked
	}
	return s, !r.Bad
}

// stateOffset returns where a recorded program has the state of the step that was just read.
func (r *Reader) stateOffset(program []byte, s Step) int {
	return len(program) - len(r.Rest) - len(AppendBytes(nil, s.Seen)) - 1
}

// NextTaking returns the next taking if it belongs to the given statement.
func (r *Reader) NextTaking(statement int) (Taking, bool) {
	d := Decoder{Rest: r.Taken}
	if len(r.Taken) == 0 || d.uvarint() != uint64(statement) {
		return Taking{}, false
	}
	t := Taking{statement, d.Byte(), d.Varint()}
	if r.Taken = d.Rest; d.Bad {
		r.Fail()
	}
	return t, !d.Bad
}

// Release lets go of the program.
func (r *Reader) Release() {
	clear(r.texts)
	r.Rest, r.Taken = nil, nil
}

// OneShot encodes statements as a program that showed the application nothing, and so can't conflict.
// The leader's time and seed apply to it, and any failure undoes all of it.
func OneShot(statements []Statement, o OneShotOptions) ([]byte, error) {
	if err := checkPurpose(statements); err != nil {
		return nil, err
	}
	h := Header{Mode: ModeOneShot}
	if o.ForeignKeysOff {
		h.Flags |= FlagForeignKeysOff
	}
	if h.Undoes = o.Undoes; h.Undoes.Position != 0 {
		h.Flags |= FlagUndo
	}
	size := maxHeader
	for i, s := range statements {
		if size += sizeOfArgs(s) + 4; i == 0 || s.SQL != statements[i-1].SQL {
			size += len(s.SQL)
		}
	}
	size = min(size, MaxProgram)
	w := StepWriter{Steps: h.Append(make([]byte, 0, size)), texts: make([]string, 0, 8)}
	args := make([]byte, 0, 256)
	for i, s := range statements {
		var err error
		if args, err = AppendArgs(slices.Grow(args[:0], min(sizeOfArgs(s), MaxProgram)), s.Args, s.Named); err == nil {
			err = w.CheckRoom(s.SQL, args, 0)
		}
		if err != nil {
			return nil, failure.AtStatement(err, i+1)
		}
		w.Add(s.SQL, args)
	}
	return w.Steps, nil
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
	var r Reader
	if err := r.Open(program); err != nil {
		return nil, err
	}
	var statements []Statement
	texts := map[string]string{} // a short program may repeat a long text
	for s, ok := r.Next(); ok; s, ok = r.Next() {
		sql, known := texts[string(s.SQL)]
		if !known {
			sql = string(s.SQL)
			texts[sql] = sql
		}
		d := Decoder{Rest: s.Args}
		args, named := d.args()
		if d.Bad {
			return nil, ErrMalformed()
		}
		statements = append(statements, Statement{sql, args, named})
	}
	if r.Bad {
		return nil, ErrMalformed()
	}
	return statements, nil
}

func (d *Decoder) args() (args []any, named map[string]any) {
	for range d.Count() {
		args = append(args, d.Value())
	}
	for range d.Count() {
		if named == nil {
			named = map[string]any{}
		}
		name := string(d.Bytes())
		named[name] = d.Value()
	}
	return args, named
}

// CheckClock returns a conflict if a program has used a time that is too far from now.
func CheckClock(program []byte, now time.Time) error {
	var r Reader
	if err := r.Open(program); err != nil {
		return err
	}
	return CheckHeaderClock(&r.Header, now)
}

// checkPurpose refuses a transaction that only leaves state for later ones. Succeeding would let its caller believe,
// for one, that the next DROP TABLE runs no cascades.
func checkPurpose(statements []Statement) error {
	var inVain error
	for i, s := range statements {
		name, _, _ := sqltext.SolePragma(s.SQL)
		switch {
		case name == "" && !sqltext.HasPrefix(s.SQL[sqltext.SpaceLen(s.SQL):], "create") && sqltext.Classify(s.SQL) != sqltext.Empty:
			return nil
		case sqltext.LeavesState(s.SQL):
			inVain = failure.AtStatement(failure.New(failure.SQL, "%s would last for one transaction only: send it together with the statements that need it",
				failure.Shorten(s.SQL, 100)), i+1)
		case sqltext.Writes(s.SQL):
			return nil
		}
	}
	return inVain
}

package engine

import "github.com/strandline/strandline/internal/sql/programs"

// Origin is what a file says of the commits that it holds. A restore's program repeats it for the leader.
type Origin struct {
	// Mark is the one that the file bears, even as a dump or after an edit, or zero.
	Mark
	// Waived says that an admin has edited the file to have it restored whatever it holds.
	Waived bool
	// Unchanged says that it is an export that nobody has edited, and Sound that nothing in it was in quarantine either.
	Unchanged, Sound bool
}

// stateOrigin is the step that follows a restore's guard.
const stateOrigin = "SELECT ? AS position, ? AS tenure, ? AS waived, ? AS unchanged, ? AS sound"

// Statement returns that step.
func (o Origin) Statement() programs.Statement {
	return programs.Statement{SQL: stateOrigin, Args: []any{int64(o.Position), int64(o.Tenure), o.Waived, o.Unchanged, o.Sound}}
}

// OriginOf returns what a program says of its file, if it is a restore. One that says nothing counts as a file with no mark.
func OriginOf(program []byte) (_ Origin, isRestore bool) {
	var r programs.Reader
	if r.Open(program) != nil || r.Flags&programs.FlagRestore == 0 {
		return Origin{}, false
	}
	r.Next()
	step, _ := r.Next()
	if string(step.SQL) != stateOrigin {
		return Origin{}, true
	}
	args := programs.Decoder{Rest: step.Args}
	args.Count()
	next := func() uint64 { return uint64(integer(args.Value())) }
	return Origin{Mark: Mark{Position: next(), Tenure: next()}, Waived: next() != 0, Unchanged: next() != 0, Sound: next() != 0}, true
}

// Shared returns a position up to which the file has had all the commits of a strand that takes it, or 0.
func (o Origin) Shared() uint64 {
	if o.Waived {
		return 0
	}
	return o.Position
}

// Waiver returns the edit by which an admin has the file restored whatever it holds.
func (o Origin) Waiver() string {
	if o.Position == 0 {
		return `CREATE TABLE ` + markTable + ` AS SELECT NULL AS tenure`
	}
	return `UPDATE ` + markTable + ` SET tenure = NULL`
}

func (f *PlainFile) hasWaiver() bool {
	rows, _ := f.Query(`SELECT 1 FROM ` + markTable + ` WHERE tenure IS NULL`) // most files lack the table
	return len(rows) > 0
}

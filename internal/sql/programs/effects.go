package programs

import (
	"slices"
)

// AskEffects has the commit return the effects of some answered statements, which are given in order.
func (t *Record) AskEffects(statements []int) { t.asked = statements }

// markAsked changes the state of the asked statements' steps, in place.
func markAsked(program []byte, asked []int) {
	var r Reader
	if len(asked) == 0 || r.Open(program) != nil {
		return
	}
	for statement := 1; len(asked) > 0; statement++ {
		s, ok := r.Next()
		if !ok {
			return
		}
		if statement == asked[0] {
			program[r.stateOffset(program, s)], asked = StepAsked, asked[1:]
		}
	}
}

// ShowedAll reports whether a program is a record with no open step, so that its commit's results can only be effects.
func ShowedAll(program []byte) bool {
	var r Reader
	if r.Open(program) != nil {
		return false
	}
	for s, ok := r.Next(); ok; s, ok = r.Next() {
		if s.Open {
			return false
		}
	}
	return !r.Bad
}

// AppendLateEffect encodes an asked step's effect as a result with no columns.
func AppendLateEffect(b []byte, e Effect) []byte {
	return AppendEffect(append(AppendColumns(b, nil), 0), e.InTransaction())
}

// InTransaction hides a row id that the table doesn't declare.
func (e Effect) InTransaction() Effect {
	e.Inserted = e.Inserted && e.DeclaredID
	return e
}

func (e Effect) ApplyTo(r *Result) {
	r.RowsAffected, r.LastInsertID, r.HasLastInsertID = e.RowsAffected, e.LastInsertID, e.InTransaction().Inserted
}

// Effects returns what a commit's results say of the asked statements, or nothing if they don't hold that.
func (t *Record) Effects(encoded []byte) []Result { return t.effectsBefore(encoded, 0) }

// Effects is [Record.Effects]. It must come before [Proxy.Committed].
func (p *Proxy) Effects(encoded []byte) []Result { return p.effectsBefore(encoded, len(p.open)) }

func (t *Record) effectsBefore(encoded []byte, open int) []Result {
	results, err := DecodeResults(encoded)
	if err != nil || len(results) != len(t.asked)+open {
		return nil
	}
	for i, statement := range t.asked {
		results[i].Statement = statement
	}
	return slices.Clip(results[:len(t.asked)])
}

// UsedPosition reports whether a query has asked for the snapshot's stamp.
func (t *Record) UsedPosition() bool { return t.header.Flags&FlagPosition != 0 }

// UsedClock reports whether a statement has asked for the time.
func (t *Record) UsedClock() bool { return t.header.Flags&FlagClock != 0 }

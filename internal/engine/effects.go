package engine

import (
	"slices"

	"github.com/strandline/strandline/internal/caps"
)

// A statement's effect is its row count and row id. What the application takes of those during a transaction is validated.
// For the rest the device asks the leader, since its own were worked out on a state that the commit may never see.

// HasEffect reports whether a statement can have a row count, and whether it can have a row id.
func HasEffect(sql string) (count, rowID bool) {
	s := shapeOf(sql)
	return s.class == classChange, s.verb == caps.Insert
}

// AskEffects has the commit return the effects of some answered statements, which are given in order.
func (t *Record) AskEffects(statements []int) { t.asked = statements }

// markAsked changes the state of the asked statements' steps, in place.
func markAsked(program []byte, asked []int) {
	var r programReader
	if len(asked) == 0 || r.open(program) != nil {
		return
	}
	for statement := 1; len(asked) > 0; statement++ {
		s, ok := r.next()
		if !ok {
			return
		}
		if statement == asked[0] {
			program[len(program)-len(r.rest)-len(appendBytes(nil, s.seen))-1], asked = stepAsked, asked[1:]
		}
	}
}

// ShowedAll reports whether a program is a record with no open step, so that its commit's results can only be effects.
func ShowedAll(program []byte) bool {
	var r programReader
	if r.open(program) != nil {
		return false
	}
	for s, ok := r.next(); ok; s, ok = r.next() {
		if s.open {
			return false
		}
	}
	return !r.bad
}

// appendLateEffect encodes an asked step's effect as a result with no columns.
func appendLateEffect(b []byte, e effect) []byte {
	return appendEffect(append(appendColumns(b, nil), 0), e.inTransaction())
}

// inTransaction hides a row id that the table doesn't declare.
func (e effect) inTransaction() effect {
	e.inserted = e.inserted && e.declaredID
	return e
}

func (e effect) applyTo(r *Result) {
	r.RowsAffected, r.LastInsertID, r.HasLastInsertID = e.rowsAffected, e.lastInsertID, e.inTransaction().inserted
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

// Refresh gives a result from before [Pool.Resume] the effect that its statement has on this snapshot.
func (t *Tx) Refresh(r *Result) { t.replayed[r.Statement-1].applyTo(r) }

// Refresh is [Tx.Refresh], on the committed state.
func (s *Speculation) Refresh(r *Result) {
	if s.committed != nil {
		s.committed.Refresh(r)
	} else {
		s.Tx.Refresh(r)
	}
}

// UsedPosition reports whether a query has asked for the snapshot's stamp.
func (t *Record) UsedPosition() bool { return t.header.flags&flagPosition != 0 }

// UsedClock reports whether a statement has asked for the time.
func (t *Record) UsedClock() bool { return t.header.flags&flagClock != 0 }

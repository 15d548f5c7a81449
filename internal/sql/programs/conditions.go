package programs

import "slices"

// Condition says, encoded, whether an [Action] runs. The empty one always holds.
type Condition []byte

// The first byte of a condition.
const (
	ifSucceeded byte = iota
	ifFailed
	ifNot
	ifAll
	ifAny
	ifAutocommit
)

// maxConditionDepth bounds the recursion in evaluating a condition.
const maxConditionDepth = 64

// IfSucceeded holds if an earlier action, counted from 0, ran without an error.
func IfSucceeded(action int) Condition { return appendCount([]byte{ifSucceeded}, action) }

// IfFailed holds if an earlier action ran with one.
func IfFailed(action int) Condition { return appendCount([]byte{ifFailed}, action) }

// IfAutocommit holds while no transaction is open.
func IfAutocommit() Condition { return Condition{ifAutocommit} }

// IfNot holds unless c does. Neither c nor the parts of [IfAll] and [IfAny] may be empty.
func IfNot(c Condition) Condition { return append(Condition{ifNot}, c...) }

// IfAll holds if every part does.
func IfAll(parts ...Condition) Condition { return join(ifAll, parts) }

// IfAny holds if some part does.
func IfAny(parts ...Condition) Condition { return join(ifAny, parts) }

func join(kind byte, parts []Condition) Condition {
	return append(appendCount([]byte{kind}, len(parts)), slices.Concat(parts...)...)
}

// Holds evaluates an untrusted condition, given the fates of the actions so far.
func (c Condition) Holds(fates []Fate, autocommit bool) (bool, error) {
	if len(c) == 0 {
		return true, nil
	}
	d := Decoder{Rest: c}
	holds := d.condition(fates, autocommit, maxConditionDepth)
	if d.Bad || len(d.Rest) > 0 {
		return false, ErrMalformed()
	}
	return holds, nil
}

func (d *Decoder) condition(fates []Fate, autocommit bool, depth int) bool {
	switch kind := d.Byte(); {
	case depth == 0:
	case kind == ifSucceeded:
		return d.fateAmong(fates) == Succeeded
	case kind == ifFailed:
		return d.fateAmong(fates) == Failed
	case kind == ifAutocommit:
		return autocommit
	case kind == ifNot:
		return !d.condition(fates, autocommit, depth-1)
	case kind == ifAll, kind == ifAny:
		parts, held := d.Count(), 0
		for i := 0; i < parts && !d.Bad; i++ {
			if d.condition(fates, autocommit, depth-1) {
				held++
			}
		}
		if kind == ifAll {
			return held == parts
		}
		return held > 0
	}
	d.Fail()
	return false
}

func (d *Decoder) fateAmong(fates []Fate) Fate {
	if action := d.uvarint(); action < uint64(len(fates)) {
		return fates[action]
	}
	return Skipped
}

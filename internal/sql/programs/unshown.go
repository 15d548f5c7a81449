package programs

import (
	"slices"
)

// Unshown notes that the application was not given r's columns or rows, so that they needn't stay the same.
// Results are noted in order.
func (t *Record) Unshown(r *Result) {
	if t.writable && len(r.Columns) > 0 {
		t.unshown = append(t.unshown, r.Statement)
	}
}

// markUnshown changes the state of some statements' steps, in place. They keep their digests, which are part of [HashOfWork].
func markUnshown(program []byte, statements []int) {
	var r Reader
	if len(statements) == 0 || r.Open(program) != nil {
		return
	}
	for statement := 1; ; statement++ {
		s, ok := r.Next()
		if !ok {
			return
		}
		if _, found := slices.BinarySearch(statements, statement); found {
			state := StepUnshown
			if s.Asked {
				state = StepUnshownAsked
			}
			program[r.stateOffset(program, s)] = state
		}
	}
}

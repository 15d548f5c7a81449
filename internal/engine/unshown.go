package engine

import "slices"

// Unshown notes that the application was not given r's columns or rows, so that they needn't stay the same.
// Results are noted in order.
func (t *Record) Unshown(r *Result) {
	if t.writable && len(r.Columns) > 0 {
		t.unshown = append(t.unshown, r.Statement)
	}
}

// markUnshown changes the state of some statements' steps, in place. They keep their digests, which a leader of the
// second release compares, since it takes a state that it doesn't know for stepAnswered.
func markUnshown(program []byte, statements []int) {
	var r programReader
	if len(statements) == 0 || r.open(program) != nil {
		return
	}
	for statement := 1; ; statement++ {
		s, ok := r.next()
		if !ok {
			return
		}
		if _, found := slices.BinarySearch(statements, statement); found {
			state := stepUnshown
			if s.asked {
				state = stepUnshownAsked
			}
			program[len(program)-len(r.rest)-len(appendBytes(nil, s.seen))-1] = state
		}
	}
}

package engine

// Reopened returns a recorded program as it would be if its last statements had been sent open, with the commit.
// first is the number of the first of those.
func Reopened(program []byte, first int) ([]byte, error) {
	var r programReader
	if err := r.open(program); err != nil {
		return nil, err
	}
	h := r.header
	var w stepWriter
	for statement := 1; ; statement++ {
		if statement == first {
			h.taken = h.taken[:len(h.taken)-len(r.taken)]
		}
		s, ok := r.next()
		if !ok {
			return append(h.append(nil), w.steps...), nil
		}
		for ok { // past its takings
			_, ok = r.nextTaking(statement)
		}
		if w.add(string(s.sql), s.args); statement < first {
			w.addSeen(s.seen, s.failed)
		} else {
			w.steps = appendBytes(append(w.steps, stepOpen), "")
		}
	}
}

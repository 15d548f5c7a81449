package programs

// Reopened returns a recorded program as it would be if its last statements had been sent open, with the commit.
// first is the number of the first of those.
func Reopened(program []byte, first int) ([]byte, error) {
	var r Reader
	if err := r.Open(program); err != nil {
		return nil, err
	}
	h := r.Header
	var w StepWriter
	for statement := 1; ; statement++ {
		if statement == first {
			h.Taken = h.Taken[:len(h.Taken)-len(r.Taken)]
		}
		s, ok := r.Next()
		if !ok {
			return append(h.Append(nil), w.Steps...), nil
		}
		for ok { // past its takings
			_, ok = r.NextTaking(statement)
		}
		if w.Add(string(s.SQL), s.Args); statement < first {
			w.addSeen(s.Seen, s.Failed)
		} else {
			w.Steps = AppendBytes(append(w.Steps, StepOpen), "")
		}
	}
}

package relink

// maxGap is the most zeros that are written out to join two segments.
const maxGap = 4096

// joinData undoes the linker's cutting of the data, at each run of zeros, into 100,000 segments.
// The zeros compress better than the segments' addresses do.
func joinData(data *section) error {
	type segment struct {
		at   int
		data []byte
	}
	var joined []segment
	r := reader{rest: data.entries}
	for range data.count {
		active := r.take(0, opI32Const)
		at := r.number()
		if !active || !r.take(opEnd) {
			return errMalformed
		}
		if n := len(joined) - 1; n < 0 || uint(at-joined[n].at-len(joined[n].data)) > maxGap {
			joined = append(joined, segment{at: at})
		}
		last := &joined[len(joined)-1]
		last.data = append(last.data, make([]byte, at-last.at-len(last.data))...)
		last.data = append(last.data, r.bytes(r.number())...)
	}
	data.count, data.entries = 0, nil
	for _, s := range joined {
		data.add(appendSized(append(appendConst([]byte{0}, s.at), opEnd), s.data)...)
	}
	return r.err
}

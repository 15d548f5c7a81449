package hrana

// Outline salvages what it can from a pipeline or cursor that is malformed or cut short, so that its refusal can have
// the form of a reply. It returns the baton, and an empty request for each one that begins, but at least one.
func Outline(data []byte) Pipeline {
	var (
		r        reader
		baton    string
		requests int
	)
	r.start(data, maxElements)
	for key := range r.fields {
		switch string(key) {
		case "baton":
			baton = r.string()
		case "requests":
			for range r.elements {
				requests++
				r.skip()
			}
		default:
			r.skip()
		}
	}
	return Pipeline{Baton: baton, Requests: make([]Request, max(requests, 1))}
}

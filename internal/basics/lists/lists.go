// Package lists has what package slices lacks.
package lists

// Map converts each item of a slice. The result is never nil, so that JSON shows an empty list.
func Map[From, To any](from []From, convert func(From) To) []To {
	to := make([]To, len(from))
	for i := range from {
		to[i] = convert(from[i])
	}
	return to
}

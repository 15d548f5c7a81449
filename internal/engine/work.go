package engine

import "github.com/zeebo/xxh3"

// HashOfWork is the XXH3 of a program without the time, seed and position that its device happened to have. So it is the
// same whenever the application runs the same statements and is shown the same. A one-shot program has none of the three.
func HashOfWork(program []byte) uint64 {
	var r programReader
	if r.open(program) != nil {
		return xxh3.Hash(program)
	}
	r.flags &^= flagClock | flagSeed | flagPosition
	h := xxh3.New()
	_, _ = h.Write(r.append(nil)) // never fails
	_, _ = h.Write(r.rest)
	return h.Sum64()
}

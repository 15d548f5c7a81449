package programs

import (
	"github.com/zeebo/xxh3"
)

// HashOfWork is the XXH3 of a program without the time, seed and position that its device happened to have, its hidden
// row ids, or its requests for effects. So it is the same whenever the application runs the same statements and is shown
// the same. A one-shot program has none of these. Keys store it, so it must never change.
func HashOfWork(program []byte) uint64 {
	var r Reader
	if r.Open(program) != nil {
		return xxh3.Hash(program)
	}
	r.Flags &^= FlagClock | FlagSeed | FlagPosition
	r.Taken = shownTakings(r.Taken)
	h := xxh3.New()
	_, _ = h.Write(r.Append(nil)) // never fails
	unhashed := r.Rest
	for s, ok := r.Next(); ok; s, ok = r.Next() {
		if s.Asked || s.Unshown {
			state := len(unhashed) - len(r.Rest) - len(AppendBytes(nil, s.Seen)) - 1
			_, _ = h.Write(unhashed[:state])
			_, _ = h.Write([]byte{StepAnswered})
			unhashed = unhashed[state+1:]
		}
	}
	_, _ = h.Write(unhashed)
	return h.Sum64()
}

// shownTakings leaves out those of the lack of a row id. Each holds the hidden one, which differs in a repeat.
func shownTakings(encoded []byte) (shown []byte) {
	d := Decoder{Rest: encoded}
	for len(d.Rest) > 0 {
		before := d.Rest
		if _, kind, _ := d.uvarint(), d.Byte(), d.Varint(); kind != TookNoRowID || d.Bad {
			shown = append(shown, before[:len(before)-len(d.Rest)]...)
		}
	}
	return shown
}

// HashesOfFailures has a hash for each of a record's first n failed statements, of all that the application had sent and been
// shown by then. last is that of its last statement, or 0 unless that failed.
func HashesOfFailures(program []byte, n int) (hashes []uint64, last uint64) {
	var r Reader
	if r.Open(program) != nil || r.Mode == ModeOneShot {
		return nil, 0
	}
	h := xxh3.New()
	for s, ok := r.Next(); ok; s, ok = r.Next() {
		for _, field := range [][]byte{s.SQL, s.Args, s.Seen} {
			_, _ = h.Write(appendCount(nil, len(field))) // never fails
			_, _ = h.Write(field)
		}
		if last = 0; s.Failed {
			if last = h.Sum64(); len(hashes) < n {
				hashes = append(hashes, last)
			}
		}
	}
	return hashes, last
}

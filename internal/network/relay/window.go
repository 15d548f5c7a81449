package relay

// windowWords makes the window about 1,000 packets. A fast transfer on a path with jitter reorders hundreds.
const windowWords = 16

// window tells new packets from repeats, with a ring of bits as in RFC 6479.
type window struct {
	// No counter up to floor is new.
	floor, highest uint64
	seen           [windowWords]uint64
}

func (w *window) admit(counter uint64) (fresh, newest bool) {
	word, top := counter/64, w.highest/64
	if counter <= w.floor || word+windowWords <= top {
		return false, false
	}
	if newest = counter > w.highest; newest {
		for i := range min(word-top, windowWords) {
			w.seen[(word-i)%windowWords] = 0
		}
		w.highest = counter
	}
	bits, bit := &w.seen[word%windowWords], uint64(1)<<(counter%64)
	fresh = *bits&bit == 0
	*bits |= bit
	return fresh, newest
}

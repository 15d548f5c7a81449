package pages

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
)

// A new cell is spelled as tokens. It tends to be like its neighbour or its old version, and an index's cell repeats
// parts of its row's. A delta is too short for general compression to learn that, or that an id is in hex.
const (
	// A token below tokenMask is one of these kinds, above a number of tokenBits bits.
	tokenSame    = iota // bytes of the like cell. The number's lowest bit lines the two up by their ends, from here on
	tokenLiteral        // bytes that follow
	tokenHex            // bytes that follow, in lower-case hex. The number 0 is for a UUID
	tokenRepeat         // bytes of the delta's earlier new cells, from a distance that follows
	tokenBits    = 5
	// longToken says that the rest of the number follows.
	longToken = 1<<tokenBits - 1

	// tokenMask has a bit for each of the next maskBytes bytes: 1 if it follows, and 0 if it is the like cell's.
	tokenMask, maskBytes = 0x80, 7

	minRepeat = 4
	minHex    = 4
	// maxHistory bounds a delta's new cells.
	maxHistory = 256 << 10

	uuidLength, uuidBytes = 36, 16
)

var uuidGroups = [...]int{4, 2, 2, 2, 6}

// history is the new cells of a delta so far.
type history struct {
	cells []byte
	// index has, for a hash of minRepeat bytes, where they last were. It may be stale or wrong.
	index [1 << 12]uint32
}

func (h *history) reset() {
	clear(h.index[:]) // so that a delta depends on nothing but its pages
	h.cells = h.cells[:0]
}

func (h *history) slot(b []byte) *uint32 {
	return &h.index[binary.LittleEndian.Uint32(b)*0x9e3779b1>>20]
}

// repeat returns how many of the first bytes of b the history has, and how far back.
func (h *history) repeat(b []byte) (length, distance int) {
	if len(b) < minRepeat {
		return 0, 0
	}
	from := min(int(*h.slot(b)), len(h.cells))
	return commonPrefix(b, h.cells[from:]), len(h.cells) - from
}

// spell appends a cell's tokens, and adds it to the history.
func (h *history) spell(dst, cell, like []byte) []byte {
	s := speller{out: dst, cell: cell, likeness: likeness{like: like}}
	for at := 0; at < len(cell); {
		at += s.next(h, at)
	}
	s.flush(len(cell))
	from := len(h.cells)
	h.cells = append(h.cells, cell...)
	for at := from; at+minRepeat <= len(h.cells); at++ {
		*h.slot(h.cells[at:]) = uint32(at)
	}
	return s.out
}

// likeness lines a new cell up with its like: byte i of the one faces byte i+shift of the other.
type likeness struct {
	like  []byte
	shift int
}

// facing returns the like cell's bytes from the one that faces an offset.
func (l likeness) facing(at int) []byte {
	if at += l.shift; at < 0 || at > len(l.like) {
		return nil
	}
	return l.like[at:]
}

// speller writes the tokens of one cell.
type speller struct {
	likeness
	out, cell []byte
	// done is how many bytes the tokens cover. Any that are passed over after that become a literal.
	done int
}

// next spells some bytes from an offset, or passes over one, and returns how many.
func (s *speller) next(h *history, at int) int {
	rest := s.cell[at:]
	other := likeness{s.like, len(s.like) - len(s.cell) - s.shift}
	same, sameOther := commonPrefix(rest, s.facing(at)), commonPrefix(rest, other.facing(at))
	if repeat, distance := h.repeat(rest); repeat >= max(minRepeat, same+3, sameOther+3) {
		s.token(at, repeat, tokenRepeat, repeat-minRepeat)
		s.out = binary.AppendUvarint(s.out, uint64(distance))
		return repeat
	}
	if sameOther >= max(same+1, 3) {
		s.likeness, same = other, sameOther
	}
	if same >= min(3, len(rest)) {
		number := same << 1
		if s.shift != 0 {
			number++
		}
		s.token(at, same, tokenSame, number)
		return same
	}
	if length := s.hex(at); length > 0 {
		return length
	}
	if same > 0 || at == s.done {
		return s.mask(at)
	}
	return 1
}

func (s *speller) mask(at int) int {
	rest, like := s.cell[at:min(at+maskBytes, len(s.cell))], s.facing(at)
	var mask uint8
	for i, b := range rest {
		if i >= len(like) || b != like[i] {
			mask |= 1 << i
		}
	}
	// A mask must pay for itself, and for any literal that it splits.
	if alike := len(rest) - bits.OnesCount8(mask); alike == 0 || (at > s.done && alike < 3) {
		return 1
	}
	s.flush(at)
	s.out, s.done = append(s.out, tokenMask|mask), at+len(rest)
	for i, b := range rest {
		if mask>>i&1 != 0 {
			s.out = append(s.out, b)
		}
	}
	return len(rest)
}

// hex spells any hex digits or UUID at an offset, and returns their length.
func (s *speller) hex(at int) int {
	rest := s.cell[at:]
	pairs := hexPairs(rest)
	switch {
	case pairs < minHex:
		return 0
	case isUUID(rest):
		s.token(at, uuidLength, tokenHex, 0)
		s.out = appendUnhexed(s.out, rest[:uuidLength])
		return uuidLength
	}
	s.token(at, 2*pairs, tokenHex, pairs)
	s.out = appendUnhexed(s.out, rest[:2*pairs])
	return 2 * pairs
}

func hexPairs(b []byte) int {
	for i, c := range b {
		if (c < '0' || c > '9') && (c < 'a' || c > 'f') {
			return i / 2
		}
	}
	return len(b) / 2
}

func isUUID(b []byte) bool {
	if len(b) < uuidLength {
		return false
	}
	b = b[:uuidLength]
	for _, group := range uuidGroups {
		if hexPairs(b) != group || (len(b) > 2*group && b[2*group] != '-') {
			return false
		}
		b = b[min(2*group+1, len(b)):]
	}
	return true
}

// token starts the one that covers so many bytes from an offset.
func (s *speller) token(at, length, kind, number int) {
	s.flush(at)
	s.out, s.done = appendToken(s.out, kind, number), at+length
}

func (s *speller) flush(at int) {
	if at > s.done {
		s.out, s.done = append(appendToken(s.out, tokenLiteral, at-s.done), s.cell[s.done:at]...), at
	}
}

func appendToken(dst []byte, kind, number int) []byte {
	dst = append(dst, byte(kind<<tokenBits|min(number, longToken)))
	if number >= longToken {
		dst = binary.AppendUvarint(dst, uint64(number-longToken))
	}
	return dst
}

// cell reads the tokens of a new cell.
func (r *deltaReader) cell(_ byte, _ int, from likeCell, growth int) []byte {
	like, size := from.bytes, len(from.bytes)+growth
	if size > Size || len(r.history)+size > maxHistory {
		r.fail("a cell doesn't fit")
	}
	// The cell is built at the end of the history. Each token adds at most a few pages' worth.
	l, start := likeness{like: like}, len(r.history)
	for at := 0; at < size && r.err == nil; at = len(r.history) - start {
		token := r.byte()
		if token >= tokenMask {
			r.masked(token, min(maskBytes, size-at), l.facing(at))
			continue
		}
		number := int(token & longToken)
		if number == longToken {
			number += int(r.number(2 * Size))
		}
		switch token >> tokenBits {
		case tokenSame:
			l.shift = (number & 1) * (len(like) - size)
			r.recall(l.facing(at), number>>1)
		case tokenLiteral:
			r.history = append(r.history, r.bytes(number)...)
		case tokenHex:
			r.hex(number)
		case tokenRepeat:
			r.recall(r.history[start-int(r.number(int64(start))):start], number+minRepeat)
		}
	}
	if len(r.history)-start != size {
		r.fail("a cell has the wrong length")
	}
	return r.history[start:]
}

func (r *deltaReader) recall(source []byte, count int) {
	if count > len(source) {
		r.fail("a cell's copy is out of range")
		return
	}
	r.history = append(r.history, source[:count]...)
}

func (r *deltaReader) masked(mask byte, count int, like []byte) {
	for i := range count {
		if mask>>i&1 != 0 {
			r.history = append(r.history, r.byte())
		} else {
			r.recall(like[min(i, len(like)):], 1)
		}
	}
}

func (r *deltaReader) hex(pairs int) {
	if pairs > 0 {
		r.history = hex.AppendEncode(r.history, r.bytes(pairs))
	} else if b := r.bytes(uuidBytes); b != nil {
		r.history = appendUUID(r.history, b)
	}
}

func appendUUID(dst, b []byte) []byte {
	for i, group := range uuidGroups {
		if i > 0 {
			dst = append(dst, '-')
		}
		dst, b = hex.AppendEncode(dst, b[:group]), b[group:]
	}
	return dst
}

// appendUnhexed adds the bytes that hex digits or a UUID stand for.
func appendUnhexed(dst, text []byte) []byte {
	for group := range bytes.SplitSeq(text, []byte{'-'}) {
		dst, _ = hex.AppendDecode(dst, group) // the caller has checked the digits
	}
	return dst
}

package programs

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/bits"
)

// Pieces is an encoded result, cut where its own bytes say. So a change leaves the other pieces as they were, whether the
// result is many rows or one long value. A voter that knows the names of a device's pieces sends only those that it lacks.
// It is never changed. docs/formats/protocol.md has the encoding.
type Pieces struct {
	Whole []byte
	// Digest is [AppendDigest]'s.
	Digest []byte
	// Names has nameSize bytes for each piece. A short result has no pieces.
	Names []byte
	ends  []int
}

const (
	// A name is short, so two pieces may share one. The digest of the whole then tells.
	nameSize = 4
	// leastCut is the size from which edits can be much shorter than the result.
	leastCut = 256
	// hashSpan is how many bytes the rolling hash depends on.
	hashSpan = 32
	// maxPieces is twice as many as the largest result usually has. One with more is sent whole.
	maxPieces = 1 << 15
	// editsFormat begins a list of edits, and no result.
	editsFormat   = 0xfe
	splicesFormat = 0xfd
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// gear is the table of the rolling hash, as in FastCDC.
var gear = func() (g [256]uint32) {
	for i := range g {
		sum := sha256.Sum256([]byte{byte(i)})
		g[i] = binary.LittleEndian.Uint32(sum[:])
	}
	return g
}()

// Cut makes pieces of about the square root of the size, which balances their names against their contents.
func Cut(whole []byte) *Pieces {
	p := &Pieces{Whole: whole, Digest: AppendDigest(nil, whole)}
	longest := max(1<<(bits.Len(uint(len(whole)))/2), 2*hashSpan)
	for start := 0; start < len(whole) && len(whole) >= leastCut; {
		end := start + firstPiece(whole[start:], longest)
		p.ends, p.Names = append(p.ends, end), binary.LittleEndian.AppendUint32(p.Names, crc32.Checksum(whole[start:end], castagnoli))
		start = end
	}
	return p
}

// firstPiece returns the length at which the rolling hash is least. Waiting for one value of it instead would now and then
// make a piece many times the usual, and a change is likeliest to fall in just those.
func firstPiece(rest []byte, longest int) (length int) {
	if len(rest) <= longest {
		return len(rest)
	}
	shortest, hash, least := max(longest/16, hashSpan), uint32(0), uint32(math.MaxUint32)
	for i, b := range rest[:longest] {
		if hash = hash<<1 + gear[b]; i >= shortest && hash <= least {
			least, length = hash, i+1
		}
	}
	return length
}

// Size is about the memory that p holds.
func (p *Pieces) Size() int { return cap(p.Whole) + 3*cap(p.Names) }

// start returns where a piece begins, or where the last ends.
func (p *Pieces) start(i int) int {
	if i == 0 {
		return 0
	}
	return p.ends[i-1]
}

// span returns count pieces, from the first on.
func (p *Pieces) span(first, count int) []byte { return p.Whole[p.start(first):p.start(first+count)] }

func nameAt(names []byte, i int) uint32 { return binary.LittleEndian.Uint32(names[i*nameSize:]) }

// placesOf finds the first piece with each name.
func placesOf(names []byte) map[uint32]int {
	places := make(map[uint32]int, len(names)/nameSize)
	for i := len(names)/nameSize - 1; i >= 0; i-- {
		places[nameAt(names, i)] = i
	}
	return places
}

// Edits returns what makes p of the pieces with some names. That is the whole result, if nothing is shorter.
func (p *Pieces) Edits(names []byte) []byte {
	if len(names) == 0 || len(names) > maxPieces*nameSize || p.ends == nil {
		return p.Whole
	}
	old, places := len(names)/nameSize, placesOf(names)
	edits := append([]byte{editsFormat}, p.Digest...)
	for i := 0; i < len(p.ends); { // each edit is new bytes, and then a run of old pieces
		first, from, run := i, 0, 0
		for ; i < len(p.ends); i++ {
			if place, found := places[nameAt(p.Names, i)]; found {
				from = place
				break
			}
		}
		edits = AppendBytes(edits, p.span(first, i-first))
		for ; i < len(p.ends) && from+run < old && nameAt(names, from+run) == nameAt(p.Names, i); i++ {
			run++
		}
		edits = binary.AppendUvarint(binary.AppendUvarint(edits, uint64(from)), uint64(run))
	}
	if len(edits) >= len(p.Whole) {
		return p.Whole
	}
	return edits
}

// Splices are [Pieces.Edits] for a sender that has the old result's bytes, and so need not send whole pieces.
func (p *Pieces) Splices(old *Pieces) []byte {
	places, splices := placesOf(old.Names), append([]byte{splicesFormat}, p.Digest...)
	// Each is the new bytes from done to at, and then old ones. The next piece that both have shows where to look for those.
	for done, at, from, i := 0, 0, 0, 0; ; {
		run := 0
		for at+run < len(p.Whole) && from+run < len(old.Whole) && p.Whole[at+run] == old.Whole[from+run] {
			run++
		}
		splices = binary.AppendUvarint(binary.AppendUvarint(AppendBytes(splices, p.Whole[done:at]), uint64(from)), uint64(run))
		if done = at + run; len(splices) >= len(p.Whole) {
			return p.Whole
		} else if done == len(p.Whole) {
			return splices
		}
		for at, from = len(p.Whole), len(old.Whole); i < len(p.ends) && at == len(p.Whole); i++ {
			if place, found := places[nameAt(p.Names, i)]; found && p.start(i) >= done {
				at, from = p.start(i), old.start(place)
			}
		}
		for at > done && from > 0 && p.Whole[at-1] == old.Whole[from-1] {
			at, from = at-1, from-1
		}
	}
}

// ErrOtherPieces says that edits were meant for other pieces, so that the whole result is needed.
var ErrOtherPieces = errors.New("the pieces don't make up the result")

// Apply returns the result that [Pieces.Edits] or [Pieces.Splices] stand for. p is nil on a device that has none yet.
func (p *Pieces) Apply(edits []byte) (*Pieces, error) {
	if len(edits) == 0 || edits[0] != editsFormat && edits[0] != splicesFormat {
		return Cut(bytes.Clone(edits)), nil
	}
	if p == nil {
		return nil, ErrOtherPieces
	}
	d := Decoder{Rest: edits[1:]}
	digest, whole := d.take(digestSize), make([]byte, 0, len(p.Whole)+len(edits))
	have, span := uint64(len(p.ends)), p.span
	if edits[0] == splicesFormat {
		have, span = uint64(len(p.Whole)), func(from, run int) []byte { return p.Whole[from : from+run] }
	}
	for len(d.Rest) > 0 {
		whole = append(whole, d.Bytes()...)
		from, run := d.uvarint(), d.uvarint()
		if d.Bad || from > have || run > have-from || len(whole) > MaxResult {
			return nil, ErrOtherPieces
		}
		whole = append(whole, span(int(from), int(run))...)
	}
	if next := Cut(whole); bytes.Equal(next.Digest, digest) {
		return next, nil
	}
	return nil, ErrOtherPieces
}

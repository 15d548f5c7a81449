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
	editsFormat = 0xfe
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

// span returns count pieces, from the first on.
func (p *Pieces) span(first, count int) []byte {
	start := func(i int) int {
		if i == 0 {
			return 0
		}
		return p.ends[i-1]
	}
	return p.Whole[start(first):start(first+count)]
}

// Edits returns what makes p of the pieces with some names. That is the whole result, if nothing is shorter.
func (p *Pieces) Edits(names []byte) []byte {
	if len(names) == 0 || len(names) > maxPieces*nameSize || p.ends == nil {
		return p.Whole
	}
	name := func(names []byte, i int) uint32 { return binary.LittleEndian.Uint32(names[i*nameSize:]) }
	old := len(names) / nameSize
	places := make(map[uint32]int, old)
	for i := old - 1; i >= 0; i-- {
		places[name(names, i)] = i
	}
	edits := append([]byte{editsFormat}, p.Digest...)
	for i := 0; i < len(p.ends); { // each edit is new bytes, and then a run of old pieces
		first, from, run := i, 0, 0
		for ; i < len(p.ends); i++ {
			if place, found := places[name(p.Names, i)]; found {
				from = place
				break
			}
		}
		edits = AppendBytes(edits, p.span(first, i-first))
		for ; i < len(p.ends) && from+run < old && name(names, from+run) == name(p.Names, i); i++ {
			run++
		}
		edits = binary.AppendUvarint(binary.AppendUvarint(edits, uint64(from)), uint64(run))
	}
	if len(edits) >= len(p.Whole) {
		return p.Whole
	}
	return edits
}

// ErrOtherPieces says that edits were meant for other pieces, so that the whole result is needed.
var ErrOtherPieces = errors.New("the pieces don't make up the result")

// Apply returns the result that [Pieces.Edits] stand for. p is nil on a device that has none yet.
func (p *Pieces) Apply(edits []byte) (*Pieces, error) {
	if len(edits) == 0 || edits[0] != editsFormat {
		return Cut(bytes.Clone(edits)), nil
	}
	if p == nil {
		return nil, ErrOtherPieces
	}
	d := Decoder{Rest: edits[1:]}
	digest, whole := d.take(digestSize), make([]byte, 0, len(p.Whole)+len(edits))
	for have := uint64(len(p.ends)); len(d.Rest) > 0; {
		whole = append(whole, d.Bytes()...)
		from, run := d.uvarint(), d.uvarint()
		if d.Bad || from > have || run > have-from || len(whole) > MaxResult {
			return nil, ErrOtherPieces
		}
		whole = append(whole, p.span(int(from), int(run))...)
	}
	if next := Cut(whole); bytes.Equal(next.Digest, digest) {
		return next, nil
	}
	return nil, ErrOtherPieces
}

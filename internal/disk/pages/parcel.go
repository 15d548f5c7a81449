package pages

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A parcel is bytes that were stored ahead of the delta that copies from them. They are compressed and encrypted, and
// only that delta carries the key, so the bytes of a write that never commits tell nobody anything.

const (
	// FrameSize is the size of a parcel's parts. Each must end a page of its own, as on SQLite's overflow pages.
	FrameSize = Size - 4
	// FrameBytes of the parcel are in each frame, after a tag that tells it from other pages, and its number.
	FrameBytes = FrameSize - tagSize - 4
	tagSize    = 8
)

// ParcelKey is random, and serves one parcel.
type ParcelKey [32]byte

func (k *ParcelKey) tag() [tagSize]byte {
	sum := sha256.Sum256(k[:])
	return [tagSize]byte(sum[:])
}

func (k *ParcelKey) cipher() cipher.Block { return must(aes.NewCipher(k[:])) }

// crypt encrypts or decrypts the bytes of a frame.
func crypt(block cipher.Block, number int, data []byte) {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(number))
	cipher.NewCTR(block, counter[:]).XORKeyStream(data, data)
}

// AppendFrames appends the next part of a parcel, which is what [Compress] makes, as frames numbered from first.
// Only the last part may be other than a multiple of FrameBytes.
func (k *ParcelKey) AppendFrames(dst []byte, first int, part []byte) []byte {
	tag, block := k.tag(), k.cipher()
	for data := range slices.Chunk(part, FrameBytes) {
		dst = binary.LittleEndian.AppendUint32(append(dst, tag[:]...), uint32(first))
		dst = append(append(dst, data...), zero[:FrameBytes-len(data)]...)
		crypt(block, first, dst[len(dst)-FrameBytes:])
		first++
	}
	return dst
}

// Parcel is an opened parcel. Its methods take nil for none.
type Parcel struct {
	key ParcelKey
	// frames are the pages that hold it, in order, and isFrame is the same as a set.
	frames   []uint32
	isFrame  map[uint32]bool
	contents copies
}

// FindParcel opens as much of a parcel as the given pages hold.
func FindParcel(base Source, key ParcelKey, among []uint32) (*Parcel, error) {
	tag, byNumber, page := key.tag(), map[int]uint32{}, new(Page)
	for _, n := range among {
		if n >= base.Count() {
			continue
		}
		if err := base.Read(n, page); err != nil {
			return nil, err
		}
		if frame := page[Size-FrameSize:]; [tagSize]byte(frame) == tag {
			byNumber[int(binary.LittleEndian.Uint32(frame[tagSize:]))] = n
		}
	}
	p := &Parcel{key: key}
	for n, found := byNumber[0]; found; n, found = byNumber[len(p.frames)] {
		p.frames = append(p.frames, n)
	}
	return p, p.open(base, &p.contents)
}

// open adds the contents to into. A parcel may have been cut short, so it ends at the first block that isn't whole and sound.
func (p *Parcel) open(base Source, into Scratch) error {
	p.isFrame = make(map[uint32]bool, len(p.frames))
	block, page := p.key.cipher(), new(Page)
	var packed, plain []byte
	for number, n := range p.frames {
		if err := base.Read(n, page); err != nil {
			return err
		}
		p.isFrame[n] = true
		crypt(block, number, page[Size-FrameBytes:])
		for packed = append(packed, page[Size-FrameBytes:]...); len(packed) >= 4; {
			end := 4 + int(min(binary.LittleEndian.Uint32(packed), MaxDelta))
			if end > len(packed) {
				break
			}
			more, err := Decompress(plain, packed[:end], blockSize)
			if err != nil || len(more) == len(plain) || into.Count() >= MaxChanged {
				return appendPadded(into, plain) // the parcel ends here
			}
			whole := len(more) / Size * Size
			if err := appendPadded(into, more[:whole]); err != nil {
				return err
			}
			packed, plain = packed[:copy(packed, packed[end:])], more[:copy(more, more[whole:])]
		}
	}
	return appendPadded(into, plain)
}

// appendPadded adds bytes as pages, and fills the last with zeros.
func appendPadded(into Scratch, plain []byte) error {
	for part := range slices.Chunk(plain, Size) {
		if len(part) < Size {
			part = append(part, zero[len(part):]...)
		}
		if err := into.Append((*Page)(part)); err != nil {
			return err
		}
	}
	return nil
}

func (p *Parcel) holdsFrame(n uint32) bool { return p != nil && p.isFrame[n] }

func (p *Parcel) pages() []*Page {
	if p == nil {
		return nil
	}
	return p.contents
}

// header starts a delta that copies from the parcel.
func (p *Parcel) header() []byte {
	if p == nil {
		return nil
	}
	b, last := binary.AppendUvarint(append([]byte{formatParcel}, p.key[:]...), uint64(len(p.frames))), int64(0)
	for _, n := range p.frames {
		b, last = binary.AppendVarint(b, int64(n)-last), int64(n)
	}
	return b
}

// splitParcel returns the parcel that a delta starts with, if it does, unopened, and the rest of the delta. Its base has so many pages.
func splitParcel(count uint32, delta []byte) (*Parcel, []byte, error) {
	const keyEnd = 1 + len(ParcelKey{})
	if len(delta) < keyEnd || delta[0] != formatParcel {
		return nil, delta, nil
	}
	p, r, last := &Parcel{key: ParcelKey(delta[1:])}, deltaReader{rest: delta[keyEnd:]}, int64(0)
	for range r.number(int64(min(MaxChanged, len(r.rest)))) {
		if last += r.signed(int64(count)); r.err == nil && (last < 0 || last >= int64(count)) {
			r.fail("a parcel's frame is out of range")
		}
		p.frames = append(p.frames, uint32(last))
	}
	if r.err != nil {
		return nil, nil, r.err
	}
	return p, r.rest, nil
}

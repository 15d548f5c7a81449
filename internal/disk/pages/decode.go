package pages

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// maxBody bounds a delta once decompressed: no page's spelling comes near twice its size.
const maxBody = MaxChanged * 2 * Size

// ErrHeavy refuses a delta whose pages are better copied, since applying it takes much memory or disk.
var ErrHeavy = errors.New("the delta changes too many pages to be applied here")

// Decoder rebuilds the pages that one delta describes, once. Its methods return sum updated from the pages that they
// really read and produced. Damaged input gives [ErrBadDelta] or a wrong checksum. Other errors come from what they were given.
type Decoder struct {
	// Count is the number of pages afterwards, and Numbers are those that change.
	Count   uint32
	Numbers []uint32

	isNode []bool
	base   Source
	parcel *Parcel
	body   deltaReader
}

// Open reads only as far as the list of pages.
func Open(base Source, delta []byte) (d Decoder, err error) {
	if d.parcel, delta, err = splitParcel(base.Count(), delta); err != nil {
		return d, err
	}
	d.base, d.body = base, openDelta(delta)
	d.Count, d.Numbers, d.isNode = d.body.pageList(base.Count())
	return d, d.body.err
}

// MostBytes is about the most that [Decoder.Stream] writes, with its scratch. A parcel is no larger than the pages that it is for.
func (d *Decoder) MostBytes() int64 {
	if d.parcel != nil {
		return 2 * int64(len(d.Numbers)) * Size
	}
	return int64(len(d.Numbers)) * Size
}

// Decode is [Open] and [Decoder.Changes].
func Decode(base Source, sum Checksum, delta []byte) (c Changes, after Checksum, err error) {
	d, err := Open(base, delta)
	if err != nil {
		return Changes{}, 0, err
	}
	return d.Changes(sum)
}

// Changes holds all the pages in memory.
func (d *Decoder) Changes(sum Checksum) (c Changes, after Checksum, err error) {
	c = Changes{Count: d.Count, Pages: make(map[uint32]*Page, len(d.Numbers))}
	var unpacked copies
	defer unpacked.recycle()
	after, err = d.each(sum, &unpacked, func(n uint32, page *Page) error {
		if *page == zero {
			Recycle(page)
			page = Blank
		}
		c.Pages[n] = page
		return nil
	})
	if err != nil {
		return Changes{}, 0, err
	}
	return c, after, nil
}

// Stream lends write one page after another. It needs little memory of its own, however many there are.
func (d *Decoder) Stream(sum Checksum, scratch Scratch, write func(n uint32, page *Page) error) (Checksum, error) {
	return d.each(sum, scratch, func(n uint32, page *Page) error {
		defer Recycle(page)
		return write(n, page)
	})
}

func (d *Decoder) each(sum Checksum, unpacked Scratch, take func(n uint32, page *Page) error) (Checksum, error) {
	if d.parcel != nil {
		if err := d.parcel.open(d.base, unpacked); err != nil {
			return 0, err
		}
	}
	old := &neededPages{base: d.base, unpacked: unpacked, numbers: d.Numbers, parcel: d.parcel, loaded: make(oldPages, len(d.Numbers)+int(unpacked.Count()))}
	defer old.read.recycle()
	r := &d.body
	if r.hasNodes {
		r.history = make([]byte, 0, min(2*len(r.rest), maxHistory))
	}
	for i, n := range d.Numbers {
		var page *Page
		if d.isNode[i] {
			page = r.node(old, i)
		} else {
			page = r.page(old, i)
		}
		sum = old.replace(sum, i, page)
		if err := cmp.Or(old.err, r.err); err != nil {
			return 0, err
		}
		if err := take(n, page); err != nil {
			return 0, err
		}
		old.trim()
	}
	if r.has(1) {
		r.fail("bytes follow the last page")
	}
	if r.err != nil {
		return 0, r.err
	}
	removed, err := sumFrom(d.base, d.Count)
	return sum - removed, err
}

// Measure returns how many pages a delta leaves, and how many it changes, or zeros if it is damaged. It reads only the start.
func Measure(delta []byte) (count uint32, changed int) {
	_, delta, err := splitParcel(math.MaxUint32, delta)
	if err != nil {
		return 0, 0
	}
	r := openDelta(delta)
	return uint32(r.number(math.MaxUint32)), int(r.number(MaxChanged))
}

// neededPages keeps only the old pages that a delta has lately copied from. After its first error it returns zeros.
type neededPages struct {
	base Source
	// unpacked holds the parcel's contents, which follow the listed pages in the address space.
	unpacked Source
	numbers  []uint32
	loaded   oldPages
	read     copies
	parcel   *Parcel
	err      error
}

// maxNeededPages is how many it keeps from one page's spelling to the next.
const maxNeededPages = 8 << 20 / Size

// load returns page i of the address space.
func (o *neededPages) load(i int) *Page {
	switch {
	case o.loaded[i] != nil || o.err != nil:
	case i >= len(o.numbers):
		o.loaded[i], o.err = o.read.load(o.unpacked, uint32(i-len(o.numbers)))
	case !o.parcel.holdsFrame(o.numbers[i]):
		o.loaded[i], o.err = o.read.load(o.base, o.numbers[i])
	}
	return cmp.Or(o.loaded[i], &zero)
}

func (o *neededPages) trim() {
	if len(o.read) > maxNeededPages {
		clear(o.loaded)
		o.read.recycle()
	}
}

// replace updates sum for the new version of listed page i.
func (o *neededPages) replace(sum Checksum, i int, page *Page) Checksum {
	was := o.loaded[i]
	if was == nil && o.err == nil {
		defer o.read.recycleFrom(len(o.read))
		was, o.err = o.read.load(o.base, o.numbers[i])
	}
	return sum.replace(o.numbers[i], cmp.Or(was, &zero), page)
}

// deltaReader consumes a delta, which it decompresses as it goes. After its first error it returns zeros.
type deltaReader struct {
	// rest is what is ready to read, and packed the frames that follow it.
	rest, packed []byte
	// buffer holds rest, once a frame has been decompressed, and unpacked counts all their bytes.
	buffer   []byte
	unpacked int
	hasNodes bool
	// history is the new cells so far.
	history []byte
	err     error
}

func openDelta(delta []byte) (r deltaReader) {
	switch {
	case len(delta) == 0:
		r.fail("it is empty")
	case delta[0]&^withNodes == formatPlain:
		r.rest, r.hasNodes = delta[1:], delta[0] > withNodes
	case delta[0]&^withNodes == formatCompressed:
		r.packed, r.hasNodes = delta[1:], delta[0] > withNodes
	default:
		r.fail(fmt.Sprint("unknown format ", delta[0]))
	}
	return r
}

// has reports whether rest holds so many bytes, once it has taken the frames that it needs for that.
func (r *deltaReader) has(count int) bool {
	for len(r.rest) < count && len(r.packed) > 0 {
		r.unpackFrame()
	}
	return len(r.rest) >= count
}

func (r *deltaReader) unpackFrame() {
	length := cmp.Or(firstFrame(r.packed), len(r.packed)) // one that is cut short fails below
	more, err := Decompress(append(r.buffer[:0], r.rest...), r.packed[:length], maxBody-r.unpacked)
	if err != nil {
		r.fail(err.Error())
		return
	}
	r.unpacked += len(more) - len(r.rest)
	r.buffer, r.rest, r.packed = more, more, r.packed[length:]
}

func (r *deltaReader) fail(problem string) {
	if r.err == nil {
		r.rest, r.packed, r.err = nil, nil, fmt.Errorf("%w: %s", ErrBadDelta, problem)
	}
}

// number reads a varint that may not exceed limit.
func (r *deltaReader) number(limit int64) int64 {
	r.has(binary.MaxVarintLen64) // the last ones may be shorter
	v, size := binary.Uvarint(r.rest)
	if size <= 0 || limit < 0 || v > uint64(limit) {
		r.fail("a number is truncated or out of range")
		return 0
	}
	r.rest = r.rest[size:]
	return int64(v)
}

// signed reads a varint whose magnitude may not exceed limit.
func (r *deltaReader) signed(limit int64) int64 { return unzigzag(r.number(2 * limit)) }

// bytes returns the next so many, which are valid until the next read, or none if the delta has fewer.
func (r *deltaReader) bytes(count int) []byte {
	if !r.has(count) {
		r.fail("a literal is truncated")
		return nil
	}
	b := r.rest[:count]
	r.rest = r.rest[count:]
	return b
}

func (r *deltaReader) byte() byte {
	if b := r.bytes(1); b != nil {
		return b[0]
	}
	return 0
}

// pageList reads the size of the result and the changed pages. They must include every page added to baseCount.
func (r *deltaReader) pageList(baseCount uint32) (count uint32, numbers []uint32, isNode []bool) {
	count = uint32(r.number(math.MaxUint32))
	listed := int(r.number(MaxChanged))
	if !r.has(listed) {
		r.fail("the list of pages is truncated")
		return 0, nil, nil
	}
	numbers, isNode = make([]uint32, listed), make([]bool, listed)
	markBits := 0
	if r.hasNodes {
		markBits = 1
	}
	next, expected := int64(0), baseCount
	for i := range numbers {
		gap := r.number((int64(count)-next)<<markBits - 1)
		next, isNode[i] = next+gap>>markBits, r.hasNodes && gap&1 != 0
		if numbers[i] = uint32(next); numbers[i] == expected {
			expected++
		}
		next++
	}
	if expected < count {
		r.fail("an added page is not listed")
	}
	return count, numbers, isNode
}

// page reads the spelling of page i.
func (r *deltaReader) page(old *neededPages, i int) *Page {
	page := New() // every byte is written, or the delta fails
	displacement := 0
	for at := 0; at < Size && r.err == nil; {
		at += copy(page[at:], r.bytes(int(r.number(int64(Size-at)))))
		if at == Size {
			break
		}
		op := int(r.number(int64((Size-at)<<copyBits | copyZeros)))
		run := page[at:][:op>>copyBits]
		switch op & (1<<copyBits - 1) {
		case copyInPlace:
			copy(run, old.load(i)[at:])
		case copyMoved:
			displacement += int(r.signed(3 * MaxChanged * Size))
			address := i*Size + at + displacement
			if address < 0 || address/Size >= len(old.loaded) || copy(run, old.load(address / Size)[address%Size:]) < len(run) {
				r.fail("a copy is out of range")
			}
		case copyZeros:
			clear(run)
		default:
			r.fail("unknown kind of copy")
		}
		at += len(run)
	}
	return page
}

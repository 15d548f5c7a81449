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

	marks    []int
	base     Source
	parcel   *Parcel
	body     *deltaReader
	spelling spelling
}

// Open reads only as far as the list of pages.
func Open(base Source, delta []byte) (d Decoder, err error) {
	if d.parcel, delta, err = splitParcel(base.Count(), delta); err != nil {
		return d, err
	}
	coded, delta := splitDense(delta)
	d.base, d.body = base, new(openDelta(delta))
	if d.spelling = d.body; coded != nil {
		d.spelling = newDense(d.body, false, coded)
	}
	d.readList()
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
	r := d.body
	if dense, ok := d.spelling.(*dense); ok {
		defer dense.recycle()
	}
	if r.hasNodes {
		r.history = make([]byte, 0, min(2*len(r.rest), maxHistory))
	}
	for i := range rowsFirst(d.marks) {
		n, page := d.Numbers[i], readPage(d.spelling, d.marks[i], old, i)
		sum = old.replace(sum, i, page)
		if err := cmp.Or(old.err, r.err); err != nil {
			return 0, err
		}
		if err := take(n, page); err != nil {
			return 0, err
		}
		old.trim()
	}
	if !d.spelling.isFinished() {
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
	_, delta = splitDense(delta)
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

// readList reads the size of the result and the changed pages. They must include every page that is added.
func (d *Decoder) readList() {
	r := d.body
	d.Count = uint32(r.number(math.MaxUint32))
	listed := int(r.number(MaxChanged))
	if !d.spelling.mayList(listed) {
		r.fail("the list of pages is truncated or too long")
		return
	}
	d.Numbers, d.marks = make([]uint32, listed), make([]int, listed)
	next, expected := int64(0), d.base.Count()
	for i := range d.Numbers {
		var gap int64
		gap, d.marks[i] = d.spelling.listed(int64(d.Count) - next - 1)
		if d.Numbers[i] = uint32(next + gap); d.Numbers[i] == expected {
			expected++
		}
		next += gap + 1
	}
	if expected < d.Count {
		r.fail("an added page is not listed")
	}
}

// spelling gives a delta's numbers and bytes, in its plain or its dense form. After its first error they mean nothing.
type spelling interface {
	mayList(pages int) bool
	// listed gives how many pages come between the last listed one and the next, and how that is spelled.
	listed(limit int64) (gap int64, mark int)
	// begin starts a page.
	begin()

	// These give a node's edits, whose cursor is at a cell of source.
	kept(source node, cursor int) int
	edit(source node, cursor int) (action, argument int)
	sought(source node) (cursor int)
	rightChild(dst []byte)
	// cell gives a new one of a kind of node, which is valid until the next read.
	cell(kind byte, index int, like likeCell, growth int) []byte

	// These give the bytes of any other page. literal fills the start of dst.
	literal(dst []byte) (size int)
	copied(most int) (kind, length int)
	moved() (change int)

	fail(problem string)
	hasFailed() bool
	isFinished() bool
}

// readPage reads the spelling of page i.
func readPage(r spelling, mark int, old *neededPages, i int) *Page {
	if r.begin(); mark != markBytes {
		return readNode(r, old, i)
	}
	page := New() // every byte is written, or the delta fails
	displacement := 0
	for at := 0; at < Size && !r.hasFailed(); {
		if at += r.literal(page[at:]); at == Size {
			break
		}
		kind, length := r.copied(Size - at)
		run := page[at:][:length]
		switch kind {
		case copyInPlace:
			copy(run, old.load(i)[at:])
		case copyMoved:
			displacement += r.moved()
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

func (r *deltaReader) mayList(pages int) bool { return r.has(pages) }

func (r *deltaReader) listed(limit int64) (gap int64, mark int) {
	if !r.hasNodes {
		return r.number(limit), markBytes
	}
	gap = r.number(limit<<1 | 1)
	return gap >> 1, int(gap & markNode)
}

func (*deltaReader) begin() {}

func (r *deltaReader) literal(dst []byte) int {
	return copy(dst, r.bytes(int(r.number(int64(len(dst))))))
}

func (r *deltaReader) copied(most int) (kind, length int) {
	op := int(r.number(int64(most<<copyBits | copyZeros)))
	return op & (1<<copyBits - 1), op >> copyBits
}

func (r *deltaReader) moved() int { return int(r.signed(3 * MaxChanged * Size)) }

func (r *deltaReader) hasFailed() bool { return r.err != nil }

func (r *deltaReader) isFinished() bool { return !r.has(1) }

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

// ErrHeavy refuses a delta whose pages are better copied, since decoding it holds them all in memory, and then on the disk.
var ErrHeavy = errors.New("the delta changes too many pages to be applied here")

// Decode rebuilds the changes that a delta describes, and returns sum updated from the pages that it really read
// and produced. Damaged input gives [ErrBadDelta] or a wrong checksum. Other errors come from base.
func Decode(base Source, sum Checksum, delta []byte) (c Changes, after Checksum, err error) {
	parcel, delta, err := openParcel(base, delta)
	if err != nil {
		return Changes{}, 0, err
	}
	r, err := openDelta(delta)
	if err != nil {
		return Changes{}, 0, err
	}
	count, numbers := r.pageList(base.Count())
	if r.err != nil {
		return Changes{}, 0, r.err
	}
	old := &neededPages{base: base, numbers: numbers, parcel: parcel, loaded: append(make(oldPages, len(numbers)), parcel.pages()...)}
	defer old.read.recycle()
	c = Changes{Count: count, Pages: make(map[uint32]*Page, len(numbers))}
	for i, n := range numbers {
		page := r.page(old, i)
		sum = old.replace(sum, i, page)
		if err := cmp.Or(old.err, r.err); err != nil {
			return Changes{}, 0, err
		}
		if *page == zero {
			recycle(page)
			page = Blank
		}
		c.Pages[n] = page
	}
	if len(r.rest) > 0 {
		return Changes{}, 0, fmt.Errorf("%w: bytes follow the last page", ErrBadDelta)
	}
	removed, err := sumFrom(base, count)
	if err != nil {
		return Changes{}, 0, err
	}
	return c, sum - removed, nil
}

// Measure returns how many pages a delta leaves, and how many it changes, or zeros if it is damaged. It reads only the start.
func Measure(delta []byte) (count uint32, changed int) {
	_, delta, err := splitParcel(math.MaxUint32, delta)
	if err != nil {
		return 0, 0
	}
	if len(delta) > 0 && delta[0] == formatCompressed {
		delta = delta[:1+firstFrame(delta[1:])]
	}
	r, _ := openDelta(delta) // after an error it has nothing to read
	return uint32(r.number(math.MaxUint32)), int(r.number(MaxChanged))
}

// neededPages keeps only the old pages that a delta copies from, so that a large deletion takes no memory.
// After its first error it returns zeros.
type neededPages struct {
	base    Source
	numbers []uint32
	loaded  oldPages
	read    copies
	parcel  *Parcel
	err     error
}

// load returns page i of the address space.
func (o *neededPages) load(i int) *Page {
	if o.loaded[i] == nil && o.err == nil && !o.parcel.holdsFrame(o.numbers[i]) {
		o.loaded[i], o.err = o.read.load(o.base, o.numbers[i])
	}
	return cmp.Or(o.loaded[i], &zero)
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

// deltaReader consumes a delta. After its first error it returns zeros.
type deltaReader struct {
	rest []byte
	err  error
}

func openDelta(delta []byte) (deltaReader, error) {
	switch {
	case len(delta) == 0:
		return deltaReader{}, fmt.Errorf("%w: it is empty", ErrBadDelta)
	case delta[0] == formatPlain:
		return deltaReader{rest: delta[1:]}, nil
	case delta[0] != formatCompressed:
		return deltaReader{}, fmt.Errorf("%w: unknown format %d", ErrBadDelta, delta[0])
	}
	body, err := Decompress(nil, delta[1:], maxBody)
	if err != nil {
		return deltaReader{}, fmt.Errorf("%w: %w", ErrBadDelta, err)
	}
	return deltaReader{rest: body}, nil
}

func (r *deltaReader) fail(problem string) {
	if r.err == nil {
		r.rest, r.err = nil, fmt.Errorf("%w: %s", ErrBadDelta, problem)
	}
}

// number reads a varint that may not exceed limit.
func (r *deltaReader) number(limit int64) int64 {
	v, size := binary.Uvarint(r.rest)
	if size <= 0 || limit < 0 || v > uint64(limit) {
		r.fail("a number is truncated or out of range")
		return 0
	}
	r.rest = r.rest[size:]
	return int64(v)
}

// signed reads a varint whose magnitude may not exceed limit.
func (r *deltaReader) signed(limit int64) int64 {
	zigzag := r.number(2 * limit)
	return zigzag>>1 ^ -(zigzag & 1)
}

// pageList reads the size of the result and the changed pages. They must include every page added to baseCount.
func (r *deltaReader) pageList(baseCount uint32) (count uint32, numbers []uint32) {
	count = uint32(r.number(math.MaxUint32))
	numbers = make([]uint32, r.number(int64(min(MaxChanged, len(r.rest)))))
	next, expected := int64(0), baseCount
	for i := range numbers {
		next += r.number(int64(count) - 1 - next)
		if numbers[i] = uint32(next); numbers[i] == expected {
			expected++
		}
		next++
	}
	if expected < count {
		r.fail("an added page is not listed")
	}
	return count, numbers
}

// page reads the spelling of page i.
func (r *deltaReader) page(old *neededPages, i int) *Page {
	page := pagePool.Get().(*Page) // every byte is written, or the delta fails
	displacement := 0
	for at := 0; at < Size && r.err == nil; {
		literal := int(r.number(int64(Size - at)))
		if literal > len(r.rest) {
			r.fail("a literal is truncated")
			break
		}
		at += copy(page[at:], r.rest[:literal])
		if r.rest = r.rest[literal:]; at == Size {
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

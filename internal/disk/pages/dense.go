package pages

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sync"
)

// A delta that many devices will be sent is worth making dense. It has the same edits as any other, but its numbers go
// through an arithmetic coder, and its new cells are spelled by their values: see densecells.go. Bytes that nothing
// predicts are kept apart. docs/formats/delta.md gives the format.

// The roots of the contexts.
const (
	inGap context = iota << 16
	inMark
	inKept
	inAction
	inArgument
	inSeek
	inChild
	inCell
	inLiteral
	inCopy
	inMove
)

// A mark says how a listed page is spelled. A table's leaves come first, since the indexes' entries refer to their rows.
const markBytes, markNode, markRows = 0, 1, 2

// maxPredicted is the longest literal whose bytes are compared with an earlier one's.
const maxPredicted = 32

// dense is a [spelling] in both directions. To read, it takes the bytes that were kept apart from the deltaReader.
// To write, it takes the plain spelling from there, less the cells' tokens, and gets the cells from the new page.
type dense struct {
	*deltaReader
	coder coder
	cellCoder
	// apart is what a writer has kept apart, and fresh the page that it is at.
	apart []byte
	fresh node

	// These tell how a page's spelling has gone so far.
	action, literalSize, copyKind int
	literals                      [maxPredicted + 1][maxPredicted]byte
}

var denses = sync.Pool{New: func() any { return new(dense) }}

func newDense(r *deltaReader, writing bool, coded []byte) *dense {
	d, _ := denses.Get().(*dense)
	d.deltaReader, d.apart = r, d.apart[:0]
	clear(d.literals[:])
	d.coder.start(writing, coded)
	return d
}

func (d *dense) recycle() {
	d.deltaReader, d.fresh, d.coder.data = nil, node{}, nil
	if d.reset(); cap(d.apart) <= blockSize {
		denses.Put(d)
	}
}

var errNotDense = errors.New("a dense delta would not give its pages")

// EncodeDense is [Encoder.Encode] in a form that takes about half the bytes for a run of small writes, and that no program
// below level 4 reads. It fails with [ErrTooLarge] for over [MaxDense] pages.
func (*Encoder) EncodeDense(base Source, sum Checksum, c Changes) (delta []byte, after Checksum, err error) {
	e := encodings.Get().(*encoding)
	defer e.recycle()
	m := &e.matcher
	m.byCells, m.cells.bare = true, true
	defer func() { m.cells.bare = false }()
	if after, err = e.list(base, sum, c); err != nil {
		return nil, 0, err
	} else if len(e.numbers) > MaxDense {
		return nil, 0, ErrTooLarge
	}
	d := newDense(new(deltaReader), true, nil)
	defer d.recycle()
	d.apart = binary.AppendUvarint(binary.AppendUvarint(d.apart, uint64(c.Count)), uint64(len(e.numbers)))
	marks, next := make([]int, len(e.numbers)), uint32(0)
	for i, n := range e.numbers {
		if m.isNode[i] {
			if marks[i] = markNode; e.fresh[i][0] == leafTable {
				marks[i] = markRows
			}
		}
		d.list(int64(n-next), marks[i], int64(c.Count))
		next = n + 1
	}
	// The reader's own code walks each plain spelling, so the two can't disagree on a context, and the page is checked.
	old := &neededPages{numbers: e.numbers, loaded: m.old}
	for i := range rowsFirst(marks) {
		fresh := e.fresh[i]
		e.body.open = e.body.open[:0]
		if err := m.spell(&e.body, e.fresh, i, i+1); err != nil {
			return nil, 0, err
		}
		d.rest, d.fresh = e.body.open, nodeOf(fresh)
		page := readPage(d, marks[i], old, i)
		same := d.err == nil && *page == *fresh
		if Recycle(page); !same {
			return nil, 0, errors.Join(errNotDense, d.err)
		}
	}
	coded := d.coder.finish()
	format, apart := byte(formatPlain), d.apart
	if len(apart) >= compressFrom/4 {
		if e.body.scratch = Compress(e.body.scratch[:0], apart); len(e.body.scratch) < len(apart) {
			format, apart = formatCompressed, e.body.scratch
		}
	}
	return slices.Concat(binary.AppendUvarint([]byte{formatDense}, uint64(len(coded))), coded, []byte{format}, apart), after, nil
}

// splitDense returns what a dense delta has coded, or nil for any other, and then the rest.
func splitDense(delta []byte) (coded, rest []byte) {
	if len(delta) > 0 && delta[0] == formatDense {
		if length, n := binary.Uvarint(delta[1:]); n > 0 && length <= uint64(len(delta)-1-n) {
			return delta[1+n:][:length], delta[1+n+int(length):]
		}
	}
	return nil, delta
}

// rowsFirst returns the order in which the listed pages are spelled.
func rowsFirst(marks []int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, rows := range [...]bool{true, false} {
			for i, mark := range marks {
				if (mark == markRows) == rows && !yield(i) {
					return
				}
			}
		}
	}
}

// bounded codes a number that may not exceed limit.
func (d *dense) bounded(in context, v, limit int) int {
	coded := d.coder.number(in, uint64(v))
	if limit < 0 || coded > uint64(limit) || d.coder.isSpent() {
		d.fail("a coded number is truncated or out of range")
		return 0
	}
	return int(coded)
}

func (d *dense) near(in context, v, limit int) int {
	return int(unzigzag(int64(d.bounded(in, int(zigzag(v)), 2*limit))))
}

// upTo codes a number that is often the most that it can be.
func (d *dense) upTo(in context, v, most int) int {
	if d.coder.flag(in.and(0), v == most) && !d.coder.isSpent() {
		return most
	}
	return d.bounded(in, v, most)
}

// predicted codes the bytes of b, which may be those that a prediction has in the same places.
func (d *dense) predicted(in context, b, prediction []byte) {
	count, same := min(len(b), len(prediction)), 0
	for i, likely := range prediction[:count] {
		if d.coder.flag(in+context(2*min(i, maxPredicted)+same), b[i] == likely) {
			same = 1
			if !d.coder.writing {
				b[i] = likely
			}
		} else if same = 0; d.coder.writing {
			d.apart = append(d.apart, b[i])
		} else {
			b[i] = d.byte()
		}
	}
	if d.coder.writing {
		d.apart = append(d.apart, b[count:]...)
	} else {
		copy(b[count:], d.bytes(len(b)-count))
	}
}

func (*dense) mayList(pages int) bool { return pages <= MaxDense }

func (d *dense) listed(limit int64) (gap int64, mark int) { return d.list(0, 0, limit) }

// list codes a page of the list.
func (d *dense) list(gap int64, mark int, limit int64) (int64, int) {
	if gap = int64(d.coder.number(inGap.and(0), uint64(gap))); gap < 0 || gap > limit {
		d.fail("a listed page is out of range")
		return 0, markBytes
	}
	return gap, d.bounded(inMark.and(0), mark, markRows)
}

func (d *dense) begin() { d.action, d.literalSize, d.copyKind = actEnd, maxPredicted+1, copyInPlace }

// inNode tells apart the nodes of most b-trees, by their kind and the size of a cell.
func (d *dense) inNode(root context, source node, cursor int) context {
	return root.and(int(source.page[0])).and(len(source.cell(0)) >> 4).and(d.action).and(min(source.count-cursor, 1))
}

func (d *dense) kept(source node, cursor int) (count int) {
	if d.coder.writing {
		count = d.deltaReader.kept(source, cursor)
	}
	return d.upTo(d.inNode(inKept, source, cursor), count, max(source.count-cursor, 0))
}

func (d *dense) edit(source node, cursor int) (action, argument int) {
	if d.coder.writing {
		action, argument = d.deltaReader.edit(source, cursor)
	}
	d.action = int(d.coder.tree(d.inNode(inAction, source, cursor), uint64(action), actionBits))
	if d.action == actSeek || d.action == actHeader {
		argument = d.near(inArgument.and(d.action), argument, MaxDense)
	}
	return d.action, argument
}

func (d *dense) sought(source node) (cursor int) {
	if d.coder.writing {
		cursor = d.deltaReader.sought(source)
	}
	return d.bounded(inSeek.and(int(source.page[0])), cursor, Size)
}

func (d *dense) rightChild(dst []byte) {
	if d.coder.writing {
		d.deltaReader.rightChild(dst)
	}
	d.predicted(inChild.and(0), dst, zero[:])
}

func (d *dense) literal(dst []byte) (size int) {
	if d.coder.writing {
		size = d.deltaReader.literal(dst)
	}
	size = d.bounded(inLiteral.and(d.literalSize).and(d.copyKind), size, len(dst))
	d.literalSize = min(size, maxPredicted+1)
	switch in := inLiteral.and(-size); {
	case size <= maxPredicted:
		d.predicted(in, dst[:size], d.literals[size][:])
		copy(d.literals[size][:], dst[:size])
	default:
		d.predicted(in, dst[:size], nil)
	}
	return size
}

func (d *dense) copied(most int) (kind, length int) {
	if d.coder.writing {
		kind, length = d.deltaReader.copied(most)
	}
	in := inCopy.and(d.literalSize).and(d.copyKind)
	d.copyKind = int(d.coder.tree(in, uint64(kind), copyBits))
	return d.copyKind, d.upTo(in.and(d.copyKind), length, most)
}

func (d *dense) moved() (change int) {
	if d.coder.writing {
		change = d.deltaReader.moved()
	}
	return d.near(inMove.and(d.literalSize), change, MaxDense*Size)
}

func (d *dense) isFinished() bool { return d.coder.isFinished() && d.deltaReader.isFinished() }

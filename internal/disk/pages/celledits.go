package pages

// A packed node is spelled as edits. A cursor starts at the first cell of the page's old version. Each edit keeps some
// cells from the cursor, and then takes one action. docs/formats/delta.md gives the bytes.
const (
	// actInsert adds a cell that is spelled from the one before it, or if it is the first, from the one at the cursor.
	actInsert = iota
	// actReplace adds a cell that is spelled from the one at the cursor, and passes that.
	actReplace
	// actLast, added to either, then keeps the rest of the cursor's page, and ends.
	actLast
	_
	// actSeek moves the cursor to any cell of any listed page.
	actSeek
	actEnd
	// actHeader gives the node's kind and right child, if the old version had others. It comes first.
	actHeader
	actionBits = 3
)

// likeCell is the one from which a new cell is spelled, and the kind of its node.
type likeCell struct {
	bytes []byte
	kind  byte
}

// readNode reads the edits of page i.
func readNode(r spelling, old *neededPages, i int) *Page {
	w := writeNode(New(), old.load(i)[:])
	source, cursor := nodeOf(old.load(i)), 0
	keep := func(count int) {
		if !w.keep(source, cursor, cursor+count) {
			r.fail("the cells to keep are out of range")
		}
		cursor += count
	}
	add := func(like likeCell, growth int) {
		if cell := r.cell(w.page[0], w.count, like, growth); copy(w.add(len(cell)), cell) == 0 {
			r.fail("a cell doesn't fit")
		}
	}
	for ended := false; !ended && !r.hasFailed(); {
		keep(r.kept(source, cursor))
		action, argument := r.edit(source, cursor)
		switch action {
		case actInsert, actInsert + actLast:
			like := likeCell{w.cell(w.count - 1), w.page[0]}
			if like.bytes == nil {
				like = likeCell{source.cell(cursor), source.page[0]}
			}
			add(like, argument)
		case actReplace, actReplace + actLast:
			add(likeCell{source.cell(cursor), source.page[0]}, argument)
			cursor++
		case actSeek:
			if i+argument < 0 || i+argument >= len(old.numbers) {
				r.fail("a cursor is out of range")
				break
			}
			source = nodeOf(old.load(i + argument))
			cursor = r.sought(source)
		case actEnd:
			ended = true
		case actHeader:
			w.page[0] = byte(argument)
			r.rightChild(w.page[rightChildAt:max(headerSize(w.page[0]), rightChildAt)])
			w = writeNode(w.page, w.page[:])
		default:
			r.fail("unknown kind of edit")
		}
		if action == actInsert+actLast || action == actReplace+actLast {
			keep(source.count - cursor)
			ended = true
		}
	}
	if w.header == 0 {
		r.fail("a node has no kind")
	}
	w.finish()
	return w.page
}

func (r *deltaReader) kept(node, int) int { return int(r.number(Size)) }

func (r *deltaReader) edit(node, int) (action, argument int) {
	op := r.number(2 * MaxChanged << actionBits)
	return int(op & (1<<actionBits - 1)), int(unzigzag(op >> actionBits))
}

func (r *deltaReader) sought(node) int { return int(r.number(Size)) }

func (r *deltaReader) rightChild(dst []byte) { copy(dst, r.bytes(len(dst))) }

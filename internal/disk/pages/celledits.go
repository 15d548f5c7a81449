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

// node reads the edits of page i.
func (r *deltaReader) node(old *neededPages, i int) *Page {
	w := writeNode(New(), old.load(i)[:])
	source, cursor := nodeOf(old.load(i)), 0
	keep := func(count int) {
		if !w.keep(source, cursor, cursor+count) {
			r.fail("the cells to keep are out of range")
		}
		cursor += count
	}
	for ended := false; !ended && r.err == nil; {
		keep(int(r.number(Size)))
		op := r.number(2 * MaxChanged << actionBits)
		action, argument := op&(1<<actionBits-1), int(unzigzag(op>>actionBits))
		switch action {
		case actInsert, actInsert + actLast:
			like := w.cell(w.count - 1)
			if like == nil {
				like = source.cell(cursor)
			}
			r.cell(w.add(len(like)+argument), like)
		case actReplace, actReplace + actLast:
			like := source.cell(cursor)
			r.cell(w.add(len(like)+argument), like)
			cursor++
		case actSeek:
			if i+argument < 0 || i+argument >= len(old.numbers) {
				r.fail("a cursor is out of range")
				break
			}
			source, cursor = nodeOf(old.load(i+argument)), int(r.number(Size))
		case actEnd:
			ended = true
		case actHeader:
			header := [rightChildAt + childBytes]byte{byte(argument)}
			copy(header[rightChildAt:], r.bytes(max(headerSize(header[0])-rightChildAt, 0)))
			w = writeNode(w.page, header[:])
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

package pages

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// These bound the work of spelling by cells. Pages beyond them are spelled by bytes, which suits bulk better.
const (
	maxNodes = 4096
	// maxNewCell is the largest cell that is spelled. A larger one may still be kept or moved.
	maxNewCell = 512
	// maxComparisons takes a few milliseconds.
	maxComparisons = 1 << 20
)

// cellMatcher spells packed nodes as edits of the old pages' cells.
type cellMatcher struct {
	// old has no cells for a page that wasn't packed.
	old   []node
	diffs []nodeDiff
	// runs holds those of all the diffs.
	runs []keptRun
	// gone finds, by [fingerprint], the cells that have left their pages. A b-tree may have moved them to another.
	gone        map[uint64]cursor
	comparisons int
	history     history
	// bare leaves out the new cells' tokens, for a dense delta.
	bare bool
}

// nodeDiff lists the cells that a new node shares with its own old version. It has no runs for a page that is spelled by bytes.
// Otherwise the last run, which may be empty, reaches the end of both versions.
type nodeDiff struct{ from, to int }

type keptRun struct{ old, fresh, count int }

// cursor is a cell of a listed page.
type cursor struct{ page, cell int }

// prepare compares each page with its old version.
func (m *cellMatcher) prepare(old oldPages, fresh []*Page) {
	for i, page := range fresh {
		was, is, from := nodeOf(old[i]), nodeOf(page), len(m.runs)
		switch {
		case was.header != 0 && !was.isPacked():
			was = node{page: old[i]}
		case is.isPacked() && m.comparisons < maxComparisons:
			m.compare(was, is)
			m.noteGone(i, was, m.runs[from:])
		case is.header == 0 && m.comparisons < maxComparisons: // it has been freed
			m.noteGone(i, was, []keptRun{{old: was.count}})
		}
		m.old, m.diffs = append(m.old, was), append(m.diffs, nodeDiff{from, len(m.runs)})
	}
}

func (m *cellMatcher) reset() {
	clear(m.old)
	m.old, m.diffs, m.runs, m.comparisons = m.old[:0], m.diffs[:0], m.runs[:0], 0
	if m.gone == nil || len(m.gone) > keepPages { // clearing it would cost each later delta as much
		m.gone = map[uint64]cursor{}
	}
	clear(m.gone)
	m.history.reset()
}

// compare appends the runs of one node.
func (m *cellMatcher) compare(was, is node) {
	// misses counts the searches in a row that have found nothing. After a few the pages are probably unrelated.
	const maxMisses = 4
	misses := 0
	for i, j := 0, 0; i < was.count && j < is.count; {
		if count := sameCells(was, i, is, j); count > 0 {
			m.runs = append(m.runs, keptRun{i, j, count})
			i, j, misses = i+count, j+count, 0
		} else if misses >= maxMisses || bytes.Equal(was.cell(i+1), is.cell(j+1)) { // an update needs no search
			i, j = i+1, j+1
		} else if later := m.find(is, j+1, was.cell(i)); later >= 0 {
			j = later
		} else if later := m.find(was, i+1, is.cell(j)); later >= 0 {
			i = later
		} else {
			i, j, misses = i+1, j+1, misses+1
		}
	}
	m.runs = append(m.runs, keptRun{was.count, is.count, 0})
}

// sameCells returns how many cells are alike in two nodes, from cell i of one and cell j of the other.
func sameCells(a node, i int, b node, j int) (count int) {
	endA, endB := a.start(i-1), b.start(j-1)
	floor := endA - commonSuffix(a.page[a.start(a.count-1):endA], b.page[b.start(b.count-1):endB])
	most := min(a.count-i, b.count-j)
	for count+lanes <= most && a.start(i+count+lanes-1) >= floor && a.starts(i+count)+inEachLane(endB-endA) == b.starts(j+count) {
		count += lanes
	}
	for ; count < most; count++ {
		if start := a.start(i + count); start < floor || endA-start != endB-b.start(j+count) {
			break
		}
	}
	return count
}

func commonSuffix(a, b []byte) (n int) {
	size := min(len(a), len(b))
	a, b = a[len(a)-size:], b[len(b)-size:]
	for _, block := range [...]int{256, 16, 1} {
		for end := size - n; end >= block && string(a[end-block:end]) == string(b[end-block:end]); end -= block {
			n += block
		}
	}
	return n
}

// find returns the first index, from some index on, at which a packed node has a cell, or -1.
func (m *cellMatcher) find(n node, from int, cell []byte) int {
	tail := [minCell]byte(cell[len(cell)-minCell:])
	for i := from; i < n.count; i++ {
		m.comparisons++
		if [minCell]byte(n.page[n.start(i-1)-minCell:]) == tail && bytes.Equal(n.cell(i), cell) {
			return i
		}
	}
	return -1
}

func (m *cellMatcher) noteGone(page int, was node, runs []keptRun) {
	const comparisonsPerHash = 16
	cell := 0
	for _, run := range runs {
		for ; cell < run.old; cell++ {
			m.gone[fingerprint(was, cell)] = cursor{page, cell}
			m.comparisons += comparisonsPerHash
		}
		cell += run.count
	}
}

// fingerprint is the same for an index's entry in a leaf and in an interior node, between which it moves.
func fingerprint(n node, cell int) uint64 {
	if n.page[0] == interiorIndex {
		return xxh3.Hash(n.cell(cell)[childBytes:])
	}
	return xxh3.Hash(n.cell(cell))
}

// spell appends the edits of page i, unless it is better spelled by bytes.
func (m *cellMatcher) spell(dst []byte, i int, page *Page) (_ []byte, ok bool) {
	if i >= len(m.diffs) || m.diffs[i].from == m.diffs[i].to {
		return nil, false
	}
	e := editor{cellMatcher: m, out: dst, own: i, is: nodeOf(page), at: cursor{i, 0}}
	if old := m.old[i].page; old[0] != page[0] || !bytes.Equal(old[rightChildAt:e.is.header], page[rightChildAt:e.is.header]) {
		e.act(actHeader, int(page[0]))
		e.out = append(e.out, page[rightChildAt:e.is.header]...)
	}
	spelled, cell := len(m.history.cells), 0
	for _, run := range m.runs[m.diffs[i].from:m.diffs[i].to] {
		for ; cell < run.fresh; cell++ {
			if !e.add(cell, run.old) {
				m.history.cells = m.history.cells[:spelled]
				return nil, false
			}
		}
		if run.count > 0 {
			e.seek(cursor{i, run.old})
			e.keep(run.count)
			cell += run.count
		}
	}
	e.end()
	return e.out, true
}

// editor writes the edits of one node, and follows the reader's cursor.
type editor struct {
	*cellMatcher
	out []byte
	own int
	is  node
	at  cursor
	// kept counts the cells since the last action. If that added a cell, it is at out[lastAdd].
	kept, lastAdd int
}

func (e *editor) act(action, argument int) {
	e.out = binary.AppendUvarint(e.out, uint64(e.kept))
	e.kept, e.lastAdd = 0, 0
	if action == actInsert || action == actReplace {
		e.lastAdd = len(e.out)
	}
	e.out = binary.AppendUvarint(e.out, zigzag(argument)<<actionBits|uint64(action))
}

func (e *editor) keep(count int) { e.kept, e.at.cell = e.kept+count, e.at.cell+count }

func (e *editor) seek(to cursor) {
	if to != e.at {
		e.act(actSeek, to.page-e.own)
		e.out, e.at = binary.AppendUvarint(e.out, uint64(to.cell)), to
	}
}

func (e *editor) cellAt(c cursor) []byte { return e.old[c.page].cell(c.cell) }

// add spells a cell that the page didn't have, given the next of its old cells that stays.
func (e *editor) add(index, nextKept int) bool {
	cell := e.is.cell(index)
	moved := false
	if !bytes.Equal(e.cellAt(e.at), cell) {
		var was cursor
		was, moved = e.gone[fingerprint(e.is, index)]
		if moved {
			e.seek(was)
		}
	}
	action, like := actReplace, e.cellAt(e.at)
	switch {
	case bytes.Equal(like, cell):
		e.keep(1)
		return true
	case len(cell) > maxNewCell || len(e.history.cells)+len(cell) > maxHistory:
		return false
	case moved || (e.at.page == e.own && e.at.cell < nextKept):
		e.at.cell++
	case index > 0:
		action, like = actInsert, e.is.cell(index-1)
	default:
		action = actInsert
	}
	e.act(action, len(cell)-len(like))
	if e.bare {
		e.history.cells = append(e.history.cells, cell...)
	} else {
		e.out = e.history.spell(e.out, cell, like)
	}
	return true
}

func (e *editor) end() {
	if e.lastAdd > 0 && e.at.cell == e.old[e.at.page].count {
		e.out[e.lastAdd] += actLast
	} else {
		e.act(actEnd, 0)
	}
}

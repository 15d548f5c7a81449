package relink

import "slices"

// appendParts appends some parts, behind a table that leads to each. A jump forwards goes straight to its part, and a
// jump backwards goes round a loop of just the parts between. Any other branch goes to one of the blocks around.
func (f *function) appendParts(out []byte, s span, around ...label) []byte {
	w := writer{function: f, loopEnds: f.loopEnds(s), open: around, out: out}
	w.write(s, false)
	return w.out
}

// span is some parts in a row.
type span struct{ first, end int }

func (s span) has(part int) bool { return s.first <= part && part < s.end }

// loopEnds gives the end of the loop that starts at each part, or 0. Loops that would overlap are stretched until they nest.
func (f *function) loopEnds(within span) []int {
	ends := make([]int, len(f.parts))
	for i := within.first; i < within.end; i++ {
		for _, s := range f.parts[i] {
			if s.op != 0 && within.has(s.to) && s.to <= i {
				ends[s.to] = i + 1
			}
		}
	}
	for first := range ends {
		for i := first; i < ends[first]; i++ {
			ends[first] = max(ends[first], ends[i])
		}
	}
	return ends
}

// label is where a branch can go: to one part, or to the table of a loop, which needs the part's number.
type label struct {
	span
	loop bool
}

func (l label) hasTable() bool { return l.end-l.first > 1 }

type writer struct {
	*function
	loopEnds []int
	// open has a label for each block and loop around what is being written, the innermost last.
	open []label
	out  []byte
}

// write writes a whole function's parts or a loop's, behind a table that leads to each, since any may be resumed.
func (w *writer) write(s span, loop bool) {
	var inner []label
	for i := s.first; i < s.end; i = inner[len(inner)-1].end {
		if w.loopEnds[i] == 0 || loop && i == s.first {
			inner = append(inner, label{span{i, i + 1}, false})
		} else {
			inner = append(inner, label{span{i, w.loopEnds[i]}, true})
		}
	}
	for _, l := range slices.Backward(inner) {
		w.begin(opBlock, l)
	}
	if s.end-s.first > 1 {
		w.writeTable(s, inner)
	}
	for i, l := range inner {
		if i > 0 && l.hasTable() {
			w.setNumber(l.first) // for the part before, which runs on into it
		}
		if w.end(); l.loop {
			w.begin(opLoop, l)
			w.write(l.span, true)
			w.end()
			continue
		}
		for _, step := range w.parts[l.first] {
			if w.out = append(w.out, step.code...); step.op != 0 {
				w.writeBranch(step)
			}
		}
	}
}

func (w *writer) begin(op byte, l label) {
	w.out, w.open = append(w.out, op, noResult), append(w.open, l)
}

func (w *writer) end() { w.out, w.open = append(w.out, opEnd), w.open[:len(w.open)-1] }

// number gives the lowest that leads to a part.
func (f *function) number(part int) int {
	n, _ := slices.BinarySearch(f.table, part)
	return n
}

func (w *writer) setNumber(part int) {
	w.out = append(appendConst(w.out, w.number(part)), opLocalSet, 0)
}

func (w *writer) writeTable(s span, inner []label) {
	from, to := w.number(s.first), w.number(s.end)
	if w.out = append(w.out, opLocalGet, 0); from > 0 {
		w.out = append(appendConst(w.out, from), opI32Sub)
	}
	w.out = appendNumber(append(w.out, opBrTable), to-from-1)
	i := 0
	for _, part := range w.table[from:to] {
		if !inner[i].has(part) {
			i++
		}
		w.out = appendNumber(w.out, i)
	}
}

func (w *writer) writeBranch(s step) {
	i := len(w.open) - 1
	for !w.open[i].has(s.to) {
		i--
	}
	if w.open[i].hasTable() {
		w.setNumber(s.to) // which does no harm if the branch is not taken
	}
	w.out = appendNumber(append(w.out, s.op), s.depth+len(w.open)-1-i)
}

package relink

import "slices"

// shortenJumps makes a jump forwards go straight to its part, and a jump backwards go round a loop of just the parts between.
//
// V8 optimises a function once its loops have covered so many bytes. With every jump a turn of one loop around the whole
// function, it takes code that has run for a moment for hot code, and that loop makes it dear to optimise too.
func shortenJumps(body []byte) ([]byte, error) {
	f, err := parse(body)
	if f == nil || err != nil {
		return body, err
	}
	w := writer{function: f, loopEnds: f.loopEnds(), out: slices.Clone(f.head)}
	w.write(span{0, len(f.parts)}, false)
	return append(w.out, f.tail...), nil
}

// span is some parts in a row.
type span struct{ first, end int }

func (s span) has(part int) bool { return s.first <= part && part < s.end }

// loopEnds gives the end of the loop that starts at each part, or 0. Loops that would overlap are stretched until they nest.
func (f *function) loopEnds() []int {
	ends := make([]int, len(f.parts))
	for i, part := range f.parts {
		for _, s := range part {
			if s.op != 0 && s.to != unwind && s.to <= i {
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
func (w *writer) number(part int) int {
	n, _ := slices.BinarySearch(w.table, part)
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
	for i >= 0 && !w.open[i].has(s.to) {
		i--
	}
	if i >= 0 && w.open[i].hasTable() {
		w.setNumber(s.to) // which does no harm if the branch is not taken
	}
	w.out = appendNumber(append(w.out, s.op), s.depth+len(w.open)-1-i)
}

package relink

import "bytes"

// WebAssembly has no goto, and a goroutine must be able to resume after any call. So Go cuts a function into parts, and
// begins it with a table that leads to any of them, by the number in local 0:
//
//	block                       which a call branches out of, to switch goroutines
//	  loop
//	    block ... block
//	      br_table (local.get 0)
//	    end part 0
//	    end part 1 ...
//	  end
//	  unreachable
//	end
//
// Each jump sets that number, and goes back to the loop.

// function is one of that form.
type function struct {
	// head declares the locals, and sets local 1 to the stack pointer.
	head []byte
	// registers are the types of the locals after that.
	registers []byte
	// table gives the part for each number, and its last entry serves for all higher ones.
	table []int
	parts [][]step
}

// step is some code, and then perhaps a branch out of its part.
type step struct {
	code []byte
	// op is opBr, opBrIf, or 0 at the part's end.
	op byte
	// depth is how many of the part's own blocks are open at the branch.
	depth int
	// to is a part, or unwind.
	to int
}

// epilogue follows the loop. It returns 1 to have the caller unwind too, and a function with no calls lacks that half.
var epilogue = []byte{opUnreachable, opEnd, opI32Const, 1, opEnd}

// unwind stands for the block around the loop.
const unwind = -1

// parse returns nil for a function of any other form: one with no jumps, or one written in assembly.
func parse(body []byte) (*function, error) {
	r := &reader{rest: body}
	var locals []byte
	for n := r.number(); n > 0 && len(locals) <= len(registerTypes)*registersOfEachType && r.err == nil; n-- {
		count := min(r.number(), 1<<8)
		locals = append(locals, bytes.Repeat(r.bytes(1), count)...)
	}
	if len(locals) == 0 || !r.take(opGlobalGet, 0, opLocalSet, 1) {
		return nil, r.err
	}
	f := &function{head: body[:len(body)-len(r.rest)], registers: locals[1:]}
	r.take(opBlock, noResult)
	if !r.take(opLoop, noResult) {
		return nil, r.err
	}
	for r.take(opBlock, noResult) {
		f.parts = append(f.parts, nil)
	}
	if !r.take(opLocalGet, 0, opBrTable) {
		return nil, r.err
	}
	if f.table = r.table(); !r.take(opEnd) || !f.leadsToEachPartInOrder() {
		return nil, errMalformed
	}
	for i := range f.parts {
		f.parts[i] = f.parsePart(r, len(f.parts)-1-i)
	}
	if rest := string(r.rest); rest != string(epilogue) && rest != string(epilogue[:2]) {
		r.fail(errMalformed)
	}
	return f, r.err
}

func (f *function) leadsToEachPartInOrder() bool {
	last := -1
	for _, part := range f.table {
		if part != last && part != last+1 {
			return false
		}
		last = part
	}
	return last == len(f.parts)-1
}

// parsePart reads a part that is so many blocks deep in the loop, and the end that follows it.
func (f *function) parsePart(r *reader, blocks int) (steps []step) {
	var code []byte
	depth, previous := 0, byte(0)
	branch := func(op byte, to int) { steps, code = append(steps, step{code, op, depth, to}), nil }
	for r.err == nil {
		if to, ok := f.takeJump(r, depth+blocks); ok {
			if previous == opIf && code[len(code)-1] == noResult && r.take(opEnd) {
				code, depth = code[:len(code)-2], depth-1
				branch(opBrIf, to)
			} else {
				branch(opBr, to)
			}
			previous = opBr
			continue
		}
		op, whole := r.instruction()
		operands := reader{rest: whole[min(1, len(whole)):]}
		switch previous = op; op {
		case opBlock, opLoop, opIf:
			depth++
		case opEnd:
			if depth--; depth < 0 {
				return append(steps, step{code: code})
			}
		case opBr, opBrIf:
			if label := operands.number(); label == depth+blocks+1 {
				branch(op, unwind)
				continue
			} else if label >= depth {
				r.fail(errMalformed)
			}
		case opBrTable:
			r.fail(errMalformed)
		}
		code = append(code, whole...)
	}
	return nil
}

// takeJump passes over a jump by way of the loop that has this label, if one is next, and returns the part that it is to.
func (f *function) takeJump(r *reader, label int) (part int, ok bool) {
	ahead := *r
	if !ahead.take(opI32Const) {
		return 0, false
	}
	number := ahead.number()
	if !ahead.take(opLocalSet, 0, opBr) || ahead.number() != label || ahead.err != nil {
		return 0, false
	}
	*r = ahead
	return f.table[min(number, len(f.table)-1)], true
}

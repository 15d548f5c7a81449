package relink

import (
	"bytes"
	"slices"
)

// pieceBytes is about how much code goes in each piece of a large function.
const pieceBytes = 1000

// Go's registers are locals. Each gets a global, which carries it from one piece to the next.
const registersOfEachType = 16

var registerTypes = []byte{i64, f32, f64}

// goesOn is added to a part's number by a piece that returns it. Lower results are the function's own.
const goesOn = 2

// cutter cuts large functions into pieces, each a function of its own, and leaves a loop that calls those in their place.
type cutter struct {
	pieceBytes int
	// These are the indexes of the first function and the first global that it adds.
	firstPiece, firstGlobal int
	pieces                  [][]byte
}

// body returns what replaces a function.
func (c *cutter) body(f *function) []byte {
	spans := c.cut(f)
	if len(spans) == 1 {
		return append(f.appendParts(append(slices.Clone(f.head), opBlock, noResult), spans[0], unwinding), epilogue...)
	}
	out := []byte{0, opLoop, noResult} // it has no locals
	for i, s := range spans {
		call := appendNumber([]byte{opLocalGet, 0, opCall}, c.firstPiece+len(c.pieces))
		if i < len(spans)-1 {
			call = slices.Concat(appendConst([]byte{opLocalGet, 0}, f.number(s.end)), []byte{opI32LtU, opIf, i32}, call, []byte{opElse})
		}
		out, c.pieces = append(out, call...), append(c.pieces, c.piece(f, s))
	}
	out = append(out, bytes.Repeat([]byte{opEnd}, len(spans)-1)...)
	return append(out,
		opI32Const, goesOn, opI32Sub, opLocalTee, 0, opI32Const, 0, opI32GeS, opBrIf, 0, opEnd,
		opLocalGet, 0, opI32Const, goesOn, opI32Add, opEnd)
}

var unwinding = label{span: span{unwind, unwind + 1}}

// cut makes no piece smaller than pieceBytes, unless the whole is.
func (c *cutter) cut(f *function) []span {
	var spans []span
	first, size := 0, 0
	for i, part := range f.parts {
		for _, s := range part {
			size += len(s.code)
		}
		if size >= c.pieceBytes {
			spans, first, size = append(spans, span{first, i + 1}), i+1, 0
		}
	}
	if len(spans) == 0 {
		spans = []span{{}}
	}
	spans[len(spans)-1].end = len(f.parts)
	return spans
}

func (c *cutter) piece(f *function, s span) []byte {
	var load, save []byte
	for i, typ := range f.registers {
		local := 2 + i
		global := c.firstGlobal + bytes.IndexByte(registerTypes, typ)*registersOfEachType + i - bytes.IndexByte(f.registers, typ)
		load = appendNumber(append(appendNumber(append(load, opGlobalGet), global), opLocalSet), local)
		save = appendNumber(append(appendNumber(append(save, opLocalGet), local), opGlobalSet), global)
	}
	elsewhere := label{span: span{0, len(f.parts)}}
	out := f.appendParts(slices.Concat(f.head, load, []byte{opBlock, noResult, opBlock, noResult}), s, unwinding, elsewhere)
	if s.end < len(f.parts) {
		out = append(appendConst(out, f.number(s.end)), opLocalSet, 0)
	} else {
		out = append(out, opUnreachable)
	}
	return slices.Concat(out, []byte{opEnd}, save, []byte{opLocalGet, 0, opI32Const, goesOn, opI32Add, opReturn}, epilogue)
}

// declare adds the pieces, and the globals that they use.
func (c *cutter) declare(functions, globals, code *section) {
	for _, piece := range c.pieces {
		functions.add(0) // the type of all Go's functions, from a part's number to whether to unwind
		code.add(appendSized(nil, piece)...)
	}
	for i, typ := range registerTypes {
		zero := make([]byte, max(1, 4*i))
		for range registersOfEachType {
			globals.add(slices.Concat([]byte{typ, 1, opI32Const + 1 + byte(i)}, zero, []byte{opEnd})...)
		}
	}
}

package relink

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// The opcodes that have a meaning here.
const (
	opUnreachable = 0x00
	opBlock       = 0x02
	opLoop        = 0x03
	opIf          = 0x04
	opElse        = 0x05
	opEnd         = 0x0b
	opBr          = 0x0c
	opBrIf        = 0x0d
	opBrTable     = 0x0e
	opReturn      = 0x0f
	opCall        = 0x10
	opLocalGet    = 0x20
	opLocalSet    = 0x21
	opLocalTee    = 0x22
	opGlobalGet   = 0x23
	opGlobalSet   = 0x24
	opI32Const    = 0x41
	opI32LtU      = 0x49
	opI32GeS      = 0x4e
	opI32Add      = 0x6a
	opI32Sub      = 0x6b
)

// The types of values.
const (
	i32, i64, f32, f64 = 0x7f, 0x7e, 0x7d, 0x7c
	// noResult is the type of a block that leaves no value.
	noResult = 0x40
)

var errMalformed = errors.New("the module is malformed")

// reader takes values in WebAssembly's encoding. After an error it is empty, and gives zeros.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(err error) {
	if r.rest = nil; r.err == nil {
		r.err = err
	}
}

func (r *reader) bytes(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.fail(errMalformed)
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) byte() byte {
	if b := r.bytes(1); b != nil {
		return b[0]
	}
	return 0
}

// number reads an unsigned one, or a signed one that is not negative.
func (r *reader) number() int {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 || n >= 1<<31 {
		r.fail(errMalformed)
		return 0
	}
	r.rest = r.rest[size:]
	return int(n)
}

// take passes over these bytes, if they are next.
func (r *reader) take(want ...byte) bool {
	if len(r.rest) < len(want) || string(r.rest[:len(want)]) != string(want) {
		return false
	}
	r.rest = r.rest[len(want):]
	return true
}

// table reads the targets of a br_table, of which the last is the default.
func (r *reader) table() (targets []int) {
	for n := r.number(); n >= 0 && r.err == nil; n-- {
		targets = append(targets, r.number())
	}
	return targets
}

// instruction returns the next one's opcode, and the whole of it. It knows those that Go's assembler writes.
func (r *reader) instruction() (op byte, whole []byte) {
	start := r.rest
	switch op = r.byte(); {
	case op <= 0x01, op == opElse, op == opEnd, op == opReturn, op == 0x1a, op == 0x1b, op >= 0x45 && op <= 0xc4:
	case op <= opIf, op == opBr, op == opBrIf, op == opCall, op >= opLocalGet && op <= opGlobalSet, op >= 0x3f && op <= 0x42:
		r.skipNumbers(1)
	case op == 0x11, op >= 0x28 && op <= 0x3e: // call_indirect, loads and stores
		r.skipNumbers(2)
	case op == opBrTable:
		r.table()
	case op == 0x43: // f32.const
		r.bytes(4)
	case op == 0x44: // f64.const
		r.bytes(8)
	case op == 0xfc && (r.take(10, 0, 0) || r.take(11, 0) || r.number() < 8): // memory.copy, memory.fill and conversions
	default:
		r.fail(fmt.Errorf("the opcode %#x is unknown", op))
	}
	return op, start[:len(start)-len(r.rest)]
}

func (r *reader) skipNumbers(n int) {
	for n > 0 {
		if r.byte() < 0x80 {
			n--
		}
	}
}

func appendNumber(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

func appendSized(b, content []byte) []byte { return append(appendNumber(b, len(content)), content...) }

// appendConst appends an i32.const of a number that is not negative.
func appendConst(b []byte, n int) []byte {
	if b = appendNumber(append(b, opI32Const), n); b[len(b)-1]&0x40 != 0 { // which would be read as a sign
		b[len(b)-1] |= 0x80
		b = append(b, 0)
	}
	return b
}

// Package relink rewrites a WebAssembly program that Go has built, so that a browser starts it with less work.
// The program does just what it did. journal/browser-start.md has the gains.
package relink

import (
	"cmp"
	"fmt"
)

const codeSection, dataSection = 10, 11

// Module returns the rewritten program.
func Module(module []byte) ([]byte, error) {
	r, out := reader{rest: module}, []byte("\x00asm\x01\x00\x00\x00")
	if !r.take(out...) {
		return nil, errMalformed
	}
	for len(r.rest) > 0 {
		id := r.byte()
		content := r.bytes(r.number())
		var err error
		switch id {
		case codeSection:
			content, err = rewriteCode(content)
		case dataSection:
			content, err = joinData(content)
		}
		if err != nil {
			return nil, fmt.Errorf("section %d: %w", id, err)
		}
		out = appendSized(append(out, id), content)
	}
	return out, r.err
}

func rewriteCode(section []byte) ([]byte, error) {
	r := reader{rest: section}
	count := r.number()
	out := appendNumber(nil, count)
	for i := range count {
		body, err := shortenJumps(r.bytes(r.number()))
		if err := cmp.Or(r.err, err); err != nil {
			return nil, fmt.Errorf("function %d: %w", i, err)
		}
		out = appendSized(out, body)
	}
	return out, r.err
}

// maxGap is the most zeros that are written out to join two segments.
const maxGap = 4096

// joinData undoes the linker's cutting of the data, at each run of zeros, into 100,000 segments.
// The zeros compress better than the segments' addresses do.
func joinData(section []byte) ([]byte, error) {
	type segment struct {
		at   int
		data []byte
	}
	var joined []segment
	r := reader{rest: section}
	for range r.number() {
		active := r.take(0, opI32Const)
		at := r.number()
		if !active || !r.take(opEnd) {
			return nil, errMalformed
		}
		if n := len(joined) - 1; n < 0 || uint(at-joined[n].at-len(joined[n].data)) > maxGap {
			joined = append(joined, segment{at: at})
		}
		last := &joined[len(joined)-1]
		last.data = append(last.data, make([]byte, at-last.at-len(last.data))...)
		last.data = append(last.data, r.bytes(r.number())...)
	}
	out := appendNumber(nil, len(joined))
	for _, s := range joined {
		out = appendSized(append(appendConst(append(out, 0), s.at), opEnd), s.data)
	}
	return out, r.err
}

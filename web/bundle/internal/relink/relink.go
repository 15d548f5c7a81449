// Package relink rewrites a WebAssembly program that Go has built, so that a browser starts it with less work.
//
// V8 optimises a function once it has run for so many bytes, and it counts all that lie between a loop's ends, or before
// a return, whether they ran or not. Go makes every jump a turn of one loop around the whole function, and its functions
// are large. So V8 takes code that has run for a moment for hot code, and that code is the dearest to optimise.
// Short jumps and small functions make its count about right. journal/browser-start.md has the gains.
package relink

import (
	"cmp"
	"fmt"
	"slices"
)

const header = "\x00asm\x01\x00\x00\x00"

const importSection, functionSection, globalSection, codeSection, dataSection = 2, 3, 6, 10, 11

// section is a count, and so many entries.
type section struct {
	id      byte
	count   int
	entries []byte
}

func (s *section) add(entry ...byte) {
	s.count++
	s.entries = append(s.entries, entry...)
}

// Module returns a program that does just what this one does. It fails on code that is not as Go's assembler writes it.
func Module(module []byte) ([]byte, error) { return rewrite(module, pieceBytes) }

func rewrite(module []byte, pieceBytes int) ([]byte, error) {
	r := reader{rest: module}
	if !r.take([]byte(header)...) {
		return nil, errMalformed
	}
	var all []*section
	byID := map[byte]*section{}
	for len(r.rest) > 0 {
		s := &section{id: r.byte()}
		content := reader{rest: r.bytes(r.number())}
		s.count = content.number() // in a custom section, the length of its name
		s.entries = content.rest
		all, byID[s.id] = append(all, s), s
	}
	imports, functions, globals, code, data := byID[importSection], byID[functionSection], byID[globalSection], byID[codeSection], byID[dataSection]
	if r.err != nil || slices.Contains([]*section{imports, functions, globals, code, data}, nil) {
		return nil, errMalformed
	}
	c := cutter{pieceBytes: pieceBytes, firstPiece: imports.count + code.count, firstGlobal: globals.count} // Go imports only functions
	if err := cmp.Or(rewriteCode(code, &c), joinData(data)); err != nil {
		return nil, err
	}
	c.declare(functions, globals, code)
	out := []byte(header)
	for _, s := range all {
		out = appendSized(append(out, s.id), append(appendNumber(nil, s.count), s.entries...))
	}
	return out, nil
}

func rewriteCode(code *section, c *cutter) error {
	r := reader{rest: code.entries}
	code.entries = nil
	for i := range code.count {
		body := r.bytes(r.number())
		f, err := parse(body)
		if err := cmp.Or(r.err, err); err != nil {
			return fmt.Errorf("function %d: %w", i, err)
		}
		if f != nil {
			body = c.body(f)
		}
		code.entries = appendSized(code.entries, body)
	}
	return nil
}

package programs

import (
	"bytes"
	"strings"
)

// Omitted stands for so many bytes that a list has left out. It is no value, so a statement that has one can't be run by mistake.
type Omitted struct {
	Bytes int `json:"omitted"`
}

// What a list shows of one argument, of all a write's statements, and of the text at which it cuts them short.
const maxListedArgument, maxListedWrite, listedStart = 4 << 10, 64 << 10, 200

// Abridge copies statements for a list, with [Omitted] for each large argument. If they are still too long, the last
// has only the start of its text, and one argument that stands for all the rest. What is abridged already is only copied.
func Abridge(statements []Statement) (listed []Statement) {
	room := maxListedWrite
	for i, s := range statements {
		short := abridgeArgs(s)
		isShortEnd := i == len(statements)-1 && sizeOf(short) <= 2*listedStart
		if room -= sizeOf(short); room < 0 && !isShortEnd {
			return append(listed, standFor(statements[i:]))
		}
		listed = append(listed, short)
	}
	return listed
}

func sizeOf(s Statement) int { return len(s.SQL) + sizeOfArgs(s) }

// SizeOf is about how many bytes some statements take.
func SizeOf(statements []Statement) (size int) {
	for _, s := range statements {
		size += sizeOf(s)
	}
	return size
}

func abridgeArgs(s Statement) Statement {
	short := Statement{SQL: s.SQL}
	for _, arg := range s.Args {
		short.Args = append(short.Args, abridgeArg(arg))
	}
	if s.Named != nil {
		short.Named = make(map[string]any, len(s.Named))
	}
	for name, arg := range s.Named {
		short.Named[name] = abridgeArg(arg)
	}
	return short
}

func abridgeArg(arg any) any {
	text, _ := arg.(string)
	blob, isBlob := arg.([]byte)
	if size := len(text) + len(blob); size > maxListedArgument {
		return Omitted{size}
	} else if isBlob {
		return bytes.Clone(blob)
	}
	return arg
}

func standFor(rest []Statement) Statement {
	start := strings.Clone(strings.ToValidUTF8(rest[0].SQL[:min(len(rest[0].SQL), listedStart)], ""))
	return Statement{SQL: start, Args: []any{Omitted{SizeOf(rest) - len(start)}}}
}

package engine

import (
	"slices"

	"github.com/strandline/strandline/internal/sql/sqltext"
)

func hasWord(sql string, words ...string) bool {
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if slices.ContainsFunc(words, t.Is) {
			return true
		}
	}
	return false
}

// mentions reports whether sql has any of some folded names, however it is quoted.
func mentions(sql string, names ...string) bool {
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if slices.Contains(names, t.Name()) {
			return true
		}
	}
	return false
}

// calls reports whether a statement calls a function with no arguments. A table of that name has columns in its brackets.
func calls(sql, function string) bool {
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if (t.Is(function) || t.Kind == sqltext.TokenName && t.Name() == function) && l.Accept("(") && l.Accept(")") {
			return true
		}
	}
	return false
}

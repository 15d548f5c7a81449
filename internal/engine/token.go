package engine

import (
	"strings"

	"github.com/strandline/strandline/internal/caps"
)

type tokenKind uint8

const (
	tokenEnd      tokenKind = iota
	tokenWord               // a keyword, bare name or number
	tokenName               // "name", `name` or [name]
	tokenString             // 'text', which SQLite also accepts where a name belongs
	tokenOther              // punctuation or a parameter
	tokenUnclosed           // a quote that never ends
)

const byteOrderMark = "\xef\xbb\xbf"

type token struct {
	kind tokenKind
	text string
}

// is reports whether t is the given punctuation or lower-case keyword.
func (t token) is(text string) bool {
	if len(t.text) != len(text) {
		return false
	}
	if t.kind == tokenWord {
		return strings.EqualFold(t.text, text) // equal lengths rule out folding beyond ASCII
	}
	return t.kind == tokenOther && t.text == text
}

// name returns t unquoted and folded.
func (t token) name() string { return caps.Fold(t.unquoted()) }

func (t token) unquoted() string {
	text := t.text
	if t.kind == tokenName || t.kind == tokenString {
		quote := text[:1]
		if text = text[1 : len(text)-1]; quote != "[" {
			text = strings.ReplaceAll(text, quote+quote, quote)
		}
	}
	return text
}

// lexer finds the same quotes, comments and parameters as sqlite3GetToken. Capabilities depend on that:
// a keyword that SQLite sees must not be hidden here.
type lexer struct {
	text       string
	start, end int // of the last token
}

func (l *lexer) next() token {
	l.start = l.end + spaceLen(l.text[l.end:])
	rest := l.text[l.start:]
	kind, n := scan(rest)
	l.end = l.start + n
	return token{kind, rest[:n]}
}

// accept consumes the next token if it is text.
func (l *lexer) accept(text string) bool {
	ahead := *l
	if !ahead.next().is(text) {
		return false
	}
	*l = ahead
	return true
}

// qualifiedName consumes [schema.]name.
func (l *lexer) qualifiedName() string {
	t := l.next()
	if l.accept(".") {
		t = l.next()
	}
	return t.name()
}

// spaceLen measures the spaces and comments at the start of s.
func spaceLen(s string) int {
	rest := s
	for rest != "" {
		switch {
		case isSpace(rest[0]):
			rest = rest[1:]
		case strings.HasPrefix(rest, byteOrderMark):
			rest = rest[len(byteOrderMark):]
		case strings.HasPrefix(rest, "--"):
			_, rest, _ = strings.Cut(rest, "\n")
		case strings.HasPrefix(rest, "/*"):
			_, rest, _ = strings.Cut(rest[2:], "*/")
		default:
			return len(s) - len(rest)
		}
	}
	return len(s)
}

func scan(s string) (tokenKind, int) {
	if s == "" {
		return tokenEnd, 0
	}
	switch s[0] {
	case '\'':
		return scanQuoted(s, tokenString, '\'')
	case '"', '`':
		return scanQuoted(s, tokenName, s[0])
	case '[':
		return scanQuoted(s, tokenName, ']')
	case '?':
		return tokenOther, skip(s, 1, isDigit)
	case '$', '@', ':', '#':
		return tokenOther, parameterLen(s)
	}
	if isWordByte(s[0]) {
		return tokenWord, skip(s, 1, isWordByte)
	}
	return tokenOther, 1
}

func scanQuoted(s string, kind tokenKind, closing byte) (tokenKind, int) {
	for n := 1; ; n++ {
		i := strings.IndexByte(s[n:], closing)
		if i < 0 {
			return tokenUnclosed, len(s)
		}
		if n += i + 1; closing == ']' || n == len(s) || s[n] != closing {
			return kind, n
		}
	}
}

// parameterLen follows SQLite's Tcl heritage, in which $a::b(any'thing) is one parameter.
func parameterLen(s string) int {
	n, named := 1, false
	for n < len(s) {
		switch {
		case isWordByte(s[n]):
			n, named = n+1, true
		case strings.HasPrefix(s[n:], "::"):
			n += 2
		case s[n] == '(' && named:
			n = skip(s, n, func(c byte) bool { return c != ')' && !isSpace(c) })
			return min(n+1, len(s))
		default:
			return n
		}
	}
	return n
}

func skip(s string, n int, in func(byte) bool) int {
	for n < len(s) && in(s[n]) {
		n++
	}
	return n
}

func isSpace(c byte) bool { return c == ' ' || '\t' <= c && c <= '\r' }
func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func isWordByte(c byte) bool {
	return 'a' <= c|0x20 && c|0x20 <= 'z' || isDigit(c) || c == '_' || c == '$' || c >= 0x80
}

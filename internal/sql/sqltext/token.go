package sqltext

import (
	"strings"

	"github.com/strandline/strandline/internal/sql/caps"
)

type tokenKind uint8

// The kinds of token.
const (
	TokenEnd      tokenKind = iota
	TokenWord               // a keyword, bare name or number
	TokenName               // "name", `name` or [name]
	TokenString             // 'text', which SQLite also accepts where a name belongs
	TokenOther              // punctuation or a parameter
	TokenUnclosed           // a quote that never ends
)

// ByteOrderMark counts as a space.
const ByteOrderMark = "\xef\xbb\xbf"

// Token is a piece of SQL, as it was written.
type Token struct {
	Kind tokenKind
	Text string
}

// Is reports whether t is the given punctuation or lower-case keyword.
func (t Token) Is(text string) bool {
	if len(t.Text) != len(text) {
		return false
	}
	if t.Kind == TokenWord {
		return strings.EqualFold(t.Text, text) // equal lengths rule out folding beyond ASCII
	}
	return t.Kind == TokenOther && t.Text == text
}

// Name returns t unquoted and folded.
func (t Token) Name() string { return caps.Fold(t.Unquoted()) }

func (t Token) Unquoted() string {
	text := t.Text
	if t.Kind == TokenName || t.Kind == TokenString {
		quote := text[:1]
		if text = text[1 : len(text)-1]; quote != "[" {
			text = strings.ReplaceAll(text, quote+quote, quote)
		}
	}
	return text
}

// Lexer finds the same quotes, comments and parameters as sqlite3GetToken. Capabilities depend on that:
// a keyword that SQLite sees must not be hidden here.
type Lexer struct {
	Text       string
	Start, End int // of the last token
}

func (l *Lexer) Next() Token {
	l.Start = l.End + SpaceLen(l.Text[l.End:])
	rest := l.Text[l.Start:]
	kind, n := scan(rest)
	l.End = l.Start + n
	return Token{kind, rest[:n]}
}

// Accept consumes the next token if it is text.
func (l *Lexer) Accept(text string) bool {
	ahead := *l
	if !ahead.Next().Is(text) {
		return false
	}
	*l = ahead
	return true
}

// QualifiedName consumes [schema.]name.
func (l *Lexer) QualifiedName() string {
	t := l.Next()
	if l.Accept(".") {
		t = l.Next()
	}
	return t.Name()
}

// SpaceLen measures the spaces and comments at the start of s.
func SpaceLen(s string) int {
	rest := s
	for rest != "" {
		switch {
		case isSpace(rest[0]):
			rest = rest[1:]
		case strings.HasPrefix(rest, ByteOrderMark):
			rest = rest[len(ByteOrderMark):]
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
		return TokenEnd, 0
	}
	switch s[0] {
	case '\'':
		return scanQuoted(s, TokenString, '\'')
	case '"', '`':
		return scanQuoted(s, TokenName, s[0])
	case '[':
		return scanQuoted(s, TokenName, ']')
	case '?':
		return TokenOther, skip(s, 1, isDigit)
	case '$', '@', ':', '#':
		return TokenOther, parameterLen(s)
	}
	if isWordByte(s[0]) {
		return TokenWord, skip(s, 1, isWordByte)
	}
	return TokenOther, 1
}

func scanQuoted(s string, kind tokenKind, closing byte) (tokenKind, int) {
	for n := 1; ; n++ {
		i := strings.IndexByte(s[n:], closing)
		if i < 0 {
			return TokenUnclosed, len(s)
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

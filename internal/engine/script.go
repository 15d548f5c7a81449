package engine

import (
	"regexp"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
)

// Kind is what a statement does to the transaction around it.
type Kind uint8

// The kinds.
const (
	Other          Kind = iota
	Empty               // only spaces, comments and semicolons
	BeginDeferred       // BEGIN
	BeginImmediate      // BEGIN IMMEDIATE or EXCLUSIVE
	BeginReadOnly       // BEGIN [TRANSACTION] READONLY
	Commit              // COMMIT or END
	Rollback            // but not ROLLBACK TO
	Savepoint           // SAVEPOINT, RELEASE or ROLLBACK TO
	ForeignKeysOff      // PRAGMA foreign_keys = OFF
	ForeignKeysOn       // PRAGMA foreign_keys = ON
)

// IsBegin reports whether k starts a transaction.
func (k Kind) IsBegin() bool { return BeginDeferred <= k && k <= BeginReadOnly }

// SetsForeignKeys reports whether k switches foreign keys on or off.
func (k Kind) SetsForeignKeys() bool { return k == ForeignKeysOff || k == ForeignKeysOn }

// Classify tells a statement's kind from its text alone. Whatever is malformed, or several statements, is Other.
func Classify(sql string) Kind {
	l := lexer{text: sql}
	l.skipSemicolons()
	kind := Other
	switch t := l.next(); {
	case t.kind == tokenEnd:
		return Empty
	case t.is("begin"):
		kind = l.beginKind()
	case t.is("commit"), t.is("end"):
		l.acceptTransaction()
		kind = Commit
	case t.is("rollback"):
		l.acceptTransaction()
		if kind = Rollback; l.accept("to") {
			kind = l.savepointKind()
		}
	case t.is("savepoint"), t.is("release"):
		kind = l.savepointKind()
	case t.is("pragma"):
		kind = l.pragmaKind()
	}
	if l.skipSemicolons(); kind == Other || l.next().kind != tokenEnd {
		return Other
	}
	return kind
}

func (l *lexer) skipSemicolons() {
	for l.accept(";") {
		continue
	}
}

// acceptTransaction consumes TRANSACTION and the name that SQLite allows, and ignores, after it.
func (l *lexer) acceptTransaction() {
	if !l.accept("transaction") {
		return
	}
	ahead := *l
	t := ahead.next()
	if isName := t.kind == tokenWord || t.kind == tokenName || t.kind == tokenString; isName && !t.is("to") && !t.is("read") && !t.is("readonly") {
		*l = ahead
	}
}

func (l *lexer) beginKind() Kind {
	kind := BeginDeferred
	if !l.accept("deferred") && (l.accept("immediate") || l.accept("exclusive")) {
		kind = BeginImmediate
	}
	l.acceptTransaction()
	if l.accept("readonly") || l.accept("read") && l.accept("only") {
		kind = BeginReadOnly
		l.accept("transaction")
	}
	return kind
}

func (l *lexer) savepointKind() Kind {
	l.accept("savepoint")
	l.next()
	return Savepoint
}

func (l *lexer) pragmaKind() Kind {
	switch name, value, _ := l.pragma(); {
	case name == "foreign_keys" && isOff(value):
		return ForeignKeysOff
	case name == "foreign_keys" && isOn(value):
		return ForeignKeysOn
	}
	return Other
}

// Split cuts a script into statements, without their semicolons. Triggers are kept whole.
func Split(script string) ([]string, error) {
	if err := checkScript(script); err != nil {
		return nil, err
	}
	statements, starts := Cut(script)
	if last := len(starts) - 1; last >= 0 && cutStatement(script[starts[last]:]).unclosed {
		line := 1 + strings.Count(script[:starts[last]], "\n")
		return nil, failure.New(failure.SQL, "the statement that starts on line %d has a quote that never ends", line)
	}
	return statements, nil
}

// Cut is [Split] for a script that may be faulty. It also gives the offset at which each statement starts.
func Cut(script string) (statements []string, starts []int) {
	for at := 0; ; {
		s := cutStatement(script[at:])
		if s.start == s.end {
			return statements, starts
		}
		statements, starts = append(statements, script[at+s.start:at+s.end]), append(starts, at+s.start)
		at += s.next
	}
}

var commentPastItsLine = regexp.MustCompile(`--[^\r\n]*\r[ \t\r]*\S`)

// falseSpaces come with text that is copied from a page. To SQLite they are letters, so "id INTEGER" becomes one name.
var falseSpaces = []string{"\u00a0", "\u202f", "\u200b", "\u3000"}

// checkScript refuses a script that SQLite would misread without a word, or whose error wouldn't name the cause.
func checkScript(script string) error {
	hasFalseSpace := func(text string) bool {
		return slices.ContainsFunc(falseSpaces, func(space string) bool { return strings.Contains(text, space) })
	}
	hasReturn := strings.Contains(script, "\r") && commentPastItsLine.MatchString(script)
	if !hasReturn && !hasFalseSpace(script) && !strings.HasPrefix(script, ".") && !strings.Contains(script, "\n.") {
		return nil
	}
	for l, last := (lexer{text: script}), (token{tokenOther, ";"}); l.end < len(script); {
		gap := l.end
		t := l.next()
		switch {
		case hasReturn && commentPastItsLine.MatchString(script[gap:l.start]): // only a line feed ends a comment
			return failure.New(failure.SQL, "a comment ends in a bare carriage return, which would hide the lines after it: save the script with Unix or Windows line ends")
		case t.kind == tokenWord && hasFalseSpace(t.text):
			return failure.New(failure.SQL, "%+q holds a no-break or invisible space, which SQL takes for a letter: type a plain one", shorten(t.text, 60))
		case t.is(".") && last.is(";"):
			return failure.New(failure.SQL, ".%s is a command of the sqlite3 shell, and not SQL: remove its line", shorten(l.next().text, 60))
		}
		last = t
	}
	return nil
}

// AsTyped gives a script from a file the line ends that the sqlite3 shell would, inside its strings too.
func AsTyped(script string) string { return strings.ReplaceAll(script, "\r\n", "\n") }

// Complete reports whether text ends with a whole statement and its semicolon, as a shell needs to know.
func Complete(text string) bool {
	for complete := false; ; {
		s := cutStatement(text)
		if s.start == s.end {
			return complete && !EndsInside(text+"\n")
		}
		complete, text = s.terminated, text[s.next:]
	}
}

// EndsInside reports whether what is added to text would be part of a quote or a comment.
func EndsInside(text string) bool {
	l := lexer{text: text + " ;"}
	var last token
	end := 0
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		last, end = t, l.end
	}
	return !last.is(";") || end != len(l.text)
}

// span locates the first statement of a script.
type span struct {
	start, end int  // equal if there is none
	next       int  // where the rest of the script starts
	terminated bool // by a semicolon
	unclosed   bool // it ends inside a quote
}

func cutStatement(script string) span {
	l := lexer{text: script}
	l.skipSemicolons()
	start := l.end + spaceLen(script[l.end:])
	s := span{start: start, end: start}
	trigger := startsTrigger(l)
	var last, beforeLast token
	for {
		t := l.next()
		// As in sqlite3_complete, a trigger lasts until "; END ;".
		s.terminated = t.is(";") && (!trigger || last.is("end") && beforeLast.is(";"))
		if s.terminated || t.kind == tokenEnd {
			s.next, s.unclosed = l.end, last.kind == tokenUnclosed
			return s
		}
		s.end, last, beforeLast = l.end, t, last
	}
}

func startsTrigger(l lexer) bool {
	l.acceptExplain()
	if !l.accept("create") {
		return false
	}
	_ = l.accept("temp") || l.accept("temporary")
	return l.accept("trigger")
}

func (l *lexer) acceptExplain() bool {
	if !l.accept("explain") {
		return false
	}
	_ = l.accept("query") && l.accept("plan")
	return true
}

// Inserts reports whether a statement is an INSERT or a REPLACE.
func Inserts(sql string) bool { return shapeOf(sql).verb == caps.Insert }

// Writes reports, from its text alone, whether a statement may change the database, or prepares for one that does.
func Writes(sql string) bool {
	s := shapeOf(sql)
	return s.class != classQuery || s.kind == ForeignKeysOff
}

package sqltext

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
)

// HasEffect reports whether a statement can have a row count, and whether it can have a row id.
func HasEffect(sql string) (count, rowID bool) {
	s := ShapeOf(sql)
	return s.Class == ClassChange, s.Verb == caps.Insert
}

// IsBlindWrite reports whether a statement is an INSERT, UPDATE or DELETE that returns no rows.
func IsBlindWrite(sql string) bool {
	l := Lexer{Text: sql}
	for t := l.Next(); t.Kind != TokenEnd; t = l.Next() {
		if t.Is("returning") {
			return false
		}
	}
	return ShapeOf(sql).Class == ClassChange
}

// Kind is what a statement does to the transaction around it.
type Kind uint8

// The kinds.
const (
	Other          Kind = iota
	Empty               // only spaces, comments and semicolons
	BeginDeferred       // BEGIN
	BeginImmediate      // BEGIN IMMEDIATE, EXCLUSIVE or, as in Turso, CONCURRENT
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
	l := Lexer{Text: sql}
	l.SkipSemicolons()
	kind := Other
	switch t := l.Next(); {
	case t.Kind == TokenEnd:
		return Empty
	case t.Is("begin"):
		kind = l.beginKind()
	case t.Is("commit"), t.Is("end"):
		l.acceptTransaction()
		kind = Commit
	case t.Is("rollback"):
		l.acceptTransaction()
		if kind = Rollback; l.Accept("to") {
			kind = l.savepointKind()
		}
	case t.Is("savepoint"), t.Is("release"):
		kind = l.savepointKind()
	case t.Is("pragma"):
		kind = l.pragmaKind()
	}
	if l.SkipSemicolons(); kind == Other || l.Next().Kind != TokenEnd {
		return Other
	}
	return kind
}

func (l *Lexer) SkipSemicolons() {
	for l.Accept(";") {
		continue
	}
}

// acceptTransaction consumes TRANSACTION and the name that SQLite allows, and ignores, after it.
func (l *Lexer) acceptTransaction() {
	if !l.Accept("transaction") {
		return
	}
	ahead := *l
	t := ahead.Next()
	if isName := t.Kind == TokenWord || t.Kind == TokenName || t.Kind == TokenString; isName && !t.Is("to") && !t.Is("read") && !t.Is("readonly") {
		*l = ahead
	}
}

func (l *Lexer) beginKind() Kind {
	kind := BeginDeferred
	if !l.Accept("deferred") && (l.Accept("immediate") || l.Accept("exclusive") || l.Accept("concurrent")) {
		kind = BeginImmediate
	}
	l.acceptTransaction()
	if l.Accept("readonly") || l.Accept("read") && l.Accept("only") {
		kind = BeginReadOnly
		l.Accept("transaction")
	}
	return kind
}

func (l *Lexer) savepointKind() Kind {
	l.Accept("savepoint")
	l.Next()
	return Savepoint
}

func (l *Lexer) pragmaKind() Kind {
	switch name, value, _ := l.pragma(); {
	case name == "foreign_keys" && isOff(value):
		return ForeignKeysOff
	case name == "foreign_keys" && IsOn(value):
		return ForeignKeysOn
	}
	return Other
}

// Split cuts a script into statements, without their semicolons. Triggers are kept whole.
func Split(script string) ([]string, error) {
	if err := CheckScript(script); err != nil {
		return nil, err
	}
	statements, starts := Cut(script)
	if last := len(starts) - 1; last >= 0 && CutStatement(script[starts[last]:]).unclosed {
		line := 1 + strings.Count(script[:starts[last]], "\n")
		return nil, failure.New(failure.SQL, "the statement that starts on line %d has a quote that never ends", line)
	}
	return statements, nil
}

// Cut is [Split] for a script that may be faulty. It also gives the offset at which each statement starts.
func Cut(script string) (statements []string, starts []int) {
	for at := 0; ; {
		s := CutStatement(script[at:])
		if s.Start == s.End {
			return statements, starts
		}
		statements, starts = append(statements, script[at+s.Start:at+s.End]), append(starts, at+s.Start)
		at += s.Next
	}
}

var commentPastItsLine = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`--[^\r\n]*\r[ \t\r]*\S`) })

// falseSpaces come with text that is copied from a page. To SQLite they are letters, so "id INTEGER" becomes one name.
var falseSpaces = []string{"\u00a0", "\u202f", "\u200b", "\u3000"}

// CheckScript refuses a script that SQLite would misread without a word, or whose error wouldn't name the cause.
func CheckScript(script string) error {
	hasFalseSpace := func(text string) bool {
		return slices.ContainsFunc(falseSpaces, func(space string) bool { return strings.Contains(text, space) })
	}
	hasReturn := strings.Contains(script, "\r") && commentPastItsLine().MatchString(script)
	if !hasReturn && !hasFalseSpace(script) && !strings.HasPrefix(script, ".") && !strings.Contains(script, "\n.") {
		return nil
	}
	for l, last := (Lexer{Text: script}), (Token{TokenOther, ";"}); l.End < len(script); {
		gap := l.End
		t := l.Next()
		switch {
		case hasReturn && commentPastItsLine().MatchString(script[gap:l.Start]): // only a line feed ends a comment
			return failure.New(failure.SQL, "a comment ends in a bare carriage return, which would hide the lines after it: save the script with Unix or Windows line ends")
		case t.Kind == TokenWord && hasFalseSpace(t.Text):
			return failure.New(failure.SQL, "%+q holds a no-break or invisible space, which SQL takes for a letter: type a plain one", failure.Shorten(t.Text, 60))
		case t.Is(".") && last.Is(";"):
			return failure.New(failure.SQL, ".%s is a command of the sqlite3 shell, and not SQL: remove its line", failure.Shorten(l.Next().Text, 60))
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
		s := CutStatement(text)
		if s.Start == s.End {
			return complete && !EndsInside(text+"\n")
		}
		complete, text = s.Terminated, text[s.Next:]
	}
}

// EndsInside reports whether what is added to text would be part of a quote or a comment.
func EndsInside(text string) bool {
	l := Lexer{Text: text + " ;"}
	var last Token
	end := 0
	for t := l.Next(); t.Kind != TokenEnd; t = l.Next() {
		last, end = t, l.End
	}
	return !last.Is(";") || end != len(l.Text)
}

// span locates the first statement of a script.
type span struct {
	Start, End int  // equal if there is none
	Next       int  // where the rest of the script starts
	Terminated bool // by a semicolon
	unclosed   bool // it ends inside a quote
}

// CutStatement locates the first statement of a script.
func CutStatement(script string) span {
	l := Lexer{Text: script}
	l.SkipSemicolons()
	start := l.End + SpaceLen(script[l.End:])
	s := span{Start: start, End: start}
	trigger := startsTrigger(l)
	var last, beforeLast Token
	for {
		t := l.Next()
		// As in sqlite3_complete, a trigger lasts until "; END ;".
		s.Terminated = t.Is(";") && (!trigger || last.Is("end") && beforeLast.Is(";"))
		if s.Terminated || t.Kind == TokenEnd {
			s.Next, s.unclosed = l.End, last.Kind == TokenUnclosed
			return s
		}
		s.End, last, beforeLast = l.End, t, last
	}
}

func startsTrigger(l Lexer) bool {
	l.AcceptExplain()
	if !l.Accept("create") {
		return false
	}
	_ = l.Accept("temp") || l.Accept("temporary")
	return l.Accept("trigger")
}

func (l *Lexer) AcceptExplain() bool {
	if !l.Accept("explain") {
		return false
	}
	_ = l.Accept("query") && l.Accept("plan")
	return true
}

// Inserts reports whether a statement is an INSERT or a REPLACE.
func Inserts(sql string) bool { return ShapeOf(sql).Verb == caps.Insert }

// Writes reports, from its text alone, whether a statement may change the database, or prepares for one that does.
func Writes(sql string) bool {
	s := ShapeOf(sql)
	return s.Class != ClassQuery || s.Kind == ForeignKeysOff
}

// FormOf returns a hash that is the same for statements that differ only in their literal values.
func FormOf(sql string) uint64 {
	var form xxh3.Hasher
	l := Lexer{Text: sql}
	for t := l.Next(); t.Kind != TokenEnd; t = l.Next() {
		if t.Kind == TokenName || t.Kind == TokenWord && (t.Text[0] < '0' || t.Text[0] > '9') {
			_, _ = form.WriteString(t.Text) // never fails
		}
	}
	return form.Sum64()
}

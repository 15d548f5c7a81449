package engine

import (
	"errors"
	"slices"
	"strconv"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// strandFunctions have no answer in a script, which runs before its commit has a member or a place. Only a CHECK is given
// one, since it stores nothing. So a statement is taken if its checks hold for some writer: one that is NULL, a stranger,
// or one that the statement names.
var strandFunctions = [...]string{"strand_member", "strand_device", "strand_position"}

// answers has a value for each of those.
type answers [len(strandFunctions)]any

var stranger = answers{"", ids.Device{}.String(), int64(0)}

// maxNamedWriters bounds the values of one statement that are tried for each function.
const maxNamedWriters = 64

// A statement is tried for as many writers as its length goes into maxTriedBytes, but at least for all values of one function.
const (
	maxTriedBytes = 16 << 20
	minTries      = maxNamedWriters + 1
)

// scriptWriter is who a script's checks are told is writing.
type scriptWriter struct {
	// matters says that the script has defined a check that asks.
	matters bool
	// minds says that one of those may fail for a writer who is NULL, and pass for another.
	minds bool
	// maySkip says that it has defined a trigger with IGNORE, and mayKeepPart anything with FAIL.
	maySkip, mayKeepPart bool
	answers              answers
	// The rest is of the statement in hand. asked has the functions that its checks have called, and isCalled says that it
	// names one elsewhere. recalls says that it asks about the statement before, which a second try would be.
	asked             [len(strandFunctions)]bool
	isCalled, recalls bool
}

func (w *scriptWriter) startStatement(sql string) {
	defines := sqltext.HasPrefix(sql, "create") || sqltext.HasPrefix(sql, "alter")
	*w = scriptWriter{
		matters:     w.matters || defines && checksIn(sql, asksForWriter) != nil,
		minds:       w.minds || defines && checksIn(sql, func(k check) bool { return asksForWriter(k) && mayTellNull(k.text) }) != nil,
		maySkip:     w.maySkip || defines && hasWord(sql, "trigger") && hasWord(sql, "ignore"),
		mayKeepPart: w.mayKeepPart || defines && hasWord(sql, "fail"),
	}
}

func asksForWriter(k check) bool { return mentions(k.text, strandFunctions[:]...) }

// nullTests are the words by which an expression can make something definite of NULL.
var nullTests = []string{"is", "null", "isnull", "notnull", "case", "coalesce", "ifnull", "nullif", "if", "iif", "typeof", "quote",
	"concat", "concat_ws", "format", "printf", "hex", "char", "zeroblob", "json_array", "json_object", "json_quote", "json_set", "json_insert",
	"json_replace", "jsonb_array", "jsonb_object", "jsonb_set", "jsonb_insert", "jsonb_replace", "json_array_insert",
	"jsonb_array_insert", "ed25519_verify", "soundex", "unistr_quote", "randomblob", "subtype", "ieee754", "ieee754_mantissa",
	"ieee754_exponent", "fts5_locale"}

func mayTellNull(expression string) bool { return mentions(expression, nullTests...) }

func (w *scriptWriter) noteCall(function string) {
	w.isCalled = w.isCalled || slices.Contains(strandFunctions[:], function)
	w.recalls = w.recalls || function == "changes" || function == "total_changes" || function == "last_insert_rowid"
}

// withholdStrand has [strandFunctions] fail in a statement that calls them outside its checks.
func (f *PlainFile) withholdStrand() (err error) {
	for i, name := range strandFunctions {
		err = errors.Join(err, f.DB.CreateFunction(name, 0, sqlite3.INNOCUOUS, func(ctx sqlite3.Context, _ ...sqlite3.Value) {
			if f.writer.isCalled {
				f.world.fail(ctx, failure.New(failure.SQL, "%s() has no value in a script that is imported: run this statement in the strand afterwards", name))
				return
			}
			f.writer.asked[i] = true
			switch answer := f.writer.answers[i].(type) {
			case string:
				ctx.ResultText(answer)
			case int64:
				ctx.ResultInt64(answer)
			default:
				ctx.ResultNull()
			}
		}))
	}
	return err
}

var errSkipsByWriter = failure.New(failure.SQL, "IGNORE could skip good rows here, since a CHECK asks who writes, and a script has no writer: "+
	"leave IGNORE out, or run this statement in the strand afterwards")

// runAsSomeWriter runs a change of rows. If no writer could have made it, it gives the failure of the first try.
func (f *PlainFile) runAsSomeWriter(sql string) error {
	if err := f.Exec("SAVEPOINT strand_writer"); err != nil {
		return err
	}
	w := &f.writer
	t := tries{f: f, sql: sql, left: max(minTries, maxTriedBytes/len(sql)), total: f.DB.TotalChanges(), rowID: f.DB.LastInsertRowID()}
	t.keepsPart = w.mayKeepPart || hasWord(sql, "fail")
	err := t.run()
	switch {
	case !slices.Contains(w.asked[:], true) || f.DB.GetAutocommit():
	case w.maySkip || hasWord(sql, "ignore"): // another writer's try could succeed by skipping good rows
		if w.minds && (err == nil || failsCheck(err)) {
			err = errSkipsByWriter
		}
	case !w.recalls && failsCheck(err):
		if t.search(func() bool { return t.run() == nil }) {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	changes := f.DB.Changes()
	if err = f.Exec("RELEASE strand_writer"); f.DB.Changes() != changes { // FTS5 has written out its index
		f.world.changes, *f.world.counted = changes, countsOf(f.DB)
	}
	return err
}

func failsCheck(err error) bool {
	f, ok := errors.AsType[*failure.Error](err)
	return ok && (f.SQLite == int(sqlite3.CONSTRAINT_CHECK) || f.SQLite == int(sqlite3.CONSTRAINT_FUNCTION))
}

// tries runs one statement again and again, each time as if it were the first.
type tries struct {
	f    *PlainFile
	sql  string
	left int
	// keepsPart says that a try may leave rows though it fails, and hasWritten that the last one may have left some.
	keepsPart, hasWritten bool
	// total is SQLite's count of changes before the last try, and rowID its last row id before the first.
	total, rowID int64
}

// rows counts what the last try changed, with its triggers.
func (t *tries) rows() int64 { return t.f.DB.TotalChanges() - t.total }

func (t *tries) run() error {
	if t.hasWritten { // only then, since in a dump a rollback has SQLite read the schema again
		if err := t.f.Exec("ROLLBACK TO strand_writer"); err != nil {
			return err
		}
	}
	t.f.world.changesWas += t.rows()
	t.total = t.f.DB.TotalChanges()
	t.f.DB.SetLastInsertRowID(t.rowID)
	err := t.f.Exec(t.sql)
	t.hasWritten = err == nil || t.keepsPart || t.f.DB.GetAutocommit()
	return err
}

// search reports whether it has found a writer for whom a try is good enough.
func (t *tries) search(isEnough func() bool) (found bool) {
	t.f.writer.search(0, t.sql, func() bool {
		t.left--
		found = isEnough()
		return found || t.left == 0 || t.f.DB.GetAutocommit()
	})
	return found
}

// search varies the answers of those functions from the ith on that are asked, until a try succeeds.
func (w *scriptWriter) search(i int, sql string, try func() bool) bool {
	if i == len(strandFunctions) {
		return w.answers != answers{} && try()
	}
	if w.answers[i] = nil; w.search(i+1, sql, try) {
		return true
	}
	return w.asked[i] && slices.ContainsFunc(valuesLike(stranger[i], sql), func(value any) bool {
		w.answers[i] = value
		return w.search(i+1, sql, try)
	})
}

// valuesLike returns a string or an integer, and then the statement's literals of that type.
func valuesLike(first any, sql string) []any {
	values := []any{first}
	_, isText := first.(string)
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd && len(values) <= maxNamedWriters; t = l.Next() {
		value := first
		if number, err := strconv.ParseInt(t.Text, 10, 64); err == nil && !isText {
			value = number
		} else if t.Kind == sqltext.TokenString && isText {
			value = t.Unquoted()
		}
		if !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	return values
}

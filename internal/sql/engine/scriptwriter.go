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

// scriptWriter is who a script's checks are told is writing.
type scriptWriter struct {
	// matters says that the script has defined a check that asks.
	matters bool
	answers answers
	// The rest is of the statement in hand. asked has the functions that its checks have called, and isCalled says that it
	// names one elsewhere. recalls says that it asks about the statement before, which a second try would be.
	asked             [len(strandFunctions)]bool
	isCalled, recalls bool
}

func (w *scriptWriter) startStatement(sql string) {
	defines := sqltext.HasPrefix(sql, "create") || sqltext.HasPrefix(sql, "alter")
	*w = scriptWriter{matters: w.matters || defines && checksIn(sql, func(k check) bool { return mentions(k.text, strandFunctions[:]...) }) != nil}
}

func (w *scriptWriter) noteCall(function string) {
	w.isCalled = w.isCalled || slices.Contains(strandFunctions[:], function)
	w.recalls = w.recalls || function == "changes" || function == "total_changes" || function == "last_insert_rowid"
}

// withholdStrand has [strandFunctions] fail in a statement that calls them outside its checks.
func (f *plainFile) withholdStrand() (err error) {
	for i, name := range strandFunctions {
		err = errors.Join(err, f.db.CreateFunction(name, 0, sqlite3.INNOCUOUS, func(ctx sqlite3.Context, _ ...sqlite3.Value) {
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

// runAsSomeWriter runs a change of rows. If no writer could have made it, it gives the failure of the first try.
func (f *plainFile) runAsSomeWriter(sql string) error {
	if err := f.exec("SAVEPOINT strand_writer"); err != nil {
		return err
	}
	w, total := &f.writer, f.db.TotalChanges()
	again := func() error {
		if f.db.TotalChanges() != total { // in a dump, a rollback has SQLite read the schema again
			if err := f.exec("ROLLBACK TO strand_writer"); err != nil {
				return err
			}
			total = f.db.TotalChanges()
		}
		return f.exec(sql)
	}
	err := f.exec(sql)
	switch {
	case w.recalls || !slices.Contains(w.asked[:], true) || f.db.GetAutocommit():
	case errors.Is(err, failure.Rejected):
		if w.search(0, sql, func() bool { return !f.db.GetAutocommit() && again() == nil }) {
			err = nil
		}
	case err == nil && hasWord(sql, "ignore"): // which skips a row without failing
		kept := f.db.Changes()
		if w.answers = stranger; again() != nil || f.db.Changes() < kept {
			w.answers = answers{}
			err = again()
		}
	}
	if err != nil {
		return err
	}
	return f.exec("RELEASE strand_writer")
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

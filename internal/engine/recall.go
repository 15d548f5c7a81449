package engine

import (
	"slices"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/sqltext"
)

// RecallsAcross reports whether a script may ask, in one of its transactions, for the effect of a statement in an earlier one.
// Then they can't be committed one by one. Its transactions must pair up, and schema holds the definitions that it starts from.
//
// The script's own definitions count from its start, so that the answer is the same when it is repeated after it has run.
func RecallsAcross(script, schema []string) bool {
	var defined recalls // any statement may run a trigger, view or default
	skips := false      // an INSERT may set no row id, whatever it says
	for _, sql := range slices.Concat(schema, script) {
		if s := sqltext.ShapeOf(sql); s.Action != "" {
			defined = defined.with(sql)
			skips = skips || hasWord(sql, "ignore", "instead", "without", "virtual")
		}
	}
	var open, changed, inserted bool
	for _, sql := range script {
		s := sqltext.ShapeOf(sql)
		if !open {
			changed, inserted = false, false
		}
		if s.Kind == sqltext.Other && s.ObjectType != "trigger" { // whose body doesn't run as it is defined
			if r := defined.with(sql); r.total || r.changes && !changed || r.rowID && !inserted {
				return true
			}
		}
		changed = changed || s.Class == sqltext.ClassChange
		inserted = inserted || !skips && s.Verb == caps.Insert && !s.Upsert && s.Override != "OR IGNORE" && listsRows(sql[s.Source:])
		open = s.Kind.IsBegin() || open && s.Kind != sqltext.Commit && s.Kind != sqltext.Rollback
	}
	return false
}

// recalls says which effects of earlier statements are asked for.
type recalls struct{ total, changes, rowID bool }

func (r recalls) with(sql string) recalls {
	return recalls{r.total || calls(sql, "total_changes"), r.changes || calls(sql, "changes"), r.rowID || calls(sql, "last_insert_rowid")}
}

// listsRows reports whether the source of an INSERT is sure to have a row.
func listsRows(source string) bool {
	l := sqltext.Lexer{Text: source}
	return (l.Accept("values") || l.Accept("default")) && !hasWord(source, "except", "intersect", "limit")
}

func hasWord(sql string, words ...string) bool {
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if slices.ContainsFunc(words, t.Is) {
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

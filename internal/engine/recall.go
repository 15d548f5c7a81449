package engine

import (
	"slices"

	"github.com/strandline/strandline/internal/caps"
)

// RecallsAcross reports whether a script may ask, in one of its transactions, for the effect of a statement in an earlier one.
// Then they can't be committed one by one. Its transactions must pair up, and schema holds the definitions that it starts from.
//
// The script's own definitions count from its start, so that the answer is the same when it is repeated after it has run.
func RecallsAcross(script, schema []string) bool {
	var defined recalls // any statement may run a trigger, view or default
	skips := false      // an INSERT may set no row id, whatever it says
	for _, sql := range slices.Concat(schema, script) {
		if s := shapeOf(sql); s.action != "" {
			defined = defined.with(sql)
			skips = skips || hasWord(sql, "ignore", "instead", "without", "virtual")
		}
	}
	var open, changed, inserted bool
	for _, sql := range script {
		s := shapeOf(sql)
		if !open {
			changed, inserted = false, false
		}
		if s.kind == Other && s.objectType != "trigger" { // whose body doesn't run as it is defined
			if r := defined.with(sql); r.total || r.changes && !changed || r.rowID && !inserted {
				return true
			}
		}
		changed = changed || s.class == classChange
		inserted = inserted || !skips && s.verb == caps.Insert && !s.upsert && s.override != "OR IGNORE" && listsRows(sql[s.source:])
		open = s.kind.IsBegin() || open && s.kind != Commit && s.kind != Rollback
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
	l := lexer{text: source}
	return (l.accept("values") || l.accept("default")) && !hasWord(source, "except", "intersect", "limit")
}

func hasWord(sql string, words ...string) bool {
	l := lexer{text: sql}
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		if slices.ContainsFunc(words, t.is) {
			return true
		}
	}
	return false
}

// calls reports whether a statement calls a function with no arguments. A table of that name has columns in its brackets.
func calls(sql, function string) bool {
	l := lexer{text: sql}
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		if (t.is(function) || t.kind == tokenName && t.name() == function) && l.accept("(") && l.accept(")") {
			return true
		}
	}
	return false
}

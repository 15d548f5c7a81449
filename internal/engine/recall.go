package engine

import "github.com/strandline/strandline/internal/caps"

// RecallsAcross reports whether a script asks, in one of its transactions, for the effect of a statement in an earlier one.
// Then they can't be committed one by one. Its transactions must pair up.
func RecallsAcross(script []string) bool {
	var open, changed, inserted bool
	for _, sql := range script {
		s := shapeOf(sql)
		if !open {
			changed, inserted = false, false
		}
		// A trigger's body doesn't run as it is defined.
		if s.objectType != "trigger" && (calls(sql, "total_changes") || !changed && calls(sql, "changes") || !inserted && calls(sql, "last_insert_rowid")) {
			return true
		}
		changed, inserted = changed || s.class == classChange, inserted || s.verb == caps.Insert
		open = s.kind.IsBegin() || open && s.kind != Commit && s.kind != Rollback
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

package engine

import (
	"slices"

	"github.com/strandline/strandline/internal/sql/sqltext"
)

// This file finds the clauses of an INSERT, UPDATE or DELETE that decide who may run it.

// isCompound reports whether the rest of a query has several parts.
func isCompound(l sqltext.Lexer) bool {
	for t := l.NextOuter(); t.Kind != sqltext.TokenEnd; t = l.NextOuter() {
		if t.Is("union") || t.Is("except") || t.Is("intersect") {
			return true
		}
	}
	return false
}

// endOfParts returns where the last part of a compound query ends, before any ORDER BY or LIMIT.
func endOfParts(l sqltext.Lexer) int {
	for {
		end := l.End
		if t := l.NextOuter(); t.Is("order") || t.Is("limit") || t.Kind == sqltext.TokenEnd {
			return end
		}
	}
}

// endOfSource returns where the VALUES or SELECT of an INSERT ends, given a lexer at its start.
func endOfSource(l sqltext.Lexer) int {
	for {
		end := l.End
		t := l.NextOuter()
		ahead := l
		upsert := t.Is("on") && ahead.Accept("conflict") && (ahead.Accept("(") || ahead.Accept("do"))
		if upsert || t.Is("returning") || t.Is(";") || t.Kind == sqltext.TokenEnd {
			return end
		}
	}
}

var raiseTypes = []string{"ignore", "fail", "abort", "rollback"}

// raises reports whether a statement calls RAISE. SQLite compiles RETURNING as the first of a table's AFTER triggers,
// so it accepts RAISE there, and in a view that is read there. That ends the row's work before the schema's own triggers.
func raises(l sqltext.Lexer) bool {
	var last sqltext.Token
	for t := l.Next(); t.Kind != sqltext.TokenEnd; last, t = t, l.Next() {
		if !t.Is("raise") || last.Is("into") {
			continue
		}
		if ahead := l; ahead.Accept("(") && slices.ContainsFunc(raiseTypes, ahead.Next().Is) {
			return true
		}
	}
	return false
}

// firesOnDelete reports whether a stored CREATE TRIGGER is for DELETE. The three verbs are reserved, so none is its name.
func firesOnDelete(create string) bool {
	l := sqltext.Lexer{Text: create}
	for {
		if t := l.Next(); t.Is("delete") || t.Is("insert") || t.Is("update") || t.Kind == sqltext.TokenEnd {
			return t.Is("delete")
		}
	}
}

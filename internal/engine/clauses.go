package engine

import "slices"

// This file finds the clauses of an INSERT, UPDATE or DELETE that decide who may run it.

// nextOuter returns the next token that is outside any parentheses. A whole group counts as its closing one.
func (l *lexer) nextOuter() token {
	for depth := 0; ; {
		t := l.next()
		if t.is("(") {
			depth++
		} else if t.is(")") {
			depth--
		}
		if depth <= 0 || t.kind == tokenEnd {
			return t
		}
	}
}

// hasFrom reports whether the rest of an UPDATE has a FROM clause.
func hasFrom(l lexer) bool {
	var last token
	for t := l.nextOuter(); t.kind != tokenEnd; last, t = t, l.nextOuter() {
		if t.is("from") && !last.is("distinct") {
			return true
		}
	}
	return false
}

// skipExpression consumes one item of a list, and the comma or parenthesis that ends it.
func (l *lexer) skipExpression() {
	for !l.accept(",") && !l.accept(")") && l.nextOuter().kind != tokenEnd {
		continue
	}
}

// isCompound reports whether the rest of a query has several parts.
func isCompound(l lexer) bool {
	for t := l.nextOuter(); t.kind != tokenEnd; t = l.nextOuter() {
		if t.is("union") || t.is("except") || t.is("intersect") {
			return true
		}
	}
	return false
}

// endOfParts returns where the last part of a compound query ends, before any ORDER BY or LIMIT.
func endOfParts(l lexer) int {
	for {
		end := l.end
		if t := l.nextOuter(); t.is("order") || t.is("limit") || t.kind == tokenEnd {
			return end
		}
	}
}

// selectsAll reports whether the rest of an INSERT starts as a copy of a whole table does.
func selectsAll(l lexer) bool {
	if !l.accept("select") {
		return false
	}
	l.accept("all")
	return l.accept("*") && l.accept("from")
}

// endOfSource returns where the VALUES or SELECT of an INSERT ends, given a lexer at its start.
func endOfSource(l lexer) int {
	for {
		end := l.end
		t := l.nextOuter()
		ahead := l
		upsert := t.is("on") && ahead.accept("conflict") && (ahead.accept("(") || ahead.accept("do"))
		if upsert || t.is("returning") || t.is(";") || t.kind == tokenEnd {
			return end
		}
	}
}

var raiseTypes = []string{"ignore", "fail", "abort", "rollback"}

// raises reports whether a statement calls RAISE. SQLite compiles RETURNING as the first of a table's AFTER triggers,
// so it accepts RAISE there, and in a view that is read there. That ends the row's work before the schema's own triggers.
func raises(l lexer) bool {
	var last token
	for t := l.next(); t.kind != tokenEnd; last, t = t, l.next() {
		if !t.is("raise") || last.is("into") {
			continue
		}
		if ahead := l; ahead.accept("(") && slices.ContainsFunc(raiseTypes, ahead.next().is) {
			return true
		}
	}
	return false
}

// firesOnDelete reports whether a stored CREATE TRIGGER is for DELETE. The three verbs are reserved, so none is its name.
func firesOnDelete(create string) bool {
	l := lexer{text: create}
	for {
		if t := l.next(); t.is("delete") || t.is("insert") || t.is("update") || t.kind == tokenEnd {
			return t.is("delete")
		}
	}
}

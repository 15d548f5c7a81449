package engine

import (
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/failure"
)

// circumstantial lists the functions whose answer depends on the transaction, and not only on their arguments.
var circumstantial = []string{
	"strand_member", "strand_device", "strand_position", "strand_stale",
	"random", "randomblob", "uuid7", "changes", "total_changes", "last_insert_rowid",
}

// rowChecks returns those of a CREATE TABLE's checks that are facts about a row alone, each in its parentheses.
func rowChecks(sql string) (checks []string) {
	l := lexer{text: sql}
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		if !t.is("check") || !l.accept("(") {
			continue
		}
		start, fact := l.start, true
		for depth := 1; depth > 0 && t.kind != tokenEnd; {
			before := t
			if t = l.next(); t.is("(") {
				depth, fact = depth+1, fact && !slices.Contains(circumstantial, before.name())
			} else if t.is(")") {
				depth--
			}
		}
		if fact {
			checks = append(checks, sql[start:l.end])
		}
	}
	return checks
}

// verifyChecks finds rows that were written while checks were switched off, or before the schema was edited by hand.
func verifyChecks(query queryFunc, table, create string) error {
	for _, check := range rowChecks(create) {
		rows, err := query("SELECT 1 FROM main." + sqlite3.QuoteIdentifier(table) + " WHERE NOT " + check + " LIMIT 1")
		if len(rows) > 0 || errors.Is(err, failure.Rejected) {
			return failure.New(failure.Rejected, "a row of %s breaks its CHECK %s: correct the row or the check", table, shorten(check, 200))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (p *prepared) inspectsIntegrity() bool {
	isInspection := func(name string) bool {
		name = strings.TrimPrefix(name, "pragma_")
		return name == "integrity_check" || name == "quick_check"
	}
	return p.class == classQuery && (isInspection(p.pragma) || slices.ContainsFunc(p.reads, isInspection))
}

// withoutChecks runs fn on rows that passed their checks as they were written, perhaps by another member.
func (c *conn) withoutChecks(fn func() error) error {
	err := c.exec("PRAGMA ignore_check_constraints = ON")
	if err == nil {
		err = fn()
	}
	if restoring := c.exec("PRAGMA ignore_check_constraints = OFF"); restoring != nil {
		c.ended, c.spoiled = true, true
		return restoring
	}
	return err
}

package engine

import (
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/sqltext"
)

// This file reads the definitions of virtual tables, and writes commands for FTS5's.

func (c *conn) definitionOf(virtualTable string) (string, error) {
	found, err := c.query(`SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 AND name = ? COLLATE NOCASE`, virtualTable)
	if len(found) == 0 {
		return "", err
	}
	return text(found[0][0]), nil
}

// moduleOf returns "" unless the table is virtual.
func (c *conn) moduleOf(table string) (string, error) {
	definition, err := c.definitionOf(table)
	module, _ := moduleIn(definition)
	return module, err
}

// moduleIn returns the module that a definition names, and the first word of its arguments.
func moduleIn(definition string) (module, first string) {
	l := sqltext.Lexer{Text: definition}
	for t := l.Next(); !t.Is("using") && t.Kind != sqltext.TokenEnd; t = l.Next() {
		continue
	}
	module = l.Next().Name()
	l.Accept("(")
	return module, l.Next().Name()
}

// searchOption returns the value of an option in an FTS5 definition. FTS5 takes any start of an option's name for the option.
func searchOption(definition, option string) (value string, given bool) {
	l := sqltext.Lexer{Text: definition}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if t.Kind == sqltext.TokenWord && strings.HasPrefix(option, t.Name()) && l.Accept("=") {
			return l.Next().Name(), true
		}
	}
	return "", false
}

// contentOption returns the table that an FTS5 definition names for its content, which is empty if it has none at all.
func contentOption(definition string) (table string, given bool) {
	return searchOption(definition, "content")
}

func searchCommand(index, command string) string {
	return "INSERT INTO " + shadowTable(index, "") + "(" + sqlite3.QuoteIdentifier(index) + ") VALUES('" + command + "')"
}

// rankedCommand returns a command that takes one argument.
func rankedCommand(index, command string) string {
	return "INSERT INTO " + shadowTable(index, "") + "(" + sqlite3.QuoteIdentifier(index) + ", rank) VALUES('" + command + "', ?)"
}

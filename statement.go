package strandline

import (
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// Statement is one SQL statement and its arguments.
//
// An argument is nil, an integer, a float, a bool, a string, a []byte, a time.Time (stored as RFC 3339 text in UTC),
// a pointer to one of these, or a driver.Valuer. NaN, and a time outside the years 0 to 9999, are [ErrInvalid].
type Statement struct {
	SQL string `json:"sql"`
	// Args binds parameters by position.
	Args []any `json:"args,omitempty"`
	// Named binds parameters by name, with or without their :, @ or $ prefix.
	Named map[string]any `json:"named,omitempty"`
}

// SQL makes a [Statement]. An argument made by sql.Named binds by name.
func SQL(text string, args ...any) Statement { return Statement{SQL: text, Args: args} }

// Script turns text into the statements of one transaction that has the same effect, keeping triggers whole.
// The text may hold any number of transactions of its own, from BEGIN to COMMIT or ROLLBACK. One that it leaves open is an error.
func Script(text string) ([]Statement, error) {
	texts, err := sqltext.Split(text)
	if err == nil {
		texts, err = new(sqltext.Session).Flattened(texts)
	}
	return bare(texts), err
}

// bare makes statements that have no arguments.
func bare(texts []string) []Statement {
	return lists.Map(texts, func(text string) Statement { return SQL(text) })
}

func textsOf(statements []Statement) []string {
	return lists.Map(statements, func(s Statement) string { return s.SQL })
}

// bind checks the text, and reduces the arguments to SQLite's five types.
func (s Statement) bind() (bound programs.Statement, err error) {
	if err := sqltext.CheckScript(s.SQL); err != nil {
		return bound, err
	}
	bound = programs.Statement{SQL: s.SQL, Args: make([]any, 0, len(s.Args)), Named: maps.Clone(s.Named)}
	for i, arg := range s.Args {
		if named, ok := arg.(sql.NamedArg); ok {
			if bound.Named == nil {
				bound.Named = map[string]any{}
			}
			bound.Named[named.Name] = named.Value
			continue
		}
		if arg, err = sqlValue(arg); err != nil {
			return bound, failure.New(ErrInvalid, "argument %d: %v", i+1, err)
		}
		bound.Args = append(bound.Args, arg)
	}
	for name, arg := range bound.Named {
		if bound.Named[name], err = sqlValue(arg); err != nil {
			return bound, failure.New(ErrInvalid, "argument %s: %v", name, err)
		}
	}
	return bound, nil
}

// timeFormat has a fixed width, so that times sort as text. time.RFC3339Nano puts 00:00:01Z after 00:00:01.5Z.
const timeFormat = "2006-01-02T15:04:05.000000000Z"

func sqlValue(arg any) (any, error) {
	if _, omitted := arg.(Omitted); omitted {
		return nil, errors.New("a list of the outbox has left it out: fetch the write by its id, and use those statements")
	}
	value, err := driver.DefaultParameterConverter.ConvertValue(arg)
	switch v := value.(type) {
	case time.Time:
		if v = v.UTC(); v.Year() < 0 || v.Year() > 9999 {
			return nil, fmt.Errorf("the time is in the year %d in UTC, and its text would sort wrongly: keep to the years 0 to 9999, or store a number", v.Year())
		}
		return v.Format(timeFormat), nil
	case float64:
		if math.IsNaN(v) {
			return nil, errors.New("SQL has no NaN, and would store NULL: pass nil for that")
		}
	}
	return value, err
}

// oneShot encodes statements for the leader to run.
func oneShot(statements []Statement, o options) (program []byte, err error) {
	bound, err := bindAll(statements)
	if err != nil {
		return nil, err
	}
	return programs.OneShot(bound, programs.OneShotOptions{ForeignKeysOff: o.foreignKeysOff})
}

// Description says what a statement would take and give, without running it.
type Description struct {
	Columns []Column `json:"columns"`
	// Params names the parameters in order, with their prefix. An anonymous one is "".
	Params   []string `json:"params"`
	ReadOnly bool     `json:"read_only"`
	Explain  bool     `json:"explain"`
}

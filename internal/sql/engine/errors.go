package engine

import (
	"errors"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

func unsupported(what, why string) *failure.Error {
	return failure.New(failure.SQL, "%s is not supported: %s", what, why)
}

func errPrivate(name string) *failure.Error {
	return failure.New(failure.Forbidden, "%s is private to the system", name)
}

// limitMessages are how SQLite reports the limits that have no result code of their own.
var limitMessages = []string{
	"Expression tree is too large", "too many SQL variables", "too many terms in compound SELECT",
	"LIKE or GLOB pattern too complex", "too many levels of trigger recursion", "Recursion limit", "REGEXP pattern too big",
	"VIEWs and/or subqueries nested too deep",
}

// fromSQLite classifies an error that SQLite raised.
func fromSQLite(err error) *failure.Error {
	code, _ := errors.AsType[sqlite3.ExtendedErrorCode](err)
	message := strings.TrimPrefix(err.Error(), code.Error()+": ")
	f := &failure.Error{Code: failure.SQL, Message: strings.TrimPrefix(message, "sqlite3: ")}
	switch code.Code() {
	case sqlite3.CONSTRAINT:
		f.Code = failure.Rejected
	case sqlite3.TOOBIG:
		f = programs.ErrTooLarge("a string, blob or row", programs.MaxValue, "store it in parts")
	case sqlite3.ERROR:
		for _, prefix := range limitMessages {
			if strings.HasPrefix(f.Message, prefix) {
				f.Code = failure.TooLarge
			}
		}
	}
	f.SQLite = int(code)
	return f
}

// explain turns an error from SQLite into a failure, with the reason that a callback left, if any.
func (w *world) explain(err error) error {
	if err == nil {
		return nil
	}
	if refusal := w.refusal; refusal != nil {
		w.refusal = nil
		return refusal
	}
	return fromSQLite(err)
}

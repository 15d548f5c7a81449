package engine

import (
	"errors"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/failure"
)

// maxMessage bounds an error's text, which a member can choose and which goes into the log.
const maxMessage = 1000

func unsupported(what, why string) *failure.Error {
	return failure.New(failure.SQL, "%s is not supported: %s", what, why)
}

func errNested() *failure.Error {
	return failure.New(failure.SQL, "BEGIN, COMMIT and ROLLBACK can't be used inside a transaction: use SAVEPOINT")
}

func errSystem(name string) *failure.Error {
	return failure.New(failure.Forbidden, "%s: names that start with %s belong to the system, and are read-only", name, systemPrefix)
}

func errPrivate(name string) *failure.Error {
	return failure.New(failure.Forbidden, "%s is private to the system", name)
}

func errTooLarge(what string, limit int, advice string) *failure.Error {
	if limit%(1<<20) != 0 {
		return failure.New(failure.TooLarge, "%s is over the limit of %d bytes: %s", what, limit, advice)
	}
	return failure.New(failure.TooLarge, "%s is over the limit of %d MiB: %s", what, limit>>20, advice)
}

// IsShortage reports whether a program failed only because this machine lacks temporary space, memory or connections.
func IsShortage(err error) bool {
	return errors.Is(err, failure.DiskFull) || errors.Is(err, failure.Overloaded)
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
		f = errTooLarge("a string, blob or row", MaxValue, "store it in parts")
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

// atStatement returns a failure as that of the numbered statement. Other errors pass unchanged.
func atStatement(err error, statement int) error {
	f, ok := err.(*failure.Error) //nolint:errorlint // a fault that wraps a failure is still a fault
	if !ok {
		return err
	}
	numbered := *f
	numbered.Statement, numbered.Message = statement, shorten(f.Message, maxMessage)
	return &numbered
}

// shorten returns valid UTF-8 of about limit bytes at most.
func shorten(text string, limit int) string {
	if len(text) > limit {
		text = strings.ToValidUTF8(text[:limit], "") + "…"
	}
	return strings.ToValidUTF8(text, "\uFFFD")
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

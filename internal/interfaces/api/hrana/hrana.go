// Package hrana reads and writes the JSON messages of libSQL's Hrana protocol, versions 2 and 3, for both ends
// of a connection. It knows nothing of HTTP or of what the messages mean.
//
// Values are nil, int64, float64, string or []byte. Decoded messages never alias their input.
package hrana

import (
	"slices"

	"github.com/strandline/strandline"
)

// The HTTP headers that Strandline adds to the protocol.
const (
	PositionHeader       = "Strandline-Position"
	QueuedHeader         = "Strandline-Queued-Writes"
	StaleHeader          = "Strandline-Stale"
	ProvisionalHeader    = "Strandline-Provisional"
	LacksOwnWritesHeader = "Strandline-Lacks-Own-Writes"
	RemoteHeader         = "Strandline-Remote"
	BehindHeader         = "Strandline-Behind"
	KeyHeader            = "Idempotency-Key"
)

// Pipeline is the body of a request to /pipeline. An empty Baton opens a stream.
type Pipeline struct {
	Baton    string
	Requests []Request
}

// Cursor is the body of a request to /cursor.
type Cursor struct {
	Baton string
	Steps []Step
}

// Op is the type of a request, and of its response.
type Op string

// The requests that a stream takes.
const (
	Close         Op = "close"
	Execute       Op = "execute"
	Batch         Op = "batch"
	Sequence      Op = "sequence"
	Describe      Op = "describe"
	StoreSQL      Op = "store_sql"
	CloseSQL      Op = "close_sql"
	GetAutocommit Op = "get_autocommit"
)

var ops = []Op{Execute, Batch, Close, StoreSQL, Sequence, Describe, CloseSQL, GetAutocommit}

// Request is one operation on a stream.
type Request struct {
	Op    Op
	Stmt  Stmt   // Execute uses all of it; Sequence, Describe, StoreSQL and CloseSQL only its text and id
	Steps []Step // Batch
}

// Stmt is a statement, given by its text or by the id under which its text was stored.
type Stmt struct {
	SQL    string
	ID     int32
	HasID  bool
	NoRows bool
	Args   []any
	Named  map[string]any
}

// Step is a statement of a batch. It runs only if its condition holds.
type Step struct {
	If   Cond
	Stmt Stmt
}

// CondKind is the type of a condition.
type CondKind string

// The conditions.
const (
	Always       CondKind = ""
	StepOK       CondKind = "ok"
	StepFailed   CondKind = "error"
	Not          CondKind = "not"
	And          CondKind = "and"
	Or           CondKind = "or"
	IsAutocommit CondKind = "is_autocommit"
)

var condKinds = []CondKind{StepOK, Not, And, IsAutocommit, StepFailed, Or}

// Cond is a condition on earlier steps. The zero Cond always holds.
type Cond struct {
	Kind CondKind
	Step int    // StepOK and StepFailed
	Of   []Cond // Not has exactly one
}

// After returns the condition that step succeeded, or no condition if step is before the first.
func After(step int) Cond {
	if step < 0 {
		return Cond{}
	}
	return Cond{Kind: StepOK, Step: step}
}

// RestsOn reports whether c looks at a step that matches.
func (c *Cond) RestsOn(matches func(step int) bool) bool {
	if c.Kind == StepOK || c.Kind == StepFailed {
		return matches(c.Step)
	}
	return slices.ContainsFunc(c.Of, func(part Cond) bool { return part.RestsOn(matches) })
}

// IsAfter reports whether c, inside a transaction, holds exactly when step succeeded.
func (c *Cond) IsAfter(step int) bool {
	if c.Kind != And {
		return c.Kind == StepOK && c.Step == step
	}
	after := false
	for i := range c.Of {
		switch part := &c.Of[i]; {
		case part.IsAfter(step):
			after = true
		case part.Kind != Not || part.Of[0].Kind != IsAutocommit:
			return false
		}
	}
	return after
}

// Holds evaluates c after the steps in done. A step that is not among them neither succeeded nor failed.
func (c *Cond) Holds(done []Outcome, autocommit bool) bool {
	switch c.Kind {
	case StepOK:
		return c.Step < len(done) && done[c.Step].Result != nil
	case StepFailed:
		return c.Step < len(done) && done[c.Step].Err != nil
	case Not:
		return !c.Of[0].Holds(done, autocommit)
	case And, Or:
		decisive := c.Kind == Or
		for i := range c.Of {
			if c.Of[i].Holds(done, autocommit) == decisive {
				return decisive
			}
		}
		return !decisive
	case IsAutocommit:
		return autocommit
	default:
		return true
	}
}

// Reply is the body of the answer to a Pipeline. An empty Baton means that the stream is closed.
type Reply struct {
	Baton     string
	Responses []Response
}

// Response answers one Request. If Err is set, nothing else is.
type Response struct {
	Op          Op
	Err         *Error
	Result      *Result                 // Execute
	Steps       []Outcome               // Batch
	Description *strandline.Description // Describe
	Autocommit  bool                    // GetAutocommit
}

// Outcome is what became of a step. It is zero if the step was skipped.
type Outcome struct {
	Result *Result
	Err    *Error
}

// Result is what a statement returned.
type Result struct {
	Columns         []strandline.Column
	Rows            [][]any
	RowsAffected    int64
	LastInsertID    int64
	HasLastInsertID bool
}

// Size estimates the memory that the rows take.
func (r *Result) Size() (bytes int) {
	const perValue = 32
	for _, row := range r.Rows {
		bytes += perValue * len(row)
		for _, v := range row {
			switch v := v.(type) {
			case string:
				bytes += len(v)
			case []byte:
				bytes += len(v)
			}
		}
	}
	return bytes
}

package mobile

import (
	"time"

	"github.com/strandline/strandline"
)

// Statement is one SQL statement. Each Bind method sets its next parameter, and returns the statement.
type Statement struct{ statement strandline.Statement }

// NewStatement returns a statement with no arguments yet.
func NewStatement(sql string) *Statement { return &Statement{strandline.Statement{SQL: sql}} }

// BindNull binds NULL.
func (s *Statement) BindNull() *Statement { return s.bind(nil) }

// BindInteger binds an integer.
func (s *Statement) BindInteger(v int64) *Statement { return s.bind(v) }

// BindReal binds a floating-point number.
func (s *Statement) BindReal(v float64) *Statement { return s.bind(v) }

// BindText binds text.
func (s *Statement) BindText(v string) *Statement { return s.bind(v) }

// BindBlob binds a copy of v, since gomobile only lends it for the call.
func (s *Statement) BindBlob(v []byte) *Statement { return s.bind(append([]byte{}, v...)) }

func (s *Statement) bind(v any) *Statement {
	s.statement.Args = append(s.statement.Args, v)
	return s
}

// Batch is a one-shot transaction, to commit or to queue.
type Batch struct {
	// Key, if set, makes the batch safe to repeat: the same key gives the first outcome again.
	Key string
	// ExpiresUnixMillis, if set, rejects a queued batch that has not committed by then.
	ExpiresUnixMillis int64
	// ForeignKeysOff checks foreign keys only at the commit, as migrations need.
	ForeignKeysOff bool

	statements []strandline.Statement
	hasNull    bool
}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return &Batch{} }

// Add appends a statement, with the arguments that it has now, and returns the batch.
func (b *Batch) Add(s *Statement) *Batch {
	if s == nil {
		b.hasNull = true // the rest must not commit without it
	} else {
		b.statements = append(b.statements, s.statement)
	}
	return b
}

func (b *Batch) options() (opts []strandline.Option, err error) {
	if b == nil || b.hasNull {
		return nil, missing("batch, or a statement in it,")
	}
	if b.Key != "" {
		opts = append(opts, strandline.Key(b.Key))
	}
	if b.ExpiresUnixMillis != 0 {
		opts = append(opts, strandline.Expires(time.UnixMilli(b.ExpiresUnixMillis)))
	}
	if b.ForeignKeysOff {
		opts = append(opts, strandline.ForeignKeysOff())
	}
	return opts, nil
}

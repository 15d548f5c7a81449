package strandline

import (
	"database/sql"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

// Position counts a strand's commits. Each committed transaction has its own.
type Position = uint64

// Stamp says which state of the strand an answer came from.
type Stamp struct {
	// Position is that of the snapshot for a read, and that of the commit for a write.
	Position Position `json:"position"`
	// Stale is set if the snapshot was not confirmed to be current.
	Stale bool `json:"stale"`
	// LacksOwnWrites is set if a stale snapshot is older than a commit or a rejection that this device has been told of.
	// After a crash within 2 s of a write it is set until the device has reached a majority, since it can't tell before.
	LacksOwnWrites bool `json:"lacks_own_writes,omitempty"`
	// Provisional is set if a [Chained] transaction also sees this device's pending ones, which may yet fail.
	// Its Commit or Rollback then reports a conflict, unless it would have seen the same without them.
	Provisional bool `json:"provisional,omitempty"`
	// Remote is set if the snapshot is a storage device's. The local replica may be behind it.
	Remote bool `json:"remote,omitempty"`
	// Behind is set if the replica is catching up. Position is its own, and a storage device has confirmed that every answer so far is still current.
	Behind bool `json:"behind,omitempty"`
	// Queued counts the device's queued writes that a read [WithQueued] shows on top of the snapshot. They may yet be rejected.
	Queued int `json:"queued_writes,omitempty"`
}

// Column describes one column of a [Result].
type Column struct {
	Name string `json:"name"`
	// Type is the type that the schema declares, or "" for an expression.
	Type string `json:"type,omitempty"`
}

// Result is what one statement produced.
type Result struct {
	Stamp
	Columns []Column `json:"columns"`
	// Rows holds values of the types nil, int64, float64, string and []byte.
	Rows [][]any `json:"rows"`

	raw *programs.Result
	// tx is told what the application takes, if the result is from inside a transaction.
	tx *Tx
}

func newResult(raw *programs.Result, stamp Stamp) *Result {
	r := &Result{Stamp: stamp, Columns: columns(raw.Columns), Rows: raw.Rows, raw: raw}
	if r.Rows == nil {
		r.Rows = [][]any{}
	}
	return r
}

func columns(raw []programs.Column) []Column {
	return lists.Map(raw, func(c programs.Column) Column { return Column{Name: c.Name, Type: c.DeclType} })
}

// RowsAffected is the number of rows that the statement inserted, updated or deleted.
// Inside a [Tx], asking for it makes the commit depend on it. Asked only after the commit, it is the commit's own.
// It is -1 if it can't be told: see [Result.Err].
func (r *Result) RowsAffected() int64 {
	switch {
	case r.tx != nil:
		n, err := r.tx.inner.RowsAffected(r.tx.ctx, r.raw)
		if err != nil {
			return -1
		}
		return n
	case r.raw != nil:
		return r.raw.RowsAffected
	}
	return 0
}

// LastInsertID is the row id of the last row that the statement inserted, if it inserted any.
// Inside a [Tx], only a declared INTEGER PRIMARY KEY is given, and the answer counts as that of [Result.RowsAffected] does.
// ok is also false if it can't be told: see [Result.Err].
func (r *Result) LastInsertID() (id int64, ok bool) {
	switch {
	case r.tx != nil:
		id, ok, _ = r.tx.inner.LastInsertID(r.tx.ctx, r.raw) // Err has it
		return id, ok
	case r.raw != nil && r.raw.HasLastInsertID:
		return r.raw.LastInsertID, true
	}
	return 0, false
}

// Err says why RowsAffected or LastInsertID could not tell. Either it was first asked after its transaction had ended
// without a commit, or it had to ask a storage device and failed, which ends the transaction with that error.
func (r *Result) Err() error {
	if r.tx == nil {
		return nil
	}
	return r.tx.inner.Unknown(r.raw)
}

// Scan copies the first row into dest, converting as database/sql does. With no row it returns sql.ErrNoRows.
func (r *Result) Scan(dest ...any) error { return r.ScanRow(0, dest...) }

// ScanRow is like Scan for row i.
func (r *Result) ScanRow(i int, dest ...any) error {
	if i < 0 || i >= len(r.Rows) {
		return sql.ErrNoRows
	}
	if len(dest) != len(r.Columns) {
		return failure.New(ErrInvalid, "the row has %d columns, and Scan was given %d destinations", len(r.Columns), len(dest))
	}
	for c, value := range r.Rows[i] {
		if err := assign(dest[c], value); err != nil {
			return failure.New(ErrInvalid, "scan column %q: %v", r.Columns[c].Name, err)
		}
	}
	return nil
}

// Row is the first row of a query, or the query's error.
type Row struct {
	result *Result
	err    error
}

// Scan returns the query's error, or does what [Result.Scan] does.
func (r Row) Scan(dest ...any) error {
	if r.err != nil {
		return r.err
	}
	return r.result.Scan(dest...)
}

// Reply is what a whole transaction produced. If a statement failed, the Stamp names the state on which it did.
type Reply struct {
	Stamp
	// Results has one entry for each statement.
	Results []*Result `json:"results"`
}

func newReply(receipt strand.Receipt, err error) (Reply, error) {
	return replyAt(Stamp{}, receipt, err)
}

// replyAt completes a stamp from a receipt.
func replyAt(stamp Stamp, receipt strand.Receipt, err error) (Reply, error) {
	if err != nil {
		stamp.Position = receipt.FailedAt
		return Reply{Stamp: stamp}, err
	}
	stamp.Position = receipt.Position
	raw, err := programs.DecodeResults(receipt.Results)
	return Reply{stamp, lists.Map(raw, func(r programs.Result) *Result { return newResult(&r, stamp) })}, err
}

func lastResult(reply Reply, err error) (*Result, error) {
	if err != nil {
		return nil, err
	}
	if len(reply.Results) == 0 {
		return newResult(new(programs.Result), reply.Stamp), nil
	}
	return reply.Results[len(reply.Results)-1], nil
}

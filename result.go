package strandline

// Position counts a strand's commits. Each committed transaction has its own.
type Position = uint64

// Stamp says which state of the strand an answer came from.
type Stamp struct {
	// Position is that of the snapshot for a read, and that of the commit for a write.
	Position Position `json:"position"`
	// Stale is set if the snapshot was not confirmed to be current.
	Stale bool `json:"stale"`
	// LacksOwnWrites is set if a stale snapshot is older than a commit that this device has acknowledged.
	LacksOwnWrites bool `json:"lacks_own_writes,omitempty"`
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
}

// RowsAffected is the number of rows that the statement inserted, updated or deleted.
// Inside a [Tx], asking for it makes the commit depend on it.
func (r *Result) RowsAffected() int64 { return 0 }

// LastInsertID is the row id of the last row that the statement inserted, if it inserted any.
// Inside a [Tx], only a declared INTEGER PRIMARY KEY is given, and asking for it makes the commit depend on it.
func (r *Result) LastInsertID() (id int64, ok bool) { return 0, false }

// Scan copies the first row into dest, converting as database/sql does. With no row it returns sql.ErrNoRows.
func (r *Result) Scan(dest ...any) error { return errUnwired }

// ScanRow is like Scan for row i.
func (r *Result) ScanRow(i int, dest ...any) error { return errUnwired }

// Row is the first row of a query, or the query's error.
type Row struct{}

// Scan returns the query's error, or does what [Result.Scan] does.
func (r Row) Scan(dest ...any) error { return errUnwired }

// Reply is what a whole transaction produced.
type Reply struct {
	Stamp
	// Results has one entry for each statement.
	Results []*Result `json:"results"`
}

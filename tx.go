package strandline

import "context"

// Tx is a transaction on a private snapshot. Many can be open at once, and none blocks another.
//
// It commits only if everything that it handed to the application would be the same at its place in the
// strand's order: rows, errors, and any row count or row id that was asked for.
type Tx struct{}

// Stamp names the snapshot.
func (t *Tx) Stamp() Stamp { return Stamp{} }

// Exec runs a statement. A statement that fails is undone, and the transaction goes on.
func (t *Tx) Exec(text string, args ...any) (*Result, error) { return nil, errUnwired }

// Query is Exec, named for statements that return rows.
func (t *Tx) Query(text string, args ...any) (*Result, error) { return nil, errUnwired }

// QueryRow runs a statement for its first row.
func (t *Tx) QueryRow(text string, args ...any) Row { return Row{} }

// Run is Exec with its own context.
func (t *Tx) Run(ctx context.Context, statement Statement) (*Result, error) { return nil, errUnwired }

// Describe prepares a statement against the transaction's schema.
func (t *Tx) Describe(text string) (Description, error) { return Description{}, errUnwired }

// Err is the failure that ended the transaction early, if one did: OR ROLLBACK, a limit, or a cancelled statement.
func (t *Tx) Err() error { return nil }

// Commit ends a transaction from [Strand.Begin], whatever it returns. After [ErrConflict], begin again at once:
// Commit has already waited for the state that the next attempt needs.
// A transaction that wrote nothing returns its snapshot's position without using the network, unless it is [Optimistic].
func (t *Tx) Commit(ctx context.Context) (Position, error) { return 0, errUnwired }

// Rollback ends a transaction from [Strand.Begin]. It does nothing if the transaction has ended.
func (t *Tx) Rollback() {}

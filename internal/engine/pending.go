package engine

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/pages"
)

var errPending = errors.New("engine: not built yet")

// Kind is what a statement does to the transaction around it.
type Kind uint8

// The kinds.
const (
	Other          Kind = iota
	Empty               // only spaces, comments and semicolons
	BeginDeferred       // BEGIN
	BeginImmediate      // BEGIN IMMEDIATE or EXCLUSIVE
	BeginReadOnly       // BEGIN [TRANSACTION] READONLY
	Commit              // COMMIT or END
	Rollback            // but not ROLLBACK TO
	Savepoint           // SAVEPOINT, RELEASE or ROLLBACK TO
	ForeignKeysOff      // PRAGMA foreign_keys = OFF
	ForeignKeysOn       // PRAGMA foreign_keys = ON
)

// IsBegin reports whether k starts a transaction.
func (k Kind) IsBegin() bool { return BeginDeferred <= k && k <= BeginReadOnly }

func Split(script string) ([]string, error) { return nil, errPending }
func Classify(sql string) Kind              { return Other }

// Complete reports whether text ends with a whole statement and its semicolon, as a shell needs to know.
func Complete(text string) bool { return true }

// Writes reports, from its text alone, whether a statement may change the database.
func Writes(sql string) bool { return true }

type Pool struct{}

func NewPool() *Pool                                                 { return &Pool{} }
func (p *Pool) Close()                                               {}
func (p *Pool) Rest(strand ids.Strand)                               {}
func (p *Pool) Begin(base Base, env Env, writable bool) (*Tx, error) { return nil, errPending }
func (p *Pool) System(base Base, fn func(System) error) error        { return errPending }
func (p *Pool) Trial(ctx context.Context, base Base, env Env, program []byte, readOnly bool, budget Budget) Outcome {
	return Outcome{Err: errPending}
}

type Tx struct{}

// Run runs one statement. After a failed statement the Tx goes on, as in SQLite, unless Err says otherwise.
// PRAGMA foreign_keys=OFF as the first statement is the interactive form of OneShotOptions.ForeignKeysOff.
func (t *Tx) Run(ctx context.Context, s Statement) (*Result, error) { return nil, errPending }

// TookRowsAffected notes that the application saw r.RowsAffected, so that it is validated.
func (t *Tx) TookRowsAffected(r *Result) {}

// TookLastInsertID notes that the application saw r.LastInsertID, so that it is validated.
func (t *Tx) TookLastInsertID(r *Result) {}

// Wrote reports whether any statement that can write has been run, so that there is something to commit.
func (t *Tx) Wrote() bool { return false }

// Err is the failure that ended the transaction early, if one did (OR ROLLBACK, a limit, cancellation).
// Program then only validates what was seen, so a caller must not report a commit.
func (t *Tx) Err() error                               { return nil }
func (t *Tx) Describe(sql string) (Description, error) { return Description{}, errPending }
func (t *Tx) Tables() []string                         { return nil }
func (t *Tx) Program(commit bool) []byte               { return nil }
func (t *Tx) Close()                                   {}

func OneShot(statements []Statement, o OneShotOptions) ([]byte, error) { return nil, errPending }
func DecodeResults(b []byte) ([]Result, error)                         { return nil, errPending }
func DecodeOneShot(program []byte) ([]Statement, error)                { return nil, errPending }

type Writer struct{}

func NewWriter(head pages.Source) (*Writer, error)              { return nil, errPending }
func (w *Writer) Run(env Env, program []byte, b Budget) Outcome { return Outcome{Err: errPending} }
func (w *Writer) System(fn func(System) error) error            { return errPending }
func (w *Writer) Dirty() int                                    { return 0 }
func (w *Writer) Cut() (c pages.Changes, tables []string)       { return }
func (w *Writer) Close()                                        {}

func Import(ctx context.Context, path, tmpDir string) (src pages.Source, close func() error, err error) {
	return nil, nil, errPending
}
func Export(ctx context.Context, src pages.Source, path string) error { return errPending }

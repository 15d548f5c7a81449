package ledger

import (
	"cmp"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Book reads and writes the keys of one database. An outcome is stored in the log entry that holds its transaction.
// The zero value is ready, and suits a strand of level 2 or higher.
type Book struct {
	// slot is the last key that was looked up, whose outcome is usually the next to be stored. It is nil once the table has changed.
	slot        *keytable.Slot
	member, key string
	old         oldRows
}

// OpenBook returns one that can read a strand of any level.
func OpenBook(s programs.System) (Book, error) {
	exists, err := keytable.Exists(s)
	return Book{old: oldRows{isAll: !exists}}, err
}

// Rest gives back the memory of an idle strand.
func (b *Book) Rest() { b.slot = nil }

func (b *Book) seek(s programs.System, member, key string) (err error) {
	if b.slot == nil || b.member != member || b.key != key {
		b.member, b.key = member, key
		b.slot, err = keytable.Find(s, member, key)
	}
	return err
}

// Find returns what is kept of the key that a member's transaction has.
func (b *Book) Find(s programs.System, member string, tx *wire.Transaction, now time.Time) (e Entry, err error) {
	if !b.old.isAll {
		// A transaction took the key only after it had looked among the old rows.
		if e.Rows, err = b.read(s, member, tx.GetKey()); err != nil || len(e.Rows) > 0 && e.Rows[0].Digest != 0 {
			return e, err
		}
	}
	if remain, err := b.old.remain(s); !remain {
		return e, err
	}
	return withOldRows(s, e, member, tx, now)
}

func (b *Book) read(s programs.System, member, key string) ([]Row, error) {
	if err := b.seek(s, member, key); err != nil || !b.slot.Taken {
		return nil, err
	}
	stored, err := b.slot.Entry(s)
	if err != nil {
		return nil, err
	}
	row, err := decodeRow(stored.Outcome, stored.Digest, stored.Expiry)
	row.Position = stored.Position
	return []Row{row}, err
}

// Each calls visit with every key's [keytable.Name] and row, and reports false if the first releases' rows hold others.
func (b *Book) Each(s programs.System, visit func(name []byte, r Row) error) (isWhole bool, _ error) {
	remain, err := b.old.remain(s)
	if err != nil || b.old.isAll {
		return false, err
	}
	return !remain, keytable.Each(s, func(name []byte, e keytable.Entry) error {
		row, err := decodeRow(e.Outcome, e.Digest, e.Expiry)
		row.Position = e.Position
		return cmp.Or(err, visit(name, row))
	})
}

// Terms are those on which a strand keeps keys at one moment.
type Terms struct {
	// Now is the strand's time. It may lag and then jump, so Latest is the latest that it can really be.
	Now, Latest time.Time
	Life        time.Duration
	Forgettings roster.Forgettings
}

// Grace is how long results may outstay a life, so that few pages are rewritten only to erase them. It is also the time between sweeps.
func Grace(life time.Duration) time.Duration { return life / 4 }

func (t Terms) tidying() keytable.Tidying {
	return keytable.Tidying{DropBy: time.Unix(t.Forgettings.Horizon().SpentBy, 0), EraseBy: t.Now, Overdue: t.Now.Add(-Grace(t.Life)), Erase: erase}
}

// maxSurvived bounds the failed statements of one commit that are remembered.
const maxSurvived = 16

// Record makes a verdict the outcome of its transaction's key. The facts must be those by which that was free.
// After an error, the caller must undo s.
func (b *Book) Record(s programs.System, member string, tx *wire.Transaction, f *Facts, v *wire.Verdict, keepResults bool, t Terms) error {
	invariant.Check(f.Keyed && f.Earlier == nil && f.Denial == nil, "only a member's first verdict on a write becomes its key's outcome")
	outcome := &wire.KeyOutcome{Failure: protocol.Brief(v.GetFailure()), Results: v.GetResults(), FailedPart: v.GetFailedPart(), Reused: len(f.Key.Rows) > 0}
	if !keepResults {
		outcome.Results, outcome.ResultsLost = nil, len(v.GetResults()) > 0
	}
	if v.GetFailure() == nil && !strings.HasPrefix(tx.GetKey(), wire.AutomaticKey) {
		outcome.Survived, _ = programs.HashesOfFailures(tx.GetProgram(), maxSurvived)
	}
	defer b.Rest()
	if _, err := b.old.tidy(s, t, oldRowsPerKey); err != nil {
		return err
	}
	if err := b.seek(s, member, tx.GetKey()); err != nil {
		return err
	}
	entry := keytable.Entry{Digest: f.Digest, Position: v.GetPosition(), RowID: programs.LastRowID(outcome.GetResults()), Outcome: wire.Marshal(outcome)}
	// No key may be born forgotten, whatever has become of the clock.
	from := task.Later(task.Later(t.Now, t.Latest), time.Unix(t.Forgettings.Latest().SpentBy, 0))
	return b.slot.Fill(s, entry, from, t.Life, t.tidying())
}

// LeavesKeyFree reports whether an interactive transaction has ended short of its commit, so that it may run afresh:
// it has conflicted, or a statement that came with its commit has failed. Sent before that, the statement would have led to a rollback.
// So may a request whose last queries were too much.
func LeavesKeyFree(tx *wire.Transaction, f *wire.Failure) bool {
	if f.Is(failure.Conflict) || f.Is(failure.UpgradeRequired) || programs.SparesKey(tx.GetProgram(), f.Err()) {
		return true
	}
	var r programs.Reader
	return f.GetStatement() > 0 && r.Open(tx.GetProgram()) == nil && r.Mode == programs.ModeCommit && !programs.ShowedAll(tx.GetProgram())
}

// Sweep is how far a pass over all keys has got, which erases those that are spent and drops those that are forgotten. It is nil if there is none.
type Sweep []byte

// BeginSweep returns a pass that has yet to take a step.
func BeginSweep() Sweep { return Sweep{0} }

// Sweep takes a pass one short step further. After an error, the caller must undo s.
func (b *Book) Sweep(s programs.System, from Sweep, t Terms) (Sweep, error) {
	b.Rest()
	if more, err := b.old.tidy(s, t, oldRowsPerStep); more || err != nil {
		return from, err
	}
	return keytable.Tidy(s, from, t.tidying())
}

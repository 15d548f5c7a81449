package engine

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// Speculation runs a transaction behind others that have yet to commit, and still shows it only committed data.
//
// Each statement runs twice: on the pending state, whose record is the one to send, and on the committed state beneath.
// An answer is shown only if both give it. The exception is an automatic row id, which tells nothing of anyone's data:
// the transaction is shown the one that it will get behind the others, and its committed twin renumbers the row to match.
// That is not done for a row whose triggers use its id.
type Speculation struct {
	// Tx is on the pending state until an answer differs, and on the committed state from then on.
	*Tx
	committed *Tx // nil once an answer has differed
	ahead     bool
	rewrites  rewrites
}

// Speculate goes on with a record, which must hold on both states. It fails with a conflict if it doesn't.
func (p *Pool) Speculate(ctx context.Context, record programs.Record, committed, pending Base, env programs.Env) (*Speculation, error) {
	first, err := p.Resume(ctx, record, pending, env)
	if err != nil {
		return nil, err
	}
	if !pending.Provisional {
		s := &Speculation{Tx: first, rewrites: rewrites{shown: map[any]bool{}}}
		if err := first.use(ctx); err != nil {
			return nil, err
		}
		defer first.rest()
		first.conn.world.rewrites = &s.rewrites
		return s, nil
	}
	second, err := p.Resume(ctx, record, committed, env)
	if err != nil {
		first.Close()
		return nil, err
	}
	return &Speculation{Tx: first, committed: second}, nil
}

// Ahead reports whether the transaction has been shown a row id that the committed state would not give it.
func (s *Speculation) Ahead() bool { return s.ahead }

// Close closes both transactions.
func (s *Speculation) Close() {
	if s.Tx.Close(); s.committed != nil {
		s.committed.Close()
	}
}

// Run runs a statement. If its answer depends on the pending transactions, Run returns the committed state's answer
// and reports that it differs. The transaction then conflicts if those commit first.
func (s *Speculation) Run(ctx context.Context, statement programs.Statement) (_ *programs.Result, differs bool, _ error) {
	if s.committed == nil {
		r, err := s.Tx.Run(ctx, statement)
		s.rewrites.noteShown(r)
		return r, false, err
	}
	shown := s.Record
	ids := s.idsBefore(ctx, statement.SQL)
	guess, guessErr := s.Tx.Run(ctx, statement)
	before := s.committed.Record
	truth, err := s.committed.Run(ctx, statement)
	if s.agrees(ctx, guess, truth, guessErr, err, ids) {
		return guess, false, guessErr
	}
	for _, lack := range []error{guessErr, err} {
		if s.ahead && failure.IsShortage(lack) { // which is no answer, and one that is ahead can't go on with one state alone
			return nil, false, s.End(lack)
		}
	}
	// Both have run the same texts in the same order, so the twin's last step fits behind the steps that were shown.
	twin := s.committed
	twin.ReplaceStart(&before, &shown)
	s.Tx.Close()
	s.Tx, s.committed = twin, nil
	return truth, true, err
}

// rowIDs is where an INSERT's automatic row ids start on each state.
type rowIDs struct {
	table              *table
	pending, committed int64
}

// idsBefore returns the zero value unless sql inserts into a table whose next id the pending transactions have raised.
func (s *Speculation) idsBefore(ctx context.Context, sql string) (ids rowIDs) {
	shape := sqltext.ShapeOf(sql)
	if shape.Verb != caps.Insert {
		return ids
	}
	last := func(t *Tx) (id int64, err error) {
		if err := t.use(ctx); err != nil {
			return 0, err
		}
		defer t.rest()
		err = t.conn.guard(ctx, func() (err error) {
			if ids.table, err = t.conn.describeTable(shape.Table); err == nil && ids.table.rowIDColumn != "" {
				id, err = t.conn.lastRowID(ids.table)
			}
			return err
		})
		return id, err
	}
	pending, pendingErr := last(s.Tx)
	committed, err := last(s.committed)
	if pendingErr != nil || err != nil || pending <= committed {
		return rowIDs{}
	}
	return rowIDs{ids.table, pending, committed}
}

func (s *Speculation) agrees(ctx context.Context, guess, truth *programs.Result, guessErr, err error, ids rowIDs) bool {
	if guessErr != nil || err != nil {
		return guessErr != nil && err != nil && *failure.From(guessErr) == *failure.From(err) && (s.Err() == nil) == (s.committed.Err() == nil)
	}
	expected, n := *truth, truth.RowsAffected
	// The last id tells that every row of the statement took the next automatic one.
	renumbered := ids.table != nil && !s.committed.last.copiesRowID(ids.table) && truth.HasLastInsertID && truth.LastInsertID == ids.committed+n
	if renumbered {
		expected.LastInsertID, expected.Rows = ids.pending+n, ids.shift(truth, n)
	} else if !truth.HasLastInsertID {
		expected.LastInsertID = guess.LastInsertID // it is not shown
	}
	if !reflect.DeepEqual(*guess, expected) {
		return false
	}
	if renumbered && s.committed.renumber(ctx, ids, n) != nil {
		return false
	}
	s.ahead = s.ahead || renumbered
	return true
}

// copiesRowID reports whether an INSERT's triggers can learn the new row's id. Whatever they made of it would not be renumbered.
func (p *prepared) copiesRowID(t *table) bool {
	return slices.Contains(p.nestedUses, t.name+"."+t.rowIDColumn) || slices.Contains(p.nestedUses, "last_insert_rowid()")
}

// shift returns the rows of a RETURNING clause, with the new rows' ids as they are on the pending state.
func (ids rowIDs) shift(r *programs.Result, inserted int64) [][]any {
	rows := slices.Clone(r.Rows)
	for i, row := range rows {
		rows[i] = slices.Clone(row)
		for column, value := range row {
			id, _ := value.(int64)
			if caps.Fold(r.Columns[column].Name) == ids.table.rowIDColumn && id > ids.committed && id <= ids.committed+inserted {
				rows[i][column] = id - ids.committed + ids.pending
			}
		}
	}
	return rows
}

func (t *Tx) renumber(ctx context.Context, ids rowIDs, inserted int64) error {
	if err := t.use(ctx); err != nil {
		return err
	}
	defer t.rest()
	if err := t.conn.guard(ctx, func() error { return t.conn.renumber(ids, inserted) }); err != nil {
		return err
	}
	t.renumberings = append(t.renumberings, renumbering{t.Statements(), ids, inserted})
	return nil
}

// renumber moves the rows just inserted to their ids on the pending state. It changes nothing if it fails.
func (c *conn) renumber(ids rowIDs, inserted int64) (err error) {
	triggers, err := c.query(`SELECT 1 FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE`, ids.table.name)
	if err != nil {
		return err
	}
	if len(triggers) > 0 { // switching them off makes SQLite compile every statement again
		if _, err := c.db.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false); err != nil {
			return err
		}
		defer func() {
			_, failed := c.db.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, true)
			c.spoiled, err = c.spoiled || failed != nil, errors.Join(err, failed)
		}()
	}
	if err := c.exec("SAVEPOINT strand_statement"); err != nil {
		return err
	}
	id := sqlite3.QuoteIdentifier(ids.table.rowIDColumn)
	move := "UPDATE OR ABORT main." + sqlite3.QuoteIdentifier(ids.table.name) + " SET " + id + " = ? WHERE " + id + " = ?"
	for i := inserted; i > 0 && err == nil; i-- {
		err = c.exec(move, ids.pending+i, ids.committed+i)
	}
	if err != nil {
		return errors.Join(err, c.exec("ROLLBACK TO strand_statement; RELEASE strand_statement"))
	}
	c.db.SetLastInsertRowID(ids.pending + inserted)
	return c.exec("RELEASE strand_statement")
}

package engine

import (
	"errors"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
)

// This is the leader's half of a restore and of an undo. Packages restore and undo write their programs.

// Overtaken is the reason that the guard of either gives for a commit since its snapshot.
const Overtaken = "the strand changed while the restore was being prepared"

// ErrOvertaken is such a rejection as [IsOvertaken] looks for.
var ErrOvertaken = failure.New(failure.Rejected, "%s", Overtaken)

// IsOvertaken reports whether a restore or an undo was rejected only because of a commit since its snapshot.
func IsOvertaken(err error) bool {
	return errors.Is(err, failure.Rejected) && strings.Contains(err.Error(), Overtaken)
}

// beginRestore lets an admin's program put rows back as they were. They have been through their triggers already,
// and passed checks that may ask who writes. FTS5's own tables are among them.
func (c *conn) beginRestore() error {
	if !c.world.env.Caps.Has(caps.Admin) {
		return forbidden("restoring a strand needs the admin capability")
	}
	c.startSchemaWork() // which also throws the connection away afterwards
	c.restoring = true
	_, quotes := c.db.Config(sqlite3.DBCONFIG_DQS_DDL, true) // as when a stored schema is loaded
	_, triggers := c.db.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false)
	_, defensive := c.db.Config(sqlite3.DBCONFIG_DEFENSIVE, false)
	return errors.Join(quotes, triggers, defensive, c.exec("PRAGMA ignore_check_constraints = ON"))
}

// finishRestore precedes the commit. The indexes and rows have been built afresh, but FTS5's parts were copied as they are.
func (c *conn) finishRestore() error {
	if !c.restored.Sound {
		if err := c.checkCopiedSearches(everyTable); err != nil {
			return err
		}
	}
	return inTurn(c.scrubVirtualTables, c.restoreCounters)
}

// ErrUndoNeedsAdmin refuses any other member's undo.
func ErrUndoNeedsAdmin() error { return forbidden("undoing a commit needs the admin capability") }

// beginUndo switches triggers off, since what they did is among the commit's rows. Constraints still hold.
func (c *conn) beginUndo(position uint64) error {
	if !c.world.env.Caps.Has(caps.Admin) {
		return ErrUndoNeedsAdmin()
	}
	if c.undoes = position; position == 0 || position >= c.world.own || c.restoring {
		return programs.ErrMalformed()
	}
	c.startSchemaWork() // which also throws the connection away afterwards
	_, triggers := c.db.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false)
	_, defensive := c.db.Config(sqlite3.DBCONFIG_DEFENSIVE, false) // for the tables behind virtual ones
	return errors.Join(triggers, defensive)
}

package engine

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
)

func forbidden(format string, args ...any) *failure.Error {
	f := failure.New(failure.Forbidden, format, args...)
	f.SQLite = int(sqlite3.AUTH)
	return f
}

func errChosenRowID(table string) *failure.Error {
	return forbidden("choosing a row id in %s needs the write capability: leave it out or give NULL", table)
}

func errLacks(verb caps.Verb, table string) *failure.Error {
	return forbidden("this needs the capability write or %s:%s", verb, table)
}

// permit checks a statement's shape against the capabilities of the member who runs it now.
func (c *conn) permit(s *shape) error {
	held := c.world.env.Caps
	switch {
	case !held.Has(caps.Read):
		return forbidden("running SQL needs the read capability")
	case s.class == classQuery:
		return nil
	case c.readOnly:
		f := failure.New(failure.SQL, "this transaction is read-only")
		f.SQLite = int(sqlite3.READONLY)
		return f
	case s.temporary && held.Has(caps.Write) && !c.foreignKeysOff:
		return nil
	case c.foreignKeysOff && !held.Has(caps.Schema):
		return forbidden("writing with foreign keys off needs the schema capability")
	case s.class == classSchema || isInternal(s.table):
		if !held.Has(caps.Schema) {
			return forbidden("changing the schema or its settings needs the schema capability")
		}
		return nil
	case isSystem(s.table):
		return errSystem(s.table)
	case held.Has(caps.Write):
		return nil
	case !held.Allows(s.verb, s.table):
		return errLacks(s.verb, s.table)
	case s.override != "":
		return forbidden("%s needs the write capability: it overrides the conflict clauses inside triggers", s.override)
	case s.upsert && !held.Allows(caps.Update, s.table):
		return forbidden("an upsert needs the capability write or update:%s", s.table)
	}
	return nil
}

// rowWatch follows the rows that one statement changes.
type rowWatch struct {
	table      string // the statement's own target
	restricted bool   // the member lacks write
	inserted   bool

	// If the statement could choose row ids, each must be the one that SQLite would have chosen.
	checkIDs bool
	lastID   int64

	// violation is the first row that shouldn't have changed. The hook can't stop a statement, so it is undone afterwards.
	violation *failure.Error
}

// watchRows prepares to check each row that p changes.
func (c *conn) watchRows(p *prepared) (err error) {
	restricted := p.class == classChange && !c.world.env.Caps.Has(caps.Write) && !isInternal(p.table)
	c.rows = rowWatch{table: p.table, restricted: restricted}
	if p.verb == caps.Insert && p.target == nil {
		if p.target, err = c.describeTable(p.table); err != nil {
			return err
		}
	}
	// FTS5 caches the settings that a command can change.
	command := p.target != nil && p.target.virtual && slices.Contains(p.columns, p.table)
	c.spoiled = c.spoiled || command && slices.Contains(p.columns, "rank")
	switch t := p.target; {
	case !c.rows.restricted:
	case p.setsRowID:
		return errChosenRowID(p.table)
	case t == nil:
	case command:
		return forbidden("a command to %s needs the write capability", p.table)
	case t.hasRowID && slices.ContainsFunc(p.columns, t.isHiddenRowID):
		return errChosenRowID(p.table)
	case t.rowIDColumn != "" && (p.columns == nil || slices.Contains(p.columns, t.rowIDColumn)):
		c.rows.checkIDs = true
		c.rows.lastID, err = c.lastRowID(t)
	}
	return err
}

// beforeRowChange is SQLite's preupdate hook. Triggers and cascades, which are deeper than the statement itself,
// act with the schema's authority. So do virtual tables, whose own statements change tables other than the target.
func (c *conn) beforeRowChange(row sqlite3.PreUpdateData) {
	w := &c.rows
	switch {
	case c.trusted || w.violation != nil:
	case isSystem(row.Table):
		w.violation = errSystem(row.Table)
	case len(row.Table) != len(w.table) || caps.Fold(row.Table) != w.table:
	default:
		direct, insert := row.Depth() == 0, row.Op == sqlite3.AUTH_INSERT
		if direct && w.restricted {
			w.violation = w.check(&row, c.world.env.Caps)
		}
		if insert {
			w.inserted, w.lastID = w.inserted || direct, max(w.lastID, row.NewRowID)
		}
	}
}

func (w *rowWatch) check(row *sqlite3.PreUpdateData, held caps.Set) *failure.Error {
	switch verb := verbs[row.Op]; {
	case !held.Allows(verb, w.table): // such as a row erased by the table's own ON CONFLICT REPLACE
		return errLacks(verb, w.table)
	case verb == caps.Insert && w.checkIDs && row.NewRowID != w.lastID+1,
		verb == caps.Update && row.NewRowID != row.OldRowID:
		return errChosenRowID(w.table)
	}
	return nil
}

package engine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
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
func (c *conn) permit(s *sqltext.Shape) error {
	held := c.world.env.Caps
	switch {
	case !held.Has(caps.Read) && !held.Confined(): // whose own text never gets here
		return forbidden("running SQL needs the read capability")
	case s.Class == sqltext.ClassQuery, s.Optimizes(): // planOptimize has judged that
		return nil
	case c.readOnly:
		f := failure.New(failure.SQL, "this transaction is read-only")
		f.SQLite = int(sqlite3.READONLY)
		return f
	case s.Temporary && held.Has(caps.Write) && !c.foreignKeysOff:
		return nil
	case c.foreignKeysOff && !held.Has(caps.Schema):
		return forbidden("writing with foreign keys off needs the schema capability")
	case s.Class == sqltext.ClassSchema || isInternal(s.Table):
		if !held.Has(caps.Schema) {
			return forbidden("changing the schema or its settings needs the schema capability")
		}
		return nil
	case isSystem(s.Table):
		return sqltext.ErrSystem(s.Table)
	case held.Has(caps.Write):
		return nil
	case !held.Allows(s.Verb, s.Table):
		return errLacks(s.Verb, s.Table)
	case s.Override != "":
		return forbidden("%s needs the write capability: it overrides the conflict clauses inside triggers", s.Override)
	case s.Upsert && !held.Allows(caps.Update, s.Table):
		return forbidden("an upsert needs the capability write or update:%s", s.Table)
	}
	return nil
}

// rowWatch follows the rows that one statement changes.
type rowWatch struct {
	table      string // the statement's own target
	restricted bool   // the member lacks write
	inserted   bool

	// If the statement could choose row ids, each that it gives a new row must be the one that SQLite would have chosen.
	checkIDs bool
	given    idRange
	lastID   int64
	reach    int64 // the highest id that the rows tried so far could have been assigned

	// A conflict that is resolved by REPLACE erases a row without running its table's DELETE triggers.
	mayErase  bool     // the statement is one that a member who can't drop those triggers runs, and no DELETE
	replacing []string // the tables that its own OR REPLACE, or theirs, reaches through triggers
	erased    []string // the tables that have lost a row in that way
	// doubted counts the rows that tables of replacing have lost in any way, less those that a DELETE is known to have taken.
	doubted map[string]int
	// The latest of those rows: its table, and SQLite's total of changes at the time.
	lastReduced string
	totalThen   int64
	// totalDue is what that total comes to if SQLite counts every row that has changed, but for those erased from the target.
	totalDue int64

	nodes rowSet // see noteNode

	// violation is the first row that shouldn't have changed. The hook can't stop a statement, so it is undone afterwards.
	violation *failure.Error
}

// watchRows prepares to check each row that p changes.
func (c *conn) watchRows(p *prepared) (err error) {
	restricted := p.Class == sqltext.ClassChange && !c.world.env.Caps.Has(caps.Write) && !isInternal(p.Table)
	c.rows = rowWatch{table: p.Table, restricted: restricted}
	c.rows.mayErase = p.Class == sqltext.ClassChange && p.Verb != caps.Delete && !c.world.env.Caps.Has(caps.Schema)
	if c.rows.mayErase {
		c.rows.totalDue = c.db.TotalChanges()
		if c.rows.replacing, err = c.tablesReplaced(p); err != nil {
			return err
		}
	}
	if p.Verb == caps.Insert && p.target == nil {
		if p.target, err = c.describeTarget(p.Table); err != nil {
			return err
		}
	}
	command := p.target != nil && p.target.virtual && slices.Contains(p.Columns, p.Table)
	switch t := p.target; {
	case !c.rows.restricted:
	case p.setsRowID:
		return errChosenRowID(p.Table)
	case p.Joins:
		return c.permitJoin(p.Table)
	case t == nil:
	case command:
		return forbidden("a command to %s needs the write capability", p.Table)
	case t.hasRowID && p.mayGiveHiddenID():
		return errChosenRowID(p.Table)
	case t.rowIDColumn != "" && (p.Columns == nil || slices.Contains(p.Columns, t.rowIDColumn)):
		c.rows.checkIDs = true
		if c.rows.lastID, err = c.lastRowID(t); err == nil {
			c.rows.reach, err = c.rows.lastID, c.compileNoting(p)
		}
	}
	return err
}

// tablesReplaced lists the tables in which a statement's triggers may erase rows though they don't say so.
func (c *conn) tablesReplaced(p *prepared) (names []string, _ error) {
	if p.Replaces() {
		return p.fills, nil
	}
	for _, name := range p.fills {
		t, err := c.describeTable(name)
		if err != nil {
			return nil, err
		}
		if t.replaces {
			names = append(names, name)
		}
	}
	return names, nil
}

// hasReplaceClause reports whether a table's definition says ON CONFLICT REPLACE of a key. Of NOT NULL, that erases no row.
func hasReplaceClause(definition string) bool {
	l := sqltext.Lexer{Text: definition}
	var last sqltext.Token
	for t := l.Next(); t.Kind != sqltext.TokenEnd; last, t = t, l.Next() {
		if t.Is("on") && !last.Is("null") && l.Accept("conflict") && l.Accept("replace") {
			return true
		}
	}
	return false
}

// permitJoin judges UPDATE ... FROM for a member without write. SQLite updates a table's row once however often the join
// repeats it. But it runs a view's trigger for each repeat, all with the OLD that the row had before the first.
func (c *conn) permitJoin(name string) error {
	t, err := c.describeTable(name)
	if err == nil && (t.columns == nil || t.virtual) {
		return forbidden("UPDATE ... FROM on a view or virtual table needs the write capability: it can change one row many times; use a subquery")
	}
	return err
}

// change runs a statement of classChange, and leaves in c.rows.violation what it turns out not to have been allowed.
func (c *conn) change(p *prepared, args []byte) error {
	w, form := &c.rows, p
	if w.checkIDs && p.noting != nil {
		form = p.noting
	}
	failed := c.execute(form, args, &c.out)
	if w.violation == nil && w.given.any && w.checkIDs && p.target.autoIncrement && w.given.high > w.reach {
		w.violation = errChosenRowID(w.table) // in a row that was skipped
	}
	if err := cmp.Or(c.checkErased(p), c.clearNodes()); err != nil {
		c.ended = true
		return err
	}
	if failed != nil {
		return failed
	}
	return c.verifyStoredChecks(p.Table, p.skippedChecks)
}

// noteErasure tells a row that REPLACE erases from one that a trigger deletes. SQLite adds to its total as each step of a
// trigger ends, so only after REPLACE does the table get its next row with the total unchanged.
func (c *conn) noteErasure(row *sqlite3.PreUpdateData) {
	w, table, deleted := &c.rows, caps.Fold(row.Table), row.Op == sqlite3.AUTH_DELETE
	switch {
	case deleted && table == w.table && row.Depth() == 0:
		w.erased = addName(w.erased, table)
		w.totalDue--
	case !deleted && table == w.lastReduced && c.db.TotalChanges() == w.totalThen:
		w.erased = addName(w.erased, table)
	case deleted && slices.Contains(w.replacing, table):
		w.lastReduced, w.totalThen = table, c.db.TotalChanges()
		if w.doubted == nil {
			w.doubted = map[string]int{}
			c.db.UpdateHook(c.afterRowChange)
		}
		w.doubted[table]++
	}
}

// afterRowChange is SQLite's update hook, which is told of no row that REPLACE erases, nor of any in a table WITHOUT ROWID.
func (c *conn) afterRowChange(op sqlite3.AuthorizerActionCode, _, table string, _ int64) {
	if table = caps.Fold(table); op == sqlite3.AUTH_DELETE && c.rows.doubted[table] > 0 {
		c.rows.doubted[table]--
	}
}

// countedAllRows reports whether SQLite's total has risen by one for each row that p changed. It leaves out those that REPLACE erases.
// A virtual table's rows could make up for them, since they are counted and the hook isn't told.
func (c *conn) countedAllRows(p *prepared) (bool, error) {
	if c.db.TotalChanges() != c.rows.totalDue {
		return false, nil
	}
	for _, name := range p.writes {
		if t, err := c.describeTable(name); err != nil || t.virtual {
			return false, err
		}
	}
	return true, nil
}

func (c *conn) checkErased(p *prepared) error {
	if c.rows.doubted != nil {
		c.db.UpdateHook(nil)
		if counted, err := c.countedAllRows(p); err != nil {
			return err
		} else if counted {
			clear(c.rows.doubted)
		}
	}
	// A foreign key's action is such a step too, and would come between the two rows.
	for _, table := range slices.Sorted(maps.Keys(c.rows.doubted)) {
		if c.rows.doubted[table] == 0 {
			continue
		}
		actions, err := c.query(`SELECT 1 FROM main.sqlite_schema s, main.pragma_foreign_key_list(s.name) k
			WHERE s.type = 'table' AND k."table" = ? COLLATE NOCASE AND k.on_delete NOT IN ('NO ACTION', 'RESTRICT')`, table)
		if err != nil {
			return err
		} else if len(actions) > 0 {
			c.rows.erased = addName(c.rows.erased, table)
		}
	}
	for _, table := range c.rows.erased {
		triggers, err := c.query(`SELECT name, sql FROM main.sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE`, table)
		if err != nil {
			return err
		}
		for _, trigger := range triggers {
			if c.rows.violation == nil && firesOnDelete(text(trigger[1])) {
				c.rows.violation = forbidden("replacing a row of %s needs the schema capability, since it would skip the trigger %s: "+
					"use ON CONFLICT DO UPDATE, or DELETE the row first", table, trigger[0])
			}
		}
	}
	return nil
}

// mustBeAtomic reports whether a failure of p must undo all of it. SQLite keeps part of a statement after RAISE(FAIL), and
// after some errors of type. Someone who may only write through a trigger could commit half of it, and anyone could have
// RETURNING fail between a row and its AFTER triggers. Other statements are found wanting only once they have run.
func (c *conn) mustBeAtomic(p *prepared) bool {
	held := c.world.env.Caps
	return p.Class == sqltext.ClassSchema || p.Class == sqltext.ClassChange &&
		(!held.Has(caps.Write) || p.skippedChecks != nil || !held.Has(caps.Schema) && (p.result != nil || p.Replaces()))
}

// beforeRowChange is SQLite's preupdate hook. Triggers and cascades, which are deeper than the statement itself,
// act with the schema's authority. So do virtual tables, whose own statements change tables other than the target.
func (c *conn) beforeRowChange(row sqlite3.PreUpdateData) {
	w := &c.rows
	w.totalDue++
	for _, build := range c.builds {
		build.note(&row)
	}
	if c.behindFence {
		c.noteOverwrite(&row)
	}
	if own := c.budget.Indexes; own != nil && own.note(&row) {
		own.ownChanges++
	}
	if w.mayErase && !c.trusted && (row.Op == sqlite3.AUTH_DELETE || w.doubted != nil) {
		c.noteErasure(&row)
	}
	c.world.rewrites.noteChange(&row)
	if c.dropping != nil {
		c.dropping.note(&row)
	}
	if row.Op == sqlite3.AUTH_INSERT && !c.trusted {
		w.noteNode(row.Table, row.NewRowID)
	}
	c.spoiled = c.spoiled || storesSearchSetting(&row, w.table)
	if !c.restoring {
		c.noteLeaf(row.Table, row.NewRowID) // of a deleted row it is the old id
		c.noteRewrite(&row)
	}
	switch {
	case c.trusted || w.violation != nil:
	case isSystem(row.Table):
		w.violation = sqltext.ErrSystem(row.Table)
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
	case verb == caps.Insert && w.checkIDs && w.given.holds(row.NewRowID) && row.NewRowID != w.lastID+1,
		verb == caps.Update && row.NewRowID != row.OldRowID:
		return errChosenRowID(w.table)
	}
	return nil
}

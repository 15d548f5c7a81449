package engine

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// transaction is the state of a connection's open transaction. A [Tx] and a replay run their statements through
// the same code, which is why they see the same.
type transaction struct {
	readOnly bool
	budget   Budget
	rows     rowWatch
	written  []string // the tables that may have changed
	scanned  []string // those that it has read, if its budget asks
	ownRead  []string // those of which it has read only its member's rows
	owned    ownedRows

	leaves   rowSet // see noteLeaf
	erasures erasures

	restored    Origin // of the file that it restores
	undoes      uint64 // the position of the commit that it reverses
	touches     touches
	overwritten map[string]columnSet // see noteOverwrite

	dropping *drop // the running statement, if it is one

	proved []suspect // see provesSound

	quotedBodies []string // the new views and triggers that have double quotes in them
	dumped       []string // a dump's virtual tables, which wait for loadDumpedTables
	spared       []string // see spareTables
	newTables    []string // those that it has created from a list of columns

	schemaChanged    bool
	redefines        bool // it may have changed more of the schema than PRAGMA optimize does
	hasTemporary     bool // a temporary object has been defined
	restoring        bool // it puts a file back as it is, whatever is wrong with that
	queried          bool // a step whose result goes back to the device was a query
	undid            bool // a statement or savepoint may have been rolled back
	reloaded         bool // see reloadSchema
	grafted          bool // an index has taken a draft's pages
	graftShowed      bool // that may be why it conflicts: see showsLayout
	deferring        bool // defer_foreign_keys has been set since the script's last transaction ended
	foreignKeysOff   bool
	keysStayOff      bool // once they are off, as in a SQLite transaction; a script without BEGIN can switch them on again
	checkForeignKeys bool // at the commit, because they weren't enforced throughout
	unbegun          bool // SQLite has not been told of it, and needn't be for a lone query
	fenced           bool // an overhaul has turned it away
	ended            bool // by a failed statement; nothing more may run or commit
}

func (c *conn) begin(env programs.Env, readOnly bool, budget Budget) error {
	c.enter(env, readOnly, budget)
	return c.exec("BEGIN")
}

func (c *conn) enter(env programs.Env, readOnly bool, budget Budget) {
	c.transaction = transaction{readOnly: readOnly, budget: budget, written: c.written[:0]}
	c.file.maxCount, c.file.maxWritten = budget.MaxPages, budget.MaxDirtyPages
	c.file.newBytes, c.file.maxNewBytes = 0, budget.MaxNewBytes
	c.world.enter(c.db, env)
}

// beginReading spares a read-only transaction of one query its BEGIN and ROLLBACK, which take as long as the query.
// The file never changes beneath a connection, so only what later statements may leave behind needs them.
func (c *conn) beginReading(env programs.Env, budget Budget) {
	c.enter(env, true, budget)
	c.unbegun = true
}

// beginBefore tells SQLite of the transaction, unless this statement is its first and a plain query.
func (c *conn) beginBefore(s *sqltext.Shape) error {
	if !c.unbegun || c.world.statement == 1 && s.Class == sqltext.ClassQuery && s.Kind == sqltext.Other && s.Pragma == "" {
		return nil
	}
	c.unbegun = false
	return c.exec("BEGIN")
}

func (c *conn) commit() error {
	if c.fenced = c.fence.stops(c); c.fenced {
		return errFenced
	}
	if err := c.loadDumpedTables(); err != nil {
		return err
	}
	if err := c.checkQuotedBodies(); err != nil {
		return err
	}
	if c.redefines && !c.restoring {
		if err := c.checkSchemaSize(); err != nil {
			return err
		}
	}
	if c.checkForeignKeys && !c.restoring {
		if err := c.verifyForeignKeys(); err != nil {
			return err
		}
	}
	if c.restoring {
		if err := c.finishRestore(); err != nil {
			return err
		}
	}
	if err := c.finishErasures(); err != nil {
		return err
	}
	if err := c.exec("COMMIT"); err != nil {
		return err
	}
	if c.undid {
		if err := c.clearFreePages(); err != nil {
			return err
		}
	}
	return c.finishSearchIndexes()
}

// rollback ends the transaction, if it is still open. Pages that SQLite spilled to the file are about to be dropped,
// and its cache may remember them, so that spoils the connection.
func (c *conn) rollback() {
	if len(c.file.written) > 0 {
		c.spoiled = true
	}
	if !c.spoiled && !c.db.GetAutocommit() {
		c.spoiled = c.exec("ROLLBACK") != nil || len(c.file.written) > 0
	}
}

func (c *conn) noteWrites(p *prepared) {
	if p.Class == sqltext.ClassChange {
		c.owned.unknown = c.owned.unknown || p.copiesRecords || p.edit != nil
		for _, name := range p.writes {
			c.written = addName(c.written, name)
		}
	}
}

// prepare returns a member's statement, which the caller must release. allow sees its shape before SQLite sees its text.
func (c *conn) prepare(sql []byte, allow func(*conn, *sqltext.Shape) error) (*prepared, error) {
	if p := c.members.touch(c.members.bySQL[string(sql)]); p != nil {
		if err := cmp.Or(allow(c, &p.Shape), c.screenSettings(p)); err != nil {
			return nil, err
		}
		return p, nil
	}
	if err := programs.CheckSQLSize(len(sql)); err != nil {
		return nil, err
	}
	p := &prepared{sql: string(sql)}
	p.Shape = sqltext.ShapeOf(p.sql)
	if err := screen(p.sql, &p.Shape, c.restoring); err != nil {
		return nil, err
	}
	if err := c.interpret(p); err != nil {
		return nil, err
	}
	if err := allow(c, &p.Shape); err != nil {
		return nil, err
	}
	if p.Copies && p.Class == sqltext.ClassChange && c.world.env.Caps.Has(caps.Write) {
		if err := c.planCopy(p); err != nil {
			return nil, err
		}
	}
	tail, err := c.compile(p, &c.members)
	mayBeTemporary := p.Temporary || c.hasTemporary && p.Class == sqltext.ClassChange
	if err == nil && mayBeTemporary && p.writesMain { // a virtual table prepares writes of its own when it is first used
		p.release()
		p.writesMain = false
		tail, err = c.compile(p, &c.members)
	}
	if err != nil {
		return nil, err
	}
	p.readsSetting = hasWord(p.sql, settingTables...) || slices.ContainsFunc(p.reads, func(name string) bool { return slices.Contains(settingTables, name) })
	if err = cmp.Or(p.screenCompiled(tail), c.screenSettings(p)); err == nil {
		err = c.screenPrivateTables(p)
	}
	if err == nil {
		err = c.screenSuspects(p)
	}
	if err != nil {
		p.release()
		return nil, err
	}
	c.members.add(p)
	return p, nil
}

// interpret decides what SQLite is given for a member's statement.
func (c *conn) interpret(p *prepared) error {
	if err := c.locate(&p.Definition); err != nil {
		return err
	}
	if p.Temporary && raises(sqltext.Lexer{Text: p.sql}) { // a later statement could run it
		return errRaise()
	}
	c.mayDefineTemporary = p.Temporary
	if p.edit = editOf(p.sql, &p.Shape); p.edit != nil {
		p.Class, p.Temporary, p.Verb, p.text = sqltext.ClassSchema, false, "", sqltext.NoStatement
		return nil
	}
	if p.Optimizes() {
		return c.planOptimize(p)
	}
	if !c.world.env.Caps.Has(caps.Schema) {
		if idle, err := c.changesNothing(&p.Definition); idle || err != nil {
			p.Class, p.text = sqltext.ClassQuery, sqltext.NoStatement
			return err
		}
	}
	hidden, err := c.withoutSystemTables(p.sql, &p.Shape)
	p.text = cmp.Or(p.StandIn(), hidden, p.sql)
	return err
}

// admit is how a statement that is about to run is allowed.
func (c *conn) admit(s *sqltext.Shape) error {
	err := cmp.Or(c.permit(s), c.beginBefore(s))
	switch {
	case err != nil || s.Class == sqltext.ClassQuery:
	case s.Temporary:
		c.spoiled, c.hasTemporary = true, true
	case s.Optimizes(): // which earns no more time
		c.spoiled, c.schemaChanged = true, true
	case s.Class == sqltext.ClassSchema || c.foreignKeysOff:
		c.startSchemaWork()
	}
	return err
}

// run runs a member's next statement, and appends its columns and rows to c.out. The statement is returned if it
// compiled. mayContinue says that the transaction goes on if the statement fails, unless c.ended.
func (c *conn) run(sql, args []byte, mayContinue bool) (p *prepared, e programs.Effect, err error) {
	if string(sql) == columnsQuery && c.kept == nil {
		if sql, args, err = c.answerColumns(args); err != nil {
			c.world.statement++
			return nil, e, err
		}
	}
	if c.world.env.Caps.Confined() {
		return c.runConfined(sql, args, mayContinue)
	}
	return c.runDirectly(sql, args, mayContinue)
}

// runDirectly is run on this connection, for a text that may see all that is in it.
func (c *conn) runDirectly(sql, args []byte, mayContinue bool) (p *prepared, e programs.Effect, err error) {
	c.world.statement++
	c.world.refusal = nil
	if p, err = c.prepare(sql, (*conn).admit); err == nil {
		if mayContinue && c.mustBeAtomic(p) {
			e, err = c.performAtomically(p, args)
		} else {
			e, err = c.perform(p, args)
			c.ended = c.ended || c.rows.violation != nil
		}
		c.noteScanned(p, "")
		p.release()
		c.forgetSchemaAfter(p)
		c.undid = c.undid || err != nil || p.Kind == sqltext.Savepoint
	}
	if err != nil && (!c.unbegun && c.db.GetAutocommit() || errors.Is(err, failure.TooLarge)) {
		c.ended = true
	}
	return p, e, err
}

// reachOf says what a statement that has just run can write. p is nil if it didn't compile.
// Temporary writes may never be sent, so SQLite must agree that it has not opened the strand's file for writing.
func (c *conn) reachOf(p *prepared) programs.Reach {
	switch {
	case p == nil || p.Class == sqltext.ClassQuery:
		return 0
	case c.hasTemporary && !p.writesMain && (p.Temporary || p.Class == sqltext.ClassChange) && c.db.TxnState("main") != sqlite3.TXN_WRITE:
		return programs.WritesTemporary
	}
	return programs.WritesStrand
}

// forgetSchemaAfter drops what was learned of a schema that p may have changed, or rolled back.
func (c *conn) forgetSchemaAfter(p *prepared) {
	if p.Kind == sqltext.Savepoint { // rows that a proof didn't see may be back
		c.proved = nil
	}
	if p.Class == sqltext.ClassSchema || p.cures != nil || p.Explain && c.spoiled || p.Kind == sqltext.Savepoint && (c.schemaChanged || c.hasTemporary) {
		c.members.clear()
		clear(c.tables)
		clear(c.panes)
		c.quarantine = quarantineCache{}
		if c.namesPrivate != nil && *c.namesPrivate {
			c.namesPrivate = nil // which views reach a private table may have changed
		}
	}
}

func (c *conn) performAtomically(p *prepared, args []byte) (programs.Effect, error) {
	if err := c.exec("SAVEPOINT strand_statement"); err != nil {
		return programs.Effect{}, err
	}
	e, err := c.perform(p, args)
	if err != nil && c.db.GetAutocommit() {
		return e, err
	}
	if err != nil {
		c.ended = c.exec("ROLLBACK TO strand_statement") != nil || c.ended
		if p.Class == sqltext.ClassChange {
			c.world.changes = 0
		}
	}
	if released := c.exec("RELEASE strand_statement"); released != nil && err == nil {
		c.ended, err = true, released
	}
	return e, err
}

func (c *conn) perform(p *prepared, args []byte) (e programs.Effect, err error) {
	if err := cmp.Or(c.watchRows(p), c.expectTouches(p)); err != nil {
		return e, err
	}
	if c.world.counted = nil; p.Class == sqltext.ClassChange && slices.Contains(p.nestedUses, "changes()") {
		if err := c.forgetChanges(); err != nil {
			return e, err
		}
		c.world.counted = new(countsOf(c.db))
	}
	if p.inspectsIntegrity() {
		if err := c.renewSearchLayouts(); err != nil {
			return e, err
		}
	}
	totalWas := c.db.TotalChanges()
	c.world.writing, c.world.sql = p.Class != sqltext.ClassQuery, p.sql
	c.noteWrites(p)
	counters, err := c.countersAtRisk(p)
	if err != nil {
		return e, err
	}
	if p.cures != nil {
		c.startSchemaWork()
	}
	dropping, err := c.followDrop(p)
	if err != nil {
		return e, err
	}
	c.dropping = dropping
	switch {
	case p.Class == sqltext.ClassSchema:
		err = c.changeSchema(p, args)
	case p.Class == sqltext.ClassChange:
		err = c.change(p, args)
	case p.inspectsIntegrity(): // a row isn't damaged just because its reader couldn't have written it
		err = c.withoutChecks(func() error { return c.execute(p, args, &c.out) })
	default:
		if err = c.execute(p, args, &c.out); err == nil && p.Pragma != "" {
			err = c.applyPragma(p)
		} else if err == nil && p.Kind == sqltext.Savepoint && c.reloaded {
			err = c.reloadAfter(p.sql)
		}
	}
	if err == nil && p.Ending != sqltext.GoesOn {
		err = c.endPart(p)
	}
	if err == nil {
		err = c.refuseCascades()
	}
	c.dropping = nil
	if c.rows.violation != nil {
		return e, c.rows.violation
	}
	if e.LastInsertID = c.db.LastInsertRowID(); p.Class == sqltext.ClassChange {
		e.RowsAffected = min(c.db.Changes(), c.db.TotalChanges()-totalWas) // one that never started leaves an older count
		c.world.changes, c.world.changed = e.RowsAffected, true
		c.world.inserted = c.world.inserted || p.Verb == caps.Insert
	}
	if t := p.target; t != nil && t.hasRowID {
		e.Inserted = c.rows.inserted || t.virtual && e.RowsAffected > 0
		e.DeclaredID = t.rowIDColumn != ""
	}
	if err == nil {
		err = cmp.Or(c.followCounters(p, counters), c.releaseSuspects(p))
		c.ended = c.ended || err != nil // the statement has had its effect
	}
	return e, err
}

// forgetChanges zeroes a count that an earlier transaction left in SQLite. The changes function hides it only until
// this one has changed a row, and a trigger can ask after that. Nothing but a change of no rows resets it.
func (c *conn) forgetChanges() error {
	if c.db.Changes() == 0 || c.db.TotalChanges() != c.world.changesWas {
		return nil
	}
	// A system table has no triggers.
	tables, err := c.query(`SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0
		ORDER BY name LIKE 'strand\_%' ESCAPE '\' DESC LIMIT 1`)
	if err != nil || len(tables) == 0 {
		return err
	}
	return c.exec("DELETE FROM main." + sqlite3.QuoteIdentifier(text(tables[0][0])) + " WHERE 0")
}

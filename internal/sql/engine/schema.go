package engine

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// startSchemaWork notes that the transaction has begun a permitted change to the schema or to a setting,
// or a write with foreign keys off.
func (c *conn) startSchemaWork() {
	c.spoiled, c.schemaChanged, c.redefines = true, true, true
	c.checkForeignKeys = c.checkForeignKeys || c.foreignKeysOff
	c.watchdog.extend(c.budget.SchemaTime)
}

// changesSchema reports whether any of a program's statements is a change to the strand's schema or to a setting.
func changesSchema(program []byte) bool {
	var r programs.Reader
	defer r.Release()
	if r.Open(program) != nil {
		return false
	}
	for step, more := r.Next(); more; step, more = r.Next() {
		if s := sqltext.ShapeOf(string(step.SQL)); s.Class == sqltext.ClassSchema && !s.Temporary {
			return true
		}
	}
	return false
}

// applyPragma carries out the pragmas that SQLite isn't given.
func (c *conn) applyPragma(p *prepared) error {
	switch {
	case p.Kind == sqltext.ForeignKeysOff, p.Kind == sqltext.ForeignKeysOn && !c.keysStayOff:
		return c.setForeignKeys(p.Kind == sqltext.ForeignKeysOn)
	case p.Pragma == "writable_schema" && p.HasValue && !sqltext.IsOn(p.Value):
		return c.loadDumpedTables()
	}
	return nil
}

// setForeignKeys works inside a transaction, where the pragma would be ignored. Anyone may switch them off, as migration
// tools do before they find that there is nothing to migrate. It is writing in that state that needs the capability.
func (c *conn) setForeignKeys(on bool) error {
	if on != c.foreignKeysOff {
		return nil
	}
	c.foreignKeysOff, c.spoiled = !on, true
	_, err := c.db.Config(sqlite3.DBCONFIG_ENABLE_FKEY, on)
	return c.world.explain(err)
}

// changeSchema runs a statement of classSchema.
func (c *conn) changeSchema(p *prepared, args []byte) error {
	if p.Optimizes() {
		return cmp.Or(c.execute(p, args, &c.out), c.optimize(p))
	}
	if p.Pragma != "" {
		// Switching defer_foreign_keys off makes SQLite forget the violations that it has counted.
		c.checkForeignKeys = c.checkForeignKeys || p.Pragma == "defer_foreign_keys"
		c.deferring = c.deferring || p.Pragma == "defer_foreign_keys"
		return c.execute(p, args, &c.out)
	}
	c.checkForeignKeys = c.checkForeignKeys || p.hidesBrokenKeys()
	// Reading the whole schema after each statement would make a long migration quadratic.
	var before [][]any
	namesSystem := strings.Contains(caps.Fold(p.sql), strings.TrimSuffix(sqltext.SystemPrefix, "_")) // FTS5 adds the underscore
	if namesSystem {
		var err error
		if before, err = c.systemSchema(); err != nil {
			return err
		}
	}
	if err := c.noteNewTable(&p.Definition); err != nil {
		return err
	}
	if err := c.defineWithoutHiding(p, args); err != nil {
		return err
	}
	if p.edit != nil {
		if err := p.edit(c); err != nil {
			c.ended = true // SQLite may have loaded a schema that a rollback wouldn't take back
			return err
		}
	}
	if err := c.checkTemporaryNames(); err != nil {
		return err
	}
	if p.Action == "create" && (p.ObjectType == "view" || p.ObjectType == "trigger") && !c.restoring && strings.Contains(p.sql, `"`) {
		c.quotedBodies = append(c.quotedBodies, p.Object)
	}
	if p.searchTable != "" {
		if err := deleteSecurely(c.query, p.searchTable); err != nil {
			return err
		}
	}
	if p.Analyze {
		return c.announceSchema() // new statistics change query plans
	}
	if !namesSystem {
		return nil
	}
	return c.checkSystemSchema(before)
}

// deleteSecurely keeps a new FTS5 table from holding the words of deleted rows, in their order, for every later member to read.
// One with contentless_delete can't be told to. It is known by a column, since FTS5 takes that option under several names.
func deleteSecurely(query queryFunc, index string) error {
	sizes, err := query(pragmaOn("table_info", index+sizesSuffix))
	if err != nil || slices.ContainsFunc(sizes, func(column []any) bool { return column[1] == "origin" }) {
		return err
	}
	_, err = query(rankedCommand(index, "secure-delete"), int64(1))
	return err
}

// defineWithoutHiding runs a definition, unless that gives something the name of a pragma's function.
func (c *conn) defineWithoutHiding(p *prepared, args []byte) error {
	if !strings.Contains(caps.Fold(p.sql), pragmaPrefix) {
		return c.executeDefinition(p, args)
	}
	before, err := c.pragmaHiders()
	if err == nil {
		err = c.executeDefinition(p, args)
	}
	if err != nil {
		return err
	}
	after, err := c.pragmaHiders()
	if i := slices.IndexFunc(after, func(name string) bool { return !slices.Contains(before, name) }); i >= 0 {
		return unsupported("the name "+after[i], hidesPragmaReason)
	}
	return err
}

func (c *conn) executeDefinition(p *prepared, args []byte) error {
	switch {
	case p.Subject != "" && !p.Temporary:
		return c.createIndex(p, args)
	case p.AddsColumn:
		return c.addColumn(p, args)
	case p.Reparses: // earlier releases let ADD COLUMN store a string in double quotes
		return c.configured(map[sqlite3.DBConfig]bool{sqlite3.DBCONFIG_DQS_DDL: true}, func() error { return c.execute(p, args, &c.out) })
	}
	return c.execute(p, args, &c.out)
}

func (c *conn) systemSchema() ([][]any, error) {
	return c.query(`SELECT name, tbl_name, rootpage, sql FROM sqlite_schema
		WHERE name LIKE 'strand\_%' ESCAPE '\' OR tbl_name LIKE 'strand\_%' ESCAPE '\' ORDER BY name`)
}

// checkSystemSchema catches what the authorizer isn't told: a table's new name, and the targets of foreign keys.
func (c *conn) checkSystemSchema(before [][]any) error {
	after, err := c.systemSchema()
	if err != nil {
		return err
	}
	if !reflect.DeepEqual(before, after) {
		return forbidden("names that start with %s belong to the system", sqltext.SystemPrefix)
	}
	return checkSystemReferences(c.query)
}

// checkSystemReferences refuses foreign keys that could obstruct the system's own writes or run in their course.
// Members and devices keep their rows and ids for good, so a plain reference to one never does.
func checkSystemReferences(query queryFunc) error {
	const position, parent, parentColumn, onUpdate, onDelete = 1, 2, 4, 5, 6
	children, err := query(`SELECT name FROM sqlite_schema
		WHERE type = 'table' AND sql LIKE '%strand\_%' ESCAPE '\' AND name NOT LIKE 'strand\_%' ESCAPE '\'`)
	if err != nil {
		return err
	}
	for _, child := range children {
		keys, err := query(pragmaOn("foreign_key_list", text(child[0])))
		if err != nil {
			return err
		}
		for _, key := range keys {
			table := caps.Fold(text(key[parent]))
			plain := (table == "strand_members" || table == "strand_devices") && key[position] == int64(0) &&
				(key[parentColumn] == nil || strings.EqualFold(text(key[parentColumn]), "id")) &&
				key[onUpdate] == "NO ACTION" && key[onDelete] == "NO ACTION"
			if isSystem(table) && !plain {
				return forbidden("a foreign key of %s refers to %s: of the system's tables, only strand_members(id) and "+
					"strand_devices(id) can be referred to, with no ON DELETE or ON UPDATE action", child[0], table)
			}
		}
	}
	return nil
}

// text returns a value that is known to be a string or NULL.
func text(value any) string {
	s, _ := value.(string)
	return s
}

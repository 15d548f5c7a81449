package engine

import (
	"maps"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A record names tables and columns as they were called at its commit, and holds what the triggers of that time did.
// So it no longer says how to undo that commit once a table is redefined, or has a new trigger or search index.

// redefinitions follows a transaction's changes of the schema.
type redefinitions struct {
	// before is the schema that it began with. It is nil until a statement may change that.
	before map[objectName]objectDefinition
	// displaced holds the tables and views that it dropped or altered, even if it rolled that back or made the same again.
	displaced map[string]bool
}

type objectName struct{ kind, name string }

type objectDefinition struct {
	table, sql string
	stored     bool
}

func (c *conn) definitions() (map[objectName]objectDefinition, error) {
	rows, err := c.query(`SELECT type, name, tbl_name, sql, rootpage FROM main.sqlite_schema WHERE type != 'index'`)
	all := make(map[objectName]objectDefinition, len(rows))
	for _, r := range rows {
		all[objectName{text(r[0]), caps.Fold(text(r[1]))}] = objectDefinition{caps.Fold(text(r[2])), text(r[3]), integer(r[4]) > 0}
	}
	return all, err
}

// expect precedes each of a member's statements.
func (r *redefinitions) expect(c *conn, p *prepared) (err error) {
	if r.before == nil && (c.schemaChanged || p.cures != nil) {
		if r.before, err = c.definitions(); err != nil {
			r.before = nil
			return err
		}
		r.displaced = map[string]bool{}
	}
	if _, existed := r.before[objectName{p.ObjectType, p.Object}]; existed && p.Action != "create" && p.ObjectType != "trigger" && !p.Temporary {
		r.displaced[p.Object] = true
	}
	return nil
}

// footprint follows a commit that has changed the schema.
func (r *redefinitions) footprint(c *conn) (f programs.Footprint, _ error) {
	after, err := c.definitions()
	tables := map[string]bool{}
	for object := range r.before {
		owner := object.name[:max(strings.LastIndexByte(object.name, '_'), 0)] // if it is behind a virtual table
		if r.displaced[object.name] || r.displaced[owner] && !r.before[objectName{"table", owner}].stored {
			tables[object.name] = true
		}
	}
	isNew := func(o objectName) bool { return r.before[o] != after[o] || o.kind != "trigger" && r.displaced[o.name] }
	for object, definition := range after {
		if isNew(object) && object.kind != "view" {
			tables[definition.table] = true
		}
		if object.kind != "table" || definition.stored {
			continue
		}
		content, _ := contentOption(definition.sql)
		sources := sourcesOf(content, after, nil)
		if isNew(object) || slices.ContainsFunc(sources, func(o objectName) bool { return o.kind == "view" && isNew(o) }) {
			for _, source := range sources {
				tables[source.name] = true
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		f = append(f, programs.WholeTable(name, programs.Redefined))
	}
	return f, err
}

// sourcesOf adds to a list the table of a name, or else the view and all that it may read.
func sourcesOf(name string, schema map[objectName]objectDefinition, list []objectName) []objectName {
	if table := (objectName{"table", name}); schema[table].stored && !slices.Contains(list, table) {
		return append(list, table)
	}
	if view := (objectName{"view", name}); schema[view].sql != "" && !slices.Contains(list, view) {
		list = append(list, view)
		l := sqltext.Lexer{Text: schema[view].sql}
		for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
			list = sourcesOf(t.Name(), schema, list)
		}
	}
	return list
}

package engine

import (
	"errors"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
)

// isUnparsedSchema reports whether SQLite has failed to load the schema, and so has run no statement.
// Only the text tells that from other damage.
func isUnparsedSchema(err error) bool {
	return err != nil && strings.Contains(err.Error(), "malformed database schema")
}

// systemInLaterPages is [Pool.System] for pages in which a later SQLite has stored syntax that this one lacks.
// Its connection passes over such definitions. It is never pooled, since a member's query would then miss them.
func (p *Pool) systemInLaterPages(base Base, fn func(programs.System) error) error {
	c, err := openConfigured(base.Pages, p.spareDir, func(c *conn) error {
		_, err := c.db.Config(sqlite3.DBCONFIG_WRITABLE_SCHEMA, true)
		return errors.Join(err, c.configure())
	})
	if err != nil {
		return err
	}
	defer c.close()
	return c.runSystem(fn, false)
}

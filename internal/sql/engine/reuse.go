package engine

import (
	"bytes"
	"context"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/disk/pages"
)

// Opening a connection and compiling a first payment cost about fifty times what the payment does, and most payments
// are the first in their strand for a while. So a connection moves from strand to strand. All that it remembers of one
// follows from the pages that SQLite read to load the schema and its statistics. Where another strand has the same
// bytes in those pages, as the strands of one application do, even the compiled statements stay valid.

// maxSchemaPages bounds the pages that a connection keeps in order to recognize its schema.
const maxSchemaPages = 32

// schemaPages holds the pages from which a connection's schema was loaded.
type schemaPages struct {
	first pages.Page
	rest  map[uint32]pages.Page
	// partial says that the connection depends on more than these, and so can't keep its schema for another strand.
	partial bool
	// sized says that the cache has a Writer's size, which SQLite keeps with the schema.
	sized bool
}

func (s *schemaPages) add(n uint32, page *pages.Page) {
	if s.partial = s.partial || len(s.rest) == maxSchemaPages; n > 0 && !s.partial {
		s.rest[n] = *page
	}
}

// noteRead watches for FTS5 and R*Tree reading their settings, which they keep for as long as the schema is loaded.
func (s *schemaPages) noteRead(table string) {
	s.partial = s.partial || strings.HasSuffix(table, "_config") || strings.HasSuffix(table, "_node")
}

// sameFormat compares the header's page layout and text encoding, which SQLite fixes for a connection's life.
func (s *schemaPages) sameFormat(first *pages.Page) bool {
	return s.same(first, 0, 24) && s.same(first, 52, 60)
}

func (s *schemaPages) same(first *pages.Page, from, to int) bool {
	return bytes.Equal(s.first[from:to], first[from:to])
}

// mayMatch compares page 0, apart from the header's counts of changes, pages and free pages.
func (s *schemaPages) mayMatch(first *pages.Page) bool {
	return !s.partial && s.same(first, 40, 92) && s.sameFormat(first) && s.same(first, 100, pages.Size)
}

// matchesRest completes mayMatch. A page that can't be read matches nothing.
func (s *schemaPages) matchesRest(src pages.Source, buffer *pages.Page) bool {
	for n, page := range s.rest {
		if n >= src.Count() || src.Read(n, buffer) != nil || *buffer != page {
			return false
		}
	}
	return true
}

// observeSchema runs fn and then has SQLite load the schema, unless fn did. The page cache must start empty, so that
// every page is seen. A schema that can't be loaded is left for the first statement to report.
func (c *conn) observeSchema(fn func() error) error {
	c.schema = schemaPages{first: c.file.first, rest: map[uint32]pages.Page{}}
	c.file.observer = &c.schema
	err := fn()
	if err == nil && c.exec("SELECT 1 FROM sqlite_schema WHERE 0") != nil {
		c.schema.partial = true
	}
	c.file.observer = nil
	return err
}

// adopt puts c on a database of its own format, and reports whether it could. Unless that has the same schema, c forgets its own.
func (c *conn) adopt(src pages.Source, sameSchema bool) bool {
	return c.file.attach(src) == nil && c.guard(context.Background(), func() error {
		if err := c.forgetPages(); err != nil || sameSchema {
			return err
		}
		c.members.clear()
		c.system.clear()
		clear(c.tables)
		c.namesPrivate, c.quarantine = nil, quarantineCache{}
		return c.observeSchema(func() error { return c.exec("PRAGMA writable_schema = RESET") })
	}) == nil
}

// forgetPages empties SQLite's cache. SQLite would trust the header's change counter, which the Writer doesn't move.
func (c *conn) forgetPages() error {
	_, err := c.db.FileControl("", sqlite3.FCNTL_RESET_CACHE)
	return err
}

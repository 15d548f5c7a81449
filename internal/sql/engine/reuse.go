package engine

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/disk/pages"
)

// Opening a connection and compiling a first payment cost about fifty times what the payment does, and most payments
// are the first in their strand for a while. So a connection moves from strand to strand. All that it remembers of one
// follows from the pages that SQLite read to load the schema and its statistics. Where another strand has the same
// bytes in those pages, as the strands of one application do, even the compiled statements stay valid.

// schemaName is the same for two connections only if either may serve the other's strand. The zero value names none.
type schemaName pages.Digest

// format is the header's page layout and text encoding, which SQLite fixes for a connection's life.
type format [32]byte

func formatOf(first *pages.Page) (f format) {
	copy(f[copy(f[:], first[:24]):], first[52:60])
	return f
}

// schemaPages describes the pages from which a connection's schema was loaded. A member chooses much of those, so they
// are known by digests that can't be forged.
type schemaPages struct {
	format format
	first  pages.Digest
	rest   map[uint32]pages.Digest
	// partial says that the connection depends on more than these, and so can't keep its schema for another strand.
	partial bool
	// name covers first and rest. If partial, it is made up whenever a Writer gives the connection back.
	name schemaName
	// sized says that the cache has a Writer's size, which SQLite keeps with the schema.
	sized bool
}

func (s *schemaPages) add(n uint32, page *pages.Page) {
	if n > 0 {
		s.rest[n] = pages.DigestOf(page[:])
	}
}

func (s *schemaPages) pages() int { return 1 + len(s.rest) }

func (s *schemaPages) setName() {
	all := slices.Clone(s.first[:])
	for _, n := range slices.Sorted(maps.Keys(s.rest)) {
		digest := s.rest[n]
		all = append(binary.BigEndian.AppendUint32(all, n), digest[:]...)
	}
	s.name = schemaName(pages.DigestOf(all))
}

// digestOfFirst covers page 0, apart from the header's counts of changes, pages and free or parked pages, and its last writer's version.
func digestOfFirst(first *pages.Page) pages.Digest {
	page := *first
	clear(page[24:40])
	clear(page[parkedField:fileHeader])
	return pages.DigestOf(page[:])
}

// matchesRest compares the pages after the first. One that can't be read matches nothing.
func (s *schemaPages) matchesRest(src pages.Source) bool {
	page := pages.New()
	defer pages.Recycle(page)
	for n, digest := range s.rest {
		if n >= src.Count() || src.Read(n, page) != nil || pages.DigestOf(page[:]) != digest {
			return false
		}
	}
	return true
}

// observeSchema runs fn and then has SQLite load the schema, unless fn did. The page cache must start empty, so that
// every page is seen. A schema that can't be loaded is left for the first statement to report.
func (c *conn) observeSchema(fn func() error) error {
	c.schema = schemaPages{format: formatOf(&c.file.first), first: digestOfFirst(&c.file.first), rest: map[uint32]pages.Digest{}}
	c.file.observer = &c.schema
	err := fn()
	if err == nil && c.exec("SELECT 1 FROM sqlite_schema WHERE 0") != nil {
		c.schema.partial = true
	}
	c.file.observer = nil
	c.schema.setName()
	return err
}

// adopt puts c on a database of its own format, and reports whether it could. Unless that has the same schema, c forgets its own.
func (c *conn) adopt(src pages.Source, sameSchema bool) bool {
	return c.guard(context.Background(), func() error {
		if err := c.attach(src); err != nil || sameSchema {
			return err
		}
		c.members.clear()
		c.system.clear()
		clear(c.panes)
		c.findings = newFindings()
		if _, err := c.db.Config(sqlite3.DBCONFIG_ENABLE_QPSG, false); err != nil { // which goes with the quarantine
			return err
		}
		return c.observeSchema(func() error { return c.exec("PRAGMA writable_schema = RESET") })
	}) == nil
}

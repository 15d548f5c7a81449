package engine

import (
	"bytes"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
)

// A storage device is sent the pages of a later SQLite, and can vote only if it can read the roster in them.
func TestOwnTablesAreReadBesideALaterSQLitesSyntax(t *testing.T) {
	s := writtenByPlainSQLite(t, `CREATE TABLE t(a INT) STRICT; CREATE INDEX i ON t(a); CREATE TABLE own(n); INSERT INTO own VALUES(7)`)
	later, first := s.head.clone(), *s.head.Changes.Pages[0]
	copy(first[:], bytes.Replace(first[:], []byte("STRICT"), []byte("FUTURE"), 1))
	later.Changes.Pages[0] = &first
	base := Base{Epoch: 1, Pages: later}

	read := func(sys programs.System) error {
		rows, err := sys.Query(`SELECT n FROM own`)
		if err == nil && show(rows) != "7" {
			t.Errorf("the table holds %v", rows)
		}
		return err
	}
	must(t, s.pool.System(base, read))
	if c, err := s.pool.acquire(base, true); err == nil {
		s.pool.release(c)
		t.Error("members get a connection that knows only part of the schema")
	}

	// A connection that comes from other pages meets the syntax only in its first statement.
	c, err := s.pool.acquire(s.base(), false)
	must(t, err)
	s.pool.release(nil)
	s.pool.keep(c, time.Now().Add(-spareAfter))
	must(t, s.pool.System(base, read))
}

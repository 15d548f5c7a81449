package engine

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/sqltext"
)

// endPart does what SQLite does at the end of a transaction, short of committing.
func (c *conn) endPart(p *prepared) error {
	if strings.TrimPrefix(p.sql, sqltext.MarkEndKeysOn) == sqltext.UndoPart {
		if err := c.exec(sqltext.ReleasePart); err != nil {
			return err
		}
	}
	if err := c.checkDeferredKeys(); err != nil {
		return err
	}
	if c.deferring {
		if err := c.exec("PRAGMA defer_foreign_keys = OFF"); err != nil {
			return err
		}
		c.deferring = false
	}
	if p.Ending == sqltext.EndsWithKeysOn && !c.keysStayOff {
		return c.setForeignKeys(true)
	}
	return nil
}

func (c *conn) checkDeferredKeys() error {
	unresolved, _, err := c.db.Status(sqlite3.DBSTATUS_DEFERRED_FKS, false)
	if unresolved != 0 {
		return errForeignKey("a deferred key still refers to a missing row as its transaction ends")
	}
	return c.world.explain(err)
}

// FirstTransaction counts the statements from a BEGIN or SAVEPOINT to the end of its transaction. Any other statement stands alone.
func FirstTransaction(script []string) (n int, ended bool) {
	f := sqltext.Flattener{Session: new(sqltext.Session), Script: script, Flat: slices.Clone(script), Opener: -1}
	for i, sql := range script {
		kind := sqltext.Classify(sql)
		_ = f.Take(i, kind) // running it reports what is wrong
		if f.Opener < 0 || kind == sqltext.Commit {
			return i + 1, true
		}
	}
	return len(script), false
}

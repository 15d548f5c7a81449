package engine

import (
	"errors"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/disk/pages"
)

// A connection's file is changed beneath it, to another position or another strand, and SQLite can't tell: the header's
// change counter stands still. One page left in its cache would enter the next answer or commit. Two guards prevent that,
// and each is enough alone. [conn.isClean] asks SQLite what the last transaction has left. [conn.checkCacheEmpty] trusts
// none of those answers, and measures the cache.

var errKeptPages = errors.New("SQLite has kept pages of an earlier state")

// isClean reports whether SQLite holds nothing of an earlier transaction, apart from its caches. Autocommit alone doesn't
// show that: a read transaction outlasts a rollback if a cursor was open then, as an R*Tree's is.
func (c *conn) isClean() bool {
	deferred, _, err := c.db.Status(sqlite3.DBSTATUS_DEFERRED_FKS, false)
	_, lacksTemp := c.db.ReadOnly("temp") // the library's second result is true for a database that isn't open
	return err == nil && deferred == 0 && lacksTemp && c.db.GetAutocommit() && c.db.TxnState("") == sqlite3.TXN_NONE
}

// checkCacheEmpty kills a connection that has any page in its cache, in use or not.
func (c *conn) checkCacheEmpty() error {
	// An empty cache counts one spare page, and the pager's own structure.
	if used, _, err := c.db.Status(sqlite3.DBSTATUS_CACHE_USED, false); err != nil || used >= 2*pages.Size {
		c.dead = true
		return errors.Join(errKeptPages, err)
	}
	return nil
}

// forgetPages empties SQLite's cache. Inside any transaction SQLite would report success, and do nothing.
func (c *conn) forgetPages() error {
	c.file.moved, c.outdated = 0, false
	if _, err := c.db.FileControl("", sqlite3.FCNTL_RESET_CACHE); err != nil {
		return err
	}
	return c.checkCacheEmpty()
}

// attach is the only way for an open connection to reach other pages.
func (c *conn) attach(src pages.Source) error {
	if err := c.forgetPages(); err != nil {
		return err
	}
	if c.locked {
		if err := c.module.forgetSize(c.db); err != nil {
			return err
		}
	}
	return c.file.attach(src)
}

package engine

import (
	"bytes"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// FTS5's secure-delete rewrites a leaf for each word of each deleted row. For many rows it is far quicker to delete them
// in the plain way, and then merge the whole index, which leaves as little behind. Nothing says beforehand how many there
// will be. So a program that has rewritten as many leaves as the index has is run again, with a merge.

const (
	// firstRewrites of an index's leaves take about a tenth of a second. Only then is it worth counting the leaves.
	firstRewrites = 1024
	// Merging a leaf takes two or three times as long as rewriting one. A program has rewritten as many as there are within its
	// limit of time, so mergeTime times that is enough for its merge too.
	mergeTime = 4
	// maxSlowErasures bounds a program's further runs, each of which has its whole time again.
	maxSlowErasures = 6
)

// slowErasureError ends a run that was stopped for that. It names the table of the index's leaves.
type slowErasureError string

func (e slowErasureError) Error() string { return "erasing from " + string(e) + " is slow" }

// SlowErasures names such a table for each time that a program was stopped: first to count its leaves, and then to merge them.
type SlowErasures []string

// erasures follows a program's rewrites of leaves, by their table. Its zero value stops no run.
type erasures struct {
	program []byte
	// rewrites are counted up to the limits, or to firstRewrites where there is none.
	rewrites, limits map[string]int
	// deleted is the id of the last row to go. A rewrite puts the same one back.
	deleted int64
	// merged are the indexes whose secure-delete is off for the transaction.
	merged []string
	slow   slowErasureError
}

// noteRewrite is told of each row that is about to change.
func (c *conn) noteRewrite(row *sqlite3.PreUpdateData) {
	e := &c.erasures
	if e.program == nil || row.NewRowID>>segmentShift == 0 || !strings.HasSuffix(row.Table, leavesSuffix) {
		return
	}
	if row.Op == sqlite3.AUTH_DELETE {
		e.deleted = row.NewRowID
		return
	} else if e.deleted != row.NewRowID {
		return
	}
	if e.rewrites == nil {
		e.rewrites = map[string]int{}
	}
	limit, counted := e.limits[row.Table]
	if !counted {
		limit = firstRewrites
	}
	if e.rewrites[row.Table]++; e.rewrites[row.Table] == limit && mayMerge(e.program) {
		e.slow = slowErasureError(row.Table)
		c.watchdog.stop.Store(true)
	}
}

// mayMerge is false for a program that may redefine an index or its setting, or count the rows behind it.
func mayMerge(program []byte) bool {
	lower := bytes.ToLower(program)
	return !changesSchema(program) && !bytes.Contains(lower, []byte("secure-delete")) && !bytes.Contains(lower, []byte("total_changes"))
}

// beginErasures follows the start of a program's transaction.
func (c *conn) beginErasures(program []byte) error {
	e, stops := &c.erasures, c.budget.SlowErasures
	if c.budget.Elapsed == 0 && len(stops) < maxSlowErasures {
		e.program = program
	}
	if len(stops) == 0 {
		return nil
	}
	defer c.world.forgetWrites(c.db)
	e.limits = map[string]int{}
	for _, table := range stops {
		index := strings.TrimSuffix(table, leavesSuffix)
		leaves, err := c.secureLeaves(index)
		_, counted := e.limits[table]
		if e.limits[table] = leaves; err == nil && leaves > 0 && (counted || leaves <= firstRewrites) {
			e.limits[table], e.merged, c.spoiled = 0, append(e.merged, index), true // a connection remembers the setting
			err = c.exec(rankedCommand(index, "secure-delete"), int64(0))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// secureLeaves counts an index's leaves. What is no index with secure-delete has none.
func (c *conn) secureLeaves(index string) (int, error) {
	if module, err := c.moduleOf(index); module != "fts5" {
		return 0, err
	}
	if secure, err := c.searchSetting(index, "secure-delete"); integer(secure) == 0 {
		return 0, err
	}
	leaves, err := c.query("SELECT count(*) FROM " + shadowTable(index, leavesSuffix))
	if err != nil {
		return 0, err
	}
	return int(integer(leaves[0][0])), nil
}

// finishErasures precedes the commit.
func (c *conn) finishErasures() error {
	for _, index := range c.erasures.merged {
		c.watchdog.extend(mergeTime * c.budget.Time)
		if err := c.exec(searchCommand(index, "optimize")); err != nil {
			return err
		}
		if err := c.exec(rankedCommand(index, "secure-delete"), int64(1)); err != nil {
			return err
		}
	}
	return nil
}

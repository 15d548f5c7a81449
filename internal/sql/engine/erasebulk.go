package engine

import (
	"bytes"
	"slices"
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

// errUncleanMerge ends a run whose merge may have kept deleted words. It is no table's name, and the next run merges nothing.
const errUncleanMerge slowErasureError = "a merged index"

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
	if slices.Contains(stops, string(errUncleanMerge)) {
		return nil
	}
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
		if err := c.mergeToTop(index); err != nil {
			return err
		}
		if err := c.exec(rankedCommand(index, "secure-delete"), int64(1)); err != nil {
			return err
		}
	}
	return nil
}

// mergeToTop leaves an index no mark of a plain deletion, or stops the run. Such a mark holds the deleted word, and FTS5 drops it
// only in a merge to the top level. Its optimize aims there unless all segments share a level, which may have empty ones above it.
func (c *conn) mergeToTop(index string) error {
	// A merge of no pages writes what is pending, and has FTS5 read its record of the levels afresh.
	if err := c.exec(rankedCommand(index, "merge"), int64(0)); err != nil {
		return err
	}
	l, err := c.levelsOf(index)
	if err == nil && l.segments > 1 && l.onLowest == l.segments && l.lowest < l.count-1 {
		record := slices.Concat(l.record[:l.countAt], []byte{byte(l.lowest + 1)}, l.record[l.countAt+1:]) // FTS5 reads no further levels
		err = c.editShadow("UPDATE "+shadowTable(index, leavesSuffix)+" SET block = ? WHERE id = ?", record, levelsRow)
	}
	if err == nil {
		err = c.exec(searchCommand(index, "optimize"))
	}
	if err == nil {
		l, err = c.levelsOf(index)
	}
	// FTS5 may have merged all below the top by itself, or begun to, and it doesn't merge a lone segment again.
	if err == nil && !l.atTop() {
		c.erasures.slow, err = errUncleanMerge, errUncleanMerge
	}
	return err
}

// levelsRow, among an index's leaves, has FTS5's "structure record".
const levelsRow int64 = 10

// levels is the start of that record. Its zero value stands for one that can't be read.
type levels struct {
	record []byte
	// count is the byte at countAt.
	count, countAt int
	// lowest is the first level that has any of the segments, and onLowest how many.
	segments, lowest, onLowest int
}

func (l levels) atTop() bool {
	return l.record != nil && (l.segments == 0 || l.segments == 1 && l.lowest == l.count-1)
}

func (c *conn) levelsOf(index string) (levels, error) {
	rows, err := c.query("SELECT block FROM "+shadowTable(index, leavesSuffix)+" WHERE id = ?", levelsRow)
	if len(rows) == 0 {
		return levels{}, err
	}
	const cookie, secondFormat = 4, "\xff\x00\x00\x01"
	l := levels{countAt: cookie}
	if l.record, _ = rows[0][0].([]byte); len(l.record) > cookie && bytes.HasPrefix(l.record[cookie:], []byte(secondFormat)) {
		l.countAt += len(secondFormat)
	}
	if len(l.record) <= l.countAt || l.record[l.countAt] >= 0x80 {
		return levels{}, nil
	}
	at := l.countAt
	next := func() (value int) {
		value, at = readVarint(l.record, at)
		return value
	}
	l.count, l.segments, _ = next(), next(), next() // the last counts the leaves ever written
	for ; l.lowest < l.count; l.lowest++ {
		if _, l.onLowest = next(), next(); l.onLowest > 0 { // the first counts those that a merge has begun on
			break
		}
	}
	return l, nil
}

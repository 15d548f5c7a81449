package engine

import (
	"cmp"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
)

// A rebuild ends with a check of every foreign key, which would make an [Overhaul] close most tables. But a table that the
// program has not even looked at can have no new orphan, unless a parent has changed. And as the parent of one that has
// changed, it need only keep its keys. So payments can go on updating the accounts that a rebuilt table refers to.

// columnSet has a bit for each column of a table. The last stands for all the rest too.
type columnSet uint64

const everyColumn columnSet = math.MaxUint64

func columnAt(place int) columnSet { return 1 << min(place, 63) }

// noteOverwrite is shown each row that a Writer changes behind a fence.
func (c *conn) noteOverwrite(row *sqlite3.PreUpdateData) {
	if row.Op == sqlite3.AUTH_INSERT {
		return
	}
	changed := everyColumn
	if row.Op == sqlite3.AUTH_UPDATE && row.OldRowID == row.NewRowID {
		changed = 0
		for i := range row.Count() {
			was, _ := hookValue(row.Old(i))
			if now, _ := hookValue(row.New(i)); !sameValue(was, now) {
				changed |= columnAt(i)
			}
		}
	}
	if c.overwritten == nil {
		c.overwritten = map[string]columnSet{}
	}
	c.overwritten[caps.Fold(row.Table)] |= changed
}

// keyColumns returns those that a foreign key may refer to. The hook can't be relied on for a table with generated ones.
func (c *conn) keyColumns(table string) (keys columnSet, _ error) {
	const place, inKey, hidden, indexName, unique, placeInIndex = 0, 5, 6, 1, 2, 1
	columns, describing := c.query(pragmaOn("table_xinfo", table))
	for _, column := range columns {
		if integer(column[hidden]) != 0 {
			keys = everyColumn
		} else if integer(column[inKey]) != 0 {
			keys |= columnAt(int(integer(column[place])))
		}
	}
	indexes, err := c.query(pragmaOn("index_list", table))
	for _, index := range indexes {
		parts, listing := c.query(pragmaOn("index_info", text(index[indexName])))
		for _, part := range parts {
			if at := integer(part[placeInIndex]); at >= 0 && integer(index[unique]) != 0 {
				keys |= columnAt(int(at))
			}
		}
		err = cmp.Or(err, listing)
	}
	return keys, cmp.Or(describing, err)
}

// spareTables precedes the check. It fills c.spared, and lets the check read such parents without closing them.
func (c *conn) spareTables() error {
	if c.file.overhaul == nil {
		return nil
	}
	base := c.file.overhaul.base
	now, err := c.storedDefinitions()
	untouched := func(table string) bool {
		was, existed := base.definitions[table]
		return existed && now[table].text == was.text && !slices.ContainsFunc(was.roots, base.fence.isUsed)
	}
	var parents []string
	for table := range now {
		keys, listing := c.keysOf(table)
		if err = cmp.Or(err, listing); untouched(table) && !slices.ContainsFunc(keys, func(k foreignKey) bool { return !untouched(k.parent) }) {
			c.spared = append(c.spared, table)
			continue
		}
		for _, key := range keys {
			parents = addName(parents, key.parent)
		}
	}
	for _, parent := range parents {
		if err != nil || !slices.Contains(c.spared, parent) {
			continue
		}
		keys, listing := c.keyColumns(parent)
		trees := publicPages{Source: base.pages}
		for _, root := range now[parent].roots {
			listing = cmp.Or(listing, trees.freeBelow(c.watchdog, root))
		}
		for _, number := range append(trees.freed, now[parent].roots...) {
			base.loose.add(number)
		}
		err = cmp.Or(listing, base.fence.keep(parent, keys))
	}
	return err
}

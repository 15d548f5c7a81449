package engine

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
)

// Every insert into an AUTOINCREMENT table writes sqlite_sequence, and so does a rebuild of one. Most frameworks make all
// their tables so. An [Overhaul] therefore leaves that page outside its fence, and its switch merges the rows instead.
// It does so only while they fit the one page, and no SQL names the table.

const sequenceTable = "sqlite_sequence"

// counterMerge is what that takes. Its zero value merges nothing.
type counterMerge struct {
	root uint32
	// before and after are the counters around the program, and redefined the tables that it has.
	before, after map[string]int64
	redefined     map[string]bool
}

func (c *conn) countersByName() (map[string]int64, error) {
	list, err := c.counters()
	byName := map[string]int64{}
	for _, counter := range list {
		byName[counter.name] = counter.value
	}
	return byName, err
}

func isLoneLeaf(src pages.Source, root uint32) bool {
	page := new(pages.Page)
	if src.Read(root-1, page) != nil {
		return false
	}
	children, cells := contentsOf(page)
	return children == nil && !slices.ContainsFunc(cells, func(c cell) bool { return c.rest > 0 })
}

// beginCounterMerge is given a connection on the snapshot.
func beginCounterMerge(c *conn, definitions map[string]storedDefinition, program []byte) (m counterMerge, err error) {
	isNamed := bytes.Contains(bytes.ToLower(program), []byte(sequenceTable))
	for table, d := range definitions {
		isNamed = isNamed || table != sequenceTable && bytes.Contains(bytes.ToLower([]byte(d.text)), []byte(sequenceTable))
	}
	if roots := definitions[sequenceTable].roots; len(roots) == 1 && !isNamed && isLoneLeaf(c.file.base, roots[0]) {
		m.root = roots[0]
		m.before, err = c.countersByName()
	}
	return m, err
}

// noteCounters follows the program's commit.
func (o *Overhaul) noteCounters(c *conn) (err error) {
	m := &o.base.counters
	if root := m.root; root == 0 {
		return nil
	} else if !isLoneLeaf(o.spill, root) {
		m.root = 0
		return o.base.use(root)
	}
	now, listing := c.storedDefinitions()
	m.redefined = map[string]bool{}
	for table, was := range o.base.definitions {
		m.redefined[table] = now[table].text != was.text
	}
	m.after, err = c.countersByName()
	o.spill.Revert(m.root - 1) // so that the switch finds the strand's
	return cmp.Or(listing, err)
}

// mergeCounters makes the program's changes to the counters as they are now. It breaks the fence if another write has changed the same one.
func (o *Overhaul) mergeCounters(c *conn) error {
	m := &o.base.counters
	if m.root == 0 {
		return nil
	}
	if !isLoneLeaf(o.spill, m.root) {
		return o.fence.closeAll()
	}
	now, err := c.countersByName()
	differs := func(name string, counters map[string]int64) bool {
		was, had := m.before[name]
		value, has := counters[name]
		return had != has || was != value
	}
	names := slices.Concat(slices.Collect(maps.Keys(now)), slices.Collect(maps.Keys(m.before)), slices.Collect(maps.Keys(m.after)))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if differs(name, now) && (differs(name, m.after) || m.redefined[caps.Fold(name)]) {
			return cmp.Or(err, o.fence.closeAll())
		}
		if !differs(name, m.after) {
			continue
		}
		err = cmp.Or(err, c.exec(`DELETE FROM main.sqlite_sequence WHERE name = ?`, name))
		if value, kept := m.after[name]; kept {
			err = cmp.Or(err, c.exec(`INSERT INTO main.sqlite_sequence VALUES(?, ?)`, name, value))
		}
	}
	return err
}

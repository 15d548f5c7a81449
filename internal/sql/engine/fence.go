package engine

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
)

// A fence lets an [Overhaul] that has run on a snapshot commit later, as if it had run then. The rule is that no page which
// it has used may change in between. A program that would change one is turned away. If one has changed already, or the
// leader's own records change one, the fence is broken and the overhaul must run again.
//
// That alone is enough for a right answer. So that it is seldom broken, it also closes each table whole from the overhaul's
// first look at it, and keeps them closed for the next run. It is safe for concurrent use.
type fence struct {
	mu sync.Mutex
	// tables are closed, or all of them are.
	tables map[string]bool
	all    bool
	// keys are the columns that must keep their values in some other tables, which can gain rows but lose none.
	keys map[string]columnSet
	// The rest is of the present run. companions has each table that programs have written, and those written along with it.
	used, changed pageSet
	companions    map[string][]string
	overwritten   map[string]columnSet
	broken        bool
}

var (
	errFenced = failure.New(failure.Overloaded, "a large migration is using a table that the transaction writes")
	errBroken = errors.New("a page that the migration uses has changed")
)

// reset begins a run, and may close all tables for it.
func (f *fence) reset(all bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all, f.used, f.changed, f.companions, f.broken = f.all || all, nil, nil, map[string][]string{}, false
	f.overwritten = map[string]columnSet{}
}

func (f *fence) isBroken() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.broken
}

func (f *fence) isUsed(number uint32) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.used.has(number)
}

// use notes a page that the overhaul needs unchanged, and the tables whose root that is. It reports whether the page is new to it.
func (f *fence) use(number uint32, tables []string) (first bool, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, table := range tables {
		f.tables[table] = true
		// Their writers are turned away from now on in any case, and the next run may need those tables too.
		for _, name := range f.companions[table] {
			f.tables[name], f.broken = true, true
		}
	}
	if !f.broken && f.changed.has(number) { // by the way of something that programs don't name, such as sqlite_sequence
		f.all, f.broken = true, true
	}
	if f.broken {
		return false, errBroken
	}
	first = !f.used.has(number)
	f.used.add(number)
	return first, nil
}

// keep has a table keep its rows, and their values in some columns.
func (f *fence) keep(table string, keys columnSet) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.keys[table] = keys | columnAt(63); f.overwritten[table]&f.keys[table] != 0 { // a deletion has every bit
		f.broken = true
		return errBroken
	}
	return nil
}

// closeAll breaks the fence, for a reason that the next run would meet again.
func (f *fence) closeAll() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all, f.broken = true, true
	return errBroken
}

// stops reports whether the fence, which may be nil, turns away a program that is about to commit or just has.
func (f *fence) stops(c *conn) bool {
	if f == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return c.schemaChanged || f.meets(c) || slices.ContainsFunc(c.written, func(name string) bool { return f.all || f.tables[name] })
}

// meets reports whether a transaction has written a key or a page that is used. Of the first page, it may change the counts of pages.
func (f *fence) meets(c *conn) bool {
	for table, columns := range c.overwritten {
		if f.keys[table]&columns != 0 {
			return true
		}
	}
	for n, page := range c.file.written {
		if n > 0 && f.used.has(n+1) || n == 0 && !sameSchemaPage(page, &c.file.first) {
			return true
		}
	}
	return false
}

func sameSchemaPage(a, b *pages.Page) bool { return digestOfFirst(a) == digestOfFirst(b) }

// note follows each commit. The fence may be nil.
func (f *fence) note(c *conn) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.broken = f.broken || f.meets(c)
	for n := range c.file.written {
		f.changed.add(n + 1)
	}
	for table, columns := range c.overwritten {
		f.overwritten[table] |= columns
	}
	for _, table := range c.written {
		for _, name := range c.written {
			f.companions[table] = addName(f.companions[table], name)
		}
	}
}

// closed lists the tables, or none if all are.
func (f *fence) closed() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.all {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(f.tables)), maps.Keys(f.keys)))))
}

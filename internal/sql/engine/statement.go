package engine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"
	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// prepared is a compiled statement and what was learned while compiling it. None of that depends on who runs it,
// so members with different capabilities share it, and each run is checked by [conn.permit].
type prepared struct {
	sqltext.Shape
	sql      string
	text     string        // what SQLite compiles, which is sql unless that had to be rewritten
	edit     edit          // runs in place of stmt
	stmt     *sqlite3.Stmt // nil if there is nothing for SQLite to run
	readOnly bool
	result   []programs.Column
	header   []byte // result, encoded
	params   int
	byName   map[string][]int // built on first use

	reads, writes []string  // tables and views, through triggers too
	writesMain    bool      // rather than only the temporary schema
	sawTarget     bool      // the authorizer agrees with shape
	setsRowID     bool      // an UPDATE of the hidden row id
	inexact       bool      // it calls a function whose last bit depends on the processor
	readsSetting  bool      // see screenSettings
	searchTable   string    // the FTS5 table that it creates
	analyses      string    // the script that PRAGMA optimize stands for
	target        *table    // of an INSERT, once it has been looked up
	scanned       []string  // see tablesScanned
	cures         []suspect // what it takes out of quarantine
	fills         []string  // those of writes that its triggers insert into or update

	// sets has the columns that it assigns in each table, through triggers and foreign keys too.
	sets assignments

	// What its triggers, and its views, use: columns as TABLE.COLUMN, and functions as NAME().
	nestedUses []string

	readsCatalogRowID bool

	noting        *prepared // see compileNoting
	notesIDs      bool      // it is such a form
	givesNoID     bool      // and so needs no such form
	copiesRecords bool      // see planCopy
	skippedChecks []check

	outlined *prepared // see outline
	inUse    bool      // by a window's cursor

	wanted   bool // by a cache, when it was compiled
	cached   bool
	lastUsed uint64
}

// statementCache keeps the most recently used short statements.
type statementCache struct {
	bySQL map[string]*prepared
	clock uint64
	// missed holds the hashes of statements that were lately left out for want of room.
	missed map[uint64]bool
}

const maxCached, maxCachedSQL = 200, 8 << 10

func newStatementCache() statementCache {
	return statementCache{bySQL: map[string]*prepared{}, missed: map[uint64]bool{}}
}

func (s *statementCache) touch(p *prepared) *prepared {
	if p != nil {
		s.clock++
		p.lastUsed = s.clock
	}
	return p
}

// wants reports whether p is short and likely to come again. A full cache waits to see it twice, since a script with
// its values in its text misses every time.
func (s *statementCache) wants(p *prepared) bool {
	if len(p.sql) > maxCachedSQL || p.Class == sqltext.ClassSchema {
		return false
	}
	hash := xxh3.HashString(p.sql)
	if len(s.bySQL) < maxCached || s.missed[hash] {
		return true
	}
	if len(s.missed) >= maxCached {
		clear(s.missed)
	}
	s.missed[hash] = true
	return false
}

// add keeps p if it was wanted. Pragmas are never kept, since some act when they are prepared, nor is a definition that had nothing to do,
// nor a copy, whose code depends on the rows that were there.
func (s *statementCache) add(p *prepared) {
	if !p.wanted || p.Pragma != "" || p.Action != "" || p.Copies {
		return
	}
	if len(s.bySQL) >= maxCached {
		s.removeOldest(maxCached / 4)
	}
	s.bySQL[p.sql], p.cached = s.touch(p), true
}

func (s *statementCache) removeOldest(n int) {
	byAge := slices.SortedFunc(maps.Values(s.bySQL), func(a, b *prepared) int { return cmp.Compare(a.lastUsed, b.lastUsed) })
	for _, p := range byAge[:n] {
		s.remove(p)
	}
}

func (s *statementCache) remove(p *prepared) {
	delete(s.bySQL, p.sql)
	p.cached = false
	p.release()
}

func (s *statementCache) clear() {
	for _, p := range s.bySQL {
		s.remove(p)
	}
}

// release frees a statement that no cache holds.
func (p *prepared) release() {
	if !p.cached && !p.inUse {
		_ = p.stmt.Close() // only repeats the last step's error
		if p.noting != nil {
			p.noting.release()
		}
	}
}

// compile prepares p.text and reports the text that follows the first statement.
func (c *conn) compile(p *prepared, cache *statementCache) (tail string, err error) {
	var flags sqlite3.PrepareFlag // none lets SQLite use its small, quick pool of memory
	if p.wanted = cache.wants(p); p.wanted {
		flags = sqlite3.PREPARE_PERSISTENT
	}
	c.compiling, p.result = p, nil // it may have been compiled before
	p.stmt, tail, err = c.db.PrepareFlags(p.text, flags)
	for range maxRequotes {
		requoted, ok := requote(p.text, err != nil && c.definesOwnColumns(&p.Definition), err)
		if !ok {
			break
		}
		p.text = requoted
		p.stmt, tail, err = c.db.PrepareFlags(p.text, flags)
	}
	c.compiling = nil
	if err != nil {
		return "", c.world.explain(err)
	}
	if p.readOnly = p.stmt == nil || p.stmt.ReadOnly(); p.stmt != nil {
		p.params = p.stmt.BindCount()
		for i := range p.stmt.ColumnCount() {
			p.result = append(p.result, programs.Column{Name: c.module.columnName(p.stmt, i), DeclType: p.stmt.ColumnDeclType(i)})
		}
	}
	p.header = programs.AppendColumns(nil, p.result)
	return tail, nil
}

// execute runs p with encoded arguments, and appends its columns and rows to out.
func (c *conn) execute(p *prepared, args []byte, out *output) error {
	if err := p.bind(args); err != nil {
		return err
	}
	out.buf = append(out.buf, p.header...)
	var err error
	switch {
	case p.stmt == nil:
	case len(p.result) == 0:
		err = c.world.explain(p.stmt.Exec())
	default:
		err = c.collectRows(p, out)
	}
	if len(args) > maxCachedSQL && p.stmt != nil {
		_ = p.stmt.ClearBindings() // never fails
	}
	out.endRows()
	return err
}

func (c *conn) collectRows(p *prepared, out *output) (err error) {
	for err == nil && p.stmt.Step() {
		err = out.addRow(p.stmt, len(p.result))
	}
	if err == nil {
		err = c.world.explain(p.stmt.Err())
	}
	if reset := p.stmt.Reset(); err == nil {
		err = c.world.explain(reset)
	}
	return err
}

// bind sets every parameter, so that nothing is left of the last member's arguments.
func (p *prepared) bind(args []byte) error {
	d := programs.Decoder{Rest: args}
	given := d.Count()
	if given > p.params {
		return p.errArguments(given)
	}
	for i := range given {
		if err := bindValue(p.stmt, i+1, &d); err != nil {
			return err
		}
	}
	switch named := d.Count(); {
	case d.Bad:
		return programs.ErrMalformed()
	case named > 0:
		return p.bindNamed(&d, named, args)
	case given < p.params:
		return p.errArguments(given)
	}
	return nil
}

func (p *prepared) errArguments(given int) error {
	return failure.New(failure.SQL, "the statement has %d parameters but was given %d arguments", p.params, given)
}

// bindNamed ignores names that the statement lacks, so that a batch's statements can share their arguments.
func (p *prepared) bindNamed(d *programs.Decoder, named int, args []byte) error {
	bound := make([]bool, p.params)
	for range named {
		name := d.Bytes()
		for _, i := range p.indexesOf(name) {
			if bound[i-1] && p.stmt.BindName(i) != string(name) {
				continue // a name with its prefix outranks one without
			}
			value := *d
			if err := bindValue(p.stmt, i, &value); err != nil {
				return err
			}
			bound[i-1] = true
		}
		if d.Value(); d.Bad {
			return programs.ErrMalformed()
		}
	}
	return p.bindRest(bound, args)
}

// bindRest follows the named arguments. If those have taken places that were numbered too, as in SELECT :b, ?, then the
// numbered arguments are for the parameters that remain.
func (p *prepared) bindRest(bound []bool, args []byte) error {
	d := programs.Decoder{Rest: args}
	given := d.Count()
	missing := slices.Index(bound[given:], false)
	if missing < 0 {
		return nil
	}
	var rest []int
	for i, named := range bound {
		if !named {
			rest = append(rest, i+1)
		}
	}
	if len(rest) != given || slices.ContainsFunc(rest, func(i int) bool { return p.stmt.BindName(i) != "" }) {
		return failure.New(failure.SQL, "parameter %d %s was given no argument", given+missing+1, p.stmt.BindName(given+missing+1))
	}
	for _, i := range rest {
		if err := bindValue(p.stmt, i, &d); err != nil {
			return err
		}
	}
	return nil
}

// indexesOf finds a name with its prefix, or without it under any prefix.
func (p *prepared) indexesOf(name []byte) []int {
	if p.byName == nil {
		p.byName = map[string][]int{}
		for i := 1; i <= p.params; i++ {
			if full := p.stmt.BindName(i); full != "" {
				p.byName[full] = append(p.byName[full], i)
				p.byName[full[1:]] = append(p.byName[full[1:]], i)
			}
		}
	}
	return p.byName[string(name)]
}

func bindValue(stmt *sqlite3.Stmt, i int, d *programs.Decoder) (err error) {
	switch d.Byte() {
	case programs.TagNull:
		err = stmt.BindNull(i)
	case programs.TagInteger:
		err = stmt.BindInt64(i, d.Varint())
	case programs.TagFloat:
		err = stmt.BindFloat(i, d.Float())
	case programs.TagText:
		err = stmt.BindRawText(i, d.Bytes())
	case programs.TagBlob:
		err = stmt.BindBlob(i, d.Bytes())
	default:
		d.Fail()
	}
	if err != nil {
		return fromSQLite(err)
	}
	return nil
}

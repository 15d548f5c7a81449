// Package restore writes the program that makes a strand's own tables equal to a file's, and leaves the system's alone.
//
// A restore is one transaction. If the file fits one, it drops everything and builds it again, which is right whatever has just
// committed. Otherwise it changes only the rows that differ from a snapshot, which is right only if nothing has committed since:
// see [engine.Mirror]. [RowsOnlyIn] lists such differences for a person to read.
package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

const (
	// maxRebuiltPages is the largest strand whose tables a restore drops. Dropping overwrites every page.
	maxRebuiltPages = 256 << 20 / pages.Size
	// maxRowsPerStep and maxArgsPerStep bound one statement of a restore.
	maxRowsPerStep, maxArgsPerStep = 100, 30_000
	// roomForCommit is the disk that a restore may need for its commit. With less, it keeps no copy for a second attempt.
	roomForCommit = 4 * programs.MaxProgram
)

// File is a file that has been checked, and can be restored. Close it.
type File struct {
	path, dir string
	tmp       dbfile.TempSpace
	// What a strand has held is put back even if it breaks a foreign key.
	engine.Imported
	// Refusal is why the strand doesn't take a file of that origin, or nil. The caller sets it for [File.Program].
	Refusal error
	// PartBytes, unless 0, is for tests: the size at which the program and each of its parts end.
	PartBytes int
	// mirror, unless nil, is what the last program was made from.
	mirror *engine.Mirror
	// sent has the digests of the parts that the leader has taken.
	sent map[string]bool
}

// Open takes whatever [engine.Import] does. Its copies live in tmp.
func Open(ctx context.Context, path string, tmp dbfile.TempSpace) (*File, error) {
	dir, err := tmp.NewFolder(path)
	if err != nil {
		return nil, err
	}
	b := &File{path: path, dir: dir, tmp: tmp}
	if b.Imported, err = engine.ImportInto(ctx, path, b.wanted(), tmp); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

func (b *File) wanted() string { return filepath.Join(b.dir, "wanted") }

// Close deletes the copies.
func (b *File) Close() error { return os.RemoveAll(b.dir) }

// Program returns the restore as a program, given the strand's state at a position.
// A later call mostly takes time only for what has changed since, and for the rows that differ.
func (b *File) Program(ctx context.Context, current pages.Source, position uint64) ([]byte, error) {
	return b.program(ctx, current, position, b.mirror == nil && b.PartBytes == 0 && current.Count() <= maxRebuiltPages)
}

func (b *File) program(ctx context.Context, current pages.Source, position uint64, mayRebuild bool) (program []byte, err error) {
	held, earlier := filepath.Join(b.dir, "held"), b.mirror
	defer func() {
		if b.mirror == nil {
			_ = os.Remove(held) // or it goes with its folder
		}
	}()
	if b.mirror = nil; earlier == nil || earlier.Follow(ctx, current) != nil { // a fault that lasts shows in the copy too
		earlier, _ = nil, os.Remove(held) // there may be none
		if err := b.tmp.Check(int64(current.Count()) * pages.Size); err != nil {
			return nil, err
		}
		if err := dbfile.Copy(ctx, current, held); err != nil {
			return nil, err
		}
	}
	suspect, err := engine.TablesInQuarantine(ctx, current)
	if err != nil {
		return nil, err
	}
	r := &plan{Imported: b.Imported, suspect: suspect}
	if earlier != nil {
		r.mayDiffer = earlier.Suspects
	}
	switch program, err = b.write(ctx, r, held, mayRebuild, position); {
	case err != nil || r.differing == nil || b.tmp.Check(roomForCommit) != nil:
	case earlier != nil:
		b.mirror = earlier
	default:
		if b.mirror, err = engine.NewMirror(ctx, current, held, r.differing); err != nil {
			b.mirror = nil
		}
	}
	return program, err
}

// write compares the file with the copy of the strand at held.
func (b *File) write(ctx context.Context, r *plan, held string, mayRebuild bool, position uint64) (program []byte, err error) {
	err = withTables(ctx, b.wanted(), func(f tables) error {
		if err := f.attachTables(held, "held"); says(err, "same text encoding") {
			return failure.New(failure.Invalid, "%s stores its text in another encoding than the strand: "+
				"restore a SQL dump of it that starts by setting the strand's `PRAGMA encoding`, or use it with `create --from`", b.path)
		} else if err != nil {
			return err
		}
		r.file = f
		if err := cmp.Or(b.checkOrigin(f), b.Refusal, b.checkVersion(f), r.listObjects()); err != nil {
			return err
		}
		if len(r.wanted) == 0 {
			return failure.New(failure.Invalid, "%s holds no table, so restoring it would only empty the strand", b.path)
		}
		if mayRebuild {
			if program, err = r.rebuild(); !errors.Is(err, failure.TooLarge) {
				return err
			}
		}
		r.overflow = &overflow{Parts: b.parts(), programBytes: cmp.Or(b.PartBytes, programs.MaxProgram), partBytes: cmp.Or(b.PartBytes, partBytes)}
		if err = r.findAddedColumns(ctx); err == nil {
			program, err = r.patch(position)
		}
		return err
	})
	return program, err
}

// checkOrigin refuses another strand's export, whose rows would belong to nobody here.
func (b *File) checkOrigin(f tables) error {
	own, err := f.Query(`SELECT id FROM held.strand_members`)
	isOwn := func(theirs []any) bool {
		return slices.ContainsFunc(own, func(m []any) bool { return text(m[0]) == text(theirs[0]) })
	}
	if err == nil && len(b.Members) > 0 && !slices.ContainsFunc(b.Members, isOwn) {
		return failure.New(failure.Invalid, "%s is an export of another strand, with other members: use it with `create --from`", b.path)
	}
	return err
}

// checkVersion refuses to guess how many migrations a script's rows have had. Too low a count would run them again.
func (b *File) checkVersion(f tables) error {
	held, err := f.Query(`PRAGMA held.user_version`)
	if err != nil || !b.LacksVersion || integer(held[0][0]) == 0 {
		return err
	}
	return failure.New(failure.Invalid, "%s doesn't say how many migrations its tables have had, and the strand has had %d: "+
		"add the line `PRAGMA user_version = N;` to it, with their number at the time that it was made", b.path, integer(held[0][0]))
}

// object is a row of a schema.
type object struct {
	// kind is table, virtual, index, view or trigger.
	kind, name, table, sql string
	// shadow says that the table is part of a virtual one.
	shadow bool
}

func (o object) quoted() string { return sqlite3.QuoteIdentifier(o.name) }

// plan writes one program. Its connection has the file as main, and the strand's snapshot as held.
type plan struct {
	file tables
	engine.Imported
	// suspect names the held tables that can't be trusted to differ from the file's only as they seem to.
	suspect []string
	// mayDiffer has the only rows that need comparing, of the tables that it names. A patch fills differing likewise,
	// but leaves out a table without row ids unless that is the same throughout.
	mayDiffer, differing map[string][]programs.RowRange
	wanted, held         []object
	// narrowing has, for some held tables, the statements that give them the file's definitions.
	narrowing map[object][]string
	steps     programs.StepWriter
	args      []byte
	// overflow, unless nil, takes the steps that don't fit.
	overflow *overflow
	// err is the first failure, after which nothing more is written.
	err error
}

func (r *plan) listObjects() (err error) {
	if r.wanted, err = r.file.objectsOf("main"); err == nil {
		r.held, err = r.file.objectsOf("held")
	}
	return err
}

func (f tables) objectsOf(schema string) (objects []object, err error) {
	rows, err := f.Query(fmt.Sprintf(`SELECT iif(s.type = 'table' AND rootpage = 0, 'virtual', s.type), s.name, tbl_name, sql, t.type IS 'shadow'
		FROM %s.sqlite_schema s LEFT JOIN pragma_table_list t ON t.schema = '%[1]s' AND t.name = s.name AND s.type = 'table'
		WHERE sql NOT NULL ORDER BY s.rowid`, schema))
	for _, row := range rows {
		o := object{text(row[0]), text(row[1]), text(row[2]), text(row[3]), row[4] == int64(1)}
		if !sqltext.HasPrefix(o.name, sqltext.SystemPrefix) && !sqltext.HasPrefix(o.table, sqltext.SystemPrefix) && !sqltext.HasPrefix(o.name, "sqlite_") {
			objects = append(objects, o)
		}
	}
	return objects, err
}

// rebuild drops all that the strand holds.
func (r *plan) rebuild() ([]byte, error) {
	// A table that was created or renamed meanwhile would otherwise outlast the restore.
	const fingerprint = `(SELECT ifnull(group_concat(type || quote(name) ORDER BY type, name), '') FROM %s.sqlite_schema
		WHERE name NOT LIKE 'strand\_%%' ESCAPE '\' AND name NOT LIKE 'sqlite\_%%' ESCAPE '\' AND tbl_name NOT LIKE 'strand\_%%' ESCAPE '\')`
	rows, err := r.file.Query("SELECT " + fmt.Sprintf(fingerprint, "held"))
	if err != nil {
		return nil, err
	}
	return r.write(fmt.Sprintf(fingerprint, "main"), rows[0][0], nil)
}

// patch keeps each table and index whose definition is the same in the file, or can be made so.
func (r *plan) patch(position uint64) ([]byte, error) {
	kept := map[string]bool{}
	r.differing = map[string][]programs.RowRange{}
	for _, kind := range []string{"virtual", "table", "index"} {
		for _, o := range r.held {
			if o.kind == kind && (slices.Contains(r.wanted, o) || r.narrowing[o] != nil) && !slices.Contains(r.suspect, o.table) {
				kept[o.name] = kind == "virtual" || kind == "table" && !o.shadow || kept[o.owner()]
			}
		}
	}
	return r.write("strand_position()", int64(position), kept)
}

// owner names the table with which an index or a part of a virtual table is dropped.
func (o object) owner() string {
	if o.shadow {
		return o.name[:strings.LastIndexByte(o.name, '_')]
	}
	return o.table
}

// write returns a program that runs only if the expression guard still has a value.
func (r *plan) write(guard string, value any, kept map[string]bool) ([]byte, error) {
	r.steps, r.err = programs.StepWriter{Steps: restoreHeader()}, nil
	r.add("SELECT require("+guard+" = ?, ?)", value, engine.Overtaken)
	origin := r.Statement()
	r.add(origin.SQL, origin.Args...)
	each := func(objects []object, kind string, do func(object)) {
		for _, o := range objects {
			// Triggers have names of their own, which may be a table's.
			if o.kind == kind && (kind == "trigger" || !kept[o.name]) {
				do(o)
			}
		}
	}
	for _, kind := range []string{"trigger", "view", "index", "virtual", "table"} {
		each(r.held, kind, func(o object) {
			r.add("DROP " + strings.Replace(kind, "virtual", "table", 1) + " IF EXISTS main." + o.quoted())
		})
	}
	for _, o := range r.held {
		for _, statement := range r.narrowing[o] {
			if kept[o.name] {
				r.add(statement)
			}
		}
	}
	create := func(o object) { r.add(o.sql) }
	each(r.wanted, "table", create)
	showStatistics := r.hideStatistics(kept)
	for _, o := range r.wanted {
		if o.kind == "table" && r.err == nil {
			r.err = r.putRows(o, kept[o.name])
		}
	}
	showStatistics()
	// This is how a dump defines a virtual table whose parts are there already.
	each(r.wanted, "virtual", func(o object) {
		r.add(fmt.Sprintf("INSERT INTO sqlite_schema VALUES('table', %s, %[1]s, 0, %s)", sqlite3.Quote(o.name), sqlite3.Quote(o.sql)))
	})
	r.add("PRAGMA writable_schema = RESET")
	// A connection remembers a virtual table's settings until the schema changes, which it may not have yet.
	passing := "restore_" + rand.Text()
	r.add("CREATE VIEW " + passing + " AS SELECT 1")
	r.add("DROP VIEW " + passing)
	for _, kind := range []string{"index", "view", "trigger"} {
		each(r.wanted, kind, create)
	}
	if r.err == nil {
		r.err = r.putSettings()
	}
	const orphans = `SELECT require(0, printf('FOREIGN KEY constraint failed: a row of %s refers to a missing row of %s', "table", parent))
			FROM pragma_foreign_key_check`
	if !r.Exported {
		r.add(orphans)
	} else if r.Waived { // the file's members and devices may be among what the strand has lost
		r.add(orphans + ` WHERE parent LIKE 'strand\_%' ESCAPE '\'`)
	}
	return r.finish()
}

func (r *plan) add(sql string, args ...any) {
	if r.err != nil {
		return
	}
	if r.args, r.err = programs.AppendArgs(r.args[:0], args, nil); r.err == nil {
		r.makeRoom(sql)
		r.err = cmp.Or(r.err, r.steps.CheckRoom(sql, r.args, 0))
	}
	if r.err == nil {
		r.steps.Add(sql, r.args)
	}
}

// hideStatistics has the planner take every table for a large one. If ANALYZE last saw a row or two, each DELETE would scan it.
func (r *plan) hideStatistics(kept map[string]bool) (show func()) {
	if len(kept) == 0 || r.err != nil {
		return func() {}
	}
	var analyzed [][]any
	if analyzed, r.err = r.file.Query(`SELECT 1 FROM held.sqlite_schema WHERE name = 'sqlite_stat1'`); len(analyzed) == 0 {
		return func() {}
	}
	const prefix = "sqlite_hidden_" // which no table has
	r.add("UPDATE main.sqlite_stat1 SET tbl = ? || tbl", prefix)
	r.add("INSERT INTO main.sqlite_stat1 SELECT name, NULL, '1048576' FROM main.sqlite_schema WHERE type = 'table'")
	r.add("ANALYZE sqlite_schema") // which only loads them
	return func() {
		r.add("DELETE FROM main.sqlite_stat1 WHERE substr(tbl, 1, ?) != ?", len(prefix), prefix)
		r.add("UPDATE main.sqlite_stat1 SET tbl = substr(tbl, ?)", len(prefix)+1)
	}
}

// putRows fills a new table, or mends one that is kept. Deleting comes first, so that no key is taken twice.
func (r *plan) putRows(table object, kept bool) error {
	key, collations, columns, err := r.columnsOf(table)
	if err != nil {
		return err
	}
	name, keys, all := table.quoted(), strings.Join(key, ", "), strings.Join(columns, ", ")
	// Values that compare equal may differ in case, in type or, if they are zero, in sign.
	const kind = "iif(%[1]s = 0 AND typeof(%[1]s) = 'real', atan2(%[1]s, -1), typeof(%[1]s))"
	var own, theirs []string
	for _, c := range columns {
		own, theirs = append(own, "a."+c+" COLLATE BINARY", fmt.Sprintf(kind, "a."+c)), append(theirs, "b."+c, fmt.Sprintf(kind, "b."+c))
	}
	// SQLite uses no index for IN if a row value on its left has collations. For one column, 3.54 may overlook that on the right.
	if len(key) == 1 {
		keys += collations[0]
	}
	var ownKey, givenKey []string
	for i, c := range key {
		ownKey, givenKey = append(ownKey, "a."+c+collations[i]), append(givenKey, fmt.Sprint("column", i+1, collations[i]))
	}
	lackedBy := func(schema string) string {
		return fmt.Sprintf(" WHERE NOT EXISTS (SELECT 1 FROM %s.%s b WHERE (b.%s) = (%s) AND %s)",
			schema, name, strings.Join(key, ", b."), strings.Join(ownKey, ", "), allSame(own, theirs))
	}
	missing, found := " FROM main."+name+" a", func(any) {}
	switch {
	case kept && key == nil:
		r.add("DELETE FROM main." + name)
	case kept:
		among, err := r.among(table, key[0])
		if err != nil {
			return err
		}
		found = r.noteDiffering(table.name, collations[0] == "")
		missing += lackedBy("held") + among("main")
		remove := "DELETE FROM main." + name + " WHERE (" + keys + ") IN (SELECT " + strings.Join(givenKey, ", ") + " FROM (VALUES %s))"
		if err := r.copyRows(remove, found, "SELECT "+keys+" FROM held."+name+" a"+lackedBy("main")+among("held")); err != nil {
			return err
		}
	}
	insert := "INSERT INTO main." + name + "(" + all + ") VALUES %s"
	if len(columns) > r.file.DB.Limit(sqlite3.LIMIT_COLUMN, -1) { // by its row id
		missing += " ORDER BY a." + columns[0]
		return r.copyRows(insert, found, "SELECT "+columns[0]+missing, "SELECT "+strings.Join(columns[1:], ", ")+missing)
	}
	return r.copyRows(insert, found, "SELECT "+all+missing)
}

// among returns a condition that keeps a query of one schema's table, as a, to the rows that may differ.
func (r *plan) among(table object, rowID string) (condition func(schema string) string, err error) {
	ranges, known := r.mayDiffer[table.name]
	if !known {
		return func(string) string { return "" }, nil
	} else if len(ranges) == 0 {
		return func(string) string { return " AND 0" }, nil
	}
	rows := programs.Patch{Rows: slices.Clone(ranges)}
	rows.Sort()
	err = r.file.Exec("CREATE TEMP TABLE IF NOT EXISTS strand_ranges(low, high); DELETE FROM temp.strand_ranges")
	for part := range slices.Chunk(rows.Rows, maxArgsPerStep/10) {
		var values []byte
		for _, ids := range part {
			values = fmt.Appendf(values, ",(%d,%d)", ids.Low, ids.High)
		}
		err = cmp.Or(err, r.file.Exec("INSERT INTO temp.strand_ranges VALUES "+string(values[1:])))
	}
	return func(schema string) string {
		return fmt.Sprintf(" AND a.%s IN (SELECT s.%[1]s FROM temp.strand_ranges r CROSS JOIN %s.%s s ON s.%[1]s BETWEEN r.low AND r.high)", rowID, schema, table.quoted())
	}, err
}

// noteDiffering returns what adds a table's rows to r.differing.
func (r *plan) noteDiffering(table string, hasRowID bool) func(id any) {
	r.differing[table] = nil
	return func(id any) {
		if known := r.differing[table]; hasRowID && len(known) > 0 && known[len(known)-1].High == integer(id)-1 {
			known[len(known)-1].High++
		} else if hasRowID {
			r.differing[table] = append(r.differing[table], programs.RowRange{Low: integer(id), High: integer(id)})
		} else {
			delete(r.differing, table)
		}
	}
}

// allSame compares two lists of values, in parts, since a row value holds no more than a table has columns at most.
func allSame(own, theirs []string) string {
	const part = 500
	var tests []string
	for i := 0; i < len(own); i += part {
		end := min(i+part, len(own))
		tests = append(tests, "(("+strings.Join(own[i:end], ", ")+") IS ("+strings.Join(theirs[i:end], ", ")+")) IS 1") // TRUE may name a column
	}
	return strings.Join(tests, " AND ")
}

// columnsOf returns the quoted columns that identify a row, the COLLATE clauses under which they do, and all those that
// make it up, a hidden row id included. There is no key if the table's columns have taken every name of its row id.
func (r *plan) columnsOf(table object) (key, collations, columns []string, err error) {
	if columns, err = r.file.storedColumns("main", table.name); err != nil {
		return nil, nil, nil, err
	}
	stored, err := r.file.keyOf(table.name)
	for _, c := range stored {
		key, collations = append(key, c.name), append(collations, c.collation)
		if !slices.Contains(columns, c.name) {
			columns = append([]string{c.name}, columns...)
		}
	}
	return key, collations, columns, err
}

// copyRows adds statements for a query's rows, many at a time. Their parameters replace the last %s in template.
// A row that is too wide for one query comes in parts, and has a statement to itself. found is given each row's first value.
func (r *plan) copyRows(template string, found func(any), queries ...string) (err error) {
	r.endPart(false)
	var parts []*sqlite3.Stmt
	defer func() {
		for _, part := range parts {
			err = cmp.Or(r.file.Explain(errors.Join(part.Err(), part.Close())), err)
		}
	}()
	width, at := 0, strings.LastIndex(template, "%s")
	for _, query := range queries {
		part, _, err := r.file.DB.Prepare(query)
		if err != nil {
			return r.file.Explain(err)
		}
		parts, width = append(parts, part), width+part.ColumnCount()
	}
	row := ",(?" + strings.Repeat(",?", width-1) + ")"
	var args []any
	var size int
	flush := func() {
		if len(args) > 0 {
			r.add(template[:at]+strings.Repeat(row, len(args)/width)[1:]+template[at+len("%s"):], args...)
		}
		args, size = args[:0], 0
	}
	for r.err == nil && !slices.ContainsFunc(parts, func(part *sqlite3.Stmt) bool { return !part.Step() }) {
		args = append(args, make([]any, width)...)
		values := args[len(args)-width:]
		for rest, i := values, 0; i < len(parts) && r.err == nil; i++ {
			count := parts[i].ColumnCount()
			r.err, rest = engine.ReadColumns(parts[i], rest[:count]), rest[count:]
		}
		found(values[0])
		for _, value := range values {
			switch value := value.(type) {
			case string:
				size += len(value)
			case []byte:
				size += len(value)
			}
		}
		if len(parts) > 1 || len(args) == maxRowsPerStep*width || len(args)+width > maxArgsPerStep || size > programs.MaxValue/16 {
			flush()
		}
	}
	flush()
	r.endPart(false)
	return r.err
}

// putSettings restores AUTOINCREMENT's counters, which the commit raises again, the version by which migration tools go, and the application's mark.
func (r *plan) putSettings() error {
	rows, err := r.file.Query(`SELECT user_version, EXISTS (SELECT 1 FROM main.sqlite_schema WHERE name = 'sqlite_sequence'), application_id
		FROM pragma_user_version, pragma_application_id`)
	if err != nil {
		return err
	}
	r.add(fmt.Sprint("PRAGMA user_version = ", rows[0][0]))
	r.add(fmt.Sprint("PRAGMA application_id = ", rows[0][2]))
	if rows[0][1] == int64(0) {
		return r.err
	}
	r.add("CREATE TABLE IF NOT EXISTS sqlite_sequence(name, seq)")
	r.add("DELETE FROM sqlite_sequence")
	return r.copyRows("INSERT INTO sqlite_sequence VALUES %s", func(any) {}, "SELECT name, seq FROM main.sqlite_sequence")
}

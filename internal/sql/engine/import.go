package engine

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// BackupTitle opens a file from `strandline backup`, which is easily given in place of an export.
const BackupTitle = "Strandline backup"

// Import turns a SQLite database, in any journal mode and with any page size, or a SQL script, into the pages of a new
// strand. An export's system tables are dropped, and any other object that a strand can't use is an error.
// The pages live in tmp until cleanUp is called.
func Import(ctx context.Context, path string, tmp dbfile.TempSpace) (src pages.Source, cleanUp func() error, err error) {
	dir, err := tmp.NewFolder(path)
	if err != nil {
		return nil, nil, err
	}
	var file *pageFile
	target := filepath.Join(dir, "pages")
	from, err := importInto(ctx, path, target, tmp)
	if err == nil && from.Exported && from.LacksVersion { // starting at 0 would run its migrations again
		err = failure.New(failure.Invalid, "it is a dump of a strand, and doesn't say how many migrations its tables have had: "+
			"add the line `PRAGMA user_version = N;` to it, with their number at the time that it was made, or 0 if there were none")
	}
	if err == nil {
		file, err = openPageFile(target)
	}
	if err == nil {
		if err = tmp.Check(UsedBytes(file)); err != nil { // the strand's own pages are a second copy
			_ = file.Close() // only read
		}
	}
	if err != nil {
		_ = os.RemoveAll(dir)
		return nil, nil, describeImportError(ctx, path, err)
	}
	return file, func() error { return errors.Join(file.Close(), os.RemoveAll(dir)) }, nil
}

func describeImportError(ctx context.Context, path string, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	code := dbfile.Blame(err)
	if f, ok := errors.AsType[*failure.Error](err); ok {
		code = f.Code
		switch sqlite3.ExtendedErrorCode(f.SQLite) { //nolint:exhaustive // only the copy is ever written
		case sqlite3.IOERR_WRITE, sqlite3.IOERR_FSYNC, sqlite3.IOERR_DIR_FSYNC:
			return failure.New(failure.DiskFull, "import %s: this device's disk refused the copy that is made of it (%v)", path, err)
		}
	}
	return failure.New(code, "import %s: %v", path, err)
}

// Imported describes a file that has been imported.
type Imported struct {
	Origin
	// Exported says that it is a strand's export, or a dump of one, and Members has the ids of that strand's.
	Exported bool
	Members  [][]any
	// LacksVersion says that it is a script which doesn't say what its user_version is.
	LacksVersion bool
}

// describe is for the file of which f is a copy, given that file's header.
func (f *PlainFile) describe(header string) (o Imported, err error) {
	o.Mark, o.Waived = f.readMark(), f.hasWaiver()
	if o.Exported, err = f.isExport(); !o.Exported {
		return o, err
	}
	suspects, unlisted := f.Query(`SELECT 1 FROM ` + quarantineView)
	o.Unchanged = o.Mark != Mark{} && f.isUnchanged(header)
	o.Sound = o.Unchanged && unlisted == nil && len(suspects) == 0
	o.Members, err = f.Query(`SELECT id FROM strand_members`)
	return o, err
}

// ImportInto is [Import] to a file at target, which is in tmp.
func ImportInto(ctx context.Context, path, target string, tmp dbfile.TempSpace) (Imported, error) {
	imported, err := importInto(ctx, path, target, tmp)
	if err != nil {
		return imported, describeImportError(ctx, path, err)
	}
	return imported, nil
}

func importInto(ctx context.Context, path, target string, tmp dbfile.TempSpace) (o Imported, err error) {
	input, err := os.Open(path)
	if err != nil {
		return o, err
	}
	defer func() {
		_ = input.Close() // only read
		tmp.DiscardIfOwn(path)
	}()
	script := bufio.NewReader(input)
	peeked, _ := script.Peek(validFor) // a shorter file is a script
	header := string(peeked)
	if strings.HasPrefix(header, BackupTitle) {
		return o, errors.New("it is a backup, which is for `strandline recover NAME --from FILE`: give an export")
	}
	isScript := !strings.HasPrefix(header, dbfile.Magic)
	hasVersion := !isScript
	if isScript {
		err = WithFile(ctx, target, "rwc", func(f *PlainFile) (err error) {
			if err = f.within(tmp, func() error { return f.runScript(script) }); err == nil {
				hasVersion, err = f.settleDump()
			}
			return err
		})
	} else if path, err = seekable(input, script, target+"-piped", tmp); err == nil {
		err = WithFile(ctx, path, "ro", func(f *PlainFile) error {
			if err := cmp.Or(f.checkUsable(), f.checkWhole(path), f.checkCopyFits(tmp)); err != nil {
				return err
			}
			return f.copyWithRowIDs(ctx, path, target)
		})
	}
	if err == nil { // again for a database, since SQLite compiles no triggers in a file that it can't write
		err = WithFile(ctx, target, "rwc", (*PlainFile).checkUsable)
	}
	if err == nil {
		err = WithFile(ctx, target, "rwc", func(f *PlainFile) (err error) {
			if o, err = f.describe(header); err != nil {
				return err
			}
			o.LacksVersion = !hasVersion
			ambiguous := column.hasAmbiguousDefault
			if !isScript && !o.Exported {
				ambiguous = column.isAmbiguousElsewhere
			}
			if err := f.checkDefaults(target, ambiguous); err != nil {
				return err
			}
			if err := f.becomeStrand(o.Exported); err != nil || !o.Sound {
				return err
			}
			return f.Exec(quarantineOf(nil))
		})
	}
	return o, err
}

// checkWhole refuses a file that ends within its last page, which SQLite would fill up with zeros.
func (f *PlainFile) checkWhole(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	// A file that lacks whole pages may have them in its WAL, and SQLite notices if it doesn't.
	cut, err := f.Query(fmt.Sprintf(`SELECT 1 FROM pragma_page_size, pragma_page_count WHERE %d %% page_size AND %[1]d < page_size * page_count`, info.Size()))
	if len(cut) > 0 {
		return failure.New(failure.Invalid, "the database ends in the middle of a page: it has been cut short")
	}
	return err
}

// seekable returns a path at which SQLite can open input. What comes through a pipe is first copied to spare.
func seekable(input *os.File, contents *bufio.Reader, spare string, tmp dbfile.TempSpace) (string, error) {
	if info, err := input.Stat(); err != nil || info.Mode().IsRegular() {
		return input.Name(), err
	}
	if err := dbfile.CheckStream(contents); err != nil {
		return "", err
	}
	file, err := os.Create(spare)
	if err != nil {
		return "", err
	}
	room := tmp.Free()
	copied, err := io.Copy(file, io.LimitReader(contents, room))
	if err == nil && copied == room {
		err = dbfile.ErrNoRoom(room)
	}
	return spare, errors.Join(err, file.Close())
}

// runScript streams the script, since a dump can be larger than memory.
func (f *PlainFile) runScript(script io.Reader) error {
	// A dump fills unique indexes in random order, so with a small cache each row would cost a read and a write.
	settings := fmt.Sprintf(`PRAGMA synchronous=OFF; PRAGMA journal_mode=MEMORY; PRAGMA cache_size=-%d`, MaxMemory/4>>10)
	if err := errors.Join(f.Exec(settings), f.DB.SetAuthorizer(f.authorizeScript), f.withholdStrand()); err != nil {
		return err
	}
	chunks := bufio.NewScanner(DecodeText(script))
	chunks.Buffer(make([]byte, 1<<20), math.MaxInt32)
	chunks.Split(splitWholeStatements)
	for line := 1; chunks.Scan() && chunks.Err() == nil; { // after an error, the last chunk is cut short
		rest := sqltext.AsTyped(chunks.Text())
		if err := sqltext.CheckScript(rest); err != nil {
			return err
		}
		for rest != "" {
			s := sqltext.CutStatement(rest)
			if err := f.runStatement(rest[s.Start:s.End]); err != nil {
				return fmt.Errorf("line %d: %w", line+strings.Count(rest[:s.Start], "\n"), err)
			}
			line, rest = line+strings.Count(rest[:s.Next], "\n"), rest[s.Next:]
		}
	}
	if chunks.Err() == nil && !f.DB.GetAutocommit() {
		return errors.New("the script ends inside a transaction: it may have been cut short")
	}
	if chunks.Err() != nil {
		return chunks.Err()
	}
	// A dump that fails leaves nothing, or ends in ROLLBACK.
	objects, err := f.Query(`SELECT 1 FROM sqlite_schema LIMIT 1`)
	if err == nil && len(objects) == 0 {
		return errors.New("it holds no table, or ends by rolling them back: whatever wrote it may have failed")
	}
	return err
}

func (f *PlainFile) runStatement(sql string) error {
	f.writer.startStatement(sql)
	f.searchTable, f.world.onlyChecksRequire = "", true
	defer func() { f.world.onlyChecksRequire = false }()
	switch {
	case strings.IndexByte(sql, 0) >= 0 || !utf8.ValidString(sql):
		return errors.New("it is neither a SQLite database nor SQL in UTF-8")
	case strings.EqualFold(sql, "vacuum"): // it attaches a file, and changes no data
		return nil
	case sqltext.HasPrefix(sql, "drop"):
		return f.runDrop(sql)
	case f.writer.matters && sqltext.ShapeOf(sql).Class == sqltext.ClassChange:
		return f.runAsSomeWriter(sql)
	}
	if err := f.Exec(sql); err != nil || f.searchTable == "" || sqltext.HasPrefix(sql, "explain") {
		return err
	}
	return deleteSecurely(f.Query, f.searchTable)
}

// splitWholeStatements is a [bufio.SplitFunc] that returns as many whole statements as there are.
func splitWholeStatements(data []byte, atEOF bool) (advance int, chunk []byte, err error) {
	if atEOF {
		advance = len(data)
	} else {
		script := string(data)
		for s := sqltext.CutStatement(script); s.Terminated; s = sqltext.CutStatement(script[advance:]) {
			advance += s.Next
		}
	}
	if advance == 0 {
		return 0, nil, nil
	}
	return advance, data[:advance], nil
}

// authorizeScript keeps a script inside its own file, and ignores its wishes about that file's layout.
func (f *PlainFile) authorizeScript(action sqlite3.AuthorizerActionCode, name, value, schema, _ string) sqlite3.AuthorizerReturnCode {
	switch action {
	case sqlite3.AUTH_FUNCTION: // in the statement, a trigger, a view or a default, but not in a stored CHECK
		f.writer.noteCall(strings.ToLower(value))
		f.world.onlyChecksRequire = f.world.onlyChecksRequire && !strings.EqualFold(value, "require")
	case sqlite3.AUTH_CREATE_VTABLE:
		if schema == "main" && strings.EqualFold(value, "fts5") {
			f.searchTable = name
		}
	case sqlite3.AUTH_ATTACH:
		f.world.refusal = forbid(action, "", "", "")
		return sqlite3.AUTH_DENY
	case sqlite3.AUTH_PRAGMA:
		switch strings.ToLower(name) {
		case "user_version", "application_id":
			if value != "" {
				f.notePragma(name)
			}
		case "page_size", "auto_vacuum", "journal_mode", "synchronous", "cache_size", "temp_store_directory", "max_page_count":
			if value != "" { // R*Tree reads the page size
				return sqlite3.AUTH_IGNORE
			}
		}
	}
	return sqlite3.AUTH_OK
}

// becomeStrand checks an imported file and clears the way for the system's tables.
func (f *PlainFile) becomeStrand(exported bool) error {
	if err := f.dropAll(sqltext.SystemPrefix); err != nil {
		return err
	}
	// Renaming a column makes SQLite put every double-quoted string of the schema in single quotes.
	// With writable_schema it passes over a view that is broken already.
	// In a strand's own views and triggers, such a word is a column that has gone, and must stay an error.
	if !exported {
		if err := f.Exec(`PRAGMA writable_schema=ON; BEGIN; CREATE TABLE strand_quotes(a); ALTER TABLE strand_quotes RENAME a TO b;
			DROP TABLE strand_quotes; COMMIT; PRAGMA writable_schema=RESET`); err != nil {
			return err
		}
	}
	// A check that asks who writes, or when, held only as its row was written, and would pass for damage. The others follow below.
	if err := f.Exec(`PRAGMA ignore_check_constraints=ON`); err != nil {
		return err
	}
	problems, err := f.Query(`PRAGMA integrity_check(1)`)
	if err != nil {
		problems, err = f.checkTableByTable(err, exported)
	}
	if err == nil && text(problems[0][0]) != "ok" {
		// Functions such as round() differ between versions of SQLite.
		problems, err = f.recheckAfter(`REINDEX EXPRESSIONS; REINDEX decimal;`+f.partialRebuilds(), problems)
	}
	if err == nil && exported && text(problems[0][0]) != "ok" {
		// An export can't be torn, but earlier releases could leave a strand's index out of step with its table.
		problems, err = f.recheckAfter(`REINDEX;`+f.searchRebuilds(), problems)
	}
	if err != nil {
		return err
	}
	if verdict := text(problems[0][0]); verdict != "ok" {
		return fmt.Errorf("the database is damaged: %s", verdict)
	}
	// A strand's row passed its checks on the leader of its day, whose last bits may differ.
	mustHold := func(k check) bool { return k.isFact() && (!exported || !k.inexact) }
	tables, err := f.Query(`SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND rootpage > 0`)
	for _, table := range tables {
		if err := verifyChecks(f.Query, text(table[0]), checksIn(text(table[1]), mustHold)); errors.Is(err, failure.Rejected) {
			return failure.New(failure.Invalid, "%v", err)
		} else if err != nil {
			return err
		}
	}
	return errors.Join(err, f.checkValueSizes(), checkSystemReferences(f.Query))
}

// checkTableByTable follows a check of the whole file that has failed, perhaps on a row whose generated column can't be
// computed. Earlier releases let a strand add such a column, so in an export that table goes unchecked.
func (f *PlainFile) checkTableByTable(cause error, exported bool) (problems [][]any, _ error) {
	tables, _ := f.Query(`SELECT name FROM sqlite_schema WHERE type = 'table'`) // then the cause stands
	problems = [][]any{{"ok"}}
	for _, table := range tables {
		err := verifyGenerated(f.Query, text(table[0]), func(string) bool { return true })
		if exported && errors.Is(err, failure.Rejected) {
			cause = nil
			continue
		}
		if err == nil {
			problems, err = f.Query(pragmaOn("integrity_check", text(table[0])))
		}
		if err != nil || problems[0][0] != "ok" {
			return problems, err
		}
	}
	return problems, cause
}

// partialRebuilds returns a script that rebuilds each partial index, whose condition SQLite doesn't count as an expression.
func (f *PlainFile) partialRebuilds() (script string) {
	indexes, _ := f.Query(`SELECT name, sql FROM sqlite_schema WHERE type = 'index'`) // then the file stays damaged
	for _, index := range indexes {
		if hasWord(text(index[1]), "where") {
			script += "REINDEX main." + sqlite3.QuoteIdentifier(text(index[0])) + ";"
		}
	}
	return script
}

// searchRebuilds returns a script that rebuilds each FTS5 table that has its own content and fails its check.
func (f *PlainFile) searchRebuilds() (script string) {
	tables, _ := f.Query(`SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND rootpage = 0`) // then the file stays damaged
	for _, table := range tables {
		module, _ := moduleIn(text(table[1]))
		if _, external := contentOption(text(table[1])); module == "fts5" && !external && f.Exec(searchCommand(text(table[0]), "integrity-check")) != nil {
			script += searchCommand(text(table[0]), "rebuild") + ";"
		}
	}
	return script
}

// recheckAfter returns the problems that remain after a repair of those given.
func (f *PlainFile) recheckAfter(repair string, problems [][]any) ([][]any, error) {
	if err := f.Exec(repair); err != nil {
		return nil, failure.New(failure.Invalid, "the database is damaged: %s, and rebuilding failed (%v): drop that index in the file, or mend its rows", problems[0][0], err)
	}
	return f.Query(`PRAGMA integrity_check(1)`)
}

// pageFile is a [pages.Source] in an ordinary file.
type pageFile struct {
	*os.File
	count uint32
}

func openPageFile(path string) (*pageFile, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	f, err := os.Open(path)
	return &pageFile{f, uint32(info.Size() / pages.Size)}, err
}

func (f *pageFile) Count() uint32 { return f.count }

func (f *pageFile) Read(n uint32, dst *pages.Page) error {
	_, err := f.ReadAt(dst[:], int64(n)*pages.Size)
	clearUnused(n, dst)
	return err
}

// checkCopyFits fails unless a file's pages in use have room.
func (f *PlainFile) checkCopyFits(t dbfile.TempSpace) error {
	rows, err := f.Query(`SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size`)
	if err != nil {
		return err
	}
	bytes, _ := rows[0][0].(int64)
	return t.Check(bytes)
}

// within keeps a new file within the room while fill runs.
func (f *PlainFile) within(t dbfile.TempSpace, fill func() error) error {
	room := t.Free()
	if err := f.Exec(fmt.Sprintf(`PRAGMA max_page_count=%d`, min(max(room/pages.Size, 1), math.MaxInt32))); err != nil {
		return err
	}
	err := fill()
	if e, ok := errors.AsType[*failure.Error](err); ok && e.SQLite == int(sqlite3.FULL) {
		return dbfile.ErrNoRoom(room)
	}
	return err
}

package engine

import (
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// ownCatalogs maps the tables that list a database's objects to the column that names each one's table.
var ownCatalogs = map[string]string{"sqlite_master": "tbl_name", "sqlite_schema": "tbl_name", "pragma_table_list": "name"}

// withoutSystemTables rewrites a query of the schema so that it lists only the members' own objects. Migration tools
// would otherwise try to drop the system's. A common table expression takes the catalog's name, which leaves the query's
// own text, and so its column names, as they are. It returns "" if there is nothing to hide.
func (c *conn) withoutSystemTables(sql string, s *sqltext.Shape) (string, error) {
	if s.Pragma == "table_list" && !s.HasValue {
		sql = "SELECT * FROM pragma_table_list"
	}
	l := sqltext.Lexer{Text: sql}
	l.SkipSemicolons()
	start := l
	if verb := l.Next(); s.Class != sqltext.ClassQuery || !verb.Is("select") && !verb.Is("with") && !verb.Is("values") {
		return "", nil
	}
	sql, catalogs, lists := catalogsIn(sql)
	if catalogs == nil {
		return "", nil
	}
	// The stand-in can't hide a column, so in a join its row id could clash with others' columns, or show in a *.
	wantsRowID := mentions(sql, hiddenRowIDs...) && (readsSchemaAlone(sql) || qualifiesRowIDs(sql)) && !needsRealCatalog(sql, catalogs)
	switch {
	case wantsRowID:
		sql = withoutStars(sql)
	case !hasWord(sql, hiddenRowIDs...):
	case !lists:
		return "", nil
	case needsRealCatalog(sql, catalogs):
		return "", errUnhidden
	default:
		if err := c.screenCatalogRowIDs(sql); err != nil {
			return "", err
		}
	}
	for i, name := range catalogs {
		columns := "*"
		if wantsRowID {
			columns += ", rowid AS rowid, rowid AS _rowid_, rowid AS oid"
		}
		catalogs[i] = name + " AS NOT MATERIALIZED (SELECT " + columns + " FROM main." + name + " WHERE " + ownCatalogs[name] + " NOT GLOB '" + sqltext.SystemPrefix + "*')"
	}
	joint := " "
	if start.Accept("with") {
		start.Accept("recursive") // a word that SQLite doesn't need
		joint = ", "
	}
	return "WITH " + strings.Join(catalogs, ", ") + joint + sql[start.End:], nil
}

var errUnhidden = failure.New(failure.Invalid, "the system's tables can't be left out of this query of the catalog, since it names a row id: "+
	"name each row id's table and use no * or NATURAL, or read main.sqlite_schema WHERE tbl_name NOT GLOB '%s*'", sqltext.SystemPrefix)

// screenCatalogRowIDs asks SQLite whether any row id that a query names is a catalog's.
func (c *conn) screenCatalogRowIDs(sql string) error {
	trial := &prepared{text: sql}
	if _, err := c.compile(trial, &c.members); err != nil {
		return err
	}
	if trial.release(); trial.readsCatalogRowID {
		return errUnhidden
	}
	return nil
}

// catalogsIn finds the catalogs that a query names, and drops an empty list of arguments, which a stand-in can't take.
// lists reports whether it reads one without naming its schema, which is how to ask for the system's tables too.
func catalogsIn(sql string) (plain string, catalogs []string, lists bool) {
	l, copied := sqltext.Lexer{Text: sql}, 0
	var last sqltext.Token
	for t := l.Next(); t.Kind != sqltext.TokenEnd; last, t = t, l.Next() {
		isData := t.Kind == sqltext.TokenString && !last.Is("from") && !last.Is("join")
		if isData || len(t.Text) < len("sqlite_master") || ownCatalogs[t.Name()] == "" {
			continue
		}
		if end := l.End; l.Accept("(") {
			if last.Is(".") || !l.Accept(")") {
				continue
			}
			plain, copied = plain+sql[copied:end]+" ", l.End
		}
		next := l
		catalogs, lists = addName(catalogs, t.Name()), lists || !last.Is(".") && !next.Accept(".")
	}
	return plain + sql[copied:], catalogs, lists
}

// readsSchemaAlone reports whether a query has one FROM, with nothing in it but the schema table.
func readsSchemaAlone(sql string) bool {
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); !t.Is("from") && t.Kind != sqltext.TokenEnd; t = l.Next() {
		continue
	}
	if ownCatalogs[l.Next().Name()] != "tbl_name" || hasWord(sql[l.End:], "from") {
		return false
	}
	ends := func(t sqltext.Token) bool {
		return t.Kind == sqltext.TokenEnd || slices.ContainsFunc([]string{"where", "group", "order", "limit", ")", ";"}, t.Is)
	}
	l.Accept("as")
	alias := l.Next()
	return ends(alias) || ends(l.Next())
}

// qualifiesRowIDs reports whether a query names the table of each row id, and takes no column without naming it.
func qualifiesRowIDs(sql string) bool {
	l := sqltext.Lexer{Text: sql}
	var last sqltext.Token
	for t := l.Next(); t.Kind != sqltext.TokenEnd; last, t = t, l.Next() {
		if t.Is("natural") || slices.Contains(hiddenRowIDs, t.Name()) && !last.Is(".") {
			return false
		}
	}
	return withoutStars(sql) == sql
}

// needsRealCatalog reports whether a query may name a column as no stand-in has it: with its schema, by the schema table's
// other name, or one that is hidden. IN takes all the columns, as a * does.
func needsRealCatalog(sql string, catalogs []string) bool {
	hasBothNames := slices.Contains(catalogs, "sqlite_master") && slices.Contains(catalogs, "sqlite_schema")
	l := sqltext.Lexer{Text: sql}
	var last sqltext.Token
	for t := l.Next(); t.Kind != sqltext.TokenEnd; last, t = t, l.Next() {
		if next := l; ownCatalogs[t.Name()] != "" && (last.Is("in") || next.Accept(".") && (last.Is(".") || hasBothNames)) {
			return true
		}
	}
	return slices.Contains(catalogs, "pragma_table_list") && mentions(sql, "arg")
}

// withoutStars spells out each * that selects the columns of a query of the schema table alone.
func withoutStars(sql string) (spelled string) {
	l, copied := sqltext.Lexer{Text: sql}, 0
	var last, beforeLast sqltext.Token
	for t := l.Next(); t.Kind != sqltext.TokenEnd; beforeLast, last, t = last, t, l.Next() {
		endsNumber := last.Is(".") && strings.IndexAny(beforeLast.Text, "0123456789") == 0
		if t.Is("*") && !endsNumber && slices.ContainsFunc([]string{"select", "distinct", "all", ",", "."}, last.Is) {
			spelled, copied = spelled+sql[copied:l.Start]+" type, name, tbl_name, rootpage, sql ", l.End
		}
	}
	return spelled + sql[copied:]
}

// screenPrivateNames backs up the authorizer, which isn't told of a table that is only joined with USING.
//
// SQLite takes a string for a name wherever a name belongs. In a definition, which isn't resolved until it is used, the
// prefix is therefore refused in any form. In other statements, [conn.screenPrivateTables] tells names from data.
func screenPrivateNames(l sqltext.Lexer, definition bool) error {
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if len(t.Text) < len(sqltext.PrivatePrefix) {
			continue
		}
		if definition && strings.Contains(t.Name(), sqltext.PrivatePrefix) || t.Kind != sqltext.TokenString && t.IsPrivate() {
			return errPrivate(t.Name())
		}
	}
	return nil
}

// hasPrivateString reports whether a statement has a string that may be the name of a private table, or only data.
func hasPrivateString(sql string) bool {
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if t.Kind == sqltext.TokenString && t.IsPrivate() {
			return true
		}
	}
	return false
}

// screenPrivateTables refuses a statement whose code opens a private table. It may name one by a string, or reach it through
// a view or trigger. No such definition can be made now, but the first release let some through, so a strand may hold one.
// It can still be dropped.
func (c *conn) screenPrivateTables(p *prepared) error {
	if c.namesPrivate == nil {
		if err := c.findPrivateViews(); err != nil {
			return err
		}
	}
	if p.stmt == nil || p.Pragma != "" || p.Class == sqltext.ClassSchema && p.Action != "create" && p.Verb == "" || !*c.namesPrivate && !hasPrivateString(p.text) {
		return nil
	}
	l := sqltext.Lexer{Text: p.text}
	l.SkipSemicolons()
	l.AcceptExplain()
	tables, err := c.tablesOpened(&prepared{text: p.text[l.End:], params: p.params})
	if i := slices.IndexFunc(tables, sqltext.IsPrivate); i >= 0 {
		return errPrivate(tables[i])
	}
	return err
}

// findPrivateViews lists the views that read a private table. FTS5 compiles its own statements on a view that is its
// content, and only the authorizer sees those.
func (c *conn) findPrivateViews() error {
	found, err := c.query(`SELECT 1 FROM main.sqlite_schema WHERE type IN ('view', 'trigger') AND instr(lower(sql), ?)`, sqltext.PrivatePrefix)
	var views [][]any
	if len(found) > 0 {
		views, err = c.query(`SELECT name FROM main.sqlite_schema WHERE type = 'view'`)
	}
	if err != nil {
		return err
	}
	c.privateViews = nil
	for _, view := range views {
		tables, err := c.tablesOpened(&prepared{text: "SELECT * FROM main." + sqlite3.QuoteIdentifier(text(view[0]))})
		if err != nil && !errors.Is(err, failure.SQL) { // a view that doesn't compile reads nothing
			return err
		}
		if slices.ContainsFunc(tables, sqltext.IsPrivate) {
			c.privateViews = append(c.privateViews, caps.Fold(text(view[0])))
		}
	}
	c.namesPrivate = new(len(found) > 0)
	return nil
}

// forbidPrivateView is asked about the statements that SQLite compiles while a member's runs.
func (c *conn) forbidPrivateView(name string) *failure.Error {
	if c.compiling != nil || len(c.privateViews) == 0 || !slices.Contains(c.privateViews, caps.Fold(name)) {
		return nil
	}
	return failure.New(failure.Forbidden, "the view %s reads a table that is private to the system", name)
}

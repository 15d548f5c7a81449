package engine

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/sqltext"
)

// PRAGMA optimize analyzes the tables that have no statistics, or have grown or shrunk tenfold. SQLite would look only at
// those that its connection has queried. A strand's connections differ in that, so here it always looks at all of them.
// Programs send it as they start or end, whoever runs them, so it needs no more than the right to change some data.

// The bits of the pragma's argument.
const optimizeLists, optimizeAnalyzes = 1, 2

// planOptimize makes p a query that does nothing, unless this member has tables to analyze.
func (c *conn) planOptimize(p *prepared) error {
	mask := int64(optimizeAnalyzes)
	if p.HasValue {
		mask, _ = strconv.ParseInt(p.Value, 0, 64) // SQLite too takes anything else for 0
	}
	p.Class, p.text = sqltext.ClassQuery, sqltext.NoStatement
	lists, mayWrite := mask&optimizeLists != 0, !c.readOnly && c.world.env.Caps.ChangesData()
	if mask&optimizeAnalyzes == 0 || (!lists && !mayWrite) {
		return nil
	}
	analyses, err := c.neededAnalyses()
	switch {
	case len(analyses) == 0:
	case lists:
		for i, sql := range analyses {
			analyses[i] = "(" + sqlite3.Quote(sql) + ")"
		}
		p.text = "SELECT column1 AS optimize FROM (VALUES " + strings.Join(analyses, ", ") + ")"
	default:
		p.Class, p.analyses = sqltext.ClassSchema, strings.Join(analyses, ";")
	}
	return err
}

// neededAnalyses leaves out empty tables. They get no statistics, so SQLite would ask again each time.
func (c *conn) neededAnalyses() (statements []string, _ error) {
	wanted, err := c.query("PRAGMA main.optimize = 0x10003") // lists an ANALYZE for each table of all that needs one
	for _, row := range wanted {
		l := sqltext.Lexer{Text: text(row[0])}
		l.Accept("analyze")
		table := l.QualifiedName()
		if isSystem(table) {
			continue
		}
		first, err := c.query("SELECT 1 FROM main." + sqlite3.QuoteIdentifier(table) + " LIMIT 1")
		if err != nil {
			return nil, err
		}
		if len(first) > 0 {
			statements = append(statements, text(row[0]))
		}
	}
	return statements, err
}

// optimize samples each index, as SQLite's own does, so that it is quick however large the table.
func (c *conn) optimize(p *prepared) error {
	if err := c.exec("PRAGMA analysis_limit=2000"); err != nil {
		return err
	}
	if err := cmp.Or(c.exec(p.analyses), c.exec(wholeAnalysis)); err != nil {
		return err
	}
	return c.announceSchema() // new statistics change query plans
}

// wholeAnalysis is a limit all the same: with any, ANALYZE stores no sample rows.
const wholeAnalysis = "PRAGMA analysis_limit=2147483647;"

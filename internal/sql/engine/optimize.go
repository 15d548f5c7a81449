package engine

import (
	"cmp"
	"strconv"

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
	if mask&optimizeLists != 0 {
		return unsupported("listing what PRAGMA optimize would do", "run it with no argument")
	}
	p.Class, p.text = sqltext.ClassQuery, sqltext.NoStatement
	if mask&optimizeAnalyzes == 0 || c.readOnly || !c.world.env.Caps.ChangesData() {
		return nil
	}
	wanted, err := c.query("PRAGMA main.optimize = 0x10003") // lists an ANALYZE for each table of all that needs one
	for _, row := range wanted {
		l := sqltext.Lexer{Text: text(row[0])}
		if l.Accept("analyze") && !isSystem(l.QualifiedName()) {
			p.Class, p.analyses = sqltext.ClassSchema, p.analyses+text(row[0])+";"
		}
	}
	return err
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

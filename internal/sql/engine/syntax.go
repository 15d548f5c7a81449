package engine

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// syntaxMessages end, or start, the errors of SQLite's parser.
var syntaxMessages = []string{": syntax error", "incomplete input", "unrecognized token: "}

// CheckSyntax refuses statements that could run on no state of any strand. It uses no schema, since the tables that
// they name may be created before they run.
func (p *Pool) CheckSyntax(ctx context.Context, statements []string) error {
	c, err := p.acquire(Base{Pages: pages.Empty{}}, false)
	if err != nil {
		return err
	}
	defer p.release(c)
	return c.guard(ctx, func() error {
		for i, sql := range statements {
			if i > 0 && sql == statements[i-1] {
				continue
			}
			if err := c.checkSyntax(sql); err != nil {
				return failure.AtStatement(err, i+1)
			}
		}
		return nil
	})
}

func (c *conn) checkSyntax(sql string) error {
	s := sqltext.ShapeOf(sql)
	if err := screen(sql, &s, false); errors.Is(err, failure.SQL) {
		return err
	}
	if s.Pragma != "" {
		sql = harmlessPragma(sql)
	} else if _, _, definition, ok := parseColumnEdit(sql); ok {
		sql = "CREATE TABLE strand_lent(" + definition + "\n)"
	} else if editOf(sql, &s) != nil {
		return nil
	}
	err := c.parse(sql)
	// The parser gives up on a trigger or an ALTER as soon as it misses the table, so it is lent one, or else a view.
	if _, table, missed := strings.Cut(errorText(err), "no such table: "); missed && s.Action != "" {
		name := sqlite3.QuoteIdentifier(strings.TrimPrefix(table, "main."))
		c.spoiled = true
		for _, lent := range [][2]string{{"TABLE " + name, "(strand_lent)"}, {"VIEW " + name, " AS SELECT 1"}} {
			if !isSyntaxError(err) && c.exec("CREATE "+lent[0]+lent[1]) == nil {
				err = c.parse(sql)
				_ = c.exec("DROP " + lent[0]) // if it stays, it is only not lent again
			}
		}
	}
	if isSyntaxError(err) {
		return err
	}
	return nil
}

// harmlessPragma gives a pragma a name that SQLite passes over, since compiling it may set it.
func harmlessPragma(sql string) string {
	l := sqltext.Lexer{Text: sql}
	l.SkipSemicolons()
	l.Accept("pragma")
	l.QualifiedName()
	return "PRAGMA strand_unknown " + sql[l.End:]
}

func isSyntaxError(err error) bool {
	message := errorText(err)
	return slices.ContainsFunc(syntaxMessages, func(m string) bool { return strings.HasPrefix(message, m) || strings.HasSuffix(message, m) })
}

// parse compiles a statement and throws it away.
func (c *conn) parse(sql string) error {
	c.trusted = true
	stmt, _, err := c.db.Prepare(sql)
	c.trusted = false
	_ = stmt.Close() // it never ran
	return c.world.explain(err)
}

func errorText(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

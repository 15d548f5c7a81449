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
	if s.Pragma != "" || editOf(sql, &s) != nil { // compiling a pragma may set it
		return nil
	}
	err := c.parse(sql)
	// The parser gives up on a trigger or an ALTER as soon as it misses the table, so it is lent one.
	if _, table, missed := strings.Cut(errorText(err), "no such table: "); missed && s.Action != "" {
		c.spoiled = true
		if c.exec("CREATE TABLE "+sqlite3.QuoteIdentifier(strings.TrimPrefix(table, "main."))+"(strand_lent)") == nil {
			err = c.parse(sql)
		}
	}
	message := errorText(err)
	if slices.ContainsFunc(syntaxMessages, func(m string) bool { return strings.HasPrefix(message, m) || strings.HasSuffix(message, m) }) {
		return err
	}
	return nil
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

package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// respelling is how an earlier release's restore gives a table that it has renamed back the file's quotes.
const respelling = "UPDATE sqlite_schema SET sql = %s WHERE sql = %s"

// respellingOf recognizes that statement, which only a restore may make.
func respellingOf(sql string) edit {
	var texts []string
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if t.Kind == sqltext.TokenString {
			texts = append(texts, t.Unquoted())
		}
	}
	if len(texts) != 2 || sql != fmt.Sprintf(respelling, sqlite3.Quote(texts[0]), sqlite3.Quote(texts[1])) || !areSpeltAlike(texts[0], texts[1]) {
		return nil
	}
	return func(c *conn) error {
		if !c.restoring {
			return failure.New(failure.SQL, "table sqlite_master may not be modified")
		}
		c.members.clear()
		clear(c.tables)
		return cmp.Or(c.writeSchema(`UPDATE main.sqlite_schema SET sql = ? WHERE sql = ? AND tbl_name NOT LIKE 'strand\_%' ESCAPE '\'`, texts[0], texts[1]), c.reloadSchema())
	}
}

func areSpeltAlike(a, b string) bool { return slices.Equal(unquotedTokens(a), unquotedTokens(b)) }

// unquotedTokens are the same for two spellings of a name, but not for a name and a string.
func unquotedTokens(sql string) (tokens []string) {
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if t.Kind == sqltext.TokenWord || t.Kind == sqltext.TokenName {
			tokens = append(tokens, t.Name())
		} else {
			tokens = append(tokens, t.Text)
		}
	}
	return tokens
}

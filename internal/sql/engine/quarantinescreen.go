package engine

import (
	"errors"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A statement is screened by its bytecode, which has that of its views, triggers and foreign keys. So one that passes a
// suspect index by is answered as ever, and no way of naming a table gets round the quarantine.

// These are the columns of [conn.codeOf] that hold an instruction's operands.
const p1, p2, p3, p4, p5 = 2, 3, 4, 5, 6

// screenSuspects refuses a statement that depends on an object in quarantine, unless it is a remedy. It notes in p what that will cure.
func (c *conn) screenSuspects(p *prepared) error {
	list, err := c.suspects()
	if len(list) == 0 || p.stmt == nil || p.Explain {
		return err
	}
	if p.Pragma != "" && p.Pragma != "foreign_key_check" { // the others read no row, or report what is wrong
		return nil
	}
	code, err := c.codeOf(p)
	if err != nil {
		return err
	}
	return c.screenCode(p, code, list)
}

func (c *conn) screenCode(p *prepared, code [][]any, list []suspect) error {
	var searched []suspect
	// A virtual table's own statements may use other virtual tables.
	for added, followed := code, map[string]bool{}; len(added) > 0; code = append(code, added...) {
		inner, searches, err := c.followVirtualTables(p, added, list)
		if err != nil {
			return err
		}
		added, searched = nil, append(searched, searches...)
		for _, sql := range slices.DeleteFunc(inner, func(sql string) bool { return followed[sql] }) {
			more, err := c.codeIfSound(sql)
			if err != nil {
				return err
			}
			added, followed[sql] = append(added, more...), true
		}
	}
	for _, s := range searched { // only now, since a proof may give virtual tables new addresses
		if err := c.dependOn(p, s); err != nil {
			return err
		}
	}
	for _, s := range list {
		if err := c.screenTrees(p, code, s); err != nil {
			return err
		}
	}
	return nil
}

// screenOwn screens a statement by which the node itself judges rows.
func (c *conn) screenOwn(sql string) error {
	list, err := c.suspects()
	if len(list) == 0 {
		return err
	}
	code, err := c.codeIfSound(sql)
	if err != nil {
		return err
	}
	return c.screenCode(&prepared{sql: sql}, code, list)
}

// screenedQuery is [conn.query] for such a statement. It takes no arguments.
func (c *conn) screenedQuery(sql string, _ ...any) ([][]any, error) {
	if err := c.screenOwn(sql); err != nil {
		return nil, err
	}
	return c.query(sql)
}

// codeIfSound returns no code for a statement that doesn't compile, since that reads nothing.
func (c *conn) codeIfSound(sql string) ([][]any, error) {
	code, err := c.codeOf(&prepared{text: sql})
	if errors.Is(err, failure.SQL) {
		return nil, nil
	}
	return code, err
}

// dependOn refuses a statement that needs s, unless the device can prove s sound for itself.
func (c *conn) dependOn(p *prepared, s suspect) error {
	if !s.unchecked() || !c.budget.ProvesSuspects {
		return c.refusalOf(s)
	}
	p.wanted = false // the proof is of these pages, and a cached statement would run on others
	if sound, err := c.provesSound(s); sound || (err != nil && !isDataFault(err)) {
		return err
	}
	return c.refusalOf(s)
}

// screenTrees looks for the b-trees of a suspect among those that code opens. A table's indexes hold its values too.
func (c *conn) screenTrees(p *prepared, code [][]any, s suspect) error {
	const inRegister = 0x10 // p2 then names no page
	if s.kind == oldWords {
		return nil
	}
	name, table, err := c.namesOf(s)
	if err != nil {
		return err
	}
	roots := [][]any{{s.root}}
	if s.kind == oldDefault {
		if roots, err = c.query(`SELECT rootpage FROM main.sqlite_schema WHERE tbl_name = ? AND rootpage > 0`, table); err != nil {
			return err
		}
	}
	for _, op := range code {
		writes := op[opcode] == "OpenWrite" && integer(op[p5])&inRegister == 0
		opens := (writes || op[opcode] == "OpenRead" || op[opcode] == "ReopenIdx") && op[p3] == int64(0)
		switch {
		case !opens || !slices.ContainsFunc(roots, func(root []any) bool { return root[0] == op[p2] }):
		case p.DropsTable() == caps.Fold(table):
		case s.kind == staleIndex && wordsOf(p.sql)[0] == "reindex":
			if writes {
				p.cures = append(p.cures, s)
			}
		case s.kind == staleIndex && name == table && p.copiesWhole(table): // in any order, these are its rows
		default:
			return c.dependOn(p, s)
		}
	}
	return nil
}

// followVirtualTables returns the statements that the virtual tables in code may run by themselves, and the suspects that code searches.
func (c *conn) followVirtualTables(p *prepared, code [][]any, list []suspect) (inner []string, searched []suspect, _ error) {
	if !slices.ContainsFunc(code, usesVirtualTable) {
		return nil, nil, nil
	}
	if slices.Contains(p.reads, "pragma_foreign_key_check") {
		inner = append(inner, "PRAGMA foreign_key_check")
	}
	searches := map[string]suspect{}
	for _, s := range list {
		if s.kind == oldWords {
			name, _, err := c.namesOf(s)
			if err != nil {
				return nil, nil, err
			}
			searches[caps.Fold(name)] = s
		}
	}
	tables, err := c.query(`SELECT name, sql FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0`)
	if err != nil {
		return nil, nil, err
	}
	for _, t := range tables {
		name, definition := caps.Fold(text(t[0])), text(t[1])
		use, err := c.useOf(name, code)
		if err != nil {
			return nil, nil, err
		}
		if content, _ := contentOption(definition); content != "" && use.any {
			inner = append(inner, "SELECT * FROM "+shadowTable(content, ""))
		}
		if module, first := moduleIn(definition); module == "fts5vocab" {
			name, use.searches = first, use.any
		}
		if s, listed := searches[name]; listed && use.searches {
			searched = append(searched, s)
		} else if listed && p.renewsSearch(name) {
			p.cures = append(p.cures, s)
		}
	}
	return inner, searched, nil
}

func usesVirtualTable(op []any) bool { return op[opcode] == "VOpen" || op[opcode] == "VUpdate" }

// virtualUse says whether a statement uses a virtual table, and whether it looks words up in it.
type virtualUse struct{ any, searches bool }

// useOf knows a virtual table by its address, which is all that bytecode shows of it.
func (c *conn) useOf(table string, code [][]any) (use virtualUse, _ error) {
	const searchPlans = "MLG" // FTS5's letters for MATCH, LIKE and GLOB
	own, err := c.codeIfSound("SELECT * FROM " + shadowTable(table, ""))
	at := slices.IndexFunc(own, usesVirtualTable)
	if at < 0 {
		return use, err
	}
	cursors := map[any]bool{} // each trigger numbers its own afresh
	for _, op := range code {
		same := usesVirtualTable(op) && op[p4] == own[at][p4]
		use.any = use.any || same
		switch op[opcode] {
		case "VOpen":
			cursors[op[p1]] = same
		case "VFilter":
			use.searches = use.searches || (cursors[op[p1]] && strings.ContainsAny(text(op[p4]), searchPlans))
		}
	}
	return use, nil
}

// wordsOf returns a statement's tokens, unquoted and folded.
func wordsOf(sql string) (words []string) {
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if !t.Is(";") {
			words = append(words, t.Name())
		}
	}
	return words
}

// copiesWhole reports whether p is CREATE TABLE name AS SELECT * FROM table NOT INDEXED.
func (p *prepared) copiesWhole(table string) bool {
	words := wordsOf(p.sql)
	query := words[max(slices.Index(words, "as"), 0):]
	return p.Action == "create" && slices.Equal(query, []string{"as", "select", "*", "from", caps.Fold(table), "not", "indexed"})
}

// renewsSearch reports whether p is a command that throws away all of an FTS5 table's words.
func (p *prepared) renewsSearch(table string) bool {
	is := func(command string) bool {
		return slices.Equal(wordsOf(p.sql[p.Source:]), []string{"values", "(", command, ")"})
	}
	return p.Table == table && slices.Equal(p.Columns, []string{table}) && (is("rebuild") || is("delete-all"))
}

// releaseSuspects follows a statement that has succeeded, and may have cured or dropped some. The next may reuse a dropped one's page.
func (c *conn) releaseSuspects(p *prepared) error {
	if p.cures == nil && (p.Action != "drop" || len(c.quarantine.list) == 0) {
		return nil
	}
	released := p.cures
	for _, s := range c.quarantine.list {
		if name, _, err := c.namesOf(s); err != nil {
			return err
		} else if name == "" {
			released = append(released, s)
		}
	}
	if released == nil {
		return nil
	}
	return c.replaceSuspects(func(s suspect) bool { return slices.Contains(released, s) })
}

package engine

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Rows reach a window in two ways. A pane that hides nothing is scanned, by a query that has the member's comparisons and
// order. Any other is computed whole, or for one value of its key. A comparison that reached a view could be timed on
// the rows that it hides.

// paneTable is a pane as a window's virtual table.
type paneTable struct {
	w     *window
	index int
}

func (t *paneTable) pane() *pane { return t.w.granted.list[t.index] }

// fail gives the member err in place of SQLite's account of it.
func (t *paneTable) fail(err error) error {
	if err != nil {
		t.w.world.refusal = failure.From(withoutValues(err))
	}
	return err
}

// give hands the window a column's value.
func (t *paneTable) give(ctx sqlite3.Context, column int, value any) {
	if _, isText := value.(string); isText && t.pane().columns[column].isNumeric() {
		t.w.metStrayText = true
	}
	giveValue(ctx, value)
}

// BestIndex implements [sqlite3.VTab]. Its costs are guesses, since statistics would tell of hidden rows.
func (t *paneTable) BestIndex(info *sqlite3.IndexInfo) error {
	p := t.pane()
	if info.EstimatedCost, info.EstimatedRows = 1e6, 1e6; p.hidesNothing() {
		p.planScan(info)
		return nil
	}
	for i, term := range info.Constraint {
		if term.Usable && term.Op == sqlite3.INDEX_CONSTRAINT_EQ && slices.Contains(p.keys, term.Column) &&
			strings.EqualFold(info.Collation(i), p.columns[term.Column].collation) {
			info.IdxNum, info.ConstraintUsage[i].ArgvIndex, info.EstimatedCost, info.EstimatedRows = term.Column+1, 1, 10, 10
			if info.In(i, 1) { // as in planScan
				info.IdxStr = "IN"
			}
			return nil
		}
	}
	if !p.whole {
		info.EstimatedCost = 1e50 // any plan with the key is better than one that fails
	}
	return nil
}

var comparisons = map[sqlite3.IndexConstraintOp]string{
	sqlite3.INDEX_CONSTRAINT_EQ: "=", sqlite3.INDEX_CONSTRAINT_IS: "IS", sqlite3.INDEX_CONSTRAINT_LT: "<",
	sqlite3.INDEX_CONSTRAINT_LE: "<=", sqlite3.INDEX_CONSTRAINT_GT: ">", sqlite3.INDEX_CONSTRAINT_GE: ">=",
}

// planSeparator divides a scan's plan: its start, one term for each value, and its order. No name has it.
const planSeparator = "\x01"

// planScan writes the query that scans a table. SQLite still makes each comparison itself.
func (p *pane) planScan(info *sqlite3.IndexInfo) {
	var columns []string
	for i := range p.columns {
		if columns = append(columns, "NULL"); info.ColumnsUsed>>min(i, 63)&1 != 0 {
			columns[i] = p.quoted(i)
		}
	}
	plan := []string{"SELECT " + strings.Join(columns, ", ") + ", " + listOf(p.identity, p.quoted) + " FROM " + p.target() + " WHERE 1"}
	for i, term := range info.Constraint {
		if op := comparisons[term.Op]; op != "" && term.Usable && term.Column < len(p.columns) {
			info.ConstraintUsage[i].ArgvIndex = len(plan)
			if info.In(i, 1) { // given its values one by one, SQLite would compare them by other rules than the list's
				op = "IN"
			}
			plan = append(plan, fmt.Sprint(term.Column, " ", op, " ", info.Collation(i)))
			if info.EstimatedRows /= 4; term.Op == sqlite3.INDEX_CONSTRAINT_EQ {
				info.EstimatedRows = min(info.EstimatedRows, 10)
			}
			info.EstimatedCost = float64(10 + info.EstimatedRows)
		}
	}
	order := ""
	if len(info.OrderBy) > 0 && !slices.ContainsFunc(info.OrderBy, func(by sqlite3.IndexOrderBy) bool { return by.Column >= len(p.columns) }) {
		info.OrderByConsumed, order = true, " ORDER BY "+listOf(info.OrderBy, func(by sqlite3.IndexOrderBy) string {
			if by.Desc {
				return p.quoted(by.Column) + " DESC"
			}
			return p.quoted(by.Column)
		})
	}
	info.IdxStr = strings.Join(append(plan, order), planSeparator)
}

// maxListed bounds the values of an IN that are passed on. For more, the table is read without it.
const maxListed = 1000

// scanFor turns a plan and the values of its terms into a query.
func (p *pane) scanFor(plan string, args []sqlite3.Value, metStrayText bool) (sql string, values []any) {
	parts := strings.Split(plan, planSeparator)
	for i, arg := range args {
		term := strings.Fields(parts[1+i])
		column, _ := strconv.Atoi(term[0]) // as planScan wrote it
		op, name, listed := term[1], p.quoted(column), goValues(args[i:i+1])
		if op == "IN" {
			listed = nil
			for v, err := arg.InFirst(); err == nil && len(listed) <= maxListed; v, err = arg.InNext() {
				listed = append(listed, goValues([]sqlite3.Value{v})...)
			}
		}
		if parts[1+i] = ""; len(listed) > maxListed || len(values) > maxListed {
			continue
		}
		test := name + " COLLATE " + sqlite3.QuoteIdentifier(term[2]) + " " + op + " (" + listOf(listed, func(any) string { return "?" }) + ")"
		// A value may come from a numeric column, and the window then converts this column's texts to compare them.
		switch {
		case column == rowIDColumn || p.columns[column].isNumeric():
		case slices.ContainsFunc(listed, isNumeric):
			test = "(" + test + " OR " + name + " >= '')"
		case metStrayText && op[0] == '<': // a number is below any text, and its digits are below a colon
			test = "(" + test + " OR " + name + " < ':')"
		}
		parts[1+i], values = " AND "+test, append(values, listed...)
	}
	return strings.Join(parts, ""), values
}

func isNumeric(value any) bool {
	_, whole := value.(int64)
	_, fraction := value.(float64)
	return whole || fraction
}

// isNumeric follows SQLite's rules for a column's affinity.
func (c paneColumn) isNumeric() bool {
	declared := strings.ToUpper(c.declared)
	has := func(word string) bool { return strings.Contains(declared, word) }
	return has("INT") || declared != "" && !slices.ContainsFunc([]string{"CHAR", "CLOB", "TEXT", "BLOB"}, has)
}

// Open implements [sqlite3.VTab].
func (t *paneTable) Open() (sqlite3.VTabCursor, error) {
	if t.pane().hidesNothing() {
		return &scanCursor{paneTable: t}, nil
	}
	return &viewCursor{paneTable: t}, nil
}

// prepareOwn compiles a query that the engine has written for the member. The caller releases it.
func (v *visit) prepareOwn(sql, own string) (*prepared, error) {
	c := v.host
	if p := c.members.bySQL[sql]; p != nil && p.inUse { // another cursor is amid it
		delete(c.members.bySQL, sql)
		p.cached = false
	}
	p, err := c.prepare([]byte(sql), (*conn).admit)
	if err == nil {
		c.noteScanned(p, own)
	}
	return p, err
}

func goValues(args []sqlite3.Value) []any {
	values := make([]any, len(args))
	for i, arg := range args {
		values[i], _ = hookValue(arg, nil)
	}
	return values
}

// scanCursor steps through the host's query, so a table may be of any size, and a LIMIT ends it early.
type scanCursor struct {
	*paneTable
	query *prepared
	ended bool
}

func (c *scanCursor) Filter(_ int, plan string, args ...sqlite3.Value) error {
	c.stop()
	sql, values := c.pane().scanFor(plan, args, c.w.metStrayText)
	encoded, err := programs.AppendArgs(nil, values, nil)
	if err == nil {
		c.query, err = c.w.prepareOwn(sql, "")
	}
	if err == nil {
		c.query.inUse = true
		err = c.query.bind(encoded)
	}
	if err != nil {
		return c.fail(err)
	}
	return c.Next()
}

func (c *scanCursor) Next() error {
	c.ended = !c.query.stmt.Step()
	return c.fail(c.w.host.world.explain(c.query.stmt.Err()))
}

func (c *scanCursor) EOF() bool { return c.ended }

func (c *scanCursor) Column(ctx sqlite3.Context, n int) error {
	if n < len(c.pane().columns) {
		c.give(ctx, n, columnValue(c.query.stmt, n))
		return nil
	}
	identity := make([]any, len(c.pane().identity))
	for i := range identity {
		identity[i] = columnValue(c.query.stmt, n+i)
	}
	number, err := c.w.numberOf(identity, nil)
	ctx.ResultInt64(number)
	return c.fail(err)
}

func (c *scanCursor) RowID() (int64, error) {
	return c.query.stmt.ColumnInt64(len(c.pane().columns)), nil
}

func (c *scanCursor) stop() {
	if c.query != nil {
		_ = c.query.stmt.Reset() // only repeats the last step's error
		c.query.inUse = false
		c.query.release()
		c.query = nil
	}
}

// Close implements [io.Closer].
func (c *scanCursor) Close() error {
	if c.w.visit != nil { // or else the window is being destroyed, and so is its host
		c.stop()
	}
	return nil
}

func columnValue(stmt *sqlite3.Stmt, n int) any {
	value, _ := hookValue(stmt.ColumnValue(n), nil)
	return value
}

func giveValue(ctx sqlite3.Context, value any) {
	switch v := value.(type) {
	case int64:
		ctx.ResultInt64(v)
	case float64:
		ctx.ResultFloat(v)
	case string:
		ctx.ResultText(v)
	case []byte:
		ctx.ResultBlob(v)
	default:
		ctx.ResultNull()
	}
}

// viewCursor goes through rows that were computed before the member's SQL saw any.
type viewCursor struct {
	*paneTable
	rows [][]any
	// key is the column by which they are looked up, or -1, and sought has the values of it that are still to come.
	key    int
	sought []any
	// met has the keys of the earlier values' rows, since two values can find the same.
	met map[string]bool
	// repeats counts the rows so far with each list of values, as far as they have been asked for their numbers.
	repeats map[string]int
	number  int64 // of the present row, once it has been asked for
}

type fetchKey struct{ sql, args string }

func (c *viewCursor) Filter(key int, plan string, args ...sqlite3.Value) (err error) {
	*c = viewCursor{paneTable: c.paneTable, key: key - 1}
	if c.key < 0 {
		c.rows, err = c.w.fetch(c.pane(), c.key, nil)
		return c.fail(err)
	}
	column := c.pane().columns[c.key]
	if plan != "IN" {
		c.sought = column.spellings(goValues(args)[0])
		return c.seek()
	}
	size := 0
	for v, err := args[0].InFirst(); err == nil; v, err = args[0].InNext() {
		value, bytes := hookValue(v, nil)
		if size += bytes + valueOverhead; size > programs.MaxResult {
			return c.fail(errTooMuchInWindow())
		}
		c.sought = append(c.sought, column.spellings(value)...)
	}
	return c.seek()
}

// spellings returns the keys that a value may equal. That depends on the affinity of the comparison's other side, which SQLite
// doesn't tell a virtual table. It makes the comparison again itself, so one too many does no harm.
func (c paneColumn) spellings(value any) []any {
	digits, isText := value.(string)
	switch {
	case isNumeric(value) && !c.isNumeric():
		return []any{value, fmt.Sprint(value)}
	case !isText || !c.computed:
		return []any{value}
	}
	if whole, err := strconv.ParseInt(digits, 10, 64); err == nil {
		return []any{value, whole}
	}
	if fraction, err := strconv.ParseFloat(digits, 64); err == nil {
		return []any{value, fraction}
	}
	return []any{value}
}

// seek goes on to the next value that has new rows, once the present one has none left.
func (c *viewCursor) seek() error {
	for len(c.rows) == 0 && len(c.sought) > 0 {
		rows, err := c.w.fetch(c.pane(), c.key, c.sought[:1])
		if err != nil {
			return c.fail(err)
		}
		keyOf := func(row []any) string { return nameOfRow(row[c.key : c.key+1]) }
		if c.rows, c.sought = rows, c.sought[1:]; c.met != nil {
			c.rows = slices.DeleteFunc(slices.Clone(rows), func(row []any) bool { return c.met[keyOf(row)] })
		} else if len(c.sought) > 0 {
			c.met = map[string]bool{}
		}
		for i := 0; i < len(c.rows) && len(c.sought) > 0; i++ {
			c.met[keyOf(c.rows[i])] = true
		}
	}
	return nil
}

// fetch computes a pane, once for each statement. key is the column that has the value, or -1 if there is none.
func (v *visit) fetch(p *pane, key int, value []any) ([][]any, error) {
	sql := "SELECT * FROM " + p.target()
	switch {
	case p.kept != nil:
		return p.kept.Rows, nil
	case key >= 0:
		sql += " WHERE " + p.quoted(key) + " = ?"
		// A number equals many texts, such as '07'. To one that has only the key, it must not stand for keys that it doesn't know.
		if p.whole && isNumeric(value[0]) && !p.columns[key].isNumeric() {
			sql += " OR " + p.quoted(key) + " >= ''"
		}
	case !p.whole && p.keys != nil:
		return nil, forbidden("reading all of %s needs the capability read or select:%[1]s: add WHERE %s = ?", p.name, p.columns[p.keys[0]].name)
	case !p.whole:
		return nil, errUnselectable(p.name)
	}
	args, err := programs.AppendArgs(nil, value, nil)
	if rows, known := v.fetched[fetchKey{sql, string(args)}]; known || err != nil {
		return rows, err
	}
	query, err := v.prepareOwn(sql, p.ownTable)
	if err != nil {
		return nil, err
	}
	defer query.release()
	out := output{limit: programs.MaxResult}
	out.draw = func() error { return v.host.draw(resultCopies * int64(out.size())) }
	if err := v.host.execute(query, args, &out); out.check() != nil {
		return nil, errTooMuchInWindow()
	} else if err != nil {
		return nil, err
	}
	d := programs.Decoder{Rest: out.buf[len(query.header):]}
	rows := d.Rows(len(p.columns))
	if key >= 0 && v.fetchedBytes > programs.MaxResult/2 { // a join may look up any number of keys
		return rows, nil
	}
	if v.fetched == nil {
		v.fetched = map[fetchKey][][]any{}
	}
	v.fetched[fetchKey{sql, string(args)}] = rows
	return rows, v.hold(out.size() + len(args))
}

// hold charges the transaction for memory that lasts as long as the statement.
func (v *visit) hold(bytes int) error {
	const overhead = 100
	if v.fetchedBytes += bytes + overhead; v.fetchedBytes > 2*programs.MaxResult {
		return errTooMuchInWindow()
	}
	return v.host.draw(0)
}

func errTooMuchInWindow() error {
	return programs.ErrTooLarge("what a member without the read capability may take from a view, or change, in one statement", programs.MaxResult,
		"have the view granted by a key, as select:VIEW/COLUMN, or work on fewer rows")
}

func (c *viewCursor) Next() error {
	c.rows, c.number = c.rows[1:], 0
	return c.seek()
}

func (c *viewCursor) EOF() bool { return len(c.rows) == 0 }

func (c *viewCursor) Column(ctx sqlite3.Context, n int) (err error) {
	if n < len(c.rows[0]) {
		c.give(ctx, n, c.rows[0][n])
		return nil
	}
	if c.repeats == nil {
		c.repeats = map[string]int{}
	}
	if c.number == 0 {
		c.number, err = c.w.numberOf(c.rows[0], c.repeats)
	}
	ctx.ResultInt64(c.number)
	return c.fail(err)
}

// RowID is never asked of a table WITHOUT ROWID.
func (c *viewCursor) RowID() (int64, error) { return 0, nil }

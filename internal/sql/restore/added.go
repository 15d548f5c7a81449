package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/engine"
)

// findAddedColumns fills r.narrowing. A table that has only gained columns can be kept, and its rows needn't travel.
func (r *plan) findAddedColumns(ctx context.Context) error {
	r.narrowing = map[object][]string{}
	for _, held := range r.held {
		i := slices.IndexFunc(r.wanted, func(o object) bool { return o.kind == "table" && o.name == held.name })
		if i < 0 || held.kind != "table" || held.shadow || r.wanted[i].shadow || held == r.wanted[i] {
			continue
		}
		added, err := r.file.Query(fmt.Sprintf(`SELECT name FROM pragma_table_xinfo(%s, 'held')
			WHERE name NOT IN (SELECT name FROM pragma_table_xinfo(%[1]s, 'main')) ORDER BY cid DESC`, sqlite3.Quote(held.name)))
		if err != nil {
			return err
		}
		var drops []string
		for _, row := range added {
			drops = append(drops, "ALTER TABLE main."+held.quoted()+" DROP COLUMN "+sqlite3.QuoteIdentifier(text(row[0])))
		}
		if drops != nil && definitionAfter(ctx, held, drops) == r.wanted[i].sql {
			r.narrowing[held] = drops
		}
	}
	return nil
}

// definitionAfter tries statements on an empty table. It returns nothing if they fail, and the table is then sent whole.
func definitionAfter(ctx context.Context, table object, statements []string) (sql string) {
	_ = engine.WithFile(ctx, "definition", "memory", func(f *engine.PlainFile) error {
		for _, statement := range append([]string{table.sql}, statements...) {
			if _, err := f.Query(statement); err != nil {
				return err
			}
		}
		rows, err := f.Query(`SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ` + sqlite3.Quote(table.name))
		if len(rows) == 1 {
			sql = text(rows[0][0])
		}
		return err
	})
	return sql
}

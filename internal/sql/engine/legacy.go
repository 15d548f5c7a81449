package engine

import (
	"context"
	"encoding/binary"
	"os"
	"reflect"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
)

// SQLite's legacy format ignores DESC in an index. A copy in today's has another index, and so numbers that table's rows afresh.

func isLegacy(path string) bool {
	const formatAt, present = 44, 4
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var format [4]byte
	_, err = file.ReadAt(format[:], formatAt)
	return err == nil && binary.BigEndian.Uint32(format[:]) < present
}

// copyWithRowIDs is vacuumInto for a file from elsewhere, which is at path. It fails if that has lost a row, or changed its id.
// An export's checksum is tested here, since the copy no longer has it.
func (f *PlainFile) copyWithRowIDs(ctx context.Context, path, target string) error {
	if err := f.checkUndamaged(path); err != nil {
		return err
	}
	if err := f.vacuumInto(target); err != nil {
		return err
	}
	if err := f.checkKeysIn(ctx, target); err != nil || !isLegacy(path) {
		return err
	}
	return f.checkRowIDsIn(ctx, target)
}

// checkRowIDsIn compares f with its copy. Another program may have written to f since, so it looks only at the tables at risk.
func (f *PlainFile) checkRowIDsIn(ctx context.Context, target string) error {
	return WithFile(ctx, target, "ro", func(copied *PlainFile) error {
		tables, err := copied.Query(renumberedTables)
		if err != nil {
			return err
		}
		for _, row := range tables {
			if err := f.checkRowIDs(copied, text(row[0]), text(row[1])); err != nil {
				return err
			}
		}
		return nil
	})
}

// renumberedTables lists the tables that have a DESC index and no INTEGER PRIMARY KEY, each with a name for its row id that no column hides.
const renumberedTables = `SELECT t.name, min(id.column1) FROM pragma_table_list t, (VALUES ('_rowid_'), ('oid'), ('rowid')) id
	WHERE t.schema = 'main' AND t.type = 'table' AND NOT t.wr
	AND EXISTS (SELECT 1 FROM pragma_index_list(t.name) i, pragma_index_xinfo(i.name) c WHERE c."desc")
	AND (EXISTS (SELECT 1 FROM pragma_index_list(t.name) WHERE origin = 'pk') OR NOT EXISTS (SELECT 1 FROM pragma_table_xinfo(t.name) WHERE pk))
	AND id.column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo(t.name))
	GROUP BY t.name`

// checkRowIDs fails unless the table's ids began at 1 and had no gaps, as its copy's. Rows that have been appended since don't count.
func (f *PlainFile) checkRowIDs(copied *PlainFile, table, id string) error {
	from := " FROM " + sqlite3.QuoteIdentifier(table)
	last, err := copied.Query("SELECT CAST(max(" + id + ") AS TEXT)" + from + " HAVING count(*) > 0")
	if err != nil || len(last) == 0 {
		return err
	}
	summary := "SELECT min(" + id + "), count(*)" + from + " WHERE " + id + " <= " + text(last[0][0])
	before, err := f.Query(summary)
	if err != nil {
		return err
	}
	after, err := copied.Query(summary)
	if err != nil || reflect.DeepEqual(before, after) {
		return err
	}
	return failure.New(failure.Invalid, "the row ids of %s would change, since the file is in SQLite's legacy format: "+
		"use the output of `sqlite3 FILE '.dump --preserve-rowids'` instead", table)
}

package engine

import (
	"context"
	"encoding/binary"
	"os"
	"reflect"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/failure"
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

// copyWithRowIDs is vacuumInto for a file from elsewhere, which is at path. It fails if that has changed a row's id.
func (f *plainFile) copyWithRowIDs(ctx context.Context, path, target string) error {
	if err := f.vacuumInto(target); err != nil || !isLegacy(path) {
		return err
	}
	tables, err := f.query(`SELECT name FROM pragma_table_list WHERE schema = 'main' AND type = 'table' AND NOT wr AND name NOT LIKE 'sqlite\_%' ESCAPE '\'`)
	if err != nil {
		return err
	}
	return withFile(ctx, target, "ro", func(copied *plainFile) error {
		for _, row := range tables {
			table := sqlite3.QuoteIdentifier(text(row[0]))
			ends := "SELECT (SELECT min(_rowid_) FROM " + table + "), (SELECT max(_rowid_) FROM " + table + ")" // new ids have no gaps
			before, err := f.query(ends)
			if err != nil {
				return err
			}
			if after, err := copied.query(ends); err != nil {
				return err
			} else if !reflect.DeepEqual(before, after) {
				return failure.New(failure.Invalid, "the row ids of %s would change, since the file is in SQLite's legacy format: "+
					"use the output of `sqlite3 FILE '.dump --preserve-rowids'` instead", text(row[0]))
			}
		}
		return nil
	})
}

package engine

import (
	"encoding/binary"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
)

// Virtual tables keep state of their own in a connection, which neither a rollback nor an empty cache takes away.

// watchVirtualTables calls connected whenever an FTS5 table or an R*Tree reads its settings, which it keeps for as long
// as the schema is loaded. The authorizer would miss a table that is first used through a view.
func (m module) watchVirtualTables(connected func()) error {
	type constructor = func(db, aux, argc, argv, table, message int32) int32
	for _, name := range []string{"fts5ConnectMethod", "rtreeConnect", "geopolyConnect"} {
		err := intercept(m, name, func(original constructor) constructor {
			return func(db, aux, argc, argv, table, message int32) int32 {
				connected()
				return original(db, aux, argc, argv, table, message)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// storesSearchSetting reports whether a row is one of an FTS5 table's settings, which FTS5 writes by a statement of its
// own during that on target. It knows its settings by a count of their changes, so it would take uncommitted ones for
// those of the next commit.
func storesSearchSetting(row *sqlite3.PreUpdateData, target string) bool {
	return strings.HasSuffix(row.Table, "_config") && row.Depth() == 0 && caps.Fold(row.Table) != target && !isSystem(row.Table)
}

// renumberSearches has FTS5 number its cursors from 1 again whenever isFirst says so of one that it opens.
// The column that has the table's name shows that number, which otherwise counts all of the connection's searches.
func (m module) renumberSearches(isFirst func() bool) error {
	const tableGlobal, lastID, openCursors = 24, 32, 52 // offsets in Fts5FullTable, and then in Fts5Global
	type open = func(table, cursor int32) int32
	return intercept(m, "fts5OpenMethod", func(original open) open {
		return func(table, cursor int32) int32 {
			if global := m.pointerAt(uint32(table) + tableGlobal); isFirst() && m.pointerAt(global+openCursors) == 0 {
				binary.LittleEndian.PutUint64(m.Buf[global+lastID:], 0)
			}
			return original(table, cursor)
		}
	})
}

package engine

import (
	"encoding/binary"
	"errors"
	"reflect"

	"github.com/ncruces/go-sqlite3"
)

// A row that is older than a column doesn't store it, and SQLite works it out from the default at each read. Up to 3.54 a literal
// such as 0.00 reached the column's affinity as text, and 3.55 makes a number of it first. Committed rows would change from
// '0.00' to '0.0', and disagree with their indexes.

// These are SQLite's codes for the nodes of an expression, and offsets in its structures.
const (
	opFloat, opInteger, opPlus, opMinus, opSpan = 154, 156, 173, 174, 181

	exprSpare, exprLeft                        = 2, 12 // op2 means nothing in a literal
	dbDatabases, databaseSchema, schemaTables  = 16, 12, 16
	hashData                                   = 8
	tableColumns, tableWidth, tableKind        = 4, 34, 43
	tableDefaults, listItemSize, listItemStart = 52, 16, 8
	columnSize, columnAffinity, columnDefault  = 12, 5, 8
)

// keepAddedDefaults has such rows read as they did. SQLite 3.55 still takes the old way with an integer that it can't parse, so the
// literal passes for one while that value is worked out. For a new row it is itself again.
// SQLite shows each default to the authorizer just before each use, so there must always be one.
func (m module) keepAddedDefaults(db *sqlite3.Conn) error {
	type visitor = func(walker, expr int32) int32
	return errors.Join(db.SetAuthorizer(allowAll), intercept(m, "authFunctions", func(original visitor) visitor {
		return func(walker, expr int32) int32 {
			if whole := uint32(expr); m.Buf[whole] == opSpan {
				if literal := m.Buf[m.unsigned(whole):]; literal[0] == opFloat || literal[0] == opInteger && literal[exprSpare] == opFloat {
					literal[0], literal[exprSpare] = opFloat, opFloat
					if callerOf("sqlite3ColumnExprAuth") == "sqlite3ColumnDefault" && m.hasAffinity(uint32(walker), whole) {
						literal[0] = opInteger
					}
				}
			}
			return original(walker, expr)
		}
	}))
}

func allowAll(sqlite3.AuthorizerActionCode, string, string, string, string) sqlite3.AuthorizerReturnCode {
	return sqlite3.AUTH_OK
}

// unsigned returns what a default is without its signs.
func (m module) unsigned(expr uint32) uint32 {
	for m.Buf[expr] == opSpan || m.Buf[expr] == opPlus || m.Buf[expr] == opMinus {
		expr = m.pointerAt(expr + exprLeft)
	}
	return expr
}

// hasAffinity reports whether expr is the default of a column of the main database that converts its values. Any other has not changed.
func (m module) hasAffinity(walker, expr uint32) bool {
	const none, ordinaryTable = 'A', 0
	db := m.pointerAt(m.pointerAt(walker)) // by way of the parser
	schema := m.pointerAt(m.pointerAt(db+dbDatabases) + databaseSchema)
	for entry := m.pointerAt(schema + schemaTables); entry != 0; entry = m.pointerAt(entry) {
		table := m.pointerAt(entry + hashData)
		defaults := m.pointerAt(table + tableDefaults)
		if m.Buf[table+tableKind] != ordinaryTable || defaults == 0 {
			continue
		}
		for i := range m.shortAt(table + tableWidth) {
			column := m.pointerAt(table+tableColumns) + i*columnSize
			if n := m.shortAt(column + columnDefault); n > 0 && m.pointerAt(defaults+listItemStart+(n-1)*listItemSize) == expr {
				return m.Buf[column+columnAffinity] != none
			}
		}
	}
	return false
}

// gaveDefault reports whether the running preupdate hook has worked a column's value out from its default.
func (m module) gaveDefault(db *sqlite3.Conn, column int) bool {
	const dbPreUpdate, preUpdateDefaults = 292, 108
	handle := uint32(reflect.ValueOf(db).Elem().FieldByIndex(connHandle.Index).Uint())
	defaults := m.pointerAt(m.pointerAt(handle+dbPreUpdate) + preUpdateDefaults)
	return defaults != 0 && m.pointerAt(defaults+4*uint32(column)) != 0
}

var connHandle, _ = reflect.TypeFor[sqlite3.Conn]().FieldByName("handle")

func (m module) pointerAt(address uint32) uint32 { return binary.LittleEndian.Uint32(m.Buf[address:]) }

func (m module) shortAt(address uint32) uint32 {
	return uint32(binary.LittleEndian.Uint16(m.Buf[address:]))
}

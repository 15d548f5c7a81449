package engine

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"sync"

	"github.com/ncruces/go-sqlite3"
)

// module is one connection's instance of SQLite, which is WebAssembly translated to Go, as an extension sees it.
// This file, addeddefault.go, extensions.go and virtualtables.go hold all that depends on how the library is built.
type module struct {
	*sqlite3.ExtEnv
	ownStack, stackEnd int32  // the top of the stack that the module was built with, and the bottom of the one in use
	pager              uint32 // the address of the main database's, once it has been needed
}

func (module) Xsqlite3_extension_init(_, _, _ int32) int32 { return 0 } //nolint:revive // the library's name

func moduleOf(db *sqlite3.Conn) (m module, err error) {
	err = sqlite3.ExtensionInit(db, //nolint:staticcheck // its replacement needs Go 1.27
		func(env *sqlite3.ExtEnv) module { m = module{ExtEnv: env}; return m },
		func() (_, _, _, _ int64) { return })
	return m, err
}

// memory is the module's whole address range, used or not.
func (m module) memory() []byte { return m.Buf[:cap(m.Buf)] }

// memoryUsed never shrinks.
func (m module) memoryUsed() int { return len(m.Buf) }

// footprint estimates the real memory that a connection takes. Little of the stacks and their guards is ever touched.
func (m module) footprint() int64 {
	return int64(m.memoryUsed()) - int64(m.ownStack) - stackSize - 2*guardSize
}

// The module is built with a stack of 64 KiB, which SQLite's default limits overflow: 500 terms of a UNION need more.
const (
	stackSize = 1 << 20
	// guardSize is a whole number of pages on every system, and more than any function's frame.
	guardSize = 64 << 10
)

// enlargeStack moves the stack to the heap, between calls, when nothing is on it. Only the part in use takes memory.
// Beneath it is a range that can't be touched, so that an overflow panics rather than overwrites the heap.
func (m *module) enlargeStack() {
	// A margin comes first, because looking for the end of a string reads a little past it.
	guard := m.Xmemalign(guardSize, 2*guardSize+stackSize) + guardSize
	freeze(m.Buf[guard : guard+guardSize])
	pointer := m.X__stack_pointer()
	m.ownStack, m.stackEnd, *pointer = *pointer, guard+guardSize, guard+guardSize+stackSize
}

// restoreStack must precede [sqlite3.Conn.Close], which takes a moved stack for the mark of a panic.
func (m module) restoreStack() { *m.X__stack_pointer() = m.ownStack }

// stackOverflowed is meaningful after a panic. A function that calls no other doesn't move the pointer.
func (m module) stackOverflowed() bool { return *m.X__stack_pointer() < m.stackEnd+guardSize }

// destroy frees the module without running any of its code, so it is safe in any state.
func (m module) destroy() { _ = m.Close() }

// linearMemory is what the module asks for more memory, in pages of 64 KiB.
type linearMemory = interface {
	Slice() *[]byte
	Grow(delta, limit int64) int64
}

type permittedMemory struct {
	linearMemory
	permit func(bytes int64) error
}

func (m permittedMemory) Grow(delta, limit int64) int64 {
	if delta > 0 && m.permit(delta<<16) != nil {
		return -1
	}
	return m.linearMemory.Grow(delta, limit)
}

// beforeGrowth has the module ask permit for more memory. Asking as SQLite polls would not do: it can take all that
// it may have between two polls.
func (m module) beforeGrowth(permit func(bytes int64) error) error {
	field := reflect.ValueOf(m.Module).Elem().FieldByName("memImp")
	if !field.IsValid() || field.Type() != reflect.TypeFor[linearMemory]() {
		return errors.New("this build of SQLite gets its memory in another way")
	}
	source := (*linearMemory)(field.Addr().UnsafePointer())
	*source = permittedMemory{*source, func(bytes int64) error {
		if int64(m.memoryUsed())+bytes > MaxMemory {
			return nil // it is about to be refused for good
		}
		return permit(bytes)
	}}
	return nil
}

// slots maps the names of SQLite's C functions to their places in the table of function pointers.
var slots struct {
	once   sync.Once
	byName map[string]int
}

// nameInC returns "" for a Go symbol that isn't one of SQLite's inner functions.
func nameInC(symbol string) string {
	_, method, _ := strings.Cut(symbol, "(*Module)._")
	return strings.TrimSuffix(method, "-fm")
}

// callerOf names the SQLite function that called the given one, from which the running callback was reached.
func callerOf(name string) string {
	var stack [10]uintptr
	callee := ""
	for _, next := range stack[:runtime.Callers(3, stack[:])] {
		caller := nameInC(runtime.FuncForPC(next - 1).Name()) // frames would also find lines, which is slow in functions so long
		if callee == name {
			return caller
		}
		callee = caller
	}
	return ""
}

// intercept replaces every use of a pointer to the named C function. All extensions must have been registered.
func intercept[F any](m module, name string, wrap func(original F) F) error {
	table := *m.X__indirect_function_table()
	slots.once.Do(func() {
		slots.byName = map[string]int{}
		for i, f := range table {
			if f != nil {
				slots.byName[nameInC(runtime.FuncForPC(reflect.ValueOf(f).Pointer()).Name())] = i
			}
		}
	})
	slot, found := slots.byName[name]
	original, ok := table[slot].(F)
	if !found || !ok {
		return fmt.Errorf("this build of SQLite has no pointer to %s", name)
	}
	table[slot] = wrap(original)
	return nil
}

// setClock makes unixMilli the source of time for all of SQLite's date functions, with their own parsing intact.
func (m module) setClock(unixMilli func() int64) error {
	const unixEpoch = 210_866_760_000_000 // in Julian milliseconds
	type currentTime = func(vfs, out int32) int32
	return intercept(m, "go_current_time_64", func(currentTime) currentTime {
		return func(_, out int32) int32 {
			binary.LittleEndian.PutUint64(m.Buf[uint32(out):], uint64(unixMilli()+unixEpoch))
			return 0
		}
	})
}

// seedRowIDs makes fill the source of the ids that SQLite draws once a table has the largest. SQLite also draws for its
// journal, as often as its cache happens to spill. So it is made to ask for a seed at every draw, and only statements get fill's.
func (m module) seedRowIDs(fill func([]byte)) error {
	type randomness = func(vfs, size, out int32) int32
	unseed := func() { m.Xsqlite3_randomness(0, 0) }
	unseed()
	return intercept(m, "go_randomness", func(randomness) randomness {
		return func(_, size, out int32) int32 {
			unseed()
			var drawer [1]uintptr
			runtime.Callers(3, drawer[:]) // past this function and sqlite3_randomness
			// The system must not write to the module's memory itself. If that is frozen meanwhile, its fault can't be recovered.
			drawn := make([]byte, size)
			if nameInC(runtime.FuncForPC(drawer[0]-1).Name()) == "sqlite3VdbeExec" {
				fill(drawn)
			} else {
				rand.Read(drawn)
			}
			return int32(copy(m.Buf[uint32(out):][:size], drawn))
		}
	})
}

// screenDateModifiers calls allow before each date function that has modifiers. If allow returns false, it has
// set the function's result.
func (m module) screenDateModifiers(allow func(sqlite3.Context, []sqlite3.Value) bool) error {
	type function = func(ctx, argc, argv int32)
	wrap := func(original function) function {
		return func(ctx, argc, argv int32) {
			allowed := true
			if argc > 1 {
				m.CallWithContextValues(ctx, argc, argv, func(c sqlite3.Context, args ...sqlite3.Value) {
					allowed = allow(c, args[1:])
				})
			}
			if allowed {
				original(ctx, argc, argv)
			}
		}
	}
	for _, name := range []string{"dateFunc", "timeFunc", "datetimeFunc", "juliandayFunc", "unixepochFunc", "strftimeFunc"} {
		if err := intercept(m, name, wrap); err != nil {
			return err
		}
	}
	return nil
}

// afterFunction calls amend whenever the named C function has set the result of a SQL function.
func (m module) afterFunction(name string, amend func(ctx sqlite3.Context, result sqlite3.Value, args []sqlite3.Value)) error {
	type function = func(ctx, argc, argv int32)
	return intercept(m, name, func(original function) function {
		return func(ctx, argc, argv int32) {
			original(ctx, argc, argv)
			m.withResult(ctx, func(_ sqlite3.Context, result sqlite3.Value) {
				m.CallWithContextValues(ctx, argc, argv, func(c sqlite3.Context, args ...sqlite3.Value) { amend(c, result, args) })
			})
		}
	})
}

// withResult shows fn what a function has set. A context starts with the pointer to its result, and so passes for a list of one value.
func (m module) withResult(ctx int32, fn func(sqlite3.Context, sqlite3.Value)) {
	m.CallWithContextValues(ctx, 1, ctx, func(c sqlite3.Context, result ...sqlite3.Value) { fn(c, result[0]) })
}

// columnName has no limit, where the library's stops at a million bytes. A column without AS is named by its whole text.
func (m module) columnName(stmt *sqlite3.Stmt, column int) string {
	handle := reflect.ValueOf(stmt).Elem().FieldByName("handle").Uint()
	at := m.Xsqlite3_column_name(int32(handle), int32(column))
	if at == 0 {
		return stmt.ColumnName(column) // which reports the lack of memory
	}
	name, _, _ := bytes.Cut(m.Buf[uint32(at):], []byte{0})
	return string(name)
}

// SQLite takes a CHECK for a fact about its row, and skips it wherever that can't have changed. Here a check may ask
// who writes, so the next two functions close both shortcuts.

// asksToCopyRecords reports whether the authorizer's AUTH_SELECT comes from the transfer optimization, by which
// INSERT INTO a SELECT * FROM b skips the checks that the tables share. Its arguments are those of any SELECT.
func asksToCopyRecords() bool { return callerOf("sqlite3AuthCheck") == "sqlite3Insert" }

// runEveryCheck has an UPDATE run all of a table's checks, and not only those that name a column which it sets.
func (m module) runEveryCheck() error {
	const walkerCode, namesSetColumn, stopWalking = 20, 1, 2 // offsetof(Walker, eCode), CKCNSTRNT_COLUMN, WRC_Abort
	type visitor = func(walker, expr int32) int32
	return intercept(m, "checkConstraintExprNode", func(original visitor) visitor {
		return func(walker, expr int32) int32 {
			if callerOf("sqlite3ExprReferencesUpdatedColumn") != "sqlite3GenerateConstraintChecks" {
				return original(walker, expr) // about an index or a generated column
			}
			m.Buf[uint32(walker)+walkerCode] |= namesSetColumn
			return stopWalking
		}
	})
}

// inspectWithoutChecks has pragma_integrity_check leave CHECK constraints out inside a write too, as it does in a query.
// The pragma that switches them off would also do so for the rows that are being written.
func (m module) inspectWithoutChecks() error {
	const tableConnection, secondFlags, ignoreChecks = 12, 33, 0x02 // in PragmaVtab; SQLITE_IgnoreChecks in struct sqlite3
	type filter = func(cursor, plan, planText, argc, argv int32) int32
	return intercept(m, "pragmaVtabFilter", func(original filter) filter {
		return func(cursor, plan, planText, argc, argv int32) int32 {
			flags := m.pointerAt(m.pointerAt(uint32(cursor))+tableConnection) + secondFlags
			if m.Buf[flags]&ignoreChecks != 0 {
				return original(cursor, plan, planText, argc, argv)
			}
			m.Buf[flags] |= ignoreChecks
			code := original(cursor, plan, planText, argc, argv) // which compiles the pragma; a panic ends the connection
			m.Buf[flags] &^= ignoreChecks
			return code
		}
	})
}

// forgetSize has a connection in exclusive mode ask for the file's size before its next transaction, as it does before its
// first. The pragmas that would leave that mode and enter it again take a third as long as a payment.
func (m *module) forgetSize(db *sqlite3.Conn) error {
	const exclusiveMode, journalMode, state = 4, 5, 17 // offsets in struct Pager
	const truncate, open, reader = 3, 0, 1
	if m.pager == 0 {
		// As sqlite3_database_file_object relies on, the pager's address and four zeros come before the file's name.
		name := reflect.ValueOf(db.Filename("")).Elem().FieldByName("zPath").Uint()
		m.pager = binary.LittleEndian.Uint32(m.Buf[name-8:])
	}
	pager := m.Buf[m.pager:]
	if pager[exclusiveMode] != 1 || pager[journalMode] != truncate || pager[state] > reader {
		return errors.New("this build of SQLite has another pager")
	}
	pager[state] = open
	return nil
}

// dropAffinity gives a column of the virtual table that has just been declared no affinity, as a view's computed column has.
// No type says that: a column with none has BLOB's, which keeps a TEXT column's from applying to it in a comparison.
func (m module) dropAffinity(db *sqlite3.Conn, column int) error {
	const declaring, table, columns = 428, 4, 4 // sqlite3.pVtabCtx, VtabCtx.pTab and Table.aCol
	const columnSize, affinity = 12, 5          // of struct Column
	const blob, none = 'A', '@'
	handle := uint32(reflect.ValueOf(db).Elem().FieldByName("handle").Uint())
	at := m.pointerAt(m.pointerAt(m.pointerAt(handle+declaring)+table)+columns) + uint32(column)*columnSize + affinity
	if m.Buf[at] != blob {
		return errors.New("this build of SQLite keeps a column's affinity elsewhere")
	}
	m.Buf[at] = none
	return nil
}

package engine

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"sync"

	"github.com/ncruces/go-sqlite3"
)

// module is one connection's instance of SQLite, which is WebAssembly translated to Go, as an extension sees it.
// This file holds all that depends on how the library is built.
type module struct{ *sqlite3.ExtEnv }

func (module) Xsqlite3_extension_init(_, _, _ int32) int32 { return 0 } //nolint:revive // the library's name

func moduleOf(db *sqlite3.Conn) (m module, err error) {
	err = sqlite3.ExtensionInit(db, //nolint:staticcheck // its replacement needs Go 1.27
		func(env *sqlite3.ExtEnv) module { m = module{env}; return m },
		func() (_, _, _, _ int64) { return })
	return m, err
}

// memory is the module's whole address range, used or not.
func (m module) memory() []byte { return m.Buf[:cap(m.Buf)] }

// memoryUsed never shrinks.
func (m module) memoryUsed() int { return len(m.Buf) }

// stackOverflowed is meaningful after a panic. The stack starts the memory and grows down, out of it.
func (m module) stackOverflowed() bool { return *m.X__stack_pointer() < 0 }

// destroy frees the module without running any of its code, so it is safe in any state.
func (m module) destroy() { _ = m.Close() }

// slots maps the names of SQLite's C functions to their places in the table of function pointers.
var slots struct {
	once   sync.Once
	byName map[string]int
}

// intercept replaces every use of a pointer to the named C function.
func intercept[F any](m module, name string, wrap func(original F) F) error {
	table := *m.X__indirect_function_table()
	slots.once.Do(func() {
		slots.byName = map[string]int{}
		for i, f := range table {
			if f != nil {
				symbol := runtime.FuncForPC(reflect.ValueOf(f).Pointer()).Name()
				_, method, _ := strings.Cut(symbol, "(*Module)._")
				slots.byName[strings.TrimSuffix(method, "-fm")] = i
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

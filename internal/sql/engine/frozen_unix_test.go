//go:build unix

package engine

import (
	"runtime/debug"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

// Linux draws random bytes in code of its own, inside the process, where a fault is fatal.
func TestMemoryThatIsFrozenDuringARandomDrawOnlyPanics(t *testing.T) {
	newStrand(t, `CREATE TABLE t(v)`) // the process lists its first connection's functions once, and this one has no extensions
	db, err := sqlite3.Open(":memory:")
	must(t, err)
	defer db.Close()
	m, err := moduleOf(db)
	must(t, err)
	m.enlargeStack() // whose guard is frozen
	defer m.restoreStack()
	must(t, m.seedRowIDs(func([]byte) {}))
	type randomness = func(vfs, size, out int32) int32
	must(t, intercept(m, "go_randomness", func(draw randomness) randomness {
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		defer func() {
			if recover() == nil {
				t.Error("frozen memory was written")
			}
		}()
		draw(0, 44, m.stackEnd-100)
		return draw
	}))
}

package engine

import (
	"context"
	"sync"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

// The registry can't be emptied, so the extension only adds a function that no other test names.
var registerAnApplicationsExtension = sync.OnceFunc(func() {
	sqlite3.AutoExtension(func(db *sqlite3.Conn) error {
		return db.CreateFunction("applications_own", 0, sqlite3.DETERMINISTIC, func(c sqlite3.Context, _ ...sqlite3.Value) { c.ResultInt(1) })
	})
})

func TestAnApplicationsExtensionReachesOnlyItsOwnConnections(t *testing.T) {
	registerAnApplicationsExtension()
	const call = `SELECT applications_own()`
	db, m, err := openSQLite(":memory:", 64<<20)
	must(t, err)
	defer m.destroy()
	if db.Exec(call) == nil {
		t.Error("a strand's connection has the application's function")
	}
	own, err := sqlite3.Open(":memory:")
	must(t, err)
	must(t, own.Exec(call))
	must(t, own.Close())
}

func TestAnApplicationsExtensionMayUseAStrand(t *testing.T) {
	type itsOwn struct{}
	ran := false
	sqlite3.AutoExtension(func(own *sqlite3.Conn) error {
		if own.GetInterrupt().Value(itsOwn{}) != t {
			return nil
		}
		_, m, err := openSQLite(":memory:", 64<<20)
		if err == nil {
			m.destroy()
			ran = true
		}
		return err
	})
	own, err := sqlite3.OpenContext(context.WithValue(t.Context(), itsOwn{}, t), ":memory:")
	must(t, err)
	must(t, own.Close())
	if !ran {
		t.Error("the extension did not run")
	}
}

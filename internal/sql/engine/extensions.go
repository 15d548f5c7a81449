package engine

import (
	"context"
	"sync"
	_ "unsafe" // for linkname

	"github.com/ncruces/go-sqlite3"
)

// The library runs whatever the program has given to [sqlite3.AutoExtension] on every connection of the process, and
// has no way to opt out. An application's extension would make this device's SQL differ from the other devices'.

//go:linkname autoExtensions github.com/ncruces/go-sqlite3.extRegistry
var autoExtensions []func(*sqlite3.Conn) error

//go:linkname autoExtensionsLock github.com/ncruces/go-sqlite3.extRegistryMtx
var autoExtensionsLock sync.RWMutex

// confined is how many of autoExtensions, which only grow, leave the engine's connections alone.
var confined int

// ownConnection marks the context with which the engine opens a connection.
type ownConnection struct{}

// confineExtensions has each of the application's extensions pass over the engine's connections, and counts them.
func confineExtensions() int {
	autoExtensionsLock.Lock()
	defer autoExtensionsLock.Unlock()
	for ; confined < len(autoExtensions); confined++ {
		install := autoExtensions[confined]
		autoExtensions[confined] = func(db *sqlite3.Conn) error {
			if db.GetInterrupt().Value(ownConnection{}) != nil {
				return nil
			}
			return install(db)
		}
	}
	return confined
}

// openWithoutExtensions starts again if the application registers one meanwhile.
func openWithoutExtensions(ctx context.Context, uri string) (*sqlite3.Conn, error) {
	for {
		before := confineExtensions()
		db, err := sqlite3.OpenContext(context.WithValue(ctx, ownConnection{}, true), uri)
		if err != nil || confineExtensions() == before {
			return db, err
		}
		if err := db.Close(); err != nil {
			return nil, err
		}
	}
}

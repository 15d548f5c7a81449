package engine

import (
	"context"
	"slices"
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

// confined counts the autoExtensions, which only grow, that leave the engine's connections alone.
var confined struct {
	sync.Mutex
	count int
}

// ownConnection marks the context with which the engine opens a connection.
type ownConnection struct{}

func init() {
	autoExtensionsLock.Lock()
	defer autoExtensionsLock.Unlock()
	autoExtensions, confined.count = slices.Insert(autoExtensions, 0, confineExtensions), 1
}

// confineExtensions is the first extension, and has each later one pass over the engine's connections. It needs only the
// read lock that its caller holds, since every reader of the list comes here before it reads another entry.
// To wait for the write lock would deadlock with an extension that uses a strand.
func confineExtensions(*sqlite3.Conn) error {
	confined.Lock()
	defer confined.Unlock()
	for ; confined.count < len(autoExtensions); confined.count++ {
		install := autoExtensions[confined.count]
		autoExtensions[confined.count] = func(db *sqlite3.Conn) error {
			if db.GetInterrupt().Value(ownConnection{}) != nil {
				return nil
			}
			return install(db)
		}
	}
	return nil
}

func openWithoutExtensions(ctx context.Context, uri string) (*sqlite3.Conn, error) {
	return sqlite3.OpenContext(context.WithValue(ctx, ownConnection{}, true), uri)
}

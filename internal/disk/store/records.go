package store

import "github.com/strandline/strandline/internal/disk/kv"

// The errors that the store shares with any other [kv.Disk]. ErrClosed also means that a strand's pages were dropped.
var (
	ErrClosed     = kv.ErrClosed
	ErrFull       = kv.ErrFull
	ErrHung       = kv.ErrHung
	ErrUnfinished = kv.ErrUnfinished
)

// Records returns the key-value space, for code that also runs where there is no Store.
func (s *Store) Records() kv.Disk { return records{s} }

// records lets the Store's own NewBatch return its own type, and leaves the log out of a Sync.
type records struct{ *Store }

func (r records) Sync() error { return r.SyncRecords() }

func (r records) NewBatch() kv.Batch { return r.Store.NewBatch() }

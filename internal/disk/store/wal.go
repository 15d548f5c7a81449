package store

import "github.com/cockroachdb/pebble/v2/vfs"

// A write-ahead log is lengthened by a quarter at a time, within these bounds. The least suits a phone.
const minWALGrowth, maxWALGrowth = 16 << 10, 256 << 10

var walZeros [maxWALGrowth]byte

// walFile keeps zeros ahead of Pebble's writes. A sync that lengthens a file must also write its size and its blocks'
// addresses, which takes twice as long. Pebble reads zeros as it does the old contents of a log that it has reused.
type walFile struct {
	*logFile
	opened vfs.FileInfo
	size   int64
}

// Stat describes the file as it was opened, which is when Pebble asks. It would panic at an error.
func (f *walFile) Stat() (vfs.FileInfo, error) { return f.opened, nil }

func (f *walFile) SyncData() error {
	if end := f.synced + int64(len(f.unsynced)); end > f.size && f.fs.err() == nil {
		n, _ := f.WriteAt(walZeros[:min(max(end/4, minWALGrowth), maxWALGrowth)], end) // without them, syncs are only slower
		f.size = end + int64(n)
	}
	return f.logFile.SyncData()
}

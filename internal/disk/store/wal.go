package store

import (
	"io"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxReusedWAL keeps a log that has held one large batch from taking that much disk for good.
const maxReusedWAL = 8 << 20

// A write-ahead log is lengthened by a quarter at a time, within these bounds. The least suits a phone.
const minWALGrowth, maxWALGrowth = 16 << 10, 256 << 10

var zeroSector [sectorSize]byte

// padWithZeros lengthens a log whose writes have reached its end, and returns its new size. A sync that lengthens a file
// must also write its size and its blocks' addresses, which takes twice as long.
//
// It writes one sector at a time. The kernel caches a larger write as one piece, and counts all of that as written
// whenever a byte of it changes.
func padWithZeros(file vfs.File, size int64) int64 {
	for goal := size + min(max(size/4, minWALGrowth), maxWALGrowth); size < goal; {
		n, err := file.WriteAt(zeroSector[size%sectorSize:], size)
		size += int64(n)
		if err != nil {
			break // without them, syncs are only slower
		}
	}
	return size
}

// walFile keeps zeros ahead of Pebble's writes. Pebble reads them as it does the old contents of a log that it has reused.
type walFile struct {
	*logFile
	opened vfs.FileInfo
	size   int64
}

// Stat describes the file as it was opened, which is when Pebble asks. It would panic at an error.
func (f *walFile) Stat() (vfs.FileInfo, error) { return f.opened, nil }

func (f *walFile) SyncData() error {
	if end := f.synced + int64(len(f.unsynced)); end > f.size && f.fs.err() == nil {
		f.size = padWithZeros(f.File, end)
	}
	return f.logFile.SyncData()
}

// readWALs returns the size of the records that can be read from some write-ahead logs, and the last whole one.
// The file of a log that has been reused may be far larger.
func readWALs(fs vfs.FS, paths []string) (size int64, last []byte) {
	for _, path := range paths {
		file, err := fs.Open(path)
		if err != nil {
			continue
		}
		number, _ := strconv.ParseUint(strings.TrimSuffix(fs.PathBase(path), ".log"), 10, 64) // Pebble has parsed it
		log := openLog(record.NewReader, file, number)
		for r, err := log.Next(); err == nil; r, err = log.Next() {
			batch, torn := io.ReadAll(r) // the next record then fails too
			if size += int64(len(batch)); torn == nil {
				last = batch
			}
		}
		_ = file.Close() // nothing was written
	}
	return size, last
}

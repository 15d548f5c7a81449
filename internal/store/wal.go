package store

// A write-ahead log is lengthened by a quarter at a time, within these bounds. The least suits a phone.
const minWALGrowth, maxWALGrowth = 16 << 10, 256 << 10

var walZeros [maxWALGrowth]byte

// walFile keeps zeros ahead of Pebble's writes. A sync that lengthens a file must also write its size and its blocks'
// addresses, which takes twice as long. Pebble reads zeros as it does the old contents of a log that it has reused.
type walFile struct {
	*logFile
	size int64
}

func newWALFile(log *logFile) *walFile {
	f := &walFile{logFile: log}
	if info, err := log.Stat(); err == nil {
		f.size = info.Size()
	}
	return f
}

func (f *walFile) SyncData() error {
	if end := f.synced + int64(len(f.unsynced)); end > f.size && f.fs.err() == nil {
		n, _ := f.WriteAt(walZeros[:min(max(end/4, minWALGrowth), maxWALGrowth)], end) // without them, syncs are only slower
		f.size = end + int64(n)
	}
	return f.logFile.SyncData()
}

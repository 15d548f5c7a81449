package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// walBlock is the size of the blocks of Pebble's write-ahead log. Reading can start again at any of them.
const walBlock = 32 << 10

// salvage reads what it can from the files of a Pebble database that won't open. Every record that passes
// its checksum was really written, and the highest sequence number among those of a key wins.
type salvage struct {
	keep    func(key []byte) bool
	latest  map[string]write
	cleared []clearing
}

type write struct {
	sequence pebble.SeqNum
	value    []byte // nil for a deletion
}

type clearing struct {
	sequence pebble.SeqNum
	from, to string
}

// salvageKeys returns a batch that sets the chosen keys to the last values that can be read.
func salvageKeys(f folder, keep func(key []byte) bool) (*pebble.Batch, error) {
	batch := new(pebble.Batch)
	names, err := f.list()
	if keep == nil || errors.Is(err, fs.ErrNotExist) {
		return batch, nil
	}
	s := salvage{keep: keep, latest: map[string]write{}}
	for _, name := range names {
		if err := s.readFile(f, name); err != nil {
			return nil, err
		}
	}
	keys := slices.Sorted(maps.Keys(s.latest))
	for _, c := range s.cleared {
		for i, _ := slices.BinarySearch(keys, c.from); i < len(keys) && keys[i] < c.to; i++ {
			s.note(pebble.InternalKeyKindDelete, c.sequence, []byte(keys[i]), nil)
		}
	}
	for _, key := range keys {
		if value := s.latest[key].value; value != nil {
			err = errors.Join(err, batch.Set([]byte(key), value, nil))
		}
	}
	return batch, err
}

func (s *salvage) note(kind pebble.InternalKeyKind, sequence pebble.SeqNum, key, value []byte) {
	if kind == pebble.InternalKeyKindRangeDelete {
		s.cleared = append(s.cleared, clearing{sequence, string(key), string(value)})
		return
	}
	if known, ok := s.latest[string(key)]; isOwn(key) || !s.keep(key) || ok && known.sequence >= sequence {
		return
	}
	w := write{sequence: sequence}
	if kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete {
		w.value = append([]byte{}, value...)
	}
	s.latest[string(key)] = w
}

// readFile ignores damage, since that is why we are here. It fails for an error that may pass, which hides sound records.
func (s *salvage) readFile(f folder, name string) error {
	stem, kind, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(stem, 10, 64)
	if err != nil {
		return nil
	}
	opened, err := f.fs.Open(f.path(name))
	if err != nil {
		return err
	}
	defer opened.Close()
	file := &salvagedFile{File: opened}
	if file.info, err = opened.Stat(); err != nil {
		return err
	}
	switch kind {
	case "log":
		file.isLog = true
		for start := int64(0); start < file.info.Size(); start = (start/walBlock + 1) * walBlock {
			start += s.readLog(openLog(record.NewReader, io.NewSectionReader(file, start, math.MaxInt32), number))
		}
	case "sst":
		s.readTable(file)
	}
	return file.err
}

// openLog converts the number to a type that Pebble doesn't export.
func openLog[N ~uint64](open func(io.Reader, N) *record.Reader, r io.Reader, number uint64) *record.Reader {
	return open(r, N(number))
}

// readLog reads batches up to the first damage, and returns the offset after the last good one.
func (s *salvage) readLog(log *record.Reader) (good int64) {
	var batch bytes.Buffer
	for ; ; good = log.Offset() {
		r, err := log.Next()
		if batch.Reset(); err == nil {
			_, err = batch.ReadFrom(r)
		}
		header, ok := batchrepr.ReadHeader(batch.Bytes())
		if err != nil || !ok {
			return good
		}
		for changes, sequence := batchrepr.Read(batch.Bytes()), header.SeqNum; ; sequence++ {
			kind, key, value, more, _ := changes.Next()
			if !more {
				break
			}
			s.note(kind, sequence, key, value)
		}
	}
}

// salvagedFile notes the errors that may pass, which Pebble's readers don't tell from damage.
type salvagedFile struct {
	vfs.File
	info  vfs.FileInfo
	err   error
	isLog bool
	// scratched says that a bad sector has been read as zeros.
	scratched bool
}

func (f *salvagedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if f.isLog && errors.Is(err, errBadSector) {
		return f.readAround(b, offset)
	} else if MayPass(err) {
		f.err = err
	}
	return n, err
}

// readAround gives zeros for bad sectors, so that the records before one in a block of the log are kept.
func (f *salvagedFile) readAround(b []byte, offset int64) (n int, err error) {
	for n < len(b) && err == nil {
		at := offset + int64(n)
		part := b[n:min(len(b), n+int(sectorSize-at%sectorSize))]
		var read int
		if read, err = f.File.ReadAt(part, at); errors.Is(err, errBadSector) {
			read, err = len(part), nil
			f.scratched = true
			clear(part)
		} else if MayPass(err) {
			f.err = err
		}
		n += read
	}
	return n, err
}

func (f *salvagedFile) Stat() (vfs.FileInfo, error) { return f.info, nil }

// Close keeps Pebble from closing the file, which it does on some failures and not on others.
func (*salvagedFile) Close() error { return nil }

func (s *salvage) readTable(file vfs.File) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return
	}
	table, err := sstable.NewReader(context.Background(), readable, pebble.DefaultOptions().MakeReaderOptions())
	if err != nil {
		return
	}
	defer table.Close()
	s.readPoints(table, false)
	s.readPoints(table, true) // to reach what lies behind a damaged block

	spans, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || spans == nil {
		return
	}
	defer spans.Close()
	for span, _ := spans.First(); span != nil; span, _ = spans.Next() {
		s.note(pebble.InternalKeyKindRangeDelete, span.LargestSeqNum(), span.Start, span.End)
	}
}

func (s *salvage) readPoints(table *sstable.Reader, backwards bool) {
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return
	}
	defer it.Close()
	start, step := it.First, it.Next
	if backwards {
		start, step = it.Last, it.Prev
	}
	for kv := start(); kv != nil; kv = step() {
		if value, _, err := kv.Value(nil); err == nil {
			s.note(kv.Kind(), kv.SeqNum(), kv.K.UserKey, value)
		}
	}
}

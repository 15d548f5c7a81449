package engine

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
)

// An export may lie on a disk for years, and SQLite can't tell a damaged value from a true one. So the file bears a checksum,
// in its header's schema cookie, which may have any value. That counts only while the imprint shows that nobody has edited it.

// These are offsets in the file's header.
const journalModeAt, pageCountAt, cookieAt, headerSize = 18, 28, 40, 100

// checksumOf returns the cookie that an export must have. It leaves out what a tape may have added after the pages,
// and the free ones, which SQLite doesn't put back when it rolls a write back.
func checksumOf(file io.ReaderAt) ([]byte, error) {
	header := make([]byte, headerSize)
	if _, err := file.ReadAt(header, 0); err != nil {
		return nil, err
	}
	count := binary.BigEndian.Uint32(header[pageCountAt:])
	free, err := freePagesOf(file, binary.BigEndian.Uint32(header[firstTrunk:]))
	sum, in := crc32.New(crc32.MakeTable(crc32.Castagnoli)), bufio.NewReaderSize(io.NewSectionReader(file, 0, int64(count)*pages.Size), 1<<20)
	var page pages.Page
	for n := uint32(0); n < count && err == nil; n++ {
		if _, err = io.ReadFull(in, page[:]); n == 0 {
			clear(page[cookieAt:][:4])
			clear(page[journalModeAt:][:2]) // some tools set that without SQLite
		}
		if !free[n+1] {
			sum.Write(page[:])
		}
	}
	return binary.BigEndian.AppendUint32(nil, sum.Sum32()>>2), err // SQLite counts on from there, as a signed number
}

// freePagesOf has true for the numbers of a file's free pages, and false for the trunks that list them, which may be damaged.
func freePagesOf(file io.ReaderAt, trunk uint32) (map[uint32]bool, error) {
	free := map[uint32]bool{}
	var page pages.Page
	field := func(i uint32) uint32 { return binary.BigEndian.Uint32(page[4*i:]) }
	for ; trunk != 0; trunk = field(0) {
		if _, seen := free[trunk]; seen {
			break
		}
		if _, err := file.ReadAt(page[:], int64(trunk-1)*pages.Size); err != nil {
			return nil, err
		}
		for i := range min(field(1), pages.Size/4-2) {
			free[field(2+i)] = true
		}
		free[trunk] = false
	}
	return free, nil
}

func (f *PlainFile) isChecksummed() bool {
	rows, _ := f.Query(`SELECT checksummed FROM ` + markTable) // any other file lacks that, as an earlier release's does
	return len(rows) > 0
}

// isUnchanged reports whether an export's header shows that nobody has edited it. A copy into memory keeps its change counter through
// any edit, but SQLite has then begun its cookie afresh.
func (f *PlainFile) isUnchanged(header string) bool {
	const fewChanges = 1 << 10
	if !f.readMark().isImprintedOn(header) {
		return false
	}
	cookie := binary.BigEndian.Uint32([]byte(header[cookieAt:]))
	return cookie == 0 || cookie > fewChanges || !f.isChecksummed()
}

// checkUndamaged refuses an export whose bytes have changed though nobody has edited it. f is the file at path.
func (f *PlainFile) checkUndamaged(path string) error {
	if !f.isChecksummed() {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	header := make([]byte, headerSize)
	if _, err := file.ReadAt(header, 0); err != nil || !f.isUnchanged(string(header)) {
		return err
	}
	sum, err := checksumOf(file)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && string(sum) != string(header[cookieAt:][:4]) {
		return failure.New(failure.Invalid, "the export is damaged: it no longer has the checksum that it was written with, so any value may be wrong. "+
			"Use another copy. If there is none and you have checked its rows, or if you have edited it yourself, run VACUUM on it")
	}
	return err
}

package engine

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"

	"github.com/strandline/strandline/internal/basics/failure"
)

// An export may lie on a disk for years, and SQLite can't tell a damaged value from a true one. So the file bears a checksum,
// in its header's schema cookie, which may have any value. That counts only while the seal shows that nobody has edited it.

// These are offsets in the file's header.
const pageSizeAt, journalModeAt, pageCountAt, cookieAt, headerSize = 16, 18, 28, 40, 100

// checksumOf returns the cookie that an export must have. It covers the pages, but not what a tape may have added after them.
func checksumOf(file io.ReaderAt) ([]byte, error) {
	header := make([]byte, headerSize)
	if _, err := file.ReadAt(header, 0); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint16(header[pageSizeAt:])) * int64(binary.BigEndian.Uint32(header[pageCountAt:]))
	clear(header[cookieAt:][:4])
	clear(header[journalModeAt:][:2]) // some tools set that without SQLite
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	sum.Write(header)
	_, err := io.Copy(sum, io.NewSectionReader(file, headerSize, size-headerSize))
	return binary.BigEndian.AppendUint32(nil, sum.Sum32()>>2), err // SQLite counts on from there, as a signed number
}

// checkUndamaged refuses an export whose bytes have changed though nobody has edited it. f is the file at path.
func (f *plainFile) checkUndamaged(path string) error {
	if rows, _ := f.query(`SELECT checksummed FROM ` + markTable); len(rows) == 0 { // any other file lacks that, as an earlier release's does
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	header := make([]byte, headerSize)
	if _, err := file.ReadAt(header, 0); err != nil || !f.readMark().seals(string(header)) {
		return err
	}
	sum, err := checksumOf(file)
	if err == nil && string(sum) != string(header[cookieAt:][:4]) {
		return failure.New(failure.Invalid, "the export is damaged: it no longer has the checksum that it was written with, so any value may be wrong. "+
			"Use another copy. If there is none, check its rows, and use a dump of it")
	}
	return err
}

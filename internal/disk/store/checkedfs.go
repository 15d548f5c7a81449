package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// largeBlock is the size from which a table's block is checked before Pebble sees it.
const largeBlock = 16 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checkedFS fails the read of a large block that is damaged. Pebble would find that too, but would then look for
// a flipped bit by summing the block 320,000 times, which for one large log entry takes minutes.
// It relies on Pebble reading a local table's blocks one at a time, each with its checksum.
type checkedFS struct{ vfs.FS }

func (c checkedFS) Unwrap() vfs.FS { return c.FS }

func (c checkedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil || !isTable(name) {
		return file, err
	}
	return checkedTable{file}, nil
}

type checkedTable struct{ vfs.File }

func (t checkedTable) ReadAt(block []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(block, offset)
	if err != nil || n < largeBlock {
		return n, err
	}
	// LevelDB's masked CRC-32C.
	sum := bits.RotateLeft32(crc32.Checksum(block[:n-4], castagnoli), 17) + 0xa282ead8
	if sum != binary.LittleEndian.Uint32(block[n-4:]) {
		return 0, fmt.Errorf("%w: the block at %d fails its checksum", pebble.ErrCorruption, offset)
	}
	return n, nil
}

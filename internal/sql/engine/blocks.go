package engine

import (
	"io"
	"sync"
)

const blockBytes = 32 << 10

var spareBlocks = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// blocks is memory that grows without being copied, and that other files use again once it is emptied.
type blocks []*[blockBytes]byte

func (b blocks) bytes() int64 { return int64(len(b)) * blockBytes }

func (b *blocks) grow(size int64) {
	for b.bytes() < size {
		*b = append(*b, spareBlocks.Get().(*[blockBytes]byte))
	}
}

// empty gives up blocks of which so many bytes have been used.
func (b *blocks) empty(used int64) {
	for _, block := range *b {
		clear(block[:min(used, blockBytes)]) // the next file may be another strand's
		spareBlocks.Put(block)
		used = max(used-blockBytes, 0)
	}
	clear(*b)
	*b = (*b)[:0]
}

// ReadAt implements [io.ReaderAt].
func (b blocks) ReadAt(p []byte, off int64) (n int, _ error) {
	for n < len(p) {
		if off+int64(n) >= b.bytes() {
			return n, io.EOF
		}
		n += copy(p[n:], b.from(off+int64(n)))
	}
	return n, nil
}

func (b blocks) write(p []byte, off int64) {
	for n := 0; n < len(p); {
		n += copy(b.from(off+int64(n)), p[n:])
	}
}

func (b blocks) from(off int64) []byte { return b[off/blockBytes][off%blockBytes:] }

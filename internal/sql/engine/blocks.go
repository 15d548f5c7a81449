package engine

import (
	"io"
	"sync"
)

const blockBytes = 32 << 10

var spareBlocks = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// blocks is memory that grows without being copied, and that other files use again once it is emptied.
type blocks []*[blockBytes]byte

func (b *blocks) grow(size int64) {
	for int64(len(*b))*blockBytes < size {
		*b = append(*b, spareBlocks.Get().(*[blockBytes]byte))
	}
}

// empty keeps one block, which is enough for a payment's journal.
func (b *blocks) empty() {
	for len(*b) > 1 {
		last := len(*b) - 1
		clear((*b)[last][:]) // the next file may be another strand's
		spareBlocks.Put((*b)[last])
		(*b)[last], *b = nil, (*b)[:last]
	}
}

// ReadAt implements [io.ReaderAt].
func (b blocks) ReadAt(p []byte, off int64) (n int, _ error) {
	for n < len(p) {
		if off+int64(n) >= int64(len(b))*blockBytes {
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

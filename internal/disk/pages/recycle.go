package pages

import (
	"bytes"
	"sync"
	"testing"
)

// A payment replaces about ten pages on each replica. Left to the collector, those would be most of a host's garbage.

var pool = sync.Pool{New: func() any { return new(Page) }}

// poison fills recycled pages in tests, so that whoever still holds one fails at once and not by chance.
var poison = Page(bytes.Repeat([]byte{0xdb}, Size))

// New returns a page of any contents. The caller must write every byte, since it may have been another strand's.
func New() *Page { return pool.Get().(*Page) }

// Recycle lets [New] return a page again. Nobody else may hold it. [Blank] and nil are ignored.
func Recycle(page *Page) {
	if page == nil || page == Blank {
		return
	}
	if testing.Testing() {
		*page = poison
	}
	pool.Put(page)
}

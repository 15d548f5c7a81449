//go:build unix

package store

import (
	"encoding/binary"
	"flag"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/pages"
)

var inPebble = flag.Bool("pebble", false, "benchmark pages kept in Pebble rather than in page files")

// versions is what the benchmarks need of a page store.
type versions interface {
	head() (src pages.Source, release func())
	Advance(Mark, pages.Changes)
	Checkpoint() (Mark, error)
	Dirty() int
	Rest()
}

func newVersions(b *testing.B) versions {
	return versionsOf(b, open(b, b.TempDir(), Options{}), strand)
}

func versionsOf(b *testing.B, s *Store, id ids.Strand) versions {
	if *inPebble {
		p := &pebblePages{db: s.db, prefix: append([]byte("!pages"), id[:]...)}
		count, err := get(s.db, p.prefix)
		ok(b, err)
		n, _ := binary.Uvarint(count)
		p.count = uint32(n)
		return p
	}
	p, err := s.Pages(id)
	ok(b, err)
	return filePages{p}
}

type filePages struct{ *Pages }

func (p filePages) head() (pages.Source, func()) {
	s := p.Head()
	return s, s.Release
}

// pebblePages keeps checkpoints in the key-value space, one key for each page, under the same layer in memory.
// It has no staging and computes no digests, both of which could only slow it down.
type pebblePages struct {
	db     *pebble.DB
	prefix []byte
	count  uint32
	recent recent
}

func (p *pebblePages) key(n uint32) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(p.prefix), n)
}

func (p *pebblePages) head() (pages.Source, func()) {
	s := &pebbleSnapshot{*p, p.db.NewSnapshot()}
	return s, func() { _ = s.saved.Close() }
}

func (p *pebblePages) Advance(_ Mark, c pages.Changes) {
	for n, page := range c.Pages {
		p.recent = p.recent.with(n, page)
	}
	p.count = c.Count
}

func (p *pebblePages) Checkpoint() (Mark, error) {
	batch := p.db.NewBatch()
	defer batch.Close()
	p.recent.root.each(func(n uint32, page *pages.Page) { _ = batch.Set(p.key(n), page[:], nil) })
	_ = batch.Set(p.prefix, binary.AppendUvarint(nil, uint64(p.count)), nil)
	p.recent = recent{}
	return Mark{}, batch.Commit(pebble.Sync)
}

func (p *pebblePages) Dirty() int { return p.recent.size * pages.Size }

func (p *pebblePages) Rest() {}

type pebbleSnapshot struct {
	pebblePages
	saved *pebble.Snapshot
}

func (s *pebbleSnapshot) Count() uint32 { return s.count }

func (s *pebbleSnapshot) Read(n uint32, dst *pages.Page) error {
	if page := s.recent.get(n); page != nil {
		*dst = *page
		return nil
	}
	value, closer, err := s.saved.Get(s.key(n))
	if err != nil {
		clear(dst[:]) // an added page that was never written
		return nil
	}
	copy(dst[:], value)
	return closer.Close()
}

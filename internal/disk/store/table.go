package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/strandline/strandline/internal/disk/pages"
)

const (
	pointerSize = 4 + 8
	entrySize   = pointerSize + pages.DigestSize
	leafEntries = pages.Size / entrySize
)

func getPointer(b []byte) pointer {
	return pointer{binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint64(b[4:])}
}

func putPointer(b []byte, at pointer) {
	binary.LittleEndian.PutUint32(b, at.slot)
	binary.LittleEndian.PutUint64(b[4:], at.hash)
}

// entry says where a page is and what it contains. The zero entry is a page that is absent.
type entry struct {
	pointer
	digest pages.Digest
}

// getEntry returns page n's entry from the leaf that covers it.
func getEntry(leaf *pages.Page, n uint32) entry {
	b := leaf[n%leafEntries*entrySize:]
	return entry{getPointer(b), pages.Digest(b[pointerSize:])}
}

func putEntry(leaf *pages.Page, n uint32, e entry) {
	b := leaf[n%leafEntries*entrySize:]
	putPointer(b, e.pointer)
	copy(b[pointerSize:], e.digest[:])
}

// leaf is a slot that holds the entries of consecutive pages. Tables share the leaves that they have in common.
type leaf struct {
	pointer
	cached atomic.Pointer[pages.Page]
}

// table maps pages to slots. Its contents never change, and a slot that it uses is not written while it lives.
type table struct {
	file   *slotFile
	count  uint32
	leaves []*leaf // nil where no page has an entry
	// used holds the slots of the pages and leaves. It belongs to the writer, and is nil until survey.
	used bitmap
	// kept holds a few pages that have been read. They are never recycled.
	kept atomic.Pointer[recent]
}

var zeroPage pages.Page

// leaf returns the entries that include page n's, and keeps them in memory if asked.
func (t *table) leaf(n uint32, keep bool) (*pages.Page, error) {
	i := int(n / leafEntries)
	if i >= len(t.leaves) || t.leaves[i] == nil {
		return &zeroPage, nil
	}
	l := t.leaves[i]
	if data := l.cached.Load(); data != nil {
		return data, nil
	}
	data := new(pages.Page)
	if err := t.file.read(l.pointer, data); err != nil {
		return nil, err
	}
	if keep {
		l.cached.Store(data)
	}
	return data, nil
}

// leafOrLost is for writers, which must get past a damaged leaf. Its pages read as damaged until they are replaced.
func (t *table) leafOrLost(n uint32) (*pages.Page, error) {
	data, err := t.leaf(n, false)
	if errors.Is(err, ErrDamaged) {
		return &zeroPage, nil
	}
	return data, err
}

func (t *table) entry(n uint32) (entry, error) {
	data, err := t.leaf(n, true)
	if err != nil {
		return entry{}, err
	}
	return getEntry(data, n), nil
}

// each visits the pages that have an entry.
func (t *table) each(visit func(n uint32, e entry)) error {
	for i := range uint32(len(t.leaves)) {
		data, err := t.leafOrLost(i * leafEntries)
		if err != nil {
			return err
		}
		for n := i * leafEntries; n < (i+1)*leafEntries; n++ {
			if e := getEntry(data, n); e.slot != 0 {
				visit(n, e)
			}
		}
	}
	return nil
}

// survey works out which slots the table uses. Nothing on disk lists the free ones, so no crash can leak any.
func (t *table) survey() error {
	if t.used != nil {
		return nil
	}
	used := bitmap{}
	for _, l := range t.leaves {
		if l != nil {
			used.add(l.slot)
		}
	}
	err := t.each(func(_ uint32, e entry) { used.add(e.slot) })
	if err == nil {
		t.used = used
	}
	return err
}

// forget drops the leaves and pages kept in memory.
func (t *table) forget() {
	t.kept.Store(nil)
	for _, l := range t.leaves {
		if l != nil {
			l.cached.Store(nil)
		}
	}
}

// draft is the next version of a table. It writes only to free slots, so abandoning it harms nothing.
// Its first error sticks, and finish reports it.
type draft struct {
	slotWriter
	base   *table
	edited map[uint32]*pages.Page // by leaf
	used   bitmap
}

// draft starts from a table that has been surveyed.
func (t *table) draft() *draft {
	return &draft{slotWriter{file: t.file}, t, map[uint32]*pages.Page{}, slices.Clone(t.used)}
}

func (d *draft) entry(n uint32) (entry, error) {
	if data := d.edited[n/leafEntries]; data != nil {
		return getEntry(data, n), nil
	}
	return d.base.entry(n)
}

func (d *draft) write(n uint32, page *pages.Page, digest pages.Digest) {
	if *page == zeroPage {
		d.set(n, entry{pointer{zeroSlot, pages.Hash(page)}, digest})
		return
	}
	d.set(n, entry{d.put(page), digest})
}

func (d *draft) set(n uint32, e entry) {
	data := d.edited[n/leafEntries]
	if data == nil {
		old, err := d.base.leafOrLost(n)
		if err != nil {
			d.err = err
			return
		}
		data = new(*old)
		d.edited[n/leafEntries] = data
	}
	d.used.remove(getEntry(data, n).slot)
	if putEntry(data, n, e); e.slot != 0 {
		d.used.add(e.slot)
	}
}

// finish writes the edited leaves, and returns a table of count pages. No page beyond that may have been set.
func (d *draft) finish(count uint32) (*table, error) {
	for n := count; n < d.base.count; n++ {
		d.set(n, entry{})
	}
	t := &table{file: d.file, count: count, leaves: make([]*leaf, leavesFor(count)), used: d.used}
	copy(t.leaves, d.base.leaves)
	for _, i := range slices.Sorted(maps.Keys(d.edited)) {
		if int(i) < len(d.base.leaves) && d.base.leaves[i] != nil {
			t.used.remove(d.base.leaves[i].slot)
		}
		if int(i) < len(t.leaves) {
			t.leaves[i] = &leaf{pointer: d.put(d.edited[i])}
			t.leaves[i].cached.Store(d.edited[i])
			t.used.add(t.leaves[i].slot)
		}
	}
	return t, d.drain()
}

func leavesFor(count uint32) int { return int((uint64(count) + leafEntries - 1) / leafEntries) }

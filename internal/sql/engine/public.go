package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// The pages of a snapshot hold the private tables, which no application may read. Dropping those would take memory or
// disk of their size, so this file empties them as the pages are read. Page numbers here count from 1, as SQLite's do.

// Public returns base's pages with the private tables empty. They are still a sound database.
func (p *Pool) Public(ctx context.Context, base Base) (pages.Source, error) {
	var objects [][]any
	err := p.System(base, func(s programs.System) (err error) {
		objects, err = s.Query(`SELECT tbl_name, rootpage FROM sqlite_schema WHERE rootpage > 0`)
		return err
	})
	if err != nil {
		return nil, err
	}
	var roots []uint32
	for _, o := range objects {
		if sqltext.HasPrefix(text(o[0]), sqltext.PrivatePrefix) {
			roots = append(roots, uint32(integer(o[1])))
		}
	}
	return withEmptyTrees(ctx, base.Pages, roots)
}

func withEmptyTrees(ctx context.Context, src pages.Source, roots []uint32) (pages.Source, error) {
	src, err := withoutParked(src)
	public := &publicPages{Source: src, roots: roots}
	for _, root := range roots {
		err = cmp.Or(err, public.freeBelow(ctx, root))
	}
	slices.Sort(public.freed)
	var first pages.Page
	err = cmp.Or(err, src.Read(0, &first))
	public.oldTrunk = binary.BigEndian.Uint32(first[firstTrunk:])
	return public, err
}

// These are offsets in the file's header.
const firstTrunk, freeCount = 32, 36

// trunkSpan is a trunk of the free list and as many free pages as SQLite would have it name.
const trunkSpan = 1 + pages.Size/4 - 8

// publicPages shows some b-trees as empty, and their other pages at the front of the free list.
type publicPages struct {
	pages.Source
	roots, freed []uint32
	oldTrunk     uint32
}

func (p *publicPages) Read(n uint32, dst *pages.Page) error {
	put := func(at int, value uint32) { binary.BigEndian.PutUint32(dst[at:], value) }
	if i, freed := slices.BinarySearch(p.freed, n+1); freed {
		if clear(dst[:]); i%trunkSpan == 0 {
			end := min(i+trunkSpan, len(p.freed))
			put(0, p.trunkAt(end))
			put(4, uint32(end-i-1))
			for j, leaf := range p.freed[i+1 : end] {
				put(8+4*j, leaf)
			}
		}
		return nil
	}
	if err := p.Source.Read(n, dst); err != nil {
		return err
	}
	if n == 0 {
		put(firstTrunk, p.trunkAt(0))
		put(freeCount, binary.BigEndian.Uint32(dst[freeCount:])+uint32(len(p.freed)))
	} else if slices.Contains(p.roots, n+1) {
		const leafFlag, cellsStart = leafTable - interiorTable, 5
		*dst = pages.Page{dst[0] | leafFlag}
		binary.BigEndian.PutUint16(dst[cellsStart:], pages.Size)
	}
	return nil
}

func (p *publicPages) trunkAt(i int) uint32 {
	if i == len(p.freed) {
		return p.oldTrunk
	}
	return p.freed[i]
}

// freeBelow adds all the pages that a b-tree page leads to.
func (p *publicPages) freeBelow(ctx context.Context, number uint32) error {
	var page pages.Page
	if err := errors.Join(ctx.Err(), p.Source.Read(number-1, &page)); err != nil {
		return err
	}
	children, cells := linksOf(&page)
	for _, child := range children {
		if err := p.free(child); err != nil {
			return err
		}
		if err := p.freeBelow(ctx, child); err != nil {
			return err
		}
	}
	for _, cell := range cells {
		for next := cell.overflow; next != 0; next = binary.BigEndian.Uint32(page[:]) {
			if err := p.free(next); err != nil {
				return err
			}
			if err := p.Source.Read(next-1, &page); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *publicPages) free(number uint32) error {
	if number < 2 || number > p.Count() || len(p.freed) >= int(p.Count()) {
		return errMalformedTree
	}
	p.freed = append(p.freed, number)
	return nil
}

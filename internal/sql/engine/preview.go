package engine

import (
	"context"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Preview is a [Pool.Trial] that also returns the pages written, whatever they do to the schema.
func (p *Pool) Preview(ctx context.Context, base Base, env programs.Env, program []byte, budget Budget) (changes pages.Changes, o Outcome) {
	changes = pages.Changes{Count: base.Pages.Count(), Pages: map[uint32]*pages.Page{}}
	o = p.try(ctx, base, env, program, false, budget, func(c *conn) { c.file.moveTo(&changes) })
	o.Err = asShortage(o.Err)
	return changes, o
}

// FreePages returns how many of a database's pages hold nothing. If it can't be read, it has none.
func FreePages(src pages.Source) (free uint32) {
	inHeader(src, func(first *pages.Page) { free = word(first, freeCount) - progressIn(first).Parked })
	return free
}

// inHeader shows look the first page, unless that can't be read.
func inHeader(src pages.Source, look func(first *pages.Page)) {
	if src.Count() == 0 {
		return
	}
	first := pages.Borrow(src, 0)
	if first == nil {
		first = pages.New()
		defer pages.Recycle(first)
		if src.Read(0, first) != nil {
			return
		}
	}
	look(first)
}

// UsedBytes is a database's size without its free pages, which hold zeros and so take no disk.
func UsedBytes(src pages.Source) int64 { return int64(src.Count()-FreePages(src)) * pages.Size }

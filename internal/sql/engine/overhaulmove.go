package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/disk/pages"
)

// A page that an [Overhaul] has changed gets a new place in the strand, and so does each page that leads to one. Only a root
// that was in a tree before keeps its number, and is written by the switch. Pages are known here by their numbers in the
// overhaul's file, which count from 1.

// move is where the pages of one run go.
type move struct {
	// moving lists those that get new places, each after all that it points to, except that an overflow page comes just before the next.
	moving  []uint32
	isMoved pageSet
	// places is by number. So many of moving have one, and so many have been copied there.
	places         []uint32
	placed, copied int
	keptRoots      []uint32
	newRoots       []newRoot
	// freed are the pages that the program has left free.
	freed pageSet
	// readBy has, by number, how many pages had been read when each was last written.
	readBy []uint32
}

// newRoot is a root that moves, and the row of the schema that names it.
type newRoot struct {
	number uint32
	row    int64
}

// cachedPages is the size of the program's cache, and so the longest that a page waits to be written.
const cachedPages = 256

var draftCache = strconv.Itoa(cachedPages)

func (o *Overhaul) noteSource(number uint32) {
	o.readBy = grown(o.readBy, number)
	o.readBy[number] = uint32(len(o.base.order))
}

// plan follows the program's commit. Afterwards the file has every page that moves, but for the schema's.
func (o *Overhaul) plan(ctx context.Context, c *conn) error {
	var roots [][]any
	err := c.guard(ctx, func() (err error) {
		roots, err = c.query(`SELECT rootpage, rowid FROM main.sqlite_schema WHERE rootpage > 0`)
		return cmp.Or(err, o.noteCounters(c))
	})
	for _, row := range roots {
		root := newRoot{uint32(integer(row[0])), integer(row[1])}
		if err = cmp.Or(asFault(err), o.collectTree(ctx, root.number)); o.isMoved.has(root.number) {
			o.newRoots = append(o.newRoots, root)
		}
	}
	if err != nil {
		return err
	}
	return o.takeFreed()
}

// takeFreed empties the file's free list, which may have pages that the strand has since used.
func (o *Overhaul) takeFreed() error {
	free, err := freeSet(o.spill, math.MaxUint32, true)
	for number := range free.all() {
		o.freed.add(number)
		err = cmp.Or(err, o.base.use(number))
	}
	first := new(pages.Page)
	if err = cmp.Or(err, o.spill.Read(0, first)); err != nil {
		return err
	}
	setWord(first, firstTrunk, 0)
	setWord(first, freeCount, 0)
	return o.spill.Put(0, first)
}

// visit returns nil for a page that SQLite never came to, and so changed nothing behind.
func (o *Overhaul) visit(number uint32) (*pages.Page, error) {
	if number < 1 || number > o.spill.Count() {
		return nil, errMalformedTree
	}
	if number > 1 && !o.spill.Has(number-1) && !o.fence.isUsed(number) {
		return nil, nil //nolint:nilnil // as it says
	}
	page := pages.New()
	return page, cmp.Or(o.base.use(number), o.spill.Read(number-1, page))
}

func (o *Overhaul) collectTree(ctx context.Context, root uint32) error {
	if slices.Contains(o.base.hidden, root) {
		return nil
	}
	changed, err := o.collect(ctx, root, 0)
	if changed && (root == 1 || o.base.holds(root)) {
		o.keptRoots = append(o.keptRoots, root)
	} else if changed {
		o.addMoving(root)
	}
	return err
}

func (o *Overhaul) addMoving(number uint32) {
	o.moving = append(o.moving, number)
	o.isMoved.add(number)
}

// collect lists what moves beneath a page of a b-tree, and reports whether the page itself changes.
func (o *Overhaul) collect(ctx context.Context, number uint32, depth int) (changed bool, _ error) {
	page, err := o.visit(number)
	if page == nil || err != nil || depth > maxTreeDepth || ctx.Err() != nil {
		if depth > maxTreeDepth {
			err = errMalformedTree
		}
		return false, cmp.Or(err, ctx.Err())
	}
	defer pages.Recycle(page)
	before := len(o.moving)
	children, cells := linksOf(page)
	if len(children) > 0 { // the rightmost is listed first
		children = append(children[1:], children[0])
	}
	for _, child := range children {
		if changed, err := o.collect(ctx, child, depth+1); err != nil {
			return false, err
		} else if changed {
			o.addMoving(child)
		}
	}
	for _, c := range cells {
		if err := o.collectOverflow(c.overflow, c.rest); err != nil {
			return false, err
		}
	}
	if changed = o.spill.Has(number - 1); changed || len(o.moving) == before {
		return changed, nil
	}
	return true, o.spill.Put(number-1, page)
}

// collectOverflow lists the pages that hold so many more bytes of a record, as far as the last that has changed.
func (o *Overhaul) collectOverflow(next uint32, rest int) error {
	var chain []uint32
	moving := 0
	for ; rest > 0; rest -= pages.Size - 4 {
		page, err := o.visit(next)
		if err != nil {
			return err
		} else if page == nil {
			break
		}
		if chain = append(chain, next); o.spill.Has(next - 1) {
			moving = len(chain)
			if unused := page[min(4+rest, pages.Size):]; !slices.Equal(unused, pages.Blank[:len(unused)]) {
				clear(unused) // which may be of a row that the program has deleted
				err = o.spill.Put(next-1, page)
			}
		}
		next = word(page, 0)
		if pages.Recycle(page); err != nil {
			return err
		}
	}
	for _, number := range chain[:moving] {
		if o.addMoving(number); !o.spill.Has(number - 1) {
			page := new(pages.Page)
			if err := o.spill.Read(number-1, page); err != nil {
				return err
			} else if err := o.spill.Put(number-1, page); err != nil {
				return err
			}
		}
	}
	return nil
}

// Left is how many pages have yet to be copied. It follows a Run that has written.
func (o *Overhaul) Left() int { return len(o.moving) - o.copied }

// Needs is how many more pages than now will be in use at the most, with their trunks.
func (o *Overhaul) Needs() uint32 {
	lacking := max(len(o.moving)-len(o.leaves), 0)
	return uint32(lacking + (lacking+leavesPerTrunk-1)/leavesPerTrunk)
}

// Copy writes up to so many pages. It returns their [pages.Encoder.Sources].
func (o *Overhaul) Copy(most int) (sources []uint32, _ error) {
	end := min(o.copied+most, len(o.moving))
	sources = o.sourcesOf(o.moving[o.copied:end])
	return sources, o.writer.beneathSQLite(func(first *pages.Page) error {
		o.writer.parked.Done, o.writer.parked.Total = uint32(end), uint32(len(o.moving))
		return o.copyUpTo(first, end)
	})
}

// sourcesOf returns the pages that the program read just before it wrote most of some others, as it does to copy a table. They count from 0.
func (o *Overhaul) sourcesOf(numbers []uint32) (sources []uint32) {
	var times []int
	for _, number := range numbers {
		if int(number) < len(o.readBy) {
			times = append(times, int(o.readBy[number]))
		}
	}
	if slices.Sort(times); len(times) == 0 {
		return nil
	}
	// Interior pages, and the last of a table, are written long after the rest.
	from, to := times[0], times[len(times)*7/8]
	if from == to && len(times) > 1 { // it read nothing meanwhile, as when it writes what it has sorted
		return nil
	}
	for _, number := range o.base.order[max(from-cachedPages, 0):min(to, from+2*len(numbers))] {
		sources = append(sources, number-1)
	}
	return sources
}

func (o *Overhaul) copyUpTo(first *pages.Page, end int) error {
	invariant.Check(o.writer.fence == o.fence, "an overhaul writes to the strand only behind its own fence")
	o.places = grown(o.places, o.spill.Count())
	for ; o.placed < min(end+1, len(o.moving)); o.placed++ { // one more, to which an overflow page may lead
		for o.placed >= len(o.leaves) {
			trunk, leaves, err := o.writer.parkMore(first, len(o.moving)-o.placed)
			if err != nil {
				return err
			}
			o.trunks, o.leaves = append(o.trunks, trunk), append(o.leaves, leaves...)
		}
		o.places[o.moving[o.placed]] = o.leaves[o.placed]
	}
	for ; o.copied < end; o.copied++ {
		page, err := o.relinked(o.moving[o.copied])
		if err != nil {
			return err
		}
		o.writer.put(o.places[o.moving[o.copied]], page)
	}
	return nil
}

// relinked returns a page with the new places of those that it points to.
func (o *Overhaul) relinked(number uint32) (*pages.Page, error) {
	page := pages.New()
	err := o.spill.Read(number-1, page)
	if err != nil {
		return nil, err
	}
	relink := func(at int) {
		to := word(page, at)
		if o.isMoved.has(to) && o.places[to] != 0 {
			binary.BigEndian.PutUint32(page[at:], o.places[to])
		} else if !o.base.holds(to) || o.isMoved.has(to) || o.freed.has(to) || o.spill.Has(to-1) {
			err = errMalformedTree // whatever stays must be the strand's own page, unchanged
		}
	}
	if page[0] != 0 { // or it is an overflow page, since no number is so high
		walkPage(page, relink, func(_, end, rest int) {
			if rest > 0 {
				relink(end)
			}
		})
	} else if word(page, 0) != 0 {
		relink(0)
	}
	return page, err
}

// Switch commits the program, once nothing is Left and unless it is Broken. After a failure the old trees are still in place.
func (o *Overhaul) Switch() error {
	invariant.Check(o.Left() == 0, "the roots switch only once all that is beneath them has been copied")
	w := o.writer
	o.base.pages = &w.batch
	err := o.finishDraft()
	if err == nil {
		err = cmp.Or(o.takeFreed(), o.collectTree(context.Background(), 1))
	}
	if counters := o.base.counters.root; err == nil && counters != 0 {
		err = o.collectTree(context.Background(), counters)
	}
	if err != nil {
		return err
	}
	return w.beneathSQLite(func(first *pages.Page) error {
		if err := o.copyUpTo(first, len(o.moving)); err != nil {
			return err
		}
		roots := make([]*pages.Page, len(o.keptRoots))
		for i, number := range o.keptRoots {
			var err error
			if roots[i], err = o.relinked(number); err != nil {
				return err
			}
		}
		if o.Broken() {
			return errBroken
		}
		for i, number := range o.keptRoots {
			if number > 1 {
				w.put(number, roots[i])
				continue
			}
			// The counts of changes, pages and free pages stay the strand's.
			copy(first[freeCount+4:parkedField], roots[i][freeCount+4:])
			copy(first[fileHeader:], roots[i][fileHeader:])
		}
		if cookie := w.conn.file.schemaCookie(); word(first, cookieField) == cookie { // an IndexBuild has seen none of its rows
			setWord(first, cookieField, cookie+1)
		}
		o.parkReplaced()
		w.conn.close()
		if w.conn, w.tables[AnyTable] = nil, struct{}{}; w.steps != nil {
			step := &w.steps[len(w.steps)-1]
			step.Rows, step.Unrecorded, step.Footprint = nil, true, append(step.Footprint, o.footprint...)
		}
		return nil
	})
}

// parkReplaced makes the parked pages those that the strand no longer needs.
func (o *Overhaul) parkReplaced() {
	invariant.Check(o.placed == len(o.moving) && o.copied == o.placed, "the old pages are given up only once each new one is in its place")
	unneeded := slices.Concat(o.trunks, o.leaves[o.placed:])
	for number := range o.base.count + 1 {
		if o.base.holds(number) && (o.freed.has(number) || o.isMoved.has(number)) {
			unneeded = append(unneeded, number)
		}
	}
	o.writer.parked = parking{}
	for part := range slices.Chunk(unneeded, 1+leavesPerTrunk) {
		o.writer.parkTrunk(part[0], part[1:])
	}
}

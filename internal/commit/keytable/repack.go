package keytable

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	// A page that is full or sparse shares out its keys with this many on each side, and a page is added only when they
	// are all fuller than packedBytes. So pages are about nine tenths full, where splitting one in two would leave a third unused.
	neighbours  = 3
	packedBytes = pageBytes * 97 / 100
	sparseBytes = pageBytes * 70 / 100

	// One new key in sweepEvery also has some other page tidied, since its member may never write again.
	// It goes on, for up to maxSweeps pages, while they need it.
	sweepEvery, maxSweeps = 16, 4
	// maxFreedBytes bounds the large outcomes that one new key erases or drops, since their pages are overwritten in its entry.
	// A few pages of keys may have a gigabyte of them.
	maxFreedBytes = 1 << 20

	selectBefore = selectPages + `WHERE first < ? ORDER BY first DESC LIMIT ?`
	selectAfter  = selectPages + `WHERE first > ? AND first < x'ff' ORDER BY first LIMIT ?`
	selectAny    = selectPages + `WHERE id >= (SELECT low + ? % (high - low + 1) FROM (SELECT
		(SELECT min(id) FROM strand_private_key_pages WHERE id > 0) AS low, (SELECT max(id) FROM strand_private_key_pages) AS high)) ORDER BY id LIMIT 1`
)

// Tidying says what a page loses when it is rewritten.
type Tidying struct {
	// Keys that had expired by DropBy go.
	DropBy time.Time
	// The outcomes of those that had by EraseBy become what Erase makes of them, which takes at most [MaxStub] bytes.
	// A page is rewritten only for that if it has one which had expired by Overdue. Most fill up sooner.
	EraseBy, Overdue time.Time
	Erase            func(outcome []byte) ([]byte, error)
}

// tidier rewrites pages.
type tidier struct {
	programs.System
	dropBy, eraseBy, overdue uint64
	erase                    func([]byte) ([]byte, error)
	// stubs has those of the forms that it has erased.
	stubs map[form]form
	// freed counts the bytes of the large outcomes that it has deleted.
	freed int
}

func newTidier(s programs.System, t Tidying) tidier {
	return tidier{System: s, dropBy: seconds(t.DropBy), eraseBy: seconds(t.EraseBy), overdue: seconds(t.Overdue), erase: t.Erase}
}

func (t *tidier) isDue(p *page) bool { return p.hasExpired(t.dropBy) || p.hasUnerased(t.overdue) }

// pagesPerStep keeps a step of [Tidy] to a few milliseconds.
const pagesPerStep = 32

// Tidy tidies a few pages, from the one that holds a place on. It returns where to go on, or nil after the last.
// A single zero is the first place. After an error, the caller must undo s.
func Tidy(s programs.System, from []byte, tidying Tidying) ([]byte, error) {
	t := newTidier(s, tidying)
	for range pagesPerStep {
		at, err := queryOne(s, selectPage, from)
		if err != nil {
			return nil, err
		}
		p, err := parse(at.data)
		if err != nil {
			return nil, err
		}
		if t.isDue(&p) { // it may then hold other keys, so it is looked at again
			if err := t.rewrite(at); err != nil || t.freed >= maxFreedBytes {
				return from, err
			}
			continue
		}
		next, err := query(s, selectAfter, at.first, int64(1))
		if len(next) == 0 || err != nil {
			return nil, err
		}
		from = next[0].first
	}
	return from, nil
}

// scratch holds the records of the pages that are being rewritten.
type scratch struct{ own, all []record }

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// sweep takes a new key's name as its random numbers, so it needs no state, and goes on where a leader never stays awake.
func (t *tidier) sweep(random [nameBytes]byte) error {
	if random[0]%sweepEvery != 0 {
		return nil
	}
	for i := 0; i < maxSweeps && t.freed < maxFreedBytes; i++ {
		at, err := queryOne(t.System, selectAny, int64(binary.BigEndian.Uint32(random[1+i:])))
		if err != nil {
			return err
		}
		if p, err := parse(at.data); err != nil || !t.isDue(&p) {
			return err
		}
		if err := t.rewrite(at); err != nil {
			return err
		}
	}
	return nil
}

// rewrite packs a page afresh, with any new records in place of those that their keys had.
func (t *tidier) rewrite(at row, added ...record) (err error) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	if s.own, err = unpack(s.own[:0], at.data); err != nil {
		return err
	}
	had := len(s.own)
	for _, r := range added {
		if i, found := slices.BinarySearchFunc(s.own, r.place, record.compare); found {
			s.own[i] = r
		} else {
			s.own = slices.Insert(s.own, i, r)
		}
	}
	if s.own, err = t.tidy(s.own, 0); err != nil {
		return err
	}
	// A sparse page that is filling needs no neighbours. In a small strand every member's first key comes this way.
	if count, size := fitting(s.own, pageBytes); count == len(s.own) && (size >= sparseBytes || count > had) {
		return overwrite(t.System, at.id, pack(s.own))
	}
	before, err := query(t.System, selectBefore, at.first, int64(neighbours))
	if err != nil {
		return err
	}
	after, err := query(t.System, selectAfter, at.first, int64(neighbours))
	if err != nil {
		return err
	}
	slices.Reverse(before)
	if s.all, err = t.tidied(s.all[:0], before...); err != nil {
		return err
	}
	if s.all, err = t.tidied(append(s.all, s.own...), after...); err != nil {
		return err
	}
	return t.replace(slices.Concat(before, []row{at}, after), divide(s.all))
}

// tidied appends the records of pages that are about to be rewritten.
func (t *tidier) tidied(records []record, pages ...row) (_ []record, err error) {
	kept := len(records)
	for _, p := range pages {
		if records, err = unpack(records, p.data); err != nil {
			return nil, err
		}
	}
	return t.tidy(records, kept)
}

// tidy drops and erases, but passes over the first so many records.
func (t *tidier) tidy(records []record, kept int) ([]record, error) {
	for _, r := range records[kept:] {
		var err error
		switch isDropped := r.numbers[expiry] <= t.dropBy; {
		case r.form.isLarge() && t.freed >= maxFreedBytes:
		case isDropped:
			if _, err = t.takeOutcome(&r); err == nil {
				continue
			}
		case r.numbers[expiry] <= t.eraseBy && !r.form.isStub():
			r.form, err = t.stubOf(&r)
		}
		if err != nil {
			return nil, err
		}
		records[kept] = r
		kept++
	}
	return records[:kept], nil
}

// takeOutcome deletes a record's outcome if that is large, and returns it if so.
func (t *tidier) takeOutcome(r *record) ([]byte, error) {
	if !r.form.isLarge() {
		return nil, nil
	}
	large, err := queryOne(t.System, deleteLarge, r.largeName())
	t.freed += len(large.data)
	return large.data, err
}

func (t *tidier) stubOf(r *record) (form, error) {
	if stub, known := t.stubs[r.form]; known {
		return stub, nil
	}
	outcome, err := t.takeOutcome(r)
	if !r.form.isLarge() {
		outcome, err = r.form.fill(r.rowID())
	}
	if err == nil {
		outcome, err = t.erase(outcome)
	}
	stub := formOf(outcome, 0)
	switch {
	case err != nil:
		return "", err
	case !stub.isStub():
		panic("keytable: an erased outcome is too large")
	case r.form.isLarge():
	case t.stubs == nil:
		t.stubs = map[form]form{r.form: stub}
	default:
		t.stubs[r.form] = stub
	}
	return stub, nil
}

// divide shares records out evenly among as few pages as leave some room in each. There is at least one.
func divide(records []record) (shares [][]record) {
	pages, total := 0, 0
	for rest := records; len(rest) > 0; pages++ {
		count, size := fitting(rest, packedBytes)
		rest, total = rest[count:], total+size
	}
	for ; len(records) > 0 || len(shares) == 0; pages-- {
		limit := pageBytes
		if pages > 1 {
			limit = min(total/pages+fixedBytes+halfBytes, pageBytes)
		}
		count, size := fitting(records, limit)
		shares, records, total = append(shares, records[:count]), records[count:], total-size
	}
	return shares
}

// replace puts shares in the place of adjacent pages. The first keeps its lower bound, so together they cover the same keys.
func (t *tidier) replace(old []row, shares [][]record) error {
	for _, spare := range old[min(len(shares), len(old)):] {
		if err := t.Exec(deletePage, spare.id); err != nil {
			return err
		}
	}
	if err := t.Exec(updatePage, pack(shares[0]), old[0].id); err != nil {
		return err
	}
	for i := 1; i < len(shares); i++ {
		var id any // SQLite picks a new page's
		if i < len(old) {
			id = old[i].id
		}
		// This deletes any later page that still has the same bound, and that one's turn brings it back.
		if err := t.Exec(replacePage, id, shares[i][0].bytes(), pack(shares[i])); err != nil {
			return err
		}
	}
	return nil
}

// Package keytable stores the outcomes of a strand's idempotency keys, in about 26 bytes each.
//
// Every replica holds every key, so that a strand which is recovered from any copy still knows them all. A row for each,
// with its index, would take three times the room. So the keys are sorted by member and name, and packed into rows that
// each fill one database page. A new key costs one query and one update in place. docs/formats/keys.md gives the bytes.
package keytable

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	table = "strand_private_key_pages"
	// A page holds the keys from its first to the next page's. Rows with negative ids hold outcomes that are too large for a page.
	createTable = `CREATE TABLE strand_private_key_pages(id INTEGER PRIMARY KEY, first BLOB NOT NULL UNIQUE, data BLOB NOT NULL)`
	selectPages = `SELECT id, first, data FROM strand_private_key_pages `
	selectPage  = selectPages + `WHERE first <= ? ORDER BY first DESC LIMIT 1`
	updatePage  = `UPDATE strand_private_key_pages SET data = ? WHERE id = ?`
	replacePage = `REPLACE INTO strand_private_key_pages VALUES(?, ?, ?)`
	deletePage  = `DELETE FROM strand_private_key_pages WHERE id = ?`

	insertLarge = `INSERT INTO strand_private_key_pages VALUES((SELECT min(min(id), 0) - 1 FROM strand_private_key_pages), ?, ?)`
	selectLarge = selectPages + `WHERE first = ?`
	deleteLarge = `DELETE FROM strand_private_key_pages WHERE first = ? RETURNING id, first, data`
)

var errDamaged = errors.New("the table of idempotency keys is damaged")

// Entry is what a key holds.
type Entry struct {
	// Digest tells the key's transaction from others. A key from before level 3 has only the low half, and 0 above.
	Digest   uint64
	Position uint64
	// Outcome is all the rest. The keys of a page share one copy of it if they differ only in RowID.
	Outcome []byte
	// RowID is a number that Outcome may hold as a varint, or 0.
	RowID int64
	// Expiry is read, and not given.
	Expiry time.Time
}

// nameBytes is how much of a key's SHA-256 is kept. Names are compared only within one member, so nobody can make
// another's collide. By accident, a new key of a member that has a million meets one of them once in 5×10¹⁵ times.
const nameBytes = 9

// place is where a key sorts.
type place struct {
	member string
	name   [nameBytes]byte
}

func placeOf(member, key string) place {
	sum := sha256.Sum256([]byte(member + "\x00" + key))
	return place{member, [nameBytes]byte(sum[:])}
}

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.member, q.member), bytes.Compare(p.name[:], q.name[:]))
}

// bytes sort as places do, since no member's id holds a zero.
func (p place) bytes() []byte { return slices.Concat([]byte(p.member), []byte{0}, p.name[:]) }

// largeName names the row of a large outcome. It sorts after every page.
func (p place) largeName() []byte { return append([]byte{0xff}, p.bytes()...) }

// row is one of the table's.
type row struct {
	id          int64
	first, data []byte
}

func query(s programs.System, sql string, args ...any) ([]row, error) {
	found, err := s.Query(sql, args...)
	rows := make([]row, len(found))
	for i, columns := range found {
		rows[i].id, _ = columns[0].(int64)
		rows[i].first, _ = columns[1].([]byte)
		rows[i].data, _ = columns[2].([]byte)
	}
	return rows, err
}

func queryOne(s programs.System, sql string, args ...any) (row, error) {
	rows, err := query(s, sql, args...)
	if len(rows) == 0 || err != nil {
		return row{}, cmp.Or(err, errDamaged)
	}
	return rows[0], nil
}

// Create adds the table, with one page for all keys.
func Create(s programs.System) error {
	if err := s.Exec(createTable); err != nil {
		return err
	}
	return s.Exec(replacePage, int64(1), []byte{0}, pack(nil))
}

// Exists reports whether a database has the table.
func Exists(s programs.System) (bool, error) {
	found, err := s.Query(`SELECT 1 FROM sqlite_schema WHERE name = 'strand_private_key_pages'`)
	return len(found) > 0, err
}

// Slot is a key's place in the table. It is valid until the table next changes.
type Slot struct {
	place
	row  row
	page page
	// buffer may hold the row's bytes, until Fill.
	buffer *pages.Page
	// index is that of the key's record in the page, or of the one that it would go before.
	index int
	// Taken says that the key has an entry.
	Taken bool
}

// Find returns the slot of a member's key. An entry is found until it has been dropped.
func Find(s programs.System, member, key string) (*Slot, error) { return placeOf(member, key).find(s) }

func (p place) find(s programs.System) (slot *Slot, err error) {
	slot = &Slot{place: p, buffer: pages.New()}
	if found, ok := s.TryFloor(table, slot.bytes(), slot.buffer[:]); ok {
		slot.row = row{found.ID, found.Name, found.Value}
	} else if slot.row, err = queryOne(s, selectPage, slot.bytes()); err != nil {
		return nil, err
	}
	if slot.page, err = parse(slot.row.data); err != nil {
		return nil, err
	}
	slot.index, slot.Taken = slot.page.search(slot.place)
	return slot, nil
}

// Entry returns that of a slot which is taken.
func (slot *Slot) Entry(s programs.System) (Entry, error) {
	r, err := slot.page.record(slot.member, slot.index)
	if err != nil {
		return Entry{}, err
	}
	return r.entry(s)
}

func (r *record) withoutOutcome() Entry {
	return Entry{Digest: r.digest, Position: r.numbers[position], Expiry: time.Unix(int64(r.numbers[expiry]), 0)}
}

func (r *record) entry(s programs.System) (e Entry, err error) {
	e = r.withoutOutcome()
	if r.form.isLarge() {
		large, err := queryOne(s, selectLarge, r.largeName())
		e.Outcome = large.data
		return e, err
	}
	if r.form.hasRowID() {
		e.RowID = r.rowID()
	}
	e.Outcome, err = r.form.fill(e.RowID)
	return e, err
}

// Fill gives a slot an entry, in place of any that it had. That expires no sooner than a life after from. It tidies a few pages too.
// After an error, the caller must undo s.
func (slot *Slot) Fill(s programs.System, e Entry, from time.Time, life time.Duration, tidying Tidying) error {
	t, expires := newTidier(s, tidying), roundedExpiry(from, life)
	invariant.Check(slot.buffer != nil, "a slot is filled once, since that changes its page")
	defer pages.Recycle(slot.buffer)
	slot.buffer = nil
	r := record{place: slot.place, digest: e.Digest, form: formOf(e.Outcome, e.RowID)}
	r.numbers[position], r.numbers[expiry] = e.Position, expires
	r.setRowID(e.RowID)
	if slot.Taken {
		if _, err := query(s, deleteLarge, slot.largeName()); err != nil {
			return err
		}
	}
	if r.form.isLarge() {
		if err := s.Exec(insertLarge, slot.largeName(), e.Outcome); err != nil {
			return err
		}
	}
	var err error
	if slot.Taken || t.isDue(&slot.page) || !slot.page.insert(slot.index, r) {
		err = t.rewrite(slot.row, r)
	} else {
		err = overwrite(s, slot.row.id, slot.row.data)
	}
	if err != nil {
		return err
	}
	return t.sweep(slot.name)
}

func overwrite(s programs.System, id int64, data []byte) error {
	if s.TryOverwrite(table, id, data) {
		return nil
	}
	return s.Exec(updatePage, data, id)
}

// ExpirySteps says that an expiry is late by less than a 32nd of the life, so that one byte tells apart those of a few lives.
const ExpirySteps = 32

func roundedExpiry(from time.Time, life time.Duration) uint64 {
	step := uint64(1) << bits.Len64(uint64(life/time.Second)/(2*ExpirySteps))
	return (seconds(from.Add(life))/step + 1) * step
}

func seconds(t time.Time) uint64 { return uint64(max(t.Unix(), 0)) }

package keytable

import (
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
)

// Name stands for a key, whose text is not kept.
type Name struct {
	Member string
	Hash   [nameBytes]byte
	// Expiry is in Unix seconds.
	Expiry uint64
}

// Each calls visit with the name and position of every key whose outcome is wanted.
func Each(s programs.System, wanted func(outcome []byte) bool, visit func(Name, uint64)) error {
	const pagesPerQuery = 64
	var records []record
	for after := int64(0); ; {
		rows, err := query(s, selectPages+`WHERE id > ? ORDER BY id LIMIT ?`, after, int64(pagesPerQuery))
		if len(rows) == 0 || err != nil {
			return err
		}
		records = records[:0]
		for _, at := range rows {
			if records, err = unpack(records, at.data); err != nil {
				return err
			}
			after = at.id
		}
		for _, r := range records {
			e, err := r.entry(s)
			if err != nil {
				return err
			}
			if wanted(e.Outcome) {
				visit(Name{r.member, r.name, r.numbers[expiry]}, e.Position)
			}
		}
	}
}

// Adopt gives an entry to a key that another table has named, unless that had expired by earliest, or stands accepts one
// that it has here. After an error, the caller must undo s.
func Adopt(s programs.System, n Name, e Entry, earliest time.Time, stands func(Entry) bool) error {
	if n.Expiry <= seconds(earliest) {
		return nil
	}
	slot, err := place{n.Member, n.Hash}.find(s)
	if err != nil {
		return err
	}
	if slot.Taken {
		own, err := slot.Entry(s)
		if err != nil || stands(own) {
			return err
		}
		n.Expiry = max(n.Expiry, seconds(own.Expiry))
	}
	return slot.fill(tidier{System: s, now: seconds(earliest)}, e, n.Expiry)
}

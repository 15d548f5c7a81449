package keytable

import (
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Bytes returns about how much of a database its keys take.
func Bytes(s programs.System) (int64, error) {
	if exists, err := Exists(s); !exists {
		return 0, err
	}
	// The pages are counted in the index, so that none of them is read.
	sums, err := s.Query(`SELECT (SELECT count(*) * ? FROM strand_private_key_pages WHERE first < x'ff') +
		(SELECT coalesce(sum(length(data)), 0) FROM strand_private_key_pages WHERE id < 0)`, int64(pages.Size))
	if err != nil {
		return 0, err
	}
	total, _ := sums[0][0].(int64)
	return total, nil
}

// Sample calls visit with the entries of at most so many pages, from all over the table, and reports whether those were all.
// A large outcome is not read, and so is nil.
func Sample(s programs.System, most int64, visit func(Entry)) (isWhole bool, _ error) {
	const stride = 2654435761 // a prime, so that a small table is read whole
	seen := map[int64]bool{}
	for i := range most {
		at, err := queryOne(s, selectAny, i*stride)
		if err != nil {
			return false, err
		} else if seen[at.id] {
			continue
		}
		records, err := unpack(nil, at.data)
		if err != nil {
			return false, err
		}
		seen[at.id] = true
		for _, r := range records {
			e := r.withoutOutcome()
			if !r.form.isLarge() {
				if e, err = r.entry(s); err != nil {
					return false, err
				}
			}
			visit(e)
		}
	}
	beyond, err := s.Query(`SELECT 1 FROM strand_private_key_pages WHERE id > 0 LIMIT 1 OFFSET ?`, int64(len(seen)))
	return len(beyond) == 0, err
}

// Name returns what [Each] gives for a member's key.
func Name(member, key string) []byte {
	p := placeOf(member, key)
	return p.name[:]
}

// Each calls visit with every key's name and entry, until that fails.
func Each(s programs.System, visit func(name []byte, e Entry) error) error {
	for after := int64(0); ; {
		rows, err := query(s, selectPages+`WHERE id > ? ORDER BY id LIMIT 1`, after)
		if len(rows) == 0 {
			return err
		}
		records, err := unpack(nil, rows[0].data)
		for i := 0; err == nil && i < len(records); i++ {
			var e Entry
			if e, err = records[i].entry(s); err == nil {
				err = visit(records[i].name[:], e)
			}
		}
		if after = rows[0].id; err != nil {
			return err
		}
	}
}

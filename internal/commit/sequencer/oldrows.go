package sequencer

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Below [level.SmallKeys], a key's outcome was a row of strand_private_keys. Its name is a hash of the member and the key, so
// no migration can move it to package keytable. Such rows are read until they expire, and never written.

// oldKeysRemain names a row of the table of sessions, which lasts as long as they do. A newer strand lacks their table.
const oldKeysRemain = "old keys"

const oldKeyLifetime = 30 * 24 * time.Hour

// oldRows is what a leader knows of those rows.
type oldRows struct {
	// isAll says that the strand has no other keys yet.
	isAll          bool
	known, areLeft bool
	// nextSweep is when the first of them expires, or earlier.
	nextSweep time.Time
}

// startSmallKeys is the migration to [level.SmallKeys].
func startSmallKeys(s programs.System) error {
	return errors.Join(keytable.Create(s),
		s.Exec(`INSERT INTO strand_private_sessions(name, state) SELECT ?, x'' FROM strand_private_keys LIMIT 1`, []byte(oldKeysRemain)))
}

func (o *oldRows) remain(s programs.System) (bool, error) {
	if !o.known {
		marks, err := s.Query(`SELECT 1 FROM strand_private_sessions WHERE name = ?`, []byte(oldKeysRemain))
		if err != nil {
			return false, err
		}
		o.known, o.areLeft = true, len(marks) > 0
	}
	return o.areLeft || o.isAll, nil
}

// sweep drops some rows that have expired. If s is undone, the worst is that they stay longer.
func (o *oldRows) sweep(s programs.System, now time.Time) error {
	if remain, err := o.remain(s); !remain || now.Before(o.nextSweep) {
		return err
	}
	err := errors.Join(
		s.Exec(`DELETE FROM strand_private_keys WHERE id < (SELECT min(id) + 16 FROM strand_private_keys) AND at < ?`, now.Add(-oldKeyLifetime).Unix()),
		// A row that a fast clock has dated goes to the back, or it would keep all that follow it.
		s.Exec(`UPDATE strand_private_keys SET id = (SELECT max(id) + 1 FROM strand_private_keys)
			WHERE id = (SELECT min(id) FROM strand_private_keys) AND at > ?`, now.Add(time.Hour).Unix()))
	if err != nil {
		return err
	}
	first, err := s.Query(`SELECT at FROM strand_private_keys ORDER BY id LIMIT 1`)
	if err != nil {
		return err
	}
	if len(first) == 0 {
		o.known = false
		return s.Exec(`DELETE FROM strand_private_sessions WHERE name = ?`, []byte(oldKeysRemain))
	}
	if at := time.Unix(column[int64](first[0], 0), 0); at.Before(now) {
		o.nextSweep = at.Add(oldKeyLifetime)
	}
	return nil
}

func oldKeyName(member, key string) []byte { return shortName([]byte(member), []byte(key)) }

// readOldRows returns those whose names start with a key's.
func readOldRows(s programs.System, member, key string) (found []keyRow, _ error) {
	name := oldKeyName(member, key)
	last := slices.Concat(name, bytes.Repeat([]byte{0xff}, oldSuffixBytes))
	rows, err := s.Query(`SELECT digest, verdict FROM strand_private_keys WHERE name BETWEEN ? AND ? ORDER BY name`, name, last)
	for _, columns := range rows {
		row := keyRow{new(wire.KeyOutcome), keptDigest(uint64(column[int64](columns, 0)))}
		if err := wire.Unmarshal(column[[]byte](columns, 1), row.KeyOutcome); err != nil {
			return nil, err
		}
		found = append(found, row)
	}
	return found, err
}

// markOldKeys follows the rows of a strand that had no level with one whose name is empty. Rows go in order, and it has
// their latest date, so it lasts until all of them have expired. Its digest is the date of the last commit that may
// be under a number alone.
func markOldKeys(s programs.System) error {
	lastUnplaced := int64(1) // long ago, where 0 would mean that nobody had looked
	if err := eachOldCommit(s, func(at int64, outcome *wire.KeyOutcome) {
		if !outcome.GetPlaced() {
			lastUnplaced = max(lastUnplaced, at)
		}
	}); err != nil {
		return err
	}
	return s.Exec(`INSERT INTO strand_private_keys(name, digest, at, verdict) SELECT x'', ?, max(at), x'' FROM strand_private_keys HAVING count(*) > 0`, lastUnplaced)
}

func eachOldCommit(s programs.System, visit func(at int64, outcome *wire.KeyOutcome)) error {
	const rowsAtOnce = 256
	for after := int64(0); ; {
		rows, err := s.Query(`SELECT id, at, verdict FROM strand_private_keys WHERE id > ? ORDER BY id LIMIT ?`, after, rowsAtOnce)
		if len(rows) == 0 || err != nil {
			return err
		}
		for _, row := range rows {
			after = column[int64](row, 0)
			outcome := new(wire.KeyOutcome)
			if err := wire.Unmarshal(column[[]byte](row, 2), outcome); err != nil {
				return err
			}
			if outcome.GetFailure() == nil && outcome.GetPosition() != 0 {
				visit(column[int64](row, 1), outcome)
			}
		}
	}
}

func hasNumberedRows(s programs.System) (bool, error) {
	marks, err := s.Query(`SELECT 1 FROM strand_private_keys WHERE name = x''`)
	return len(marks) > 0, err
}

// unplacedUntil returns when the last commit expires that may be under a number alone.
func (m *memory) unplacedUntil() (time.Time, error) {
	if !m.old.areLeft && !m.old.isAll { // as the search for the key has found
		return time.Time{}, nil
	}
	mark, err := m.row(`SELECT iif(digest = 0, at, digest) FROM strand_private_keys WHERE name = x''`)
	if mark == nil {
		return time.Time{}, err
	}
	return time.Unix(column[int64](mark, 0), 0).Add(oldKeyLifetime), err
}

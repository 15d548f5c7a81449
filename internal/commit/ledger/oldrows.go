package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Below level 2, a key's outcome was a row of strand_private_keys. Its name is a hash of the member and the key, so no migration
// can move it to package keytable. None is added any more. One that has been erased has its id negated, so both kinds stay in order of age.

// oldKeysRemain names a row of the table of sessions, which lasts as long as they do. A newer strand lacks their table.
const oldKeysRemain = "old keys"

const (
	oldKeyLifetime = 30 * 24 * time.Hour
	// So many are tidied with each new key, and in each step of a [Sweep].
	oldRowsPerKey, oldRowsPerStep = 16, 256
)

// oldRows is what a leader knows of those rows.
type oldRows struct {
	// isAll says that the strand has no other keys yet.
	isAll          bool
	known, areLeft bool
	// There is nothing to tidy before idleUntil, while keys are dropped by idleFor.
	idleUntil time.Time
	idleFor   int64
}

// StartSmallKeys is the migration to level 2.
func StartSmallKeys(s programs.System) error {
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

// tidy erases up to so many rows that are spent, and drops as many that are forgotten. It reports whether it found any.
// If s is undone, the worst is that they stay longer.
func (o *oldRows) tidy(s programs.System, t Terms, most int64) (bool, error) {
	dropBy := t.Forgettings.Horizon().SpentBy
	if remain, err := o.remain(s); !remain || t.Now.Before(o.idleUntil) && dropBy == o.idleFor {
		return false, err
	}
	erased, next, err := eraseOldRows(s, t.Now, most)
	if err != nil {
		return false, err
	}
	dropped, err := s.Query(`DELETE FROM strand_private_keys WHERE at <= ? AND
		id IN (SELECT id FROM strand_private_keys WHERE id < 0 ORDER BY id DESC LIMIT ?) RETURNING 1`, time.Unix(dropBy, 0).Add(-oldKeyLifetime).Unix(), most)
	if err != nil {
		return false, err
	}
	if !erased && len(dropped) == 0 {
		o.idleUntil, o.idleFor = next, dropBy
		return false, nil
	}
	o.known = false
	return true, s.Exec(`DELETE FROM strand_private_sessions WHERE name = ? AND NOT EXISTS(SELECT 1 FROM strand_private_keys)`, []byte(oldKeysRemain))
}

// eraseOldRows reports whether it has erased any, and when to look again.
func eraseOldRows(s programs.System, now time.Time, most int64) (erased bool, next time.Time, _ error) {
	rows, err := s.Query(`SELECT id, at, verdict FROM strand_private_keys WHERE id > 0 ORDER BY id LIMIT ?`, most)
	for _, row := range rows {
		id, at := column[int64](row, 0), time.Unix(column[int64](row, 1), 0)
		if at.After(now.Add(time.Hour)) { // a fast clock has dated it, so it goes to the back, or it would keep all that follow it
			return erased, now, s.Exec(`UPDATE strand_private_keys SET id = (SELECT max(id) + 1 FROM strand_private_keys) WHERE id = ?`, id)
		}
		if next = at.Add(oldKeyLifetime); next.After(now) {
			return erased, next, nil
		}
		left, err := []byte{}, error(nil)
		if stored := column[[]byte](row, 2); len(stored) > 0 { // or it is the row of [MarkOldKeys]
			left, err = erase(stored)
		}
		if err == nil {
			err = s.Exec(`UPDATE strand_private_keys SET id = -id, verdict = ? WHERE id = ?`, left, id)
		}
		if erased = true; err != nil {
			return false, now, err
		}
	}
	return erased, now.Add(oldKeyLifetime), err
}

func column[T any](row []any, i int) T {
	value, _ := row[i].(T)
	return value
}

func oldKeyName(member, key string) []byte {
	sum := sha256.Sum256([]byte(member + "\x00" + key))
	return sum[:16]
}

// readOldRows returns those whose names start with a key's.
func readOldRows(s programs.System, member, key string) (found []Row, _ error) {
	name := oldKeyName(member, key)
	last := slices.Concat(name, bytes.Repeat([]byte{0xff}, oldSuffixBytes))
	rows, err := s.Query(`SELECT verdict, digest, at FROM strand_private_keys WHERE name BETWEEN ? AND ? ORDER BY name`, name, last)
	for _, columns := range rows {
		row, err := decodeRow(column[[]byte](columns, 0), keptDigest(uint64(column[int64](columns, 1))), time.Unix(column[int64](columns, 2), 0).Add(oldKeyLifetime))
		if err != nil {
			return nil, err
		}
		found = append(found, row)
	}
	return found, err
}

// MarkOldKeys is the migration to level 1. It follows the rows with one whose name is empty. Rows go in order, and it has
// their latest date, so it outlasts them all. Its digest is the date of the last commit that may be under a number alone.
func MarkOldKeys(s programs.System) error {
	const rowsAtOnce = 256
	lastUnplaced := int64(1) // long ago, where 0 would mean that nobody had looked
	for after, more := int64(0), true; more; {
		rows, err := s.Query(`SELECT id, at, verdict FROM strand_private_keys WHERE id > ? ORDER BY id LIMIT ?`, after, rowsAtOnce)
		if err != nil {
			return err
		}
		for _, row := range rows {
			outcome := new(wire.KeyOutcome)
			if err := wire.Unmarshal(column[[]byte](row, 2), outcome); err != nil {
				return err
			}
			if after = column[int64](row, 0); outcome.GetFailure() == nil && outcome.GetPosition() != 0 && !outcome.GetPlaced() {
				lastUnplaced = max(lastUnplaced, column[int64](row, 1))
			}
		}
		more = len(rows) > 0
	}
	return s.Exec(`INSERT INTO strand_private_keys(name, digest, at, verdict) SELECT x'', ?, max(at), x'' FROM strand_private_keys HAVING count(*) > 0`, lastUnplaced)
}

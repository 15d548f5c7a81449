package sequencer

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Only this file knows how a key's outcome is stored. docs/formats/protocol.md describes it.

const createKeys = `CREATE TABLE strand_private_keys(id INTEGER PRIMARY KEY, name BLOB NOT NULL UNIQUE,
			digest INT NOT NULL, at INT NOT NULL, verdict BLOB NOT NULL)`

// keyRow is a key's outcome, with the [KeyDigest] of the transaction that had it.
type keyRow struct {
	*wire.KeyOutcome
	digest uint64
}

func (r keyRow) verdict() *wire.Verdict {
	return &wire.Verdict{
		Position: r.GetPosition(), Failure: r.GetFailure(), Results: r.GetResults(), ResultsLost: r.GetResultsLost(), OfKey: r.GetFailure() == nil,
	}
}

func keyName(member, key string) []byte { return shortName([]byte(member), []byte(key)) }

// keyRows returns the rows whose names start with a key's. There is at most one, unless they are those of oldkeys.go.
func (m *memory) keyRows(member, key string) (found []keyRow, err error) {
	err = m.writer.System(func(s programs.System) error {
		found, err = readKeyRows(s, member, key)
		return err
	})
	return found, err
}

func readKeyRows(s programs.System, member, key string) (found []keyRow, _ error) {
	name := keyName(member, key)
	last := slices.Concat(name, bytes.Repeat([]byte{0xff}, oldSuffixBytes))
	rows, err := s.Query(`SELECT digest, verdict FROM strand_private_keys WHERE name BETWEEN ? AND ? ORDER BY name`, name, last)
	for _, columns := range rows {
		row := keyRow{new(wire.KeyOutcome), uint64(column[int64](columns, 0))}
		if err := wire.Unmarshal(column[[]byte](columns, 1), row.KeyOutcome); err != nil {
			return nil, err
		}
		found = append(found, row)
	}
	return found, err
}

// insertKeyRow stores the outcome of a key that has none. It drops the oldest rows faster than they are added.
func (m *memory) insertKeyRow(member, key string, digest uint64, outcome *wire.KeyOutcome) error {
	return m.writer.System(func(s programs.System) error {
		err := cmp.Or(
			s.Exec(`DELETE FROM strand_private_keys WHERE id < (SELECT min(id) + 2 FROM strand_private_keys) AND at < ?`, m.clock.Add(-KeyLifetime).Unix()),
			// A row that a fast clock has dated goes to the back, or it would keep all that follow it.
			s.Exec(`UPDATE strand_private_keys SET id = (SELECT max(id) + 1 FROM strand_private_keys)
			WHERE id = (SELECT min(id) FROM strand_private_keys) AND at > ?`, m.clock.Add(time.Hour).Unix()))
		if err != nil {
			return err
		}
		// The strand's time may lag and then jump, so a key is dated by the latest time that it can be.
		at := task.Later(m.clock, m.latest)
		return s.Exec(`INSERT OR IGNORE INTO strand_private_keys(name, digest, at, verdict) VALUES(?, ?, ?, ?)`,
			keyName(member, key), int64(digest), at.Unix(), wire.Marshal(outcome))
	})
}

// markOldKeys follows the rows of a strand that had no level with one whose name is empty. Rows go in order, and it has
// their latest date, so it lasts until all of them have expired. Its digest is the date of the last commit that may
// be under a number alone.
func markOldKeys(s programs.System) error {
	const rowsAtOnce = 256
	lastUnplaced := int64(1) // long ago, where 0 would mean that nobody had looked
	for after := int64(0); ; {
		rows, err := s.Query(`SELECT id, at, verdict FROM strand_private_keys WHERE id > ? ORDER BY id LIMIT ?`, after, rowsAtOnce)
		if err != nil {
			return err
		}
		if len(rows) == 0 {
			break
		}
		for _, row := range rows {
			after = column[int64](row, 0)
			var outcome wire.KeyOutcome
			if err := wire.Unmarshal(column[[]byte](row, 2), &outcome); err != nil {
				return err
			}
			if outcome.GetFailure() == nil && outcome.GetPosition() != 0 && !outcome.GetPlaced() {
				lastUnplaced = max(lastUnplaced, column[int64](row, 1))
			}
		}
	}
	return s.Exec(`INSERT INTO strand_private_keys(name, digest, at, verdict) SELECT x'', ?, max(at), x'' FROM strand_private_keys HAVING count(*) > 0`, lastUnplaced)
}

func hasOldKeys(s programs.System) (bool, error) {
	marks, err := s.Query(`SELECT 1 FROM strand_private_keys WHERE name = x''`)
	return len(marks) > 0, err
}

// unplacedUntil returns when the last commit expires that may be under a number alone.
func (m *memory) unplacedUntil() (time.Time, error) {
	mark, err := m.row(`SELECT iif(digest = 0, at, digest) FROM strand_private_keys WHERE name = x''`)
	if mark == nil {
		return time.Time{}, err
	}
	return time.Unix(column[int64](mark, 0), 0).Add(KeyLifetime), err
}

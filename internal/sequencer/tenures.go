package sequencer

import (
	"bytes"
	"encoding/binary"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/pages"
)

// Each tenure that commits leaves a row, with a random name and the position that it went on from. One tenure's commits
// form one line, so these rows say whether a state descends from another, however far apart they are.

const (
	tenurePrefix  = "tenure" // with 8 random bytes, which is no other row's length
	insertTenure  = `INSERT INTO strand_private_sessions(name, state) VALUES(?, ?) ON CONFLICT DO NOTHING`
	selectTenures = `SELECT name, state FROM strand_private_sessions
		WHERE name > CAST('tenure' AS BLOB) AND name < CAST('tenurf' AS BLOB) AND length(name) = 14 ORDER BY id`
)

// signTenure precedes the cut of a batch. The first with a commit carries the row.
func (h *head) signTenure() error {
	if h.signed || h.position == h.openedAt {
		return nil
	}
	h.signed = true
	name := binary.BigEndian.AppendUint64([]byte(tenurePrefix), h.nonce)
	return h.writer.System(func(s engine.System) error {
		return s.Exec(insertTenure, name, binary.BigEndian.AppendUint64(nil, h.openedAt))
	})
}

// Forks reports whether a later state leaves the line of an earlier one before the given position, which is the earlier one's.
func Forks(pool *engine.Pool, earlier pages.Source, position uint64, later pages.Source) (bool, error) {
	own, err := tenuresIn(pool, earlier)
	if err != nil {
		return false, err
	}
	theirs, err := tenuresIn(pool, later)
	switch n := len(own); {
	case err != nil:
		return false, err
	case len(theirs) < n, n > 0 && !bytes.Equal(column[[]byte](own[n-1], 0), column[[]byte](theirs[n-1], 0)):
		return true, nil
	case len(theirs) == n:
		return false, nil
	default:
		return bytes.Compare(column[[]byte](theirs[n], 1), binary.BigEndian.AppendUint64(nil, position)) < 0, nil
	}
}

func tenuresIn(pool *engine.Pool, source pages.Source) (rows [][]any, _ error) {
	w, err := pool.NewWriter(source)
	if err != nil {
		return nil, err
	}
	defer w.Close()
	err = w.System(func(s engine.System) (err error) {
		rows, err = s.Query(selectTenures)
		return err
	})
	return rows, err
}

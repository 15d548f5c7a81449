package sequencer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Each tenure that commits leaves a row in the table of sessions, in the batch of its first commit. One tenure's commits
// form one line, which no rollback continues, since that ends the process. So these rows say whether a state descends
// from another, however far apart they are.

const (
	// maxTenures is how many rows are kept, in about 60 KB.
	maxTenures = 1024

	// A row's name is this prefix and its number, which is no other row's length.
	tenurePrefix  = "tenure"
	insertTenure  = `INSERT INTO strand_private_sessions(name, state) VALUES(?, ?)`
	deleteTenure  = `DELETE FROM strand_private_sessions WHERE name = ?`
	selectTenures = `SELECT name, state FROM strand_private_sessions
		WHERE name > CAST('tenure' AS BLOB) AND name < CAST('tenurf' AS BLOB) AND length(name) = 14 ORDER BY name DESC LIMIT ?`
)

type tenure struct {
	// number counts the strand's tenures from 1. Commits of earlier releases come before the first.
	number uint64
	// name is random. A term would not do, since a rollback can use one twice.
	name uint64
	// from is the position before its first commit.
	from uint64
}

func tenureRow(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(tenurePrefix), number)
}

// signTenure precedes the cut of a batch.
func (h *head) signTenure() error {
	if h.signed || h.position == h.openedAt {
		return nil
	}
	h.signed = true
	return h.writer.System(func(s programs.System) error { return addTenure(s, h.nonce, h.openedAt) })
}

// SignRecovery ends the last tenure at the position from which a recovery goes on.
func SignRecovery(s programs.System, from uint64) error { return addTenure(s, ids.Nonce(), from) }

// signLeap gives the positions that a tenure leaps over a row of their own, so that they pass for no tenure's commits.
func signLeap(s programs.System, name, from, to uint64) error {
	return errors.Join(addTenure(s, ^name, from), addTenure(s, name, to))
}

func (t tenure) isLeapOf(next tenure) bool { return t.name == ^next.name }

// addTenure does nothing if the last row is that tenure's already.
func addTenure(s programs.System, name, from uint64) error {
	last, err := lastTenures(s, 1)
	if err != nil {
		return err
	}
	number := uint64(1)
	if len(last) > 0 {
		if last[0].name == name {
			return nil
		}
		number = last[0].number + 1
	}
	state := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, name), from)
	if err := s.Exec(insertTenure, tenureRow(number), state); err != nil || number <= maxTenures {
		return err
	}
	return s.Exec(deleteTenure, tenureRow(number-maxTenures))
}

// lastTenures returns up to n, oldest first. Their numbers are consecutive.
func lastTenures(s programs.System, n int64) ([]tenure, error) {
	rows, err := s.Query(selectTenures, n)
	if err != nil {
		return nil, err
	}
	var tenures []tenure
	for _, row := range slices.Backward(rows) {
		number, state := binary.BigEndian.Uint64(column[[]byte](row, 0)[len(tenurePrefix):]), column[[]byte](row, 1)
		if len(state) != 16 {
			return nil, fmt.Errorf("the row of tenure %d has %d bytes", number, len(state))
		}
		tenures = append(tenures, tenure{number, binary.BigEndian.Uint64(state), binary.BigEndian.Uint64(state[8:])})
	}
	return tenures, nil
}

// TenureAt returns the name of the tenure that committed a position of a state, or 0 if the state no longer says, or never did.
func TenureAt(s programs.System, position uint64) (uint64, error) {
	tenures, err := lastTenures(s, maxTenures)
	for _, t := range slices.Backward(tenures) {
		if t.from < position {
			return t.name, nil
		}
	}
	return 0, err
}

// continues reports whether the tenures of a later state prove that it went on from a position of the given tenure,
// which is the zero value for a state that has none. Once that tenure's row has been dropped, nothing proves it.
func continues(later []tenure, own tenure, position uint64) bool {
	next := slices.Index(later, own) + 1
	if next == 0 {
		fromTheFirst := len(later) == 0 || later[0].number == 1
		if own.number != 0 || !fromTheFirst {
			return false
		}
	}
	return next == len(later) || later[next].from >= position
}

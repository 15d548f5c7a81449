package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

func ownerRow(device ids.Device) []byte { return []byte(ownerPrefix + device.String()) }

// recallDevicesKey is [memory.recallKeyFor] for a device that may have come back as a new member, since a recovery lost its
// admission. A key that a restored file has under its former member holds for it too. It learns nothing else of that member's.
func (h *head) recallDevicesKey(member string, j *job) (*wire.Verdict, error) {
	own, err := h.memory.recallKeyFor(member, j)
	if own != nil || err != nil || len(h.roster.Restores) == 0 {
		return own, err
	}
	return h.memory.recallFormerKey(j.from, j.tx, madeAt(j.tx, j.submit.GetOrdered(), h.memory.clock))
}

func (m *memory) recallFormerKey(device ids.Device, tx *wire.Transaction, made time.Time) (*wire.Verdict, error) {
	row, err := m.row(selectRow, ownerRow(device))
	if row == nil || err != nil {
		return nil, err
	}
	former, err := m.recallKeyAt(string(column[[]byte](row, 0)), tx, made)
	if !former.GetFailure().Is(failure.MaybeUndone) {
		former = nil
	}
	return former, err
}

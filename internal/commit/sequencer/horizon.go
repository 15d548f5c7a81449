package sequencer

import (
	"encoding/binary"
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A device below level 4 can't show that it follows a forgetting, so once the horizon has passed it, its keyed writes are
// refused until it is upgraded. A standing order therefore drops no keys while such a device is in use.

// heldRow names the row of the table of sessions that has a horizon's position, and the time until which that stays, in 8 bytes each.
const heldRow = "horizon held"

// holdSlack spares all but one write a day the row.
const holdSlack = 24 * time.Hour

// holdHorizon follows a keyed queued write from below level 4 that could be placed.
func (h *head) holdHorizon(s programs.System) error {
	until := h.open.now.Add(max(h.roster.KeyLifetime(), roster.DefaultKeyLifetime))
	if held, err := h.horizonHeldUntil(s); err != nil || held.After(until) {
		return err
	}
	row := binary.BigEndian.AppendUint64(nil, h.roster.Forgettings.Horizon().Position)
	return s.Exec(upsertRow, []byte(heldRow), binary.BigEndian.AppendUint64(row, uint64(until.Add(holdSlack).Unix())))
}

// horizonHeldUntil returns the zero time if an admin has moved the horizon since it was last held.
func (h *head) horizonHeldUntil(s programs.System) (until time.Time, _ error) {
	rows, err := s.Query(selectRow, []byte(heldRow))
	if len(rows) > 0 {
		if row := column[[]byte](rows[0], 0); len(row) == 16 && binary.BigEndian.Uint64(row) == h.roster.Forgettings.Horizon().Position {
			until = time.Unix(int64(binary.BigEndian.Uint64(row[8:])), 0)
		}
	}
	return until, err
}

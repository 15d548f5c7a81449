package strand

import (
	"fmt"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Keys crowd a strand once they take a tenth of its room, or crowdingBytes of every device that has a copy.
const crowdingShare, crowdingBytes = 10, 100 << 20

// CrowdedByKeys warns if idempotency keys take much of the strand's room. It opens the database, unlike [Strand.Status].
func (s *Strand) CrowdedByKeys() []string {
	head, err := s.reader.Show(s.local.Context(), txn.Stale)
	if err != nil {
		return nil // the status tells why there is no replica to read
	}
	defer head.Release()
	var bytes int64
	if err := s.local.Device.Pool.System(head.Base(), func(db programs.System) (err error) {
		bytes, err = keytable.Bytes(db)
		return err
	}); err != nil || head.Roster.Level < level.Ledger {
		return nil
	}
	room := sequencer.Budget.MaxPages
	for _, answer := range s.local.Courier.Vouched() {
		room = min(room, quota.OrUnlimited(answer.GetRoomPages()))
	}
	taken := uint32(bytes / pages.Size)
	advice := "Spent keys are kept until an admin runs `strandline forget-keys " + s.local.Membership().GetName() + " always`"
	if head.Roster.ForgetsKeys {
		advice = "An admin can shorten their life with `strandline key-lifetime`. None is dropped while a device of an earlier release is in use, except by `forget-keys once`"
	}
	if taken < room/crowdingShare && (bytes < crowdingBytes || head.Roster.ForgetsKeys) {
		return nil
	}
	return []string{fmt.Sprintf("idempotency keys take %s of the strand, which has room for %s. %s", megabytes(taken), megabytes(room), advice)}
}

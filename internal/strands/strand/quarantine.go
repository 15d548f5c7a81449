package strand

import (
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Quarantined explains each object of the replica that can't be used until an admin acts. It opens the database, unlike [Strand.Status].
func (s *Strand) Quarantined() []string {
	head, err := s.reader.Show(s.local.Context(), txn.Stale)
	if err != nil {
		return nil // the status tells why there is no replica to read
	}
	defer head.Release()
	quarantine, err := s.local.Device.Pool.Quarantine(head.Base())
	if err != nil {
		return nil
	}
	return quarantine.Refusals
}

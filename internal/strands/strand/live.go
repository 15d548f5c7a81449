package strand

import "github.com/strandline/strandline/internal/transactions/txn/live"

// Live returns the live queries of a device that keeps no copy.
func (s *Strand) Live() *live.Queries { return s.contact.Live() }

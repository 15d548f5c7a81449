package strand

import (
	"context"

	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn/live"
)

// Live returns the live queries of a device that keeps no copy.
func (s *Strand) Live() *live.Queries { return s.contact.Live() }

// Kept returns the views that such a device keeps.
func (s *Strand) Kept() *localtxn.KeptViews { return s.kept }

// AwaitsCopy reports whether the device has no copy to read yet, and may not have one soon.
func (s *Strand) AwaitsCopy() bool { return s.reader.AwaitsCopy() }

// RunAhead lets such a device show a voter's answer, by seeing to it that no later read of the copy is older.
func (s *Strand) RunAhead(ctx context.Context) error { return s.reader.RunAhead(ctx) }

package localtxn

import (
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Reading is a snapshot that may be shown to an application. Release it.
type Reading struct {
	Snapshot replica.Snapshot
	Base     engine.Base
	Env      programs.Env
	// LacksOwnWrites says that a commit acknowledged to this device has not reached its replica yet, or after a crash may not have.
	LacksOwnWrites bool
	// Queued counts the queued writes that Base includes and Snapshot lacks.
	Queued int
	// expiresMs, unless it is 0, is when the first of the queued writes that wait will no longer count.
	expiresMs int64
	// followsClock says that what one of them does may depend on the time.
	followsClock bool
	// spilled has some of their pages.
	spilled *spilled
}

// Release lets go of the snapshot.
func (r *Reading) Release() {
	r.Snapshot.Release()
	r.spilled.release()
}

// Stamp labels what the reading shows.
func (r *Reading) Stamp() txn.Stamp {
	return txn.Stamp{Position: r.Env.Position, Stale: r.Env.Stale, LacksOwnWrites: r.LacksOwnWrites, Provisional: r.Base.Provisional, Queued: r.Queued}
}

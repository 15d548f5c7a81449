package local

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/replication/catchup"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/witness"
)

// Device is what all the strands of one node share.
type Device struct {
	member.Device
	Disk    *store.Store
	Pool    *engine.Pool
	Witness *witness.Witness
	Donor   *catchup.Donor
	Quota   *quota.Quota
	Metrics *Metrics
	// Memory is how many bytes the process may have, or 0 if that is not known.
	Memory int64
	// Recalls paces the read indexes that stale reads ask for after a crash. Each may need an election, and a scan of all
	// a server's strands would otherwise put thousands of those ahead of the ones that commits wait for.
	Recalls *task.Turns[ids.Strand]

	ledger ledger
}

// MaxRecalls is half of the elections that a node runs at once.
const MaxRecalls = 16

// Sleeps reports whether the device is likely to vanish unannounced, as a laptop does. A host is taken not to.
func (d *Device) Sleeps() bool { return d.Quota == nil && d.Witness.HasSlept() }

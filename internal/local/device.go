package local

import (
	"github.com/strandline/strandline/internal/catchup"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/member"
	"github.com/strandline/strandline/internal/quota"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/witness"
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
	// Recalls paces the read indexes that stale reads ask for after a crash. Each may need an election, and a scan of all
	// a server's strands would otherwise put thousands of those ahead of the ones that commits wait for.
	Recalls *task.Turns[ids.Strand]

	ledger ledger
}

// MaxRecalls is half of the elections that a node runs at once.
const MaxRecalls = 16

package member

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Held is how far a device's copy has got. It is zero if there is none.
type Held struct {
	Index, Position uint64
	Roster          *roster.Roster
	// Usable says that the copy is a whole, sound database of the strand's history.
	Usable bool
	// Astray says that the copy holds commits which the strand lacks, so its position places nothing.
	Astray bool
}

// Keeper has what a device stores of a strand.
type Keeper interface {
	Held() Held
	// Advanced is broadcast whenever Held changes.
	Advanced() *task.Signal
	// Vouch gives the copy's history, and its checksum at a log index if that is known.
	Vouch(index uint64) (history uint64, checksum *uint64)
	// Trust says how much a device may be told of the copy.
	Trust(d ids.Device) Trust
	// Amend adds what the keeper has to record to a membership that may be about to be saved.
	Amend(before, next *wire.Membership)
	// Save records a membership durably.
	Save(m *wire.Membership) error
}

// recordsOnly is the Keeper of a device that has no replica.
type recordsOnly struct {
	records  kv.Store
	strand   ids.Strand
	advanced task.Signal
}

func (*recordsOnly) Held() Held                     { return Held{} }
func (k *recordsOnly) Advanced() *task.Signal       { return &k.advanced }
func (*recordsOnly) Vouch(uint64) (uint64, *uint64) { return 0, nil }
func (*recordsOnly) Amend(_, _ *wire.Membership)    {}

func (k *recordsOnly) Save(m *wire.Membership) error {
	batch := k.records.NewBatch()
	batch.Set(MembershipKey(k.strand), wire.Marshal(m))
	return batch.Commit(true)
}

func (*recordsOnly) Trust(ids.Device) Trust { return Reader }

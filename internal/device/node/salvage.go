package node

import (
	"encoding/binary"
	"time"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/strands/strand"
)

// Damage that takes a queued write often takes its strand's membership too, so the node keeps the time of it by itself.
// The record is salvaged with the outboxes, and lies before them all.
var salvagedKey = []byte{outbox.KeyPrefix}

// loadSalvaged finds out when the node's records were last found damaged. If the store has only noted that they were,
// it dates that, in each membership too.
func (n *Node) loadSalvaged() error {
	saved, err := n.device.Disk.Get(salvagedKey)
	if len(saved) == 8 {
		n.salvagedMs = int64(binary.BigEndian.Uint64(saved))
	}
	if err != nil || saved == nil || len(saved) == 8 {
		return err
	}
	n.salvagedMs = n.device.Now().UnixMilli()
	batch := n.device.Disk.NewBatch()
	batch.Set(salvagedKey, binary.BigEndian.AppendUint64(nil, uint64(n.salvagedMs)))
	for id, s := range n.slots {
		s.membership.SalvagedMs = n.salvagedMs
		local.PutMembership(batch, id, s.membership)
	}
	_, err = batch.CommitAtStart(true) // or else the note stays for the next start
	return err
}

// Salvaged returns when the node's records were found damaged, if that is recent enough to be told.
func (n *Node) Salvaged() (at time.Time, lately bool) {
	at = time.UnixMilli(n.salvagedMs).UTC()
	return at, n.device.Now().Sub(at) < strand.SalvageNotice
}

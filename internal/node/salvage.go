package node

import (
	"encoding/binary"
	"time"

	"github.com/strandline/strandline/internal/outbox"
	"github.com/strandline/strandline/internal/strand"
)

// Damage that takes a queued write often takes its strand's membership too, so the node keeps the time of it by itself.
// The record is salvaged with the outboxes, and lies before them all.
var salvagedKey = []byte{outbox.KeyPrefix}

// loadSalvaged finds out when the node's records were last found damaged.
func (n *Node) loadSalvaged() error {
	if n.device.Disk.Rebuilt() {
		n.salvagedMs = n.device.Now().UnixMilli()
		return n.record(salvagedKey, binary.BigEndian.AppendUint64(nil, uint64(n.salvagedMs)))
	}
	saved, err := n.device.Disk.Get(salvagedKey)
	if len(saved) == 8 {
		n.salvagedMs = int64(binary.BigEndian.Uint64(saved))
	}
	return err
}

// Salvaged returns when the node's records were found damaged, if that is recent enough to be told.
func (n *Node) Salvaged() (at time.Time, lately bool) {
	at = time.UnixMilli(n.salvagedMs).UTC()
	return at, n.device.Now().Sub(at) < strand.SalvageNotice
}

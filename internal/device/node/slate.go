package node

import (
	"crypto/ed25519"
	"errors"

	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/trust/witness"
)

// machineMemory is the machine's slate, or the reason why there is none.
type machineMemory struct {
	slate   witness.Slate
	noSlate error
}

// openDisk opens the slate as soon as the store has its key, since the store needs it too.
func openDisk(c Config, o store.Options) (_ *store.Store, m machineMemory, _ error) {
	o.Told = func(key ed25519.PrivateKey) store.LogMark {
		if c.Slate != nil {
			m.slate, m.noSlate = c.Slate(key, c.Dir)
		}
		if m.slate == nil {
			return 0
		}
		return witness.Told(m.slate)
	}
	disk, err := store.Open(c.Dir, o)
	if err != nil && m.slate != nil {
		err = errors.Join(err, m.slate.Close())
	}
	return disk, m, err
}

// openWitness decides, with the machine's memory if that can be had, whether this start carries on the last run.
func (n *Node) openWitness() (err error) {
	d := n.device
	d.Witness, err = witness.Open(witness.Options{
		Disk: d.Disk, Now: d.Now, Logger: d.Logger, Changed: n.reconsider, Slate: n.slate, TrustDisk: n.config.TrustDisk,
	})
	return err
}

// closeDisk keeps the slate until the last sync is over.
func (n *Node) closeDisk() error {
	err := n.device.Disk.Close()
	if n.slate != nil {
		err = errors.Join(err, n.slate.Close())
	}
	return err
}

// CannotResume says why each start of this node will put its seats in doubt, or returns nil if only a reboot will.
func (n *Node) CannotResume() error {
	if n.config.TrustDisk {
		return nil
	}
	return n.noSlate
}

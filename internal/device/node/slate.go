package node

import (
	"errors"

	"github.com/strandline/strandline/internal/trust/witness"
)

// openWitness decides, with the machine's memory if that can be had, whether this start carries on the last run.
func (n *Node) openWitness() (err error) {
	d := n.device
	if n.config.Slate != nil {
		n.slate, n.noSlate = n.config.Slate(d.Key, n.config.Dir)
	}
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

package node

import "github.com/strandline/strandline/internal/state/local"

// doubtOwnCommits follows a run that may have acknowledged commits without a trace, as on a full disk. Until the
// doubt is in every strand's own record, each start finds it again.
func (n *Node) doubtOwnCommits() error {
	disk := n.device.Disk
	if disk.Complete() {
		return nil
	}
	batch := disk.NewBatch()
	for id, s := range n.slots {
		s.membership.Forgetful = true
		local.PutMembership(batch, id, s.membership)
	}
	if saved, err := batch.CommitAtStart(true); !saved {
		return err
	}
	_ = disk.MarkComplete() // without it, the next run is only more careful
	return nil
}

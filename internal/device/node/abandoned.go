package node

import (
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/strands/recovery"
)

// countAbandoned runs on a host. It has to look, since the files are its operator's to delete.
func (n *Node) countAbandoned() {
	for more := true; more; more = task.Sleep(n.ctx, timing.OutageRetry) {
		n.device.Quota.CountAbandoned(recovery.SizeOfCopies(n.device.CopiesDir))
	}
}

package strandline

import (
	"context"
)

// Suspend closes every socket and stops every timer until Resume. Stale reads and Queue keep working.
func (n *Node) Suspend() {
	n.held.Suspend()
}

// Resume undoes Suspend.
func (n *Node) Resume() {
	n.held.Resume()
}

// SyncOnce settles every outbox and brings every replica up to date, or does what it can before ctx ends.
// It looks for a strand's storage devices for 25 seconds at most.
// A suspended node wakes for the call. It doesn't wait for a copy that needs Wi-Fi or more disk, but fails with [ErrCatchingUp].
func (n *Node) SyncOnce(ctx context.Context) error {
	return n.held.SyncOnce(ctx)
}

// NetworkChanged tells the node that the device moved to another network. A metered one holds back bulk catch-up.
func (n *Node) NetworkChanged(metered bool) {
	n.held.NetworkChanged(metered)
}

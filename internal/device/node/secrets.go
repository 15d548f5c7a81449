package node

import (
	"context"

	"github.com/strandline/strandline/internal/network/link"
)

var _ link.Keeper = (*Node)(nil)

// Secrets implements [link.Keeper].
func (n *Node) Secrets() []byte { return n.device.Disk.Secrets() }

// KeepSecrets implements [link.Keeper]. The network waits for it as it stops, so a disk that hangs must not hold it for ever.
func (n *Node) KeepSecrets(secrets []byte) error {
	return n.device.Records.Attend(context.Background(), func(func() error) error { return n.device.Disk.KeepSecrets(secrets) })
}

package strandline_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func TestARecoveryKeyRemovesAFounderWhoseClockWasAhead(t *testing.T) {
	n := newNetwork(t)
	var ahead atomic.Int64
	ahead.Store(int64(time.Hour))
	old := n.open(strandline.Config{Relays: []string{n.relay.Address()}, Now: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }})
	old.Strand = must(old.node.Create(n.ctx, "club", strandline.CreateOptions{}))
	ahead.Store(0)
	key := must(old.NewRecoveryKey(n.ctx))
	replacement := n.open(strandline.Config{})
	replacement.Strand = must(replacement.node.Join(n.ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key}))
	n.shows(replacement, "SELECT id = strand_device() FROM strand_devices WHERE removed_at IS NULL", "[[1]]")
}

package node_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
)

// flushing takes a moment to close, as a real network does.
type flushing struct{ link.Network }

func (f flushing) Close() error {
	time.Sleep(200 * time.Millisecond)
	return f.Network.Close()
}

// It runs on the real clock, as the virtual one stops while Close waits for a mutex.
func TestCloseStopsAStrandThatIsStillBeingSaved(t *testing.T) {
	var slow atomic.Bool
	saving := make(chan struct{})
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && slow.Swap(false) {
			close(saving)
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	}))
	n, err := node.Open(node.Config{Dir: "/data", FS: fs, Connect: func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
		network, err := simnet.New(healthy).Connect(key, h)
		return flushing{network}, err
	}})
	if err != nil {
		t.Fatal(err)
	}
	id, voters := council.First(ids.Device{1})
	_, key, _ := ed25519.GenerateKey(nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	slow.Store(true)
	var joining sync.WaitGroup
	joining.Go(func() {
		_, _ = n.Join(ctx, invite.Link{Strand: id, Name: "s", Key: key, View: wire.Marshal(voters)}, "")
	})
	<-saving
	if err := n.Close(); err != nil {
		t.Error(err)
	}
	joining.Wait()
	for _, s := range n.Strands() {
		select {
		case <-s.Closed():
		default:
			t.Error("a strand runs on after its node has closed")
		}
	}
}

func TestCloseDoesNotWaitForeverForAHungDisk(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d := c.devices[0]
		hung := d.hangable()
		d.mustExec(increment)
		time.Sleep(time.Second)
		hung.Store(true)
		time.AfterFunc(time.Minute, func() { hung.Store(false) })
		began := time.Now()
		if err := d.node.Close(); !errors.Is(err, failure.Overloaded) || time.Since(began) > 25*time.Second {
			c.Errorf("it gave %v after %v", err, time.Since(began))
		}
		time.Sleep(2 * time.Minute)
		d.start()
		d.awaitCount(1)
	})
}

package node_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
)

// slowToReport holds up the report of a panic, and with it the closing of the strand.
type slowToReport struct {
	slog.Handler
	wait func()
}

func (slowToReport) Enabled(_ context.Context, l slog.Level) bool { return l >= slog.LevelError }
func (h slowToReport) WithAttrs([]slog.Attr) slog.Handler         { return h }

func (h slowToReport) Handle(_ context.Context, r slog.Record) error {
	if strings.HasPrefix(r.Message, "a strand has failed") {
		h.wait()
	}
	return nil
}

func TestAStrandStandsStillFromAPanicUntilItIsReopened(t *testing.T) {
	for _, where := range []string{"(*Node).drain", "(*Group).applyCommitted"} {
		t.Run(where, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) { c.panicUnder(where) })
		})
	}
}

// panicUnder has a follower panic below a function, and again if reopening the strand touches the disk.
func (c *cluster) panicUnder(function string) {
	leader := c.leader()
	victim, phone := c.followers(leader)[0], c.devices[3]
	var planted atomic.Pointer[string]
	var reported atomic.Bool
	trip := func() {
		if f := planted.Load(); f != nil && strings.Contains(string(debug.Stack()), *f) && planted.CompareAndSwap(f, nil) {
			panic("a planted fault")
		}
	}
	held, release := context.WithCancel(c.Context())
	defer release()
	victim.adapt = func(config *node.Config) {
		config.OutlivePanics = true
		config.Logger = slog.New(slowToReport{slog.DiscardHandler, func() { reported.Store(true); <-held.Done() }})
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(errorfs.Op) error { trip(); return nil }))
		config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			network, err := c.net.Connect(key, h)
			return meddling{network, func(ids.Strand) { trip() }}, err
		}
	}
	leader.mustExec("CREATE TABLE cold AS SELECT 1 AS v, randomblob(1000) FROM generate_series(1, 500)")
	leader.mustExec(increment)
	victim.awaitFresh(1)
	victim.stop()
	victim.start()
	victim.awaitFresh(1)
	before := victim.strand()

	planted.Store(&function)
	phone.stop() // so that it probes every voter
	phone.start()
	phone.mustExec("UPDATE cold SET v = 2")
	c.eventually("the panic", reported.Load)
	select {
	case <-before.Closed():
	default:
		c.Error("it still takes calls")
	}
	stood := before.Status().Position
	leader.mustExec(increment)
	time.Sleep(5 * time.Second)
	if now := before.Status().Position; now != stood {
		c.Errorf("after the panic it went on from commit %d to %d", stood, now)
	}

	planted.Store(new("strand.Open"))
	release()
	time.Sleep(10 * time.Second)
	planted.Store(nil)
	victim.awaitFresh(2)
}

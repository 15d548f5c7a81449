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

func TestAPanicBesideTheLoopClosesOnlyItsStrand(t *testing.T) {
	for function, provoke := range map[string]func(voter, phone *device){
		"(*Sequencer).try": func(_, phone *device) {
			_, _ = phone.exec("INSERT INTO t VALUES (0, randomblob(2000000))") // whose verdict may be lost
		},
		"(*Server).Run": func(_, phone *device) {
			_, _ = phone.strand().Remote(phone.Context(), phone.program("SELECT 1")) // likewise
		},
		"(*Pages).checkpoint": func(voter, _ *device) { voter.mustExec("INSERT INTO t VALUES (0, 'x')"); time.Sleep(10 * time.Minute) },
		"(*Outbox).send":      func(voter, _ *device) { voter.queue("INSERT INTO t VALUES (0, 'x')") },
	} {
		t.Run(function, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				voter, phone := c.devices[0], c.devices[1]
				var planted, reported atomic.Bool
				trip := func() { // every time, so also as the strand closes
					if planted.Load() && strings.Contains(string(debug.Stack()), function+"(") {
						panic("a planted fault")
					}
				}
				voter.stop()
				voter.adapt = func(config *node.Config) {
					config.OutlivePanics = true
					config.Logger = slog.New(slowToReport{slog.DiscardHandler, func() { reported.Store(true) }})
					config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(errorfs.Op) error { trip(); return nil }))
					config.Now = func() time.Time { trip(); return time.Now() }
				}
				voter.start()
				c.eventually("a commit", func() bool { _, err := phone.exec("UPDATE t SET pad = NULL WHERE rowid = 1"); return err == nil })
				voter.mustExec(increment)
				before := voter.strand()

				planted.Store(true)
				provoke(voter, phone)
				c.eventually("the panic", reported.Load)
				<-before.Closed()
				time.Sleep(time.Second / 2)
				planted.Store(false)
				time.Sleep(time.Minute)
				phone.mustExec(increment)
				voter.crash()
				voter.start()
				voter.awaitFresh(2)
			})
		})
	}
}

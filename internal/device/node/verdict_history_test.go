package node_test

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
)

// follow has the device's user open a link from a device that is on a recovered history.
func (d *device) follow(recovered *device) {
	d.Helper()
	_, key, err := ed25519.GenerateKey(nil) // a member leaves the link unused
	d.must(err)
	l := invite.Link{Strand: recovered.strand().ID(), Name: "s", Key: key, View: recovered.strand().View()}
	d.eventually(d.name+" follows "+recovered.name, func() bool { _, err := d.node.Join(d.Context(), l, d.name); return err == nil })
}

func idsOf(devices ...*device) (list []ids.Device) {
	for _, d := range devices {
		list = append(list, d.id)
	}
	return list
}

func (d *device) mustRecover(lost ...*device) {
	d.Helper()
	_, err := d.strand().Recover(d.Context(), idsOf(lost...)...)
	d.must(err)
}

func TestAWriteInDoubtThatARecoveryKeptIsCommitted(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[3]
		phone.mustExec("UPDATE t SET pad = 0")
		c.devices[1].killProcess()
		c.devices[2].killProcess()
		_, err := phone.exec(increment)
		if !errors.Is(err, failure.UnknownOutcome) {
			c.Fatal("the write gave", err)
		}
		doubt := failure.From(err).ID
		c.isolate(admin)
		admin.mustRecover()
		admin.wantCount(strand.Fresh, 1)

		c.devices[1].start()
		c.devices[2].start()
		if w := phone.settled(doubt); w.State != outbox.Rejected {
			c.Fatalf("the old voters settled it as %+v", w)
		}
		// Later writes must not make the new leader forget the doubt before the outbox has asked about it.
		var later sync.WaitGroup
		var stop atomic.Bool
		later.Go(func() {
			for !stop.Load() {
				_, _ = phone.exec("UPDATE t SET pad = 1")
			}
		})
		var moved atomic.Pointer[time.Time]
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			if wire.Unmarshal(message, e) != nil || from != phone.id || to != admin.id || e.GetSubmit() == nil {
				return oneWay, false
			}
			moved.CompareAndSwap(nil, new(time.Now()))
			return oneWay, e.GetSubmit().GetTransactions()[0].GetCancel() && time.Since(*moved.Load()) < time.Second
		})
		time.Sleep(time.Minute)
		admin.choose(recoveredSide)
		time.Sleep(time.Minute)
		stop.Store(true)
		later.Wait()
		phone.awaitFresh(1)
		if w := phone.settled(doubt); w.State != outbox.Committed {
			c.Fatalf("settled as %+v, though the strand has it", w)
		}
	})
}

func TestRejectionsOnAFalseHistoryArePutToTheTrueVoters(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone, exAdmin := c.devices[0], c.devices[1], c.join("admin")
		exAdmin.awaitFresh(0)
		exAdmin.stop()
		phone.mustExec("UPDATE t SET pad = 0")
		phone.awaitFresh(0)
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return oneWay, to == phone.id })
		sent, err := phone.strand().Outbox().Add(phone.Context(), phone.program(increment), "", time.Now().Add(10*time.Second))
		c.must(err)
		time.Sleep(time.Second)
		phone.crash()
		voter.mustExec("UPDATE t SET n = n + 100")
		voter.remove(exAdmin)
		voter.stop()

		c.net.SetFate(healthy)
		exAdmin.start()
		phone.start()
		later := phone.queue("UPDATE t SET n = n - 50")
		time.Sleep(time.Minute)
		exAdmin.mustRecover()
		phone.follow(exAdmin)
		if a, b := phone.settled(sent), phone.settled(later); a.State != outbox.Rejected || b.State != outbox.Rejected {
			c.Fatalf("the false history settled them as %+v and %+v", a, b)
		}
		exAdmin.stop()
		voter.start()
		phone.haltsAndReturnsTo(voter)
		c.converge(101, phone)
		if w := phone.settled(sent); w.State != outbox.Committed {
			c.Errorf("a write that the strand has is %+v", w)
		}
		if w := phone.settled(later); w.State != outbox.Rejected || !strings.Contains(w.Reason.Error(), "history that the strand has left") {
			c.Errorf("a write that was rejected for a false balance is %+v", w)
		}
		phone.settled(phone.queue(increment))
		voter.wantCount(strand.Fresh, 102)
	})
}

func TestAVerdictOfAHistoryThatWasLeftIsNotShown(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		server, phone := c.devices[0], c.devices[1]
		backup := server.image()
		id := phone.queue(increment)
		phone.settled(id)
		phone.awaitFresh(1)
		phone.stop()
		server.restoreAndRecover(backup)
		phone.start()
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			return oneWay, from == phone.id && wire.Unmarshal(message, e) == nil && e.GetSubmit() != nil
		})
		phone.follow(server)
		phone.awaitFresh(0)
		if w, err := phone.strand().Outbox().Get(id); err != nil || w.State != outbox.Queued {
			c.Fatalf("a write that the strand lacks is %+v (%v)", w, err)
		}
		c.net.SetFate(healthy)
		if w, err := phone.strand().Outbox().Await(c.Context(), id); err != nil || w.State != outbox.Committed {
			c.Fatalf("settled as %+v (%v)", w, err)
		}
		server.wantCount(strand.Fresh, 1)
	})
}

func TestARemovedAdminThatRecoveredSettlesItsOutbox(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, exAdmin := c.devices[0], c.join("admin")
		exAdmin.stop()
		voter.remove(exAdmin)
		voter.stop()
		exAdmin.start()
		first := exAdmin.queue(increment)
		exAdmin.mustRecover()
		exAdmin.settled(first)
		voter.start()
		c.eventually("news of the removal", exAdmin.strand().Removed)
		second := exAdmin.queue(increment)
		c.eventually("verdicts", func() bool { return exAdmin.strand().Outbox().Waiting() == 0 })
		for _, id := range []string{first, second} {
			if w := exAdmin.settled(id); !errors.Is(w.Reason, failure.Removed) {
				c.Errorf("settled as %+v", w)
			}
		}
	})
}

func TestACrashAtAnyStepOfARecoveryLeavesNoFalseVerdict(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, admin := c.devices[0], c.join("admin")
		admin.awaitFresh(0)
		var id string
		c.overhear(func(e *wire.Envelope) bool { return e.GetFeed() != nil || e.GetCall() != nil }, func() {
			id = admin.queue(increment)
			admin.settled(id)
			voter.crash()
		})
		admin.stop()

		var mu sync.Mutex
		var images []*vfs.MemFS
		disk := admin.fs
		admin.adapt = func(config *node.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				if images != nil && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
					images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
				}
				return nil
			}))
		}
		admin.start()
		mu.Lock()
		images = []*vfs.MemFS{}
		mu.Unlock()
		admin.mustRecover()
		admin.stop()

		admin.adapt = nil
		for step, image := range images {
			admin.fs = image
			admin.start()
			if _, err := admin.strand().Recover(c.Context()); err != nil && !errors.Is(err, failure.Invalid) {
				c.Fatal(err)
			}
			for range 20 { // the log passes the index of the lost write
				admin.mustExec("UPDATE t SET pad = random()")
			}
			w := admin.settled(id)
			if n, err := admin.count(strand.Fresh); w.State != outbox.Committed || n != 1 {
				c.Errorf("after a crash at sync %d the write is %+v, and the count is %d (%v)", step, w, n, err)
			}
			admin.stop()
		}
	})
}

func TestAHistoryIsAbandonedInAFolderWhoseNameIsNotUTF8(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		server, phone := c.devices[0], c.devices[1]
		backup := server.image()
		phone.mustExec(increment)
		phone.awaitFresh(1)
		phone.stop()
		phone.copies = filepath.Join(phone.copies, "j\xfcrgen")
		c.must(os.Mkdir(phone.copies, 0o700))
		server.restoreAndRecover(backup)
		phone.start()
		phone.follow(server)
		phone.awaitFresh(0)
		if !phone.warnsOf(phone.copies) {
			c.Fatal("the phone warns", phone.strand().Status().Warnings)
		}
	})
}

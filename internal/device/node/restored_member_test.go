package node_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/trust/invite"
)

func (d *device) restore(backup *vfs.MemFS) {
	d.stop()
	d.fs = backup
	d.copyFolder()
	d.start()
}

func TestADeviceRestoredFromBeforeItWasRemovedAndAddedAgainWrites(t *testing.T) {
	for _, kind := range []string{"write", "write,storage", "no copy"} {
		t.Run(kind, func(t *testing.T) {
			run(t, 2, 0, func(c *cluster) {
				admin, phone := c.devices[0], c.newDevice()
				add := func() {
					join, can := phone.node.Join, kind
					if kind == "no copy" {
						join, can = phone.node.JoinWithoutCopy, "write"
					}
					_, err := join(c.Context(), admin.invite(can), "")
					c.must(err)
					time.Sleep(time.Minute)
				}
				add()
				c.isolate(phone)
				rejected := phone.queue("UPDATE t SET n = n + 100")
				backup := phone.image()
				admin.remove(phone)
				c.net.SetFate(healthy)
				c.eventually("a verdict", func() bool { return phone.strand().Outbox().Waiting() == 0 })
				add()
				member := phone.strand().Member()

				phone.restore(backup)
				_, early := phone.exec(increment) // it may not know yet what it is
				time.Sleep(time.Minute)
				phone.mustExec(increment)
				if w := phone.settled(rejected); !errors.Is(w.Reason, failure.Removed) || phone.strand().Member() != member {
					c.Fatalf("settled as %+v, for %s", w, phone.strand().Member())
				}
				if kind == "write,storage" {
					c.awaitVoters(3, phone)
				}
				admin.awaitFresh(map[bool]int64{true: 2, false: 1}[early == nil])
			})
		})
	}
}

func TestABackupFromBetweenForgettingAndJoiningAgainTakesTheStrandBack(t *testing.T) {
	for name, rejoins := range map[string]bool{"it has joined again": true, "it has not": false} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, r *relays) {
				admin, phone := c.devices[0], c.newDevice()
				phone.stop()
				phone.adapt = admin.adapt
				phone.start()
				add := func() {
					_, err := phone.node.Join(c.Context(), admin.invite("write"), "")
					c.must(err)
					time.Sleep(time.Minute)
				}
				add()
				oldTickets := r.snapshot()
				admin.remove(phone)
				c.eventually("the phone hears", func() bool { _, _ = phone.exec(increment); return phone.strand().Removed() })
				c.must(phone.node.Forget(phone.strand()))
				backup := phone.image()
				if rejoins {
					add()
				} else {
					oldTickets()
				}
				phone.restore(backup)
				time.Sleep(time.Minute)
				if held := len(phone.node.Strands()) == 1; held != rejoins {
					c.Fatal("it holds the strand:", held)
				} else if held {
					phone.mustExec(increment)
				}
			})
		})
	}
}

func TestLinksThatAreOpenedAtOnceCostNoStrandItsName(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d, founders, want := c.newDevice(), []*device{c.devices[0], c.newFounder(), c.newFounder()}, []string{"s", "s-2", "s-3"}
		for _, founder := range founders {
			_, err := d.node.Join(c.Context(), founder.invite("write"), d.name)
			c.must(err)
		}
		for _, order := range [][]int{{2, 1, 0}, {1, 2, 0}, {2, 0, 1}, {1, 0, 2}, {0, 2, 1}} {
			time.Sleep(time.Minute)
			d.empty()
			var links []invite.Link
			for _, founder := range founders {
				links = append(links, founder.invite("write"))
			}
			time.Sleep(time.Hour) // until nobody calls on it
			d.start()
			got := make([]string, len(founders))
			var joining sync.WaitGroup
			for _, i := range order {
				joining.Go(func() {
					if s, err := d.node.Join(c.Context(), links[i], d.name); err == nil {
						got[i] = s.Name()
					}
				})
				time.Sleep(time.Millisecond)
			}
			if joining.Wait(); !slices.Equal(got, want) {
				c.Fatalf("opened in the order %v, they came back as %q", order, got)
			}
		}
	})
}

func TestAnotherDevicesKeyCostsAnOnlyVoterNothing(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		const key = "/data/device.key"
		voter, other := c.devices[0], c.devices[1]
		voter.stop()
		own := voter.fs.CrashClone(vfs.CrashCloneCfg{})
		c.must(vfs.CopyAcrossFS(other.fs, key, voter.fs, key))
		if disk, err := store.Open("/data", store.Options{FS: voter.fs}); err == nil || !strings.Contains(err.Error(), voter.id.Short()) {
			if err == nil {
				c.must(disk.Close())
			}
			c.Fatal("opening the folder gave", err)
		}
		c.must(vfs.CopyAcrossFS(own, key, voter.fs, key))
		voter.start()
		voter.mustExec(increment)
	})
}

func TestAKeyCanBePutIntoAFolderThatHasHeldNoStrand(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		old, fresh := c.devices[0], c.newDevice()
		old.stop()
		fresh.stop()
		c.must(vfs.CopyAcrossFS(old.fs, "/data/device.key", fresh.fs, "/data/device.key"))
		fresh.start()
		if _, err := fresh.node.Create(c.Context(), "s", node.CreateOptions{}); err != nil || fresh.id != old.id {
			c.Fatal("it runs as", fresh.id, err)
		}
	})
}

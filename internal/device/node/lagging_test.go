package node_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestCatchUpPassesOverAVoterThatLagsAsMuch(t *testing.T) {
	for _, lags := range []int{1, 2} { // the phone prefers one of the two
		t.Run("", func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				leader, lagging, phone := c.devices[0], c.devices[lags], c.devices[3]
				time.Sleep(time.Minute)
				c.isolate(lagging, phone)
				for range 3 {
					leader.mustExec("UPDATE t SET n = n + 1, pad = randomblob(300000)")
					time.Sleep(time.Minute)
				}
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					return oneWay, (from == lagging.id || to == lagging.id) && from != phone.id && to != phone.id
				})
				c.eventually("a fresh read", func() bool { n, _ := phone.count(strand.Fresh); return n == 3 })
			})
		})
	}
}

func TestNodeClosesCleanlyOnAFullDisk(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d := c.devices[0]
		d.stop()
		var full atomic.Bool
		fs := errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		}))
		var err error
		d.node, err = node.Open(node.Config{Dir: "/data", FS: fs, Connect: c.net.Connect, Slate: d.openSlate})
		c.must(err)
		d.mustExec(increment)
		full.Store(true)
		d.stop()
		d.start()
		d.wantCount(strand.Fresh, 1)
	})
}

func TestALargeEntryReachesACurrentFollowerByTheFeed(t *testing.T) {
	const size = 2_000_000
	run(t, 3, 1, func(c *cluster) {
		// An entry is this large only once a staged write has shown that the voters' links are fast.
		c.devices[3].wantCount(strand.Fresh, 0)
		staged := c.overhear(nil, func() {
			c.leader().mustExec(fmt.Sprintf("UPDATE t SET pad = randomblob(%d)", size))
			c.devices[3].wantCount(strand.Fresh, 0)
		})
		if slices.ContainsFunc(staged, func(e *wire.Envelope) bool { return e.GetCall() != nil }) {
			c.Error("the phone went to catch-up for a staged write")
		}
		for lost := range 3 {
			phone, copies, bytes := c.devices[3], 0, 0
			phone.wantCount(strand.Fresh, int64(lost))
			sent := c.overhear(func(e *wire.Envelope) bool {
				if proto.Size(e.GetFeed()) < size {
					return false
				}
				copies, bytes = copies+1, bytes+proto.Size(e.GetFeed())
				return copies <= lost
			}, func() {
				c.leader().mustExec(fmt.Sprintf("UPDATE t SET n = n + 1, pad = randomblob(%d)", size))
				phone.wantCount(strand.Fresh, int64(lost+1))
			})
			if copies != lost+1 || slices.ContainsFunc(sent, func(e *wire.Envelope) bool { return e.GetCall() != nil }) {
				c.Errorf("losing %d copies, the feed carried %d of %d bytes in all, or the phone went to catch-up", lost, copies, bytes)
			}
		}
	})
}

func TestAFollowerWaitsForEntriesThatAreLongOnTheirWay(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		c.leader().mustExec("UPDATE t SET pad = randomblob(1000000)") // which is staged, and shows that the next need not be
		phone.awaitFresh(0)
		var copies atomic.Int32
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if e := new(wire.Envelope); len(message) > 1_000_000 && wire.Unmarshal(message, e) == nil && e.GetFeed() != nil {
				copies.Add(1)
				return time.Minute, false
			}
			return oneWay, false
		})
		c.leader().mustExec("UPDATE t SET n = 1, pad = randomblob(1000000)")
		if phone.awaitFresh(1); copies.Load() != 1 {
			c.Fatal("the entry was sent", copies.Load(), "times")
		}
	})
}

func TestTheFeedEndsForADeviceThatHasGoneOrHasAnotherSource(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		gone, moved := c.devices[3], c.devices[4]
		gone.wantCount(strand.Fresh, 0)
		moved.wantCount(strand.Fresh, 0)
		gone.crash()
		index := c.leader().mustExec("UPDATE t SET pad = 1").Index
		moved.wantCount(strand.Fresh, 0)
		for _, voter := range c.devices[:3] { // as if it had left each of them, and its last word had been lost
			voter.strand().Router().Receive(moved.id, &wire.Envelope{Body: &wire.Envelope_Follow{Follow: &wire.Follow{Restart: true, Applied: index}}})
		}
		commit := func() { c.leader().mustExec(increment); time.Sleep(3 * time.Second) }
		commit()
		commit()
		fed := slices.DeleteFunc(c.overhear(nil, commit), func(e *wire.Envelope) bool { return e.GetFeed() == nil })
		if moved.wantCount(strand.Stale, 3); len(fed) != 1 {
			c.Fatal("a commit drew", len(fed), "messages")
		}
	})
}

func TestADeviceThatIsNotLookingGetsLeapsAndCanStillBecomeAVoter(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		admin, phone, commits := c.devices[0], c.devices[1], int64(0)
		pay := func() {
			for range 400 {
				admin.mustExec(increment)
				commits++
				time.Sleep(50 * time.Millisecond)
			}
		}
		time.Sleep(time.Minute)
		pay()
		entries := 0
		for _, e := range c.overhear(nil, pay) {
			entries += len(e.GetFeed().GetEntries())
		}
		if entries > 36 {
			c.Fatal("400 commits in 20 s came as", entries, "entries")
		}
		phone.wantCount(strand.Fresh, commits)
		phone.crash()
		c.isolate(phone)
		phone.start()
		phone.wantCount(strand.Stale, commits)
		c.net.SetFate(healthy)

		// A device that is in the middle of one of the phone's leaps must then follow the phone.
		late := c.join("write")
		time.Sleep(time.Minute)
		pay()
		late.wantCount(strand.Fresh, commits)
		late.stop()
		pay()
		c.must(admin.op(roster.Grant(phone.id.String(), caps.MustParse("admin,storage"))))
		c.awaitVoters(2, phone)
		phone.remove(admin)
		late.start()
		if late.awaitFresh(commits); len(late.abandoned())+len(phone.abandoned()) > 0 {
			c.Fatal("a replica diverged")
		}
	})
}

func TestLeapsAreDenseOnlyForDevicesThatCanReadThem(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		const formatDense = 8
		admin, phone, older, commits := c.devices[0], c.devices[1], c.devices[2], int64(0)
		var mu sync.Mutex
		forms := map[string]int{}
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			_ = wire.Unmarshal(message, e) // any other message has no entries
			mu.Lock()
			defer mu.Unlock()
			for _, entry := range e.GetFeed().GetEntries() {
				if batch, _ := wire.BatchOf(entry.GetData()); !entry.GetRun() && batch.GetLeapsFrom() > 0 {
					forms[fmt.Sprint(to == older.id, batch.GetDelta()[0] == formatDense)]++
				}
			}
			return oneWay, false
		})
		pause := 20 * time.Millisecond
		pay := func(count int) (dense, plainToOlder, denseToOlder int) {
			for range count {
				admin.mustExec(increment)
				commits++
				time.Sleep(pause)
			}
			mu.Lock()
			defer mu.Unlock()
			defer clear(forms)
			return forms["false true"], forms["true false"], forms["true true"]
		}
		time.Sleep(time.Minute)
		if dense, _, _ := pay(200); dense == 0 {
			c.Error("devices of this level were sent no dense leap")
		}
		older.install(level.Strict)
		if _, plain, dense := pay(700); plain == 0 || dense > 0 {
			c.Errorf("an older device was sent %d plain leaps, and %d dense", plain, dense)
		}
		older.stop()
		if dense, _, _ := pay(1000); dense == 0 {
			c.Error("leaps stayed plain once it had gone")
		}
		// It returns with a copy at which a kept dense leap begins. So busy a strand has editions even for one that has just started.
		pause /= 4
		older.install(level.Ledger)
		pay(600)
		older.stop()
		pay(250)
		older.install(level.Strict)
		if _, _, dense := pay(100); dense > 0 {
			c.Errorf("an older device that came back was sent %d dense leaps", dense)
		}
		phone.wantCount(strand.Fresh, commits)
	})
}

func TestALaggingVoterOfAnIdleStrandCatchesUpThoughTheLeaderIsGone(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voters := w.foundWith(3)
		time.Sleep(time.Minute)
		leader := w.leader()
		lagging := voters[(slices.Index(voters, leader)+1)%3]
		lagging.stop()
		position := leader.mustExec(increment).Position
		time.Sleep(time.Minute)
		leader.stop()
		lagging.start()
		w.eventually("it has the commit", func() bool { return lagging.strand().Status().Position >= position }) // a read would wake the strand
	})
}

package node_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// meddling calls a function with the strand of each message that a node sends as a voter, on the goroutine that sends it.
type meddling struct {
	link.Network
	meddle func(ids.Strand)
}

func (m meddling) Send(to ids.Device, message link.Message) {
	if id, isPeer := wire.Skim(message.Data); isPeer || envelopeOf(message.Data).GetStanding() != nil {
		m.meddle(id)
	}
	m.Network.Send(to, message)
}

func TestAStrandInTroubleStallsNoOtherInItsLoop(t *testing.T) {
	for _, trouble := range []string{"stuck", "panicking", "cold", "huge"} {
		t.Run(trouble, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) { c.payBeside(trouble) })
		})
	}
}

// payBeside pays into one strand while another, on the same three voters, is in trouble on all of them.
func (c *cluster) payBeside(trouble string) {
	phone, voters := c.devices[3], c.devices[:3]
	c.devices = voters
	other := c.shareEverywhere("other", "write,storage")
	c.devices = append(c.devices, phone)
	write := func(sql ...string) error {
		s, err := voters[0].node.Strand("other")
		if err == nil {
			_, err = s.Submit(c.Context(), strand.Request{Program: phone.program(sql...)})
		}
		return err
	}
	c.must(write("CREATE TABLE cold AS SELECT randomblob(1000) AS v FROM generate_series(1, 500)"))

	var troubled, met atomic.Bool
	suffer := func(now bool) {
		for now && troubled.Load() {
			if met.Store(true); trouble == "panicking" {
				panic("a planted fault")
			}
			time.Sleep(time.Second)
		}
	}
	for _, d := range voters {
		d.adapt = func(config *node.Config) {
			config.OutlivePanics = true
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				suffer(trouble == "cold" && op.Kind == errorfs.OpFileReadAt && op.Offset > 200_000 && strings.Contains(op.Path, other.ID().String()))
				return nil
			}))
			config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
				network, err := c.net.Connect(key, h)
				return meddling{network, func(id ids.Strand) {
					suffer(id == other.ID() && (trouble == "stuck" || trouble == "panicking"))
				}}, err
			}
		}
		d.stop()
		d.start()
	}
	phone.commitsSoon()
	c.eventually("a commit in the other strand", func() bool { return write("CREATE TABLE IF NOT EXISTS warm(v)") == nil })
	time.Sleep(timing.Search) // so that its next write probes: its entries alone would travel in the node's shared frames
	phone.mustExec(increment)

	troubled.Store(true)
	var suffering sync.WaitGroup
	suffering.Go(func() {
		if trouble == "huge" {
			met.Store(write("INSERT INTO cold SELECT randomblob(1000) FROM generate_series(1, 8000)") == nil)
		} else {
			_ = write("INSERT INTO warm SELECT max(v) FROM cold") // whatever comes of it
		}
	})
	for range 50 {
		began := time.Now()
		// Two round trips, and at worst one look for stuck steps on each of two voters.
		if phone.mustExec(increment); time.Since(began) > 4*oneWay+45*time.Millisecond {
			c.Error("a payment took", time.Since(began))
		}
	}
	troubled.Store(false)
	if suffering.Wait(); !met.Load() {
		c.Error("the other strand met no trouble")
	}
	c.eventually("the other strand's recovery", func() bool { return write("INSERT INTO warm VALUES(1)") == nil })
}

func TestAVerdictNeedsAnyMajorityAndOutlivesItsLeader(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, disks := c.devices[3], map[*device]*atomic.Bool{}
		for _, voter := range c.devices[:3] {
			disks[voter] = voter.hangable()
			defer disks[voter].Store(false)
		}
		c.eventually("a commit", func() bool { _, err := phone.exec("UPDATE t SET n = 1"); return err == nil })
		leader := c.leader()
		followers := slices.DeleteFunc(slices.Clone(c.devices[:3]), func(d *device) bool { return d == leader })
		phone.mustExec(increment)

		disks[leader].Store(true)
		began := time.Now()
		if phone.mustExec(increment); time.Since(began) > 5*oneWay {
			c.Error("with only the leader's disk hung, a payment took", time.Since(began))
		}
		phone.wantCount(strand.Fresh, 3)
		followers[0].wantCount(strand.Fresh, 3)

		// The leader's copy is in its memory alone, and must not count.
		disks[followers[1]].Store(true)
		var answered atomic.Bool
		var paying sync.WaitGroup
		defer paying.Wait()
		paying.Go(func() { _, _ = phone.exec("UPDATE t SET pad = 1"); answered.Store(true) })
		if time.Sleep(20 * oneWay); answered.Load() {
			c.Error("a payment was answered with one disk of three")
		}

		c.net.Unplug(leader.id)
		image := leader.snapshot()
		disks[leader].Store(false)
		disks[followers[1]].Store(false)
		leader.stop()
		leader.fs = image
		leader.start()
		leader.awaitFresh(3)
	})
}

// It has promised nothing that it lost, so it is needed for the next majority and must not be in doubt.
func TestALeaderKilledBeforeItsOwnSyncIsOnlyALaggard(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, disks := c.devices[3], map[*device]*atomic.Bool{}
		for _, voter := range c.devices[:3] {
			disks[voter] = voter.hangable()
		}
		c.eventually("a commit", func() bool { _, err := phone.exec("UPDATE t SET n = 1"); return err == nil })
		leader := c.leader()
		leader.wantCount(strand.Fresh, 1)

		disks[leader].Store(true)
		defer disks[leader].Store(false)
		phone.mustExec(increment)
		phone.wantCount(strand.Fresh, 2)
		c.net.Unplug(leader.id)
		leader.wantCount(strand.Stale, 1) // a restart would take anything later back
		image, memory := leader.snapshot(), leader.slate.Clone()
		disks[leader].Store(false)
		leader.stop()
		leader.killedAt(image, memory)
		c.followers(leader)[0].crash()
		leader.start()
		leader.awaitFresh(2)
		phone.commitsSoon()
	})
}

func TestTheNewsOfACommitWaitsOnlyWhereNobodyReads(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		const commits = 20
		leader := c.leader()
		follower := c.followers(leader)[0]
		time.Sleep(time.Minute)
		sent := c.overhear(nil, func() {
			for range commits {
				leader.mustExec(increment)
				time.Sleep(2 * oneWay)
			}
			time.Sleep(400 * time.Millisecond)
		})
		news := slices.DeleteFunc(sent, func(e *wire.Envelope) bool {
			m := new(raftpb.Message)
			c.must(proto.Unmarshal(e.GetPeer().GetRaft(), m))
			return m.GetType() != raftpb.MsgApp || len(m.GetEntries()) > 0
		})
		if len(news) > commits/4 {
			c.Errorf("%d commits took %d messages of news", commits, len(news))
		}
		follower.wantCount(strand.Stale, commits)
		leader.mustExec(increment)
		time.Sleep(oneWay + time.Millisecond)
		follower.wantCount(strand.Stale, commits+1)

		began := time.Now()
		if c.followers(leader)[1].wantCount(strand.Fresh, commits+1); time.Since(began) > 2*oneWay {
			c.Error("a fresh read on the other follower took", time.Since(began))
		}
	})
}

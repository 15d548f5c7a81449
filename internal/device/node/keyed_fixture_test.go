package node_test

import (
	"archive/zip"
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// keyedRoles names the folders in a fixture of keyed writes.
var keyedRoles = []string{"leader", "follower-1", "follower-2", "phone", "no-copy"}

// TestKeyedWritesOfEveryReleaseCountOnce starts the outboxes that each release left after a power cut. The strand is upgraded, and its phones
// return, at once or when their keys' lives are long over. Add a fixture whenever a format changes, and never rewrite one.
func TestKeyedWritesOfEveryReleaseCountOnce(t *testing.T) {
	const long = 3 * roster.DefaultKeyLifetime
	for _, way := range []struct {
		upgraded, later time.Duration
		forgets         bool
	}{{0, 0, false}, {0, long, false}, {long, long, false}, {long, long, true}} {
		testFixtures(t, "testdata/keyed", 3, 1, (*cluster).writeKeyedFixture, func(c *cluster, file string) {
			c.checkKeyedFixture(file, way.upgraded, way.later, way.forgets)
		})
		if *newFixture != "" {
			return
		}
	}
}

// writeKeyedFixture has each phone commit under four keys. It has heard nothing of the last, and has a repeat, a new write
// and a doubt waiting.
func (c *cluster) writeKeyedFixture(file string) {
	_, err := c.newDevice().node.JoinWithoutCopy(c.Context(), c.devices[0].invite("write"), "light")
	c.must(err)
	for _, phone := range c.devices[3:] {
		_, err := phone.execUnder("direct", increment)
		c.must(err)
		phone.settled(phone.queueUnder("settled", increment))
		c.must(phone.strand().Outbox().Dismiss(c.Context(), phone.settled(phone.queueUnder("dismissed", increment)).ID))
	}
	out := c.createFixture(file)
	archive := zip.NewWriter(out)
	c.overhear(func(e *wire.Envelope) bool { return e.GetVerdicts() != nil }, func() {
		for _, phone := range c.devices[3:] {
			phone.queueUnder("unheard", increment)
		}
		time.Sleep(time.Second)
		c.devices[0].awaitCount(8)
		c.isolate(c.devices[3:]...)
		for _, phone := range c.devices[3:] {
			for _, key := range []string{"direct", "dismissed", "new"} {
				phone.queueUnder(key, increment)
			}
			_, err := phone.strand().Outbox().Settle(c.Context(), outbox.ID{Incarnation: 7, Sequence: 1}, &wire.Transaction{Key: "lost", Program: phone.program(increment)})
			c.must(err)
		}
		for i, d := range c.devices {
			d.crash()
			c.pack(archive, d.fs, "/data", keyedRoles[i])
		}
	})
	c.must(errors.Join(archive.Close(), out.Close()))
}

func (c *cluster) checkKeyedFixture(file string, upgraded, later time.Duration, forgets bool) {
	archive, err := zip.OpenReader(file)
	c.must(err)
	defer archive.Close()
	start := func(roles []string, after time.Duration) {
		for _, role := range roles {
			folder, err := fs.Sub(archive, role)
			c.must(err)
			d := &device{cluster: c, name: role, fs: c.unpack(folder)}
			d.clockError.Store(int64(after))
			c.devices = append(c.devices, d)
			d.start()
		}
	}
	start(keyedRoles[:3], upgraded)
	c.devices[0].awaitFresh(8)
	c.devices[0].mustExec("UPDATE t SET pad = 1")
	time.Sleep(time.Minute)
	for _, d := range c.devices {
		d.clockError.Store(int64(later))
	}
	time.Sleep(time.Minute)
	if forgets {
		c.must(c.devices[0].op(roster.ForgetKeys()))
	}
	start(keyedRoles[3:], later)
	want, count := map[string]outbox.State{
		"settled": outbox.Committed, "unheard": outbox.Committed, "direct": outbox.Committed, "dismissed": outbox.Committed, "new": outbox.Committed, "lost": outbox.Rejected,
	}, int64(10)
	if later > 0 {
		want["direct"], want["dismissed"] = outbox.Spent, outbox.Spent
	}
	if forgets { // the upgrade alone is no forgetting, since no key has been stored that could have dropped theirs
		want["new"], want["lost"], count = outbox.Spent, outbox.Spent, 8
	}
	for _, phone := range c.devices[3:] {
		c.must(phone.strand().Outbox().Drain(c.Context()))
		writes, err := phone.strand().Outbox().List()
		if err != nil || len(writes) != len(want) {
			c.Fatalf("%s: %s has %+v, %v", file, phone.name, writes, err)
		}
		for _, w := range writes {
			if w.State != want[w.Key] {
				c.Errorf("%s, after %v and %v: %s has %+v, want %s", file, upgraded, later, phone.name, w, want[w.Key])
			}
		}
	}
	c.devices[0].wantCount(strand.Fresh, count)
}

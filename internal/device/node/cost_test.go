package node_test

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

var costProfiles = flag.String("cost", "", "run TestCostInMemory, and write its heap profiles to this folder")

// TestCostInMemory counts what an idle strand keeps alive, and what a payment allocates. Unlike times, counts are the same on
// a busy machine. With -memprofilerate 1, the difference between two profiles shows each object.
func TestCostInMemory(t *testing.T) {
	if *costProfiles == "" {
		t.Skip("it only measures: give -cost a folder")
	}
	const voters, count, rounds, rest = 3, 25, 40, 10 * time.Minute
	runAlone(t, voters, 0, func(c *cluster) {
		c.newDevice()
		time.Sleep(rest)
		before := c.countMemory("before")
		strands := make([]*strand.Strand, count)
		for i := range strands {
			strands[i] = c.foundOnAll(fmt.Sprint("s", i), false)
		}
		program := c.devices[0].program(increment)
		pay := func(round int) {
			var paying errgroup.Group
			for _, s := range strands {
				paying.Go(func() error {
					_, err := s.Submit(c.Context(), strand.Request{Program: program, Key: fmt.Sprint(round)})
					return err
				})
				time.Sleep(7 * time.Millisecond)
			}
			c.must(paying.Wait())
		}
		pay(0)
		warm := c.countMemory("warm")
		for round := range rounds {
			pay(1 + round)
		}
		paid := c.countMemory("paid")
		time.Sleep(rest)
		idle := c.countMemory("idle")

		c.Logf("a payment allocates %d bytes in %d objects, on its payer and voters together",
			(paid.bytes-warm.bytes)/(count*rounds), (paid.objects-warm.objects)/(count*rounds))
		c.Logf("an idle strand keeps %d objects on them, with %d bytes to scan",
			(idle.alive-before.alive)/count, (idle.scanned-before.scanned)/count)
	})
}

// foundOnAll makes a strand that all devices but the last vote in, and returns it as that one has it.
func (c *cluster) foundOnAll(name string, keepsCopy bool) (last *strand.Strand) {
	founder := c.devices[0]
	s, err := founder.node.Create(c.Context(), name, node.CreateOptions{})
	c.must(err)
	_, err = s.Submit(c.Context(), strand.Request{Program: founder.program("CREATE TABLE t(n)", "INSERT INTO t VALUES(0)")})
	c.must(err)
	voters := len(c.devices) - 1
	for _, d := range c.devices[1:] {
		can, join := "write,storage", d.node.Join
		if d == c.devices[voters] {
			if can = "write"; !keepsCopy {
				join = d.node.JoinWithoutCopy
			}
		}
		public, key, err := ed25519.GenerateKey(nil)
		c.must(err)
		offer := roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse(can), Lifetime: time.Minute}
		_, err = s.Submit(c.Context(), strand.Request{Op: roster.Invite(offer)})
		c.must(err)
		last, err = join(c.Context(), invite.Link{Strand: s.ID(), Name: name, Key: key, View: s.View(), Relays: s.Membership().GetRelays()}, d.name)
		c.must(err)
	}
	c.eventually("all vote", func() bool { return len(s.Status().Storage) == voters })
	return last
}

// memoryCount is what the process has allocated so far, and what it keeps.
type memoryCount struct{ bytes, objects, alive, scanned int64 }

func (c *cluster) countMemory(profile string) memoryCount {
	runtime.GC()
	runtime.GC() // which empties the pools
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/objects:objects"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	file, err := os.Create(filepath.Join(*costProfiles, profile))
	c.must(err)
	c.must(pprof.WriteHeapProfile(file))
	c.must(file.Close())
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return memoryCount{value(0), value(1), value(2), value(3)}
}

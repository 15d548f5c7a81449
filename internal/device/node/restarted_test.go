package node_test

import (
	"crypto/ed25519"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// shareEverywhere makes another strand, which every other device joins with the same capabilities.
func (c *cluster) shareEverywhere(name, can string) *strand.Strand {
	s, err := c.devices[0].node.Create(c.Context(), name, node.CreateOptions{})
	c.must(err)
	for _, d := range c.devices[1:] {
		public, key, err := ed25519.GenerateKey(nil)
		c.must(err)
		offer := roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse(can), Lifetime: time.Hour}
		_, err = s.Submit(c.Context(), strand.Request{Op: roster.Invite(offer)})
		c.must(err)
		joined, err := d.node.Join(c.Context(), invite.Link{Strand: s.ID(), Name: name, Key: key, View: s.View()}, d.name)
		c.must(err)
		c.must(joined.WaitReady(c.Context()))
	}
	return s
}

const idleStrands = 80

// restartedServers makes many strands on three servers, and crashes each of those. It returns the strands on one.
func (c *cluster) restartedServers() (strands []*strand.Strand) {
	var all sync.WaitGroup
	for i := range idleStrands {
		all.Go(func() {
			s := c.shareEverywhere(fmt.Sprint("s", i), "write,storage")
			c.eventually("all vote", func() bool { return len(s.Status().Storage) == len(c.devices) })
		})
		time.Sleep(50 * time.Millisecond)
	}
	all.Wait()
	time.Sleep(time.Minute)
	for _, d := range c.devices {
		d.crash()
		d.start()
		time.Sleep(30 * time.Second)
	}
	for i := range idleStrands {
		s, err := c.devices[1].node.Strand(fmt.Sprint("s", i))
		c.must(err)
		strands = append(strands, s)
	}
	return strands
}

// Every strand needs an election, and those are slow, so each search for a leader takes several rounds.
func TestRestartedServersCommitABurstIntoManyIdleStrands(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		strands, began := c.restartedServers(), time.Now()
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, len(envelopeOf(message).GetPeer().GetRaft()) > 0 && time.Since(began) < 1500*time.Millisecond
		})
		var all sync.WaitGroup
		for i, s := range strands {
			all.Go(func() {
				if _, err := s.Submit(c.Context(), strand.Request{Program: c.devices[1].program("SELECT 1")}); err != nil {
					t.Errorf("strand %d: %v", i, err)
				}
			})
		}
		all.Wait()
	})
}

func TestStaleReadsAfterACrashPutNoElectionsAheadOfACommit(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		strands := c.restartedServers()
		commit := func(s *strand.Strand) time.Duration {
			began := time.Now()
			_, err := s.Submit(c.Context(), strand.Request{Program: c.devices[1].program("SELECT 1")})
			c.must(err)
			return time.Since(began)
		}
		alone := commit(strands[0])
		for _, s := range strands[2:] {
			reading, err := s.Read(c.Context(), strand.Stale)
			c.must(err)
			reading.Release()
		}
		time.Sleep(oneWay / 2)
		if behind := commit(strands[1]); behind > alone+oneWay {
			t.Errorf("a commit took %v, and %v with no reads before it", behind, alone)
		}
	})
}

package node_test

import (
	"crypto/ed25519"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/strand"
)

// storeEverywhere makes another strand, in which every device votes.
func (c *cluster) storeEverywhere(name string) {
	s, err := c.devices[0].node.Create(c.Context(), name, node.CreateOptions{})
	c.must(err)
	for _, d := range c.devices[1:] {
		public, key, err := ed25519.GenerateKey(nil)
		c.must(err)
		offer := roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse("write,storage"), Lifetime: time.Hour}
		_, err = s.Submit(c.Context(), strand.Request{Op: roster.Invite(offer)})
		c.must(err)
		joined, err := d.node.Join(c.Context(), invite.Link{Strand: s.ID(), Name: name, Key: key, View: s.View()}, d.name)
		c.must(err)
		c.must(joined.WaitReady(c.Context()))
	}
	c.eventually("all vote", func() bool { return len(s.Status().Storage) == len(c.devices) })
}

// Every strand needs an election, and those are slow, so each search for a leader takes several rounds.
func TestRestartedServersCommitABurstIntoManyIdleStrands(t *testing.T) {
	const strands = 80
	run(t, 3, 0, func(c *cluster) {
		var all sync.WaitGroup
		for i := range strands {
			all.Go(func() { c.storeEverywhere(fmt.Sprint("s", i)) })
			time.Sleep(50 * time.Millisecond)
		}
		all.Wait()
		time.Sleep(time.Minute)
		for _, d := range c.devices {
			d.crash()
			d.start()
			time.Sleep(30 * time.Second)
		}
		began, server := time.Now(), c.devices[1]
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, len(envelopeOf(message).GetPeer().GetRaft()) > 0 && time.Since(began) < 1500*time.Millisecond
		})
		for i := range strands {
			s, err := server.node.Strand(fmt.Sprint("s", i))
			c.must(err)
			all.Go(func() {
				if _, err := s.Submit(c.Context(), strand.Request{Program: server.program("SELECT 1")}); err != nil {
					t.Errorf("strand %d: %v", i, err)
				}
			})
		}
		all.Wait()
	})
}

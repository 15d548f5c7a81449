package node_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// hostPool is six hosts, whose strands each have three of them and one payer.
type hostPool struct {
	*cluster
	hosts   []*device
	payer   *device
	strands []*strand.Strand // the payer's
}

// newHostPool gives each host a capacity in payments a second, and has it lead so many strands.
func (c *cluster) newHostPool(capacities [6]time.Duration, leads [6]int) *hostPool {
	p := &hostPool{cluster: c, payer: c.newDevice()}
	for _, capacity := range capacities {
		p.hosts = append(p.hosts, c.newDevice())
		p.hosts[len(p.hosts)-1].slowTo(capacity)
	}
	for i, founder := range p.hosts {
		for n := range leads[i] {
			name := fmt.Sprint("s", i, "-", n)
			s, err := founder.node.Create(c.Context(), name, node.CreateOptions{})
			c.must(err)
			_, err = s.Submit(c.Context(), strand.Request{Program: founder.program("CREATE TABLE t(n)", "INSERT INTO t VALUES(0)")})
			c.must(err)
			p.admit(s, name, p.hosts[(i+1+n%5)%6], "storage")
			p.admit(s, name, p.hosts[(i+1+(n+1)%5)%6], "storage")
			p.strands = append(p.strands, p.admit(s, name, p.payer, "write"))
			c.eventually("three voters", func() bool { return len(s.Status().Storage) == 3 })
		}
	}
	return p
}

func (p *hostPool) admit(s *strand.Strand, name string, d *device, can string) *strand.Strand {
	public, key, err := ed25519.GenerateKey(nil)
	p.must(err)
	_, err = s.Submit(p.Context(), strand.Request{Op: roster.Invite(roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse(can), Lifetime: time.Hour})})
	p.must(err)
	joined, err := d.node.Join(p.Context(), invite.Link{Strand: s.ID(), Name: name, Key: key, View: s.View()}, d.name)
	p.must(err)
	p.must(joined.WaitReady(p.Context()))
	return joined
}

// pay offers payments to all the strands, and returns what became of them and how many elections there were.
func (p *hostPool) pay(perSecond int, length time.Duration) (t *tally, elections uint64) {
	terms := func() (sum uint64) {
		for _, s := range p.strands {
			var term uint64
			for _, h := range p.hosts {
				if held, err := h.node.Strand(s.ID().String()); err == nil {
					term = max(term, held.Admission().Replica.Log().State().GetTerm())
				}
			}
			sum += term
		}
		return sum
	}
	t, program, dice, before := new(tally), p.payer.program(increment), rand.New(rand.NewPCG(1, uint64(length))), terms()
	var running sync.WaitGroup
	for end := time.Now().Add(length); time.Now().Before(end); t.offered++ {
		s := p.strands[dice.IntN(len(p.strands))]
		running.Go(func() {
			ctx, cancel := context.WithTimeout(p.Context(), 2*time.Second)
			defer cancel()
			began := time.Now()
			_, err := s.Submit(ctx, strand.Request{Program: program})
			t.note(err, time.Since(began))
		})
		time.Sleep(time.Duration(dice.ExpFloat64() * float64(time.Second) / float64(perSecond)))
	}
	running.Wait()
	elections = terms() - before
	p.Logf("%d of %d payments were good in %v, with %d elections", t.good, t.offered, length, elections)
	return t, elections
}

// Its load would fill four fifths of any other host.
func TestAHostThatHasLostAThirdOfItsTimeShedsSomeLeadsAndNoMore(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		p := c.newHostPool([6]time.Duration{33, 50, 50, 50, 50, 50}, [6]int{30, 2, 2, 2, 2, 2})
		const rate = 53
		_, shed := p.pay(rate, 40*time.Second)
		after, later := p.pay(rate, 30*time.Second)
		if after.good < after.offered || shed+later > 24 {
			c.Errorf("after %d elections, %d of %d payments were good, with %d more", shed, after.good, after.offered, later)
		}
	})
}

func TestHostsThatAreAllShortOfTimeKeepTheirLeads(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		p := c.newHostPool([6]time.Duration{14, 20, 20, 20, 20, 20}, [6]int{10, 10, 10, 10, 10, 10})
		if _, elections := p.pay(150, 20*time.Second); elections > 0 {
			c.Error("there were", elections, "elections")
		}
	})
}

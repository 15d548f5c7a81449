package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/invite"
)

// inTwoOfOneName has a device join two strands called "s", and returns their founders.
func (c *cluster) inTwoOfOneName(d *device) (first, second *device) {
	first, second = c.devices[0], c.newFounder()
	for _, founder := range []*device{first, second} {
		s, err := d.node.Join(c.Context(), founder.invite("write,storage"), d.name)
		c.must(err)
		c.must(s.WaitReady(c.Context()))
	}
	time.Sleep(time.Minute)
	return first, second
}

// awaitName returns what a device calls a founder's strand, once that has called on it.
func (d *device) awaitName(founder *device) (name string) {
	d.Helper()
	d.eventually("the strand comes back", func() bool {
		_, _ = founder.exec(increment)
		s, err := d.node.Strand(founder.strand().ID().String())
		if err == nil {
			name = s.Name()
		}
		return err == nil
	})
	return name
}

func TestStrandsComeBackUnderTheNamesThatTheyHad(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d := c.newDevice()
		first, second := c.inTwoOfOneName(d)
		d.empty()
		c.isolate(first)
		d.start()
		if name := d.awaitName(second); name != "s-2" {
			c.Fatal("the second came back as", name)
		}
		c.net.SetFate(healthy)
		if name := d.awaitName(first); name != "s" {
			c.Fatal("the first came back as", name)
		}
	})
}

func TestADevicesOwnTicketsNameTheStrandsThatDoNotKnowTheirAliases(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		d := c.newDevice()
		d.stop()
		d.adapt = c.devices[0].adapt
		d.start()
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope) // an earlier version records no alias
			return oneWay, wire.Unmarshal(message, e) == nil && e.GetSubmit() != nil && strings.Contains(string(message), "\x03s-2")
		})
		_, second := c.inTwoOfOneName(d)
		d.empty()
		d.start()
		if name := d.awaitName(second); name != "s-2" {
			c.Fatal("the second came back as", name)
		}
	})
}

func TestAStrandWhoseNameIsGoneTakesNoneThatMayHaveBeenAnothers(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d := c.newDevice()
		first, second := c.inTwoOfOneName(d)
		d.empty()
		c.isolate(second)
		d.start()
		_, err := d.node.Create(c.Context(), "s", node.CreateOptions{})
		c.must(err)
		if name := d.awaitName(first); name != "s-"+first.strand().ID().String()[:8] {
			c.Fatal("the first came back as", name)
		}
	})
}

func TestStrandsThatComeBackByLinksTakeTheNamesThatTheyHad(t *testing.T) {
	for _, taken := range []bool{false, true} {
		t.Run(fmt.Sprint("a new strand has the first's name: ", taken), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				d := c.newDevice()
				first, second := c.newFounder(), c.newFounder()
				join := func(founder *device, l invite.Link, want string) {
					c.Helper()
					s, err := d.node.Join(c.Context(), l, d.name)
					if c.must(err); s.Name() != want {
						c.Fatalf("it is called %s, and not %s", s.Name(), want)
					}
					if named, err := d.node.Strand(want); err != nil || named.ID() != founder.strand().ID() {
						c.Fatal(want, "names another strand, or none:", err)
					}
				}
				join(first, first.invite("write"), "s")
				join(second, second.invite("write"), "s-2")
				toFirst, toSecond, firstName := first.invite("write"), second.invite("write"), "s"
				time.Sleep(time.Minute)
				d.empty()
				d.start()
				if taken {
					_, err := d.node.Create(c.Context(), "s", node.CreateOptions{})
					c.must(err)
					firstName = "s-" + first.strand().ID().String()[:8]
					join(first, toFirst, firstName)
				}
				for range 2 {
					join(second, toSecond, "s-2")
					join(first, toFirst, firstName)
					d.crash()
					d.start()
				}
			})
		})
	}
}

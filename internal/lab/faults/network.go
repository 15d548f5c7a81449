package faults

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
)

func (f *fault) isolate() error { return f.cut(netlab.Both) }

func (f *fault) cutOneWay() error { return f.cut(oneOf(f.random, netlab.Inbound, netlab.Outbound)) }

func (f *fault) cut(d netlab.Direction) error {
	m := f.aim(devnet.Storage, devnet.Device, devnet.Relay)
	f.note("%s, direction %d", m.name, d)
	host := f.bed.Host(m.process)
	host.Cut(d)
	f.wait(0, longestFault)
	host.Cut(0)
	return nil
}

// partition splits relays and nodes into two sides, both ways or one. Some stay on neither side, and so see both.
func (f *fault) partition() error {
	var sides [3][]*netlab.Host
	var names [3][]string
	for _, m := range f.lasting(devnet.Relay, devnet.Storage, devnet.Device) {
		side := oneOf(f.random, 0, 0, 0, 1, 1, 1, 2)
		sides[side], names[side] = append(sides[side], f.bed.Host(m.process)), append(names[side], m.name)
	}
	oneWay := f.random.IntN(3) == 0
	f.note("%v from %v, one way: %v", names[0], names[1], oneWay)
	for _, a := range sides[0] {
		for _, b := range sides[1] {
			if f.bed.Lab.Block(a, b); !oneWay {
				f.bed.Lab.Block(b, a)
			}
		}
	}
	f.wait(time.Second, longestFault+2*time.Second)
	f.bed.Lab.Heal()
	return nil
}

// spoilLink makes one node slow and lossy, so that its messages arrive after the world has moved on.
func (f *fault) spoilLink() error {
	m := f.aim(devnet.Storage, devnet.Device)
	link := netlab.Link{Delay: between(f.random, 0, 800*time.Millisecond), Loss: f.random.Float64() / 4}
	f.note("%s, %+v", m.name, link)
	host := f.bed.Host(m.process)
	if err := host.SetLink(link); err != nil {
		return err
	}
	f.wait(time.Second, longestFault)
	return host.SetLink(f.options.Profile.Link(string(m.process.Role)))
}

// wakeOffline pauses a voter, and wakes it with fresh reads waiting and no network to tell it what it has missed.
// If it led, it still believes that it does.
func (f *fault) wakeOffline() error {
	m := f.claim(devnet.Storage)
	host := f.bed.Host(m.process)
	var reads sync.WaitGroup
	err := f.holdStill(m, func() {
		host.Cut(netlab.Both)
		f.wait(2*time.Second, longestFault/2)
		for range 8 {
			reads.Go(func() { f.read(m.node, check.Fresh) })
		}
		sleep(f.ctx, pollInterval)
	})
	sleep(f.ctx, time.Second)
	host.Cut(0)
	reads.Wait()
	return err
}

// bootOffline cuts a node's power, and starts it with no network, so that catching up can't hide what it has forgotten.
func (f *fault) bootOffline() error {
	m := f.claimNode()
	host := f.bed.Host(m.process)
	defer host.Cut(0)
	err := f.takeDown(f.ctx, m, kill, func() error {
		host.Cut(netlab.Both)
		return f.losePower(m)
	})
	f.read(m.node, check.Stale)
	f.wait(0, time.Second)
	return err
}

func (f *fault) renumber() error { return f.bed.Host(f.claimNode().process).Renumber() }

package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// banNotice is how long a relay may take to act on a ban.
const banNotice = 5 * time.Second

// ban has a relay turn one node away, which must go on working if there is another.
func (f *fault) ban() error {
	m := f.claimNode()
	relay := f.aim(devnet.Relay)
	tell := func(verb string) error {
		return command(f.network.Program(), "relay", verb, m.device, "--data", relay.process.Data)
	}
	f.note("%s at %s", m.name, relay.name)
	if err := tell("ban"); err != nil {
		return err
	}
	if f.wait(banNotice, banNotice+longestFault/2); f.options.Relays > 1 {
		f.awaitWork(relay.name+" bans it", m.node)
	}
	return tell("unban")
}

// capRelay has a relay use up its month's traffic, and refuse everyone until it is restarted without the cap.
func (f *fault) capRelay() error {
	relay := f.claim(devnet.Relay)
	usual := relay.process.Command
	if err := f.restartAs(relay, slices.Concat(usual, []string{"--monthly-traffic", "1KB"})); err != nil {
		return err
	}
	if f.wait(time.Second, longestFault); f.options.Relays > 1 {
		for _, m := range f.lasting(devnet.Device) {
			f.awaitWork(relay.name+" is over its cap", m.node)
		}
	}
	return f.restartAs(relay, usual)
}

func (f *fault) restartAs(m *machine, commandLine []string) error {
	return f.takeDown(f.ctx, m, (*devnet.Process).Stop, func() error {
		m.process.Command = commandLine
		return nil
	})
}

// retireRelay gives a relay a successor while nodes fail. Every strand must list that by itself, and the old one then goes for good.
func (f *fault) retireRelay() error {
	f.turn.Lock() // the faults that roll voters back take the relays back too
	defer f.turn.Unlock()
	old := f.aim(devnet.Relay)
	next, err := f.add(f.ctx, devnet.Relay, "")
	if err != nil {
		return err
	}
	f.note("%s, by %s", old.name, next.name)
	f.setTransient(next, false)
	if err := f.restartAs(old, slices.Concat(old.process.Command, []string{"--successor", next.process.Address})); err != nil {
		return err
	}
	err = f.amid(func() {
		_ = each(append([]*session{f.session}, f.quiet...), func(s *session) error {
			return each(s.nodes(), func(n *node) error { f.awaitListing(s, n, next.process.Address, old.process.Address); return nil })
		})
	})
	f.setTransient(old, true)
	old.down.Store(true)
	// A node whose disk is emptied has only its flags, so its operator changes them.
	err = errors.Join(err, f.network.Supersede(old.process, next.process))
	f.awaitWork(old.name+" is gone", f.nodes()...)
	return err
}

func (f *fault) awaitListing(s *session, n *node, listed, unlisted string) {
	f.await(f.ctx, check.Converges, n.name+" to list a relay's successor in "+s.strand, func(ctx context.Context) error {
		relays, err := n.strand.Relays(ctx)
		if err == nil && (!slices.Contains(relays, listed) || slices.Contains(relays, unlisted)) {
			err = fmt.Errorf("it lists %v", relays)
		}
		return err
	})
}

package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/rendezvous"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// Voters call on a storage device that has lost its disk, but nobody may think to call another. So a node leaves the
// way back to the strands that it doesn't store at its own relays, under a secret that follows from its key.

const (
	// filedKey holds a digest of the tickets that the relays were last seen to have.
	filedKey = 't'
	// fileAfter lets changes settle, and is the first pause after a failure.
	fileAfter, longestFilePause = 5 * time.Second, time.Hour
	// refileEvery is well within the life of a lasting record.
	refileEvery = rendezvous.LastingLifetime / 10
	// Tickets are filed at ticketRelays of the node's relays, and each names ticketHints of its strand's.
	ticketRelays, ticketHints = 2, 4
	maxTicketBytes            = 1 << 20
)

var errNotFiled = errors.New("no relay shows the node's tickets yet")

// keepTickets keeps the filed tickets up to date, for as long as the node runs.
func (n *Node) keepTickets() {
	relays := relay.Hints(n.config.Relays, []ids.Device{n.device.Self}, ticketRelays)
	for tries := 1; relays != nil && task.Sleep(n.ctx, task.Backoff(tries, fileAfter, longestFilePause)) && n.device.Awake(n.ctx) == nil; tries++ {
		if err := n.fileTickets(relays); err != nil {
			n.device.Logger.Debug("the node's tickets are not filed yet", "cause", err)
			continue
		}
		select {
		case <-n.rerouted:
			tries = 0
		case <-n.ctx.Done():
		}
	}
}

// fileTickets reads the relays before it writes to them, and takes back any strand that the disk has lost.
func (n *Node) fileTickets(relays []string) error {
	d := n.device
	digest := func(record []byte) []byte {
		sum := sha256.Sum256(fmt.Appendf(nil, "%x %q %x %d", record, relays, d.Disk.DiskID(), d.Now().Truncate(refileEvery).Unix()))
		return sum[:]
	}
	if saved, err := d.Disk.Get([]byte{filedKey}); err != nil || bytes.Equal(saved, digest(n.tickets())) {
		return err
	}
	filed, err := n.lookUpTickets(relays)
	if err != nil {
		return err
	}
	if err := n.takeBack(filed); err != nil {
		return err
	}
	record := n.tickets()
	if len(record) > 0 || len(filed) > 0 {
		d.Network.Publish(n.ticketSecret(), relays, record)
	}
	if !bytes.Equal(record, filed) {
		return errNotFiled
	}
	return n.record([]byte{filedKey}, digest(record))
}

func (n *Node) ticketSecret() [32]byte {
	return rendezvous.Lasting(sha256.Sum256(fmt.Appendf(nil, "strandline tickets %x", n.device.Key.Seed())))
}

func (n *Node) lookUpTickets(relays []string) (newest []byte, err error) {
	ctx, cancel := context.WithTimeout(n.ctx, fileAfter)
	defer cancel()
	err = n.device.Network.Lookup(ctx, n.ticketSecret(), relays, func(publisher ids.Device, record []byte) {
		if publisher == n.device.Self {
			newest = record
		}
	})
	return newest, err
}

// tickets returns the record to file, which is empty if there is nothing to say. It leaves out the strands that don't fit.
func (n *Node) tickets() []byte {
	all := new(wire.OwnTickets)
	for _, s := range n.Strands() {
		m := s.Membership()
		voters := council.Devices(m.GetCouncil())
		if m.GetJoinedAt() == 0 || m.GetRemoved() || council.Has(m.GetCouncil(), n.device.Self) {
			continue
		}
		all.Tickets = append(all.Tickets, &wire.OwnTicket{Strand: new(s.ID())[:], Membership: &wire.Membership{
			Name: m.GetName(), Relays: relay.Hints(m.GetRelays(), voters, ticketHints), JoinedAt: m.GetJoinedAt(), NoCopy: m.GetNoCopy(),
			Council: council.Renumbered(m.GetCouncil(), m.GetCouncil().GetNumber(), voters...),
		}})
	}
	for ; len(all.GetTickets()) > 0; all.Tickets = all.GetTickets()[:len(all.GetTickets())*9/10] {
		if record := pages.Compress(nil, wire.Marshal(all)); len(record) <= rendezvous.MaxLastingRecord {
			return record
		}
	}
	return []byte{} // nil would withdraw only what this run has filed
}

// takeBack adds the strands of a filed record that the node neither holds nor has left.
func (n *Node) takeBack(record []byte) error {
	all := new(wire.OwnTickets)
	plain, err := pages.Decompress(nil, record, maxTicketBytes)
	if err != nil || len(plain) == 0 {
		return err
	}
	if err := wire.Unmarshal(plain, all); err != nil {
		return err
	}
	for _, t := range all.GetTickets() {
		id, _ := ids.StrandFrom(t.GetStrand())
		if _, err := n.restored(id, t.GetMembership()); err != nil {
			return err
		}
	}
	return nil
}

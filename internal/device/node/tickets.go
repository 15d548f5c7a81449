package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// Nobody may think to call a device that has lost its disk, not even a voter while its strand is idle. So a node leaves
// the way back to its strands at its own relays, under a secret that follows from its key.

const (
	// filedKey holds a digest of the tickets that the relays were last seen to have. Followed by a hash of a relay's
	// address, it holds the id of the disk that has read that relay.
	filedKey = 't'
	// refileEvery is well within the life of a lasting record.
	refileEvery = rendezvous.LastingLifetime / 10
	// Tickets are filed at ticketRelays of the node's relays, or at all of a host's, and each names ticketHints of its strand's.
	ticketRelays, ticketHints = 2, 4
	// They take up to ticketRecords numbered records, which end at the first that is empty.
	ticketRecords  = 16
	maxTicketBytes = 1 << 20
)

var errNotFiled = errors.New("no relay shows the node's tickets yet")

// keepTickets keeps the filed tickets up to date, for as long as the node runs. It first lets changes settle.
func (n *Node) keepTickets() {
	// A relay that loses its records gets back only those that this run has filed. A phone's many starts can't afford that.
	anew := n.config.Host != nil
	if anew {
		n.fileTicketsNow() // its address has been printed
	}
	for tries, rereads := 1, 0; len(n.config.Relays) > 0; tries++ {
		select {
		case <-time.After(task.Backoff(tries, timing.Sweep, timing.MaxRelayRest)):
		case <-n.hurried:
			tries = 0
		case <-n.ctx.Done():
			return
		}
		if n.device.Awake(n.ctx) != nil {
			return
		}
		_, unread := n.relaysToFileAt()
		if err := n.readRelays(unread); err != nil {
			n.device.Logger.Debug("the node's tickets are not read yet", "cause", err)
		}
		read, unread := n.relaysToFileAt()
		if n.config.Host == nil { // a host takes strands once it has read any half, so each must have its refusals
			read = read[:min(len(read), ticketRelays)]
		}
		if err := n.fileTickets(read, anew); err != nil {
			n.device.Logger.Debug("the node's tickets are not filed yet", "cause", err)
			continue
		}
		var retry <-chan time.Time
		if tries, anew = 0, false; len(unread) > 0 {
			rereads++
			retry = time.After(task.Backoff(rereads, timing.Sweep, timing.MaxRelayRest))
		}
		select {
		case <-n.rerouted:
		case <-retry:
		case <-n.ctx.Done():
		}
	}
}

// fileTicketsNow is for changes that can't wait to settle. After a join the relays have no ticket to the strand.
// After a move to another history the old ticket would undo that, and its user would have to consent again.
func (n *Node) fileTicketsNow() {
	task.Notify(n.hurried)
	task.Notify(n.rerouted)
}

// ownRelays returns the node's relays in its own order: those whose tickets this disk has read, and the rest.
// Nothing is filed at the latter, where it would replace tickets that the disk may have lost.
func (n *Node) ownRelays() (read, unread []string) {
	for _, address := range relayaddr.Hints(n.config.Relays, []ids.Device{n.device.Self}, len(n.config.Relays)) {
		if by, _ := n.device.Disk.Get(readKey(address)); bytes.Equal(by, n.diskName()) { // after an error it is read again
			read = append(read, address)
		} else {
			unread = append(unread, address)
		}
	}
	return read, unread
}

// relaysToFileAt is ownRelays, but a host must have read each in this run. A disk that was rolled back keeps its id, and
// would overwrite the only record of a later address.
func (n *Node) relaysToFileAt() (read, unread []string) {
	byThisDisk, unread := n.ownRelays()
	for _, address := range byThisDisk {
		if _, inThisRun := n.relaysRead.Load(address); inThisRun || n.config.Host == nil {
			read = append(read, address)
		} else {
			unread = append(unread, address)
		}
	}
	return read, unread
}

func readKey(address string) []byte {
	sum := sha256.Sum256([]byte(address))
	return append([]byte{filedKey}, sum[:16]...)
}

func (n *Node) diskName() []byte { return binary.BigEndian.AppendUint64(nil, n.device.Disk.DiskID()) }

// readRelays takes back the tickets at each of some relays. Any may have them, since the node may have had other relays before.
func (n *Node) readRelays(unread []string) error {
	filed, errs := make([][][]byte, len(unread)), make([]error, len(unread))
	var reading sync.WaitGroup
	for i := range unread {
		reading.Go(func() { filed[i], errs[i] = n.lookUpTickets(unread[i : i+1]) })
	}
	reading.Wait()
	defer n.relayRead.Broadcast()
	for i, address := range unread { // the likeliest to be current come first
		if errs[i] = errors.Join(errs[i], n.takeBack(filed[i])); errs[i] == nil {
			n.relaysRead.Store(address, true)
			errs[i] = n.record(readKey(address), n.diskName())
		}
	}
	return errors.Join(errs...)
}

// recall comes before a strand that the node doesn't hold is added on another's word. It may be one of several that
// the disk has lost, whose names the node's own tickets know best.
func (n *Node) recall(id ids.Strand) {
	if n.slotOf(id) == nil {
		n.recallOnce()
	}
}

func (n *Node) recallOnce() {
	if n.Suspended() {
		return
	}
	n.recalling.Lock()
	defer n.recalling.Unlock()
	if !n.recalled {
		_, unread := n.ownRelays()
		_ = n.readRelays(unread) // keepTickets tries again
		n.recalled = true
	}
}

// fileTickets reads the relays before it writes to them, and takes back any strand that the disk has lost.
// Unless anew is set, it does nothing if they were last seen to have these tickets.
func (n *Node) fileTickets(relays []string, anew bool) error {
	if len(relays) == 0 {
		return errNotFiled
	}
	d := n.device
	digest := func(records [][]byte) []byte {
		sum := sha256.Sum256(fmt.Appendf(nil, "%x %q %x %d", records, relays, d.Disk.DiskID(), d.Now().Truncate(refileEvery).Unix()))
		return sum[:]
	}
	refusals, err := n.host.refusals()
	if err != nil {
		return err
	}
	if saved, err := d.Disk.Get([]byte{filedKey}); err != nil || !anew && bytes.Equal(saved, digest(n.tickets(refusals))) {
		return err
	}
	filed, err := n.lookUpTickets(relays)
	if err = errors.Join(err, n.takeBack(filed)); err != nil {
		return err
	}
	records := n.tickets(refusals)
	for i, record := range records {
		d.Network.Publish(n.ticketSecret(i), relays, record)
	}
	for i := len(records); i < len(filed); i++ {
		d.Network.Publish(n.ticketSecret(i), relays, []byte{}) // nil would withdraw only what this run has filed
	}
	if !slices.EqualFunc(records, filed, bytes.Equal) {
		return errNotFiled
	}
	return n.record([]byte{filedKey}, digest(records))
}

func (n *Node) ticketSecret(record int) [32]byte {
	return rendezvous.Lasting(sha256.Sum256(fmt.Appendf(nil, "strandline tickets %x %d", n.device.Key.Seed(), record)))
}

// lookUpTickets returns the filed records, or after an error the first of them.
func (n *Node) lookUpTickets(relays []string) (filed [][]byte, err error) {
	for i := range ticketRecords {
		newest, err := n.lookUpTicket(n.ctx, i, relays)
		if err != nil || len(newest) == 0 {
			return filed, err
		}
		filed = append(filed, newest)
	}
	return filed, nil
}

func (n *Node) lookUpTicket(ctx context.Context, number int, relays []string) (newest []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	err = n.device.Network.Lookup(ctx, n.ticketSecret(number), relays, func(publisher ids.Device, record []byte) {
		if publisher == n.device.Self {
			newest = record
		}
	})
	return newest, err
}

// tickets returns the records to file, after the given ones. It leaves out the strands that don't fit.
func (n *Node) tickets(first []*wire.OwnTickets) (records [][]byte) {
	for _, record := range first {
		records = append(records, pages.Compress(nil, wire.Marshal(record)))
	}
	pack := func(tickets ...*wire.OwnTicket) []byte {
		return pages.Compress(nil, wire.Marshal(&wire.OwnTickets{Tickets: tickets}))
	}
	var last []*wire.OwnTicket // those of the last record
	for _, held := range n.worthATicket() {
		m, voters := held.membership, council.Devices(held.membership.GetCouncil())
		t := &wire.OwnTicket{Strand: held.id[:], Membership: &wire.Membership{
			Name: m.GetName(), Relays: relayaddr.Hints(m.GetRelays(), voters, ticketHints), JoinedAt: m.GetJoinedAt(), NoCopy: m.GetNoCopy(),
			Council: council.Renumbered(m.GetCouncil(), m.GetCouncil().GetNumber(), voters...), CopyHolders: m.GetCopyHolders(),
		}}
		if record := pack(append(last, t)...); last != nil && len(record) <= rendezvous.MaxRecord {
			last, records[len(records)-1] = append(last, t), record
		} else if len(records) == ticketRecords {
			break
		} else if record = pack(t); len(record) <= rendezvous.MaxRecord {
			last, records = []*wire.OwnTicket{t}, append(records, record)
		}
	}
	return records
}

// worthATicket lists the strands that another device could give back, and opens none. Those in which the node is one
// of several voters come last, since their voters call on it at the next commit anyway.
func (n *Node) worthATicket() []heldStrand {
	var followed, stored, alone []heldStrand
	for _, held := range n.heldStrands() {
		m := held.membership
		switch voters := m.GetCouncil(); {
		case m.GetJoinedAt() == 0 || m.GetRemoved():
		case !council.Has(voters, n.device.Self):
			followed = append(followed, held)
		case len(voters.GetDevices()) > 1:
			stored = append(stored, held)
		case len(m.GetCopyHolders()) > 0:
			alone = append(alone, held)
		}
	}
	return slices.Concat(followed, alone, stored)
}

// takeBack adds the strands of filed records that the node neither holds nor has left.
func (n *Node) takeBack(records [][]byte) (err error) {
	for _, record := range records {
		err = errors.Join(err, n.takeBackRecord(record))
	}
	return err
}

func unpackTickets(record []byte) (*wire.OwnTickets, error) {
	plain, err := pages.Decompress(nil, record, maxTicketBytes)
	if err != nil {
		return nil, err
	}
	all := new(wire.OwnTickets)
	return all, wire.Unmarshal(plain, all)
}

func (n *Node) takeBackRecord(record []byte) error {
	all, err := unpackTickets(record)
	if err != nil {
		return err
	}
	if err := errors.Join(n.host.takeBackAddress(all), n.host.takeBackBars(all)); err != nil {
		return err
	}
	for _, t := range all.GetTickets() {
		id, _ := ids.StrandFrom(t.GetStrand())
		if n.slotOf(id) != nil {
			continue
		}
		if s, err := n.restored(id, t.GetMembership()); err != nil {
			return err
		} else if s != nil { // the voters answer with tickets to all that they share with this node, which may not have fitted
			for _, voter := range council.Devices(t.GetMembership().GetCouncil()) {
				if voter != n.device.Self {
					n.device.Send(voter, link.Urgent, id, &wire.Envelope{Body: &wire.Envelope_Unknown{Unknown: new(wire.Unknown)}})
				}
			}
		}
	}
	return nil
}
